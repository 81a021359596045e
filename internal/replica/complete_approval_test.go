package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// replaceApproval overwrites the flags and the hash of an approval message.
func replaceApproval(message delivery, answer approval) {
	fields := append(wire.AppendBool(wire.AppendBool(wire.AppendBool(nil, answer.isRequired), answer.canExpire), answer.isComplete), answer.proposalHash[:]...)
	copy(message.payload[len(message.payload)-len(fields):], fields)
}

// KB146: the intact validators lack one for a quorum. The liar sends nothing but the claim that its approval is required.
func TestLiarDoesNotBlockRecoveryThatNeedsOneVouch(t *testing.T) {
	runWithSizes(t, "one liar", []int{5, 10, 130}, func(_ *testing.T, n *testNetwork) {
		vouched, liar, spend := n.genesis.Parameters.Quorum-1, n.genesis.Parameters.Quorum, n.signTransfer(1, 0, 0, 10)
		n.deliverToAll(5, 0, *spend)
		n.runFor(500 * time.Millisecond)
		clear(n.replicas[liar+1:])
		n.isLost = func(message delivery) bool {
			if int(message.from) == liar && wire.Kind(message.payload[0]) == checkpoint.KindApproval {
				replaceApproval(message, approval{isRequired: true})
				return false
			}
			return int(message.from) == liar
		}
		n.vouchWithLostVotes([]int{vouched})
		n.requireResumption(len(n.disks))
		n.requireSpender(listRange(0, liar), 7, spend)
	})
}

// The holder has decided a payment with the vouched validator and others, and falls silent after its first answer.
// The first validators have no lock on it, so their reports and that of the vouched one exclude it.
func TestCompleteApprovalsKeepPaymentOfSilentSurvivor(t *testing.T) {
	for name, hasIntactLock := range map[string]bool{"liars and one intact lock": true, "recent images": false} {
		runWithSizes(t, name, []int{5, 10}, func(t *testing.T, n *testNetwork) {
			p, spend := n.genesis.Parameters, n.signTransfer(1, 0, 0, 10)
			locker, vouched, holder, batch := p.Quorum-2, p.Quorum-1, p.Quorum, n.sealBatch(n.replicas[0], 4, 0, *spend)
			n.logConfidence([]int{holder}, batch, p.Beta)
			if hasIntactLock {
				n.logConfidence([]int{locker}, batch, p.LockConfidence)
			}
			n.restartValidators(listRange(0, holder+1))
			n.vouchWithLostVotes([]int{vouched})
			n.isLost = func(message delivery) bool {
				return wire.Kind(message.payload[0]) == checkpoint.KindReport || isStatusMessage(message)
			}
			n.runFor(2 * time.Second)
			for _, machine := range n.replicas[:vouched] {
				if require.True(t, machine.restart.isVoting); hasIntactLock {
					machine.restart.lastLostVoteEpoch = 0
				}
			}
			n.isLost = func(message delivery) bool {
				kind := wire.Kind(message.payload[0])
				return int(message.from) == holder || int(message.to) == holder || kind == checkpoint.KindEligible || kind == wire.KindBatch
			}
			n.runFor(2 * time.Minute)
			require.EqualValues(t, 3, n.replicas[0].header.Number, "a checkpoint lacks the payment")
			require.Greater(t, n.replicas[locker].coordinator.CountProposedViews(), maxLockRetentionViews)
			n.isLost = nil
			n.requireSpender(listRange(0, holder+1), 4, spend)
		})
	}
}

// The first leader lists a void of a funded payment, which R15 rejects.
func TestCompleteApprovalNeedsPrepareVote(t *testing.T) {
	n := startSettledNetwork(t, 5)
	leader, others := n.splitFirstLeader()
	n.logConfidence(leader, n.sealUnpayableVoid(n.signTransfer(1, 0, 0, testBalance)), n.genesis.Parameters.LockConfidence)
	n.isLost = isStatusMessage
	n.restartValidators(listRange(0, 5))
	machine := n.replicas[others[0]]
	n.waitUntil("a withheld vote", func() bool { return machine.GetStatus().BlockReason != "" })
	machine.restart.lastLostVoteEpoch = 0
	require.NotZero(t, machine.findApprovedProposal(n.now))
	_, isFound := machine.findCompleteApproval(n.now)
	require.False(t, isFound)
}

func TestCompleteApprovalsCountForOneProposal(t *testing.T) {
	machine, approved := startSettledNetwork(t, 5).replicas[0], &checkpoint.Proposal{Hash: protocol.Hash{1}}
	for peer := range protocol.ValidatorIndex(3) {
		require.False(t, machine.hasCompleteApprovals(approved))
		machine.restart.lostVotes.approvals[peer+1] = approval{isComplete: true, proposalHash: approved.Hash}
	}
	require.True(t, machine.hasCompleteApprovals(approved))
	require.False(t, machine.hasCompleteApprovals(&checkpoint.Proposal{Hash: protocol.Hash{2}}))
}

// Its first vote can precede its catch-up, so three applied checkpoints do not show that its lost votes have ended.
func TestValidatorWithLostVotesGivesNoCompleteApproval(t *testing.T) {
	n := startSettledNetwork(t, 5)
	n.loseAllOtherDisks(4, n.genesis.Parameters.Beta)
	n.isLost = func(message delivery) bool { // The others take the survivor for offline, and sign their prepare votes.
		return message.from == 0 && message.to != 1 && wire.Kind(message.payload[0]) == checkpoint.KindApproval
	}
	n.runFor(500 * time.Millisecond)
	n.dropFromSurvivor(time.Hour, isAnyKind)
	for _, machine := range n.replicas[1:] {
		require.True(t, machine.restart.isVoting)
		machine.restart.lastLostVoteEpoch = 0
	}
	n.runFor(time.Minute)
	require.EqualValues(t, 3, n.replicas[1].header.Number, "a checkpoint lacks the payment")
}
