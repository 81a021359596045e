package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/wire"
)

// An ended chain takes no batch, so each further one would have the same height: a fork proof against an honest batcher.
func TestBatcherSignsNoBatchAfterItsLaneHasEnded(t *testing.T) {
	n := startTestNetwork(t, 5, 2)
	index := int(n.replicas[0].epochs[1].batchers[0])
	batcher := n.replicas[index]
	batcher.idle.recordRequest(n.now)
	n.runFor(switchDelay + 5*testTiming.Tick)
	batcher.addBatch(n.sealBatch(batcher, batcher.epochs[1].number, 0, *n.createPayment(1, 1), *n.createPayment(1, 2)))
	n.drainOutput(index)
	n.queue = nil
	for wallet := uint64(2); wallet < 4; wallet++ {
		batcher.tickCount += int(time.Second / testTiming.Tick)
		batcher.HandleMessage(n.now, 0, gateway.EncodeForward(&n.createPayment(wallet, 1).Signed))
		batcher.tickBatcher(n.now)
		n.drainOutput(index)
	}
	for _, sent := range n.queue {
		require.NotEqual(t, wire.KindShard, wire.Kind(sent.payload[0]), "the batcher broadcasts a batch that its own chain lacks")
	}
}
