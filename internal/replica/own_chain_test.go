package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/batcher"
	"voltra.dev/voltra/internal/wire"
)

// An ended chain takes no batch, so each further one would have the same height: a fork proof against an honest batcher.
func TestBatcherSignsNoBatchAfterItsLaneHasEnded(t *testing.T) {
	n := startTestNetwork(t, 5, 2)
	index := int(n.replicas[0].epochs[1].batchers[0])
	recipient := n.replicas[index]
	recipient.idle.recordRequest(n.now)
	n.runFor(switchDelay + 5*testTiming.Tick)
	recipient.addBatch(n.sealBatch(recipient, recipient.epochs[1].number, 0, *n.createPayment(1, 1), *n.createPayment(1, 2)))
	n.drainOutput(index)
	n.queue = nil
	for wallet := uint64(2); wallet < 4; wallet++ {
		recipient.tickCount += int(time.Second / testTiming.Tick)
		recipient.HandleMessage(n.now, 0, batcher.EncodeForward(&n.createPayment(wallet, 1).Signed))
		recipient.tickBatcher(n.now)
		n.drainOutput(index)
	}
	for _, sent := range n.queue {
		require.NotEqual(t, wire.KindShard, wire.Kind(sent.payload[0]), "the batcher broadcasts a batch that its own chain lacks")
	}
}
