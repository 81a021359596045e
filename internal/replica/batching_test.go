package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/agreement"
	"voltra.dev/voltra/internal/batcher"
	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

func TestRelayedBatchWaitsForARoundUnlessTheLastWasFull(t *testing.T) {
	for _, wasBatchFull := range []bool{false, true} {
		n := startTestNetwork(t, 5, 2)
		index := int(n.replicas[0].epochs[1].batchers[0])
		recipient, spend := n.replicas[index], n.createPayment(1, 5)
		recipient.idle.recordRequest(n.now) // An idle replica would skip ticks.
		n.runFor(switchDelay + 5*testTiming.Tick)
		recipient.sampleRoute, recipient.lanes.wasBatchFull = recipient.buildSampleRoute(), wasBatchFull
		recipient.HandleMessage(n.now, 0, batcher.EncodeForward(&spend.Signed))
		recipient.tickBatcher(n.now)
		n.drainOutput(index)
		require.Equal(t, wasBatchFull, len(listConfidences(recipient, spend)) == 1)
		recipient.runRound(n.now)
		n.drainOutput(index)
		require.Len(t, listConfidences(recipient, spend), 1)
	}
}

func TestBatcherStaysInTheClosingEpochWhileItsSampleIsBehind(t *testing.T) {
	const validatorCount = 10
	setApplied := func(r *Replica, number uint64) {
		for index := range r.peers {
			r.downloader.RecordApplied(protocol.ValidatorIndex(index), number)
		}
	}
	for name, test := range map[string]struct {
		age           time.Duration
		prepare       func(*Replica)
		expectsSwitch bool
	}{
		"behind":                      {2 * switchDelay, func(*Replica) {}, false},
		"current, before the delay":   {switchDelay / 2, func(r *Replica) { setApplied(r, r.header.Number) }, false},
		"current":                     {switchDelay, func(r *Replica) { setApplied(r, r.header.Number) }, true},
		"silent for two checkpoints":  {switchDelay, func(r *Replica) { setApplied(r, r.header.Number-2) }, true},
		"behind for half of a period": {testTiming.EpochInterval * 3 / 8, func(*Replica) {}, true},
		"behind, with stalled rounds": {switchDelay, func(r *Replica) { r.rounds.isStalled = true }, true},
		"behind, after the freeze":    {switchDelay, func(r *Replica) { r.voter.Freeze() }, true},
		"behind, without an old lane": {switchDelay, func(r *Replica) { r.epochs[0].batchers = nil }, true},
	} {
		t.Run(name, func(t *testing.T) {
			n := startTestNetwork(t, validatorCount, 3)
			batcher := n.replicas[n.replicas[0].epochs[0].batchers[0]]
			closing, open := batcher.epochs[0], batcher.epochs[1]
			setApplied(batcher, batcher.header.Number-1)
			test.prepare(batcher)
			now, expected := open.openedAt.Add(test.age), closing.number
			if test.expectsSwitch {
				expected = open.number
			}
			require.Equal(t, expected, batcher.selectBatchEpoch(now).number)
			setApplied(batcher, batcher.header.Number-1)
			require.Equal(t, expected, batcher.selectBatchEpoch(now).number, "a batcher never returns to the closing epoch")
		})
	}
}

func TestLargeNetworkHandsOverALaneOnceTheSampleHasOpenedTheEpoch(t *testing.T) {
	n := startTestNetwork(t, 10, 3)
	r := n.replicas[0]
	closing, open := r.epochs[0], r.epochs[1]
	r.sampleRoute, closing.batchers, open.isBatching = r.buildSampleRoute(), nil, false
	for _, applied := range []uint64{r.header.Number - 1, r.header.Number} {
		for index := range r.peers {
			r.downloader.RecordApplied(protocol.ValidatorIndex(index), applied)
		}
		require.Equal(t, applied+2, r.selectBatchEpoch(open.openedAt.Add(switchDelay)).number)
	}
}

func TestOnlyALargeCheckpointOfALargeNetworkWaitsForItsExecution(t *testing.T) {
	r := startTestNetwork(t, 5, 2).replicas[0]
	drawLongestDelay := func(paymentCount int) (longest time.Duration) {
		bundle := &checkpoint.Bundle{Batches: []*lane.Sealed{{SignedHeader: lane.SignedHeader{Header: lane.Header{PaymentCount: paymentCount}}}}}
		for range 100 {
			longest = max(longest, r.drawApplyDelay(bundle))
		}
		return longest
	}
	require.Zero(t, drawLongestDelay(30_000))
	r.sampleRoute = r.buildSampleRoute()
	require.Zero(t, drawLongestDelay(1000))
	require.InDelta(t, maxApplyDelay, drawLongestDelay(100_000), float64(maxApplyDelay/10))
	r.rounds.isStalled = true
	require.Zero(t, drawLongestDelay(30_000))
}

func TestExecutionDelayEndsOnceTheSampleHasApplied(t *testing.T) {
	r := startTestNetwork(t, 5, 2).replicas[0]
	next := r.header.Number + 1
	r.recovery.StopVoting() // A voter would also wait for a reservation.
	bundle := &checkpoint.Bundle{Certificate: &agreement.Certificate{}, Proposal: &checkpoint.Proposal{PreviousRoot: r.header.ComputeRoot()}}
	bundle.Certificate.Epoch = next
	r.isApplying = true // The bundle is only queued.
	r.downloader.AddBundle(r.now, bundle)
	r.isApplying, r.applyDelay = false, maxApplyDelay
	r.applyNextBundle()
	require.False(t, r.isApplying)
	for index := range r.peers {
		r.downloader.RecordApplied(protocol.ValidatorIndex(index), next)
	}
	r.applyNextBundle()
	require.True(t, r.isApplying)
	require.Zero(t, r.applyDelay)
}

// In an idle network, a batch that only one validator holds looks like stalled rounds to it.
func TestFaultyBatcherCannotStopRetriesInAnIdleNetwork(t *testing.T) {
	n := startTestNetwork(t, 5, 2)
	n.blockCheckpoints()
	open, spend := n.replicas[0].epochs[1], n.createPayment(1, 100)
	n.isLost = func(next delivery) bool {
		kind := wire.Kind(next.payload[0])
		return kind == checkpoint.KindReport || kind == wire.KindBatch || kind == wire.KindForward && next.to == open.batchers[0]
	}
	honest := int(open.batchers[1])
	n.deliverBatch(honest, n.sealBatch(n.replicas[honest], open.number, 0, *spend))
	n.waitUntil("stalled rounds", func() bool { return n.replicas[honest].rounds.isStalled })
	n.submitPayment((honest+1)%5, spend)
	n.expectOutcome(spend, payment.StatusFinal, 2*time.Second)
}
