package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/wire"
)

// KB295. No validator rejects the void, which can have been final on the lost disks. The views fail only because the approvals are late.
func TestRecoveryKeepsLockedVoidDespiteLateApprovals(t *testing.T) {
	for _, delay := range []time.Duration{20 * time.Second, 24 * time.Second, 28 * time.Second} {
		n := startSettledNetwork(t, 5)
		p, target := n.genesis.Parameters, n.signTransfer(1, 0, 0, testBalance+1)
		n.logConfidence([]int{0}, n.sealUnpayableVoid(target), p.LockConfidence)
		n.restartValidators([]int{0, 1})
		n.vouchWithLostVotes(listRange(2, p.Quorum))
		n.requireVoidAfterLateApprovals(target, delay)
	}
}

// KB295. Validator 1 rejects the void, but the quorum does not need it, so a checkpoint can keep the void.
func TestRecoveryKeepsLockedVoidThatASpareValidatorRejects(t *testing.T) {
	for _, delay := range []time.Duration{4 * time.Second, 15 * time.Second, 24 * time.Second} {
		n := startSettledNetwork(t, 5)
		n.vouchBesideRejectedVoid()
		n.vouchWithLostVotes([]int{n.genesis.Parameters.Quorum})
		n.requireVoidAfterLateApprovals(n.signTransfer(1, 0, 0, testBalance+1), delay)
	}
}

// requireVoidAfterLateApprovals drops the approvals of validator 0 for delay.
func (n *testNetwork) requireVoidAfterLateApprovals(target *lane.Payment, delay time.Duration) {
	endTime := n.now.Add(delay)
	n.isLost = func(message delivery) bool {
		hasProposal := n.replicas[0].coordinator.CountProposedViews() > 0
		return hasProposal && message.from == 0 && wire.Kind(message.payload[0]) == checkpoint.KindApproval && n.now.Before(endTime)
	}
	n.runFor(delay - time.Second)
	require.EqualValues(n.t, 3, n.replicas[0].header.Number, "checkpoint before the approvals")
	n.waitForCheckpoint(0, 4)
	require.True(n.t, n.replicas[0].tracker.IsSpent(target), "the void is lost after a delay of %v", delay)
}
