package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/agreement"
	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

func TestExecutionDelayEndsOnceTheSampleHasApplied(t *testing.T) {
	r := startTestNetwork(t, 5, 2).replicas[0]
	next := r.header.Number + 1
	r.recovery.StopVoting() // A voter would also wait for a reservation.
	bundle := &checkpoint.Bundle{Certificate: &agreement.Certificate{}, Proposal: &checkpoint.Proposal{PreviousRoot: r.header.ComputeRoot()}}
	bundle.Certificate.Epoch = next
	r.isApplying = true // The bundle is only queued.
	r.downloader.AddBundle(r.now, bundle)
	r.isApplying, r.applyDelay = false, 450*time.Millisecond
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
	open, spend := n.replicas[0].getOpenEpoch(), n.createPayment(1, 100)
	n.isLost = func(next delivery) bool {
		kind := wire.Kind(next.payload[0])
		return kind == checkpoint.KindReport || kind == wire.KindBatch || kind == wire.KindForward && next.to == open.GetBatchers()[0]
	}
	honest := int(open.GetBatchers()[1])
	n.deliverBatch(honest, n.sealBatch(n.replicas[honest], open.GetNumber(), 0, *spend))
	n.waitUntil("stalled rounds", func() bool { return n.replicas[honest].fastPath.GetHealth().IsStalled })
	n.submitPayment((honest+1)%5, spend)
	n.expectOutcome(spend, payment.StatusFinal, 2*time.Second)
}
