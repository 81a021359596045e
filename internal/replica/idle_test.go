package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/fastpath"
	"voltra.dev/voltra/internal/reads"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// startIdleNetworks returns a network that skips ticks and one that does not, in the same state.
func startIdleNetworks(t *testing.T) (skipping, regular *testNetwork) {
	skipping, regular = newTestNetwork(t, 5), newTestNetwork(t, 5)
	regular.runsEveryTick = true
	for _, n := range []*testNetwork{skipping, regular} {
		for index := range n.replicas {
			n.startValidator(index)
		}
		n.waitForCheckpoint(0, 3)
	}
	return skipping, regular
}

func TestIdleNetworkSkipsMostTicksAndKeepsItsPace(t *testing.T) {
	skipping, regular := startIdleNetworks(t)
	skipping.tickCount, regular.tickCount = 0, 0
	for range 400 {
		skipping.runTick()
		regular.runTick()
		for index, machine := range skipping.replicas {
			require.Equal(t, regular.replicas[index].header.Number, machine.header.Number)
			require.Greater(t, machine.reads.GetContactDuration(), reads.ContactTimeout-3*fastpath.RefreshInterval)
		}
	}
	require.Less(t, skipping.tickCount, regular.tickCount/2)
}

func TestSkippedTicksDoNotDelayPayment(t *testing.T) {
	for _, batchInterval := range []time.Duration{testTiming.BatchInterval, 8 * testTiming.Tick} {
		for delay := time.Duration(0); delay < testTiming.EpochInterval; delay += 3 * testTiming.Tick {
			skipping, regular := startIdleNetworks(t)
			for _, n := range []*testNetwork{skipping, regular} {
				for _, machine := range n.replicas {
					machine.config.Timing.BatchInterval = batchInterval
				}
				n.runFor(delay)
				n.submitPayment(1, n.createPayment(1, 10))
				n.waitUntil("a reply", func() bool { return len(n.replies) > 0 })
				require.Equal(t, payment.StatusFinal, n.replies[0].Outcome.Status)
			}
			require.Equal(t, regular.now, skipping.now, "time of the reply, with a delay of %v and a batch interval of %v", delay, batchInterval)
		}
	}
}

func TestSkippedTicksDoNotDelayRepair(t *testing.T) {
	skipping, regular := startIdleNetworks(t)
	for _, n := range []*testNetwork{skipping, regular} {
		n.runFor(2 * fastpath.RefreshInterval)
		n.isLost = func(next delivery) bool { return wire.Kind(next.payload[0]) == wire.KindShard }
		epoch := n.replicas[0].getOpenEpoch()
		batch := n.sealBatch(n.replicas[0], epoch.GetNumber(), 0, *n.createPayment(1, 10))
		for index := 1; index < len(n.replicas); index++ {
			n.deliverBatch(index, batch)
		}
		n.waitUntil("the pulled batch", func() bool { return len(epoch.GetBatches(0)) > batch.Height })
	}
	require.Equal(t, regular.now, skipping.now)
}
