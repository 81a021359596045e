package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/gateway"
)

func TestGroupedBatchIsSealedAfterHalfATickOrAtTheNextTick(t *testing.T) {
	tick := testTiming.Tick
	for name, test := range map[string]struct {
		forwardDelay   time.Duration
		isSealedAtOnce bool
	}{"before the delay": {tick / 4, false}, "after the delay": {tick * 3 / 4, true}} {
		t.Run(name, func(t *testing.T) {
			n := startTestNetwork(t, 5, 2)
			index := int(n.replicas[0].epochs[1].batchers[0])
			batcher, spend := n.replicas[index], n.createPayment(1, 5)
			batcher.idle.recordRequest(n.now) // An idle replica would skip ticks.
			n.runFor(switchDelay + 5*tick)
			batcher.lanes.isGrouped = true
			n.runTick()
			batcher.HandleMessage(n.now.Add(test.forwardDelay), 0, gateway.EncodeForward(&spend.Signed))
			n.drainOutput(index)
			require.Equal(t, test.isSealedAtOnce, len(listConfidences(batcher, spend)) == 1)
			n.runTick()
			require.Len(t, listConfidences(batcher, spend), 1)
		})
	}
}
