package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/fastpath"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/internal/wire"
)

func (n *testNetwork) sealForgedBatch(epoch uint64) (*lane.Batch, *lane.Payment) {
	forged := n.createPayment(1, 10)
	forged.Signature = n.createPayment(1, 11).Signature
	return n.sealBatch(n.replicas[0], epoch, 0, *forged), forged
}

// KB1439. AdoptThreshold validators lie, which exceeds the fault bound by one. They name the batch while a job verifies it.
func TestNoVoteFollowsAFailedVerification(t *testing.T) {
	n := startSettledNetwork(t, 10)
	machine := n.replicas[0]
	batch, forged := n.sealForgedBatch(5)
	machine.deliverBroadcast(n.now, machine.getOpenEpoch().GetBatchers()[0], fastpath.GetBatchTopic(&batch.Header), batch.Encoded)
	complete := machine.TakeOutput().Jobs[0].Run()
	for liar := range protocol.ValidatorIndex(n.genesis.Parameters.AdoptThreshold) {
		status := snow.Status{StatusHeader: n.replicas[1+liar].buildStatusHeader(n.now)}
		status.Lanes = []snow.LaneStatus{{Epoch: batch.Epoch, ChainHash: status.Salt.HashChain(batch.Hash), Claims: make([]snow.Claim, batch.Height+1)}}
		machine.HandleMessage(n.now, 1+liar, status.Encode())
	}
	n.isLost = func(message delivery) bool { return (message.to == 0) != (message.from == 0) }
	n.waitUntil("the adoption", func() bool { return len(listConfidences(machine, forged)) > 0 })

	complete(n.now)
	n.isLost = func(message delivery) bool {
		require.NotZero(t, message.from, "validator 0 sends kind %d after the failed verification", message.payload[0])
		return false
	}
	n.drainOutput(0)
	n.runCheckpointCount(1, 2)
	require.Equal(t, &Conflict{Checkpoint: 5, ForgedBatch: batch.Encoded}, machine.GetStatus().Conflict)
	require.False(t, machine.isReady())
}

// KB1439. The locks of the liars alone make the entry eligible. Only validator 0 verifies its batch.
func TestNoCheckpointVoteFollowsAFailedVerification(t *testing.T) {
	n := startSettledNetwork(t, 10)
	p := n.genesis.Parameters
	batch, _ := n.sealForgedBatch(4)
	n.logConfidence(listRange(1, 2+p.EligibleLocks), batch, p.LockConfidence)
	n.restartValidators(listRange(0, 10))
	n.deliverBatch(0, batch)
	n.isLost = func(message delivery) bool {
		kind := wire.Kind(message.payload[0])
		require.False(t, message.from == 0 && kind == checkpoint.KindVote, "vote of validator 0")
		return slices.Contains([]wire.Kind{wire.KindBatchRequest, wire.KindStatus}, kind)
	}
	n.waitForCheckpoint(1, 4)
	n.runFor(2 * time.Second)
	require.EqualValues(t, 3, n.replicas[0].header.Number)
	require.NotNil(t, n.replicas[0].conflict)
	require.Equal(t, batch.Encoded, n.replicas[0].conflict.ForgedBatch)
}

// R21. A faulty leader lists a forged entry as provisional. Another validator finds the forgery in its lane, or else in the check of R15.
func TestForgedBatchIsEvidenceOnlyIfTheReportsMakeItEligible(t *testing.T) {
	for _, isInLane := range []bool{true, false} {
		n := startSettledNetwork(t, 10)
		leader, others := n.splitFirstLeader()
		batch, _ := n.sealForgedBatch(4)
		n.logConfidence(leader, batch, n.genesis.Parameters.LockConfidence)
		n.isLost = isStatusMessage
		n.restartValidators(listRange(0, 10))
		machine := n.replicas[others[0]]
		if isInLane {
			n.deliverBatch(others[0], batch)
		} else {
			n.waitUntil("the verification of the provisional batch", func() bool { return machine.coordinator.IsBatchInvalid(batch.Hash) })
		}
		require.Equal(t, isInLane, machine.fastPath.IsForged(batch.Hash))
		proposal, batches := &checkpoint.Proposal{}, []*lane.Sealed{batch.Sealed}
		proposal.Eligible = make([]checkpoint.EligibleBatch, 1)
		proposal.Eligible[0].Hash, proposal.Eligible[0].PaymentCount = batch.Hash, 1
		require.Same(t, batches[0], machine.findForgedBatch(proposal, batches))
		proposal.Eligible[0].ProvisionalIndexes = []int{0}
		require.Nil(t, machine.findForgedBatch(proposal, batches))
	}
}
