package replica

import (
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/agreement"
	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/keyring/keyringtest"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// In these scenarios every confidence results from rounds, no validator restarts, and at most f validators lie.

var vetoValidatorCounts = []int{10, 20, 130}

// listValidatorsWithoutRole omits the scheduled leaders and the batchers of the live epochs.
func (n *testNetwork) listValidatorsWithoutRole() []int {
	schedule := n.replicas[0].header.Schedule
	withRole := slices.Concat(schedule.Leaders, schedule.Batchers[0], schedule.Batchers[1])
	return slices.DeleteFunc(listRange(0, len(n.replicas)), func(index int) bool { return slices.Contains(withRole, protocol.ValidatorIndex(index)) })
}

func (n *testNetwork) listValidatorsExcept(omitted ...int) []int {
	return slices.DeleteFunc(listRange(0, len(n.replicas)), func(index int) bool { return slices.Contains(omitted, index) })
}

func (n *testNetwork) deliverBatchTo(validators []int, batch *lane.Batch) {
	for _, index := range validators {
		n.deliverBatch(index, batch)
	}
}

func (n *testNetwork) waitUntilFinal(index int, spend *lane.Payment) {
	n.t.Helper()
	n.waitUntil("a final payment", func() bool {
		spender, isFinal := n.replicas[index].tracker.FindSpender(spend)
		return isFinal && spender.Payment.ID == spend.ID
	})
}

// requireVeto waits for a block reason of a validator, and requires that it is the expected veto.
func (n *testNetwork) requireVeto(index int, expected Veto) {
	n.t.Helper()
	n.waitUntil("a block reason", func() bool { return n.replicas[index].GetStatus().BlockReason != "" })
	require.Regexp(n.t, `^this validator withholds its vote in view \d+: `+regexp.QuoteMeta(expected.Error()), n.replicas[index].GetStatus().BlockReason)
}

// forgeLockReport returns a report message of epoch 4 and view 0 with a lock on every entry that the validator holds.
func (n *testNetwork) forgeLockReport(index int) []byte {
	report := checkpoint.Report{}
	closing := n.replicas[index].getClosingEpoch()
	for laneIndex := range closing.GetBatchers() {
		batches := slices.Repeat([]checkpoint.BatchReport{{Level: checkpoint.LevelLock}}, len(closing.GetBatches(laneIndex)))
		report.Lanes = append(report.Lanes, checkpoint.LaneReport{ChainHash: closing.GetNextHeader(laneIndex).PreviousHash, Batches: batches})
	}
	signed := checkpoint.SignReport(n.replicas[index].members, keyringtest.PlainKeyring(index), protocol.ValidatorIndex(index), 4, report)
	return (&checkpoint.ReportMessage{Epoch: 4, Report: signed}).Encode()
}

// The first leader and an observer get no statuses while the others decide a payment. The leader gets a bare quorum of reports,
// in which the liars' locks make a rival provisional. The observer passes R15, adopts the payment, and is asked for its vote again.
func TestVetoAfterAdoptionConcernsProposalWithoutQuorum(t *testing.T) {
	runWithSizes(t, "provisional rival", vetoValidatorCounts, func(t *testing.T, n *testNetwork) {
		p, leader, observer := n.genesis.Parameters, int(n.replicas[0].header.Schedule.Leaders[0]), n.listValidatorsWithoutRole()[0]
		others := n.listValidatorsExcept(leader, observer)
		liars, reporters := others[:p.FaultyCount], others[p.FaultyCount:p.Quorum]
		withoutStatuses, signers, isViewChangeDelayed := []int{leader, observer}, map[int]bool{}, true
		n.isLost = func(message delivery) bool {
			from, to := int(message.from), int(message.to)
			if isVoteMessage(message, agreement.PhasePrepare) && to == leader && n.replicas[from].header.Number == 3 {
				signers[from] = true
				return from == observer
			}
			return (isStatusMessage(message) && slices.Contains(withoutStatuses, to)) || (isViewChangeDelayed && isVoteMessage(message, agreement.PhaseViewChange)) ||
				(isKind(checkpoint.KindReport)(message) && to == leader && !slices.Contains(reporters, from))
		}
		spend, rival := n.createRivals()
		n.deliverToAll(4, 0, *spend)
		n.waitUntilFinal(reporters[0], spend)
		n.deliverToAll(4, 1, *rival)
		for _, liar := range liars {
			n.replicas[leader].HandleMessage(n.now, protocol.ValidatorIndex(liar), n.forgeLockReport(liar))
		}
		n.waitUntil("the prepare vote of the observer", func() bool { return signers[observer] })
		withoutStatuses = nil
		expected := Veto{Checkpoint: 4, PaymentCount: 1, FirstPaymentID: spend.ID, ProvisionalRivalCount: 1}
		n.requireVeto(observer, expected)
		require.True(t, expected.IsWithinFaultBound(false))
		for _, index := range reporters {
			require.Contains(t, n.replicas[index].GetStatus().BlockReason, "this validator has locked a rival", "R15 must reject the proposal without R16")
		}

		isViewChangeDelayed = false
		n.requireSpender(listRange(0, len(n.replicas)), 4, spend)
		require.Equal(t, map[int]bool{leader: true, observer: true}, signers, "signers of the vetoed proposal")
	})
}

// No validator lies. A rival has just enough votes for the proposal of view 0, which is delayed, and too few for the certified one of view 1.
// That checkpoint releases those votes, and the payment becomes final in epoch 5. An observer that lacks the certificate then gets the first proposal.
func TestVetoAfterReleasedVotesConcernsSupersededProposal(t *testing.T) {
	runWithSizes(t, "open epoch", vetoValidatorCounts, func(t *testing.T, n *testNetwork) {
		p, leaders, observer := n.genesis.Parameters, n.replicas[0].header.Schedule.Leaders, n.listValidatorsWithoutRole()[0]
		firstLeader, others := int(leaders[0]), n.listValidatorsExcept(observer, int(leaders[0]))
		var envelope []byte
		isLostAfterFreeze := func(message delivery) bool {
			from, to, kind := int(message.from), int(message.to), wire.Kind(message.payload[0])
			if from == firstLeader && kind == checkpoint.KindEnvelope && envelope == nil {
				envelope = message.payload
			}
			return (from == firstLeader && (kind == checkpoint.KindEnvelope || kind == wire.KindShard)) ||
				(from == others[0] && message.to == leaders[1] && kind == checkpoint.KindReport) ||
				(to == observer && !isKind(wire.KindStatus, wire.KindLease, wire.KindLeaseAck)(message))
		}
		n.isLost = func(message delivery) bool { return isStatusMessage(message) || isLostAfterFreeze(message) }
		spend, rival := n.createRivals()
		n.deliverBatchTo(append([]int{observer}, others[:p.EligibleVotes-1]...), n.sealBatch(n.replicas[0], 4, 0, *rival))
		n.waitUntil("the proposal of view 0", func() bool { return envelope != nil })
		n.deliverToAll(5, slices.IndexFunc(n.replicas[0].getOpenEpoch().GetBatchers(), func(batcher protocol.ValidatorIndex) bool { return batcher != leaders[0] }), *spend)
		n.isLost = isLostAfterFreeze
		n.waitUntilFinal(observer, spend)
		require.EqualValues(t, 4, n.replicas[others[1]].header.Number, "checkpoint of a voter for the rival when the payment is final")

		n.replicas[observer].HandleMessage(n.now, leaders[0], envelope)
		n.drainOutput(observer)
		expected := Veto{Checkpoint: 4, PaymentCount: 1, FirstPaymentID: spend.ID, OpenEpochCount: 1, UnexplainedCounts: [2]int{0, 1}}
		n.requireVeto(observer, expected)
		require.True(t, expected.IsWithinFaultBound(true))
		require.False(t, expected.IsWithinFaultBound(false))

		n.isLost = nil
		n.requireSpender(listRange(0, len(n.replicas)), 5, spend)
	})
}

// The others have lost their votes for the holder's final payment.
func TestVetoOfOmittedPaymentIsBeyondFaultBound(t *testing.T) {
	n := startSettledNetwork(t, 5)
	holder, spend := int(n.replicas[0].header.Schedule.Leaders[2]), n.createPayment(1, 10)
	n.logConfidence([]int{holder}, n.sealBatch(n.replicas[0], 4, 0, *spend), n.genesis.Parameters.Beta)
	n.restartValidators(listRange(0, 5))
	n.isLost = func(message delivery) bool {
		return (int(message.from) == holder && isKind(checkpoint.KindReport)(message)) || isVoteMessage(message, agreement.PhaseCommit)
	}
	expected := Veto{Checkpoint: 4, PaymentCount: 1, FirstPaymentID: spend.ID, UnexplainedCounts: [2]int{1, 0}}
	n.requireVeto(holder, expected)
	require.False(t, expected.IsWithinFaultBound(true))
}

// Both payments are funded by the genesis, so the reversal of one does not explain that of the other.
func TestProvisionalRivalExplainsNoOtherReversal(t *testing.T) {
	n := startSettledNetwork(t, 5)
	spend, rival := n.createRivals()
	omitted, machine := n.createPayment(2, 10), n.replicas[0]
	n.deliverBatchTo(listRange(0, 5), n.sealBatch(machine, 4, 0, *omitted, *spend))
	n.waitUntilFinal(0, spend)
	batch := n.sealBatch(machine, 4, 1, *rival)
	proposal := &checkpoint.Proposal{Epoch: 4}
	proposal.Eligible = append(proposal.Eligible, checkpoint.EligibleBatch{ProvisionalIndexes: []int{0}})
	veto := newVeto(proposal, []*lane.Batch{batch}, machine.tracker.NewAudit([]*lane.Payment{rival}).ListReversals())
	require.Equal(t, 2, veto.PaymentCount)
	require.False(t, veto.IsWithinFaultBound(false), "the veto of an omitted payment is permitted")
}
