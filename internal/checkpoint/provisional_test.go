package checkpoint

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

func TestProvisionalEntriesAreEligibleAfterDecoding(t *testing.T) {
	f := newFixture(t, 10, 1)
	chain := f.extendChain(nil, 0, 0, 5)
	// By index: eligible by locks, eligible by votes, undetermined, excludable with a lock, without a vote.
	lockCounts, voteCounts := []int{3, 0, 2, 1, 0}, []int{3, 6, 2, 1, 0}
	reports := make([]Report, f.members.Parameters.Quorum)
	for signer := range reports {
		reports[signer].Lanes = []LaneReport{buildLaneReport(chain, LevelNone, func(_ *lane.Batch, index int) Level {
			switch {
			case signer < lockCounts[index]:
				return LevelLock
			case signer < voteCounts[index]:
				return LevelVote
			}
			return LevelNone
		})}
	}
	draft := f.buildDraft(reports, chain)
	_, err := f.verifyDraft(draft)
	require.ErrorIs(t, err, errUndetermined)

	requireTally := func(isEligible []bool, provisionalIndexes ...int) {
		t.Helper()
		proposal, err := f.verifyDraft(draft)
		require.NoError(t, err)
		unconfirmed := slices.DeleteFunc(slices.Clone(provisionalIndexes), func(index int) bool { return voteCounts[index] > f.members.Parameters.FaultyCount })
		require.Equal(t, []EligibleBatch{{
			ChainHeader: draft.Headers[0], IsEligible: isEligible, ProvisionalIndexes: provisionalIndexes, UnconfirmedIndexes: unconfirmed, UnconfirmedWithImagesIndexes: unconfirmed,
		}}, proposal.Eligible)
	}
	draft.markProvisional(f.members, 0, nil)
	requireTally([]bool{true, true, true, false, false}, 2)
	draft.RequiresLocks = true
	draft.markProvisional(f.members, 0, func(_ EntryKey, count voteCount) bool { return count.locks > 0 })
	requireTally([]bool{true, false, true, true, false}, 2, 3)

	for _, provisional := range []map[int]entryBitmap{{1: {1}}, {0: {}}, {0: {4, 0}}} {
		draft.provisional = provisional
		_, err = f.verifyDraft(draft)
		require.ErrorContains(t, err, "decode proposal")
	}
}

// R15: f reports with both a lock and CanLackVotes confirm no entry, and one further vote does.
func TestFaultyReportsConfirmNoProvisionalEntry(t *testing.T) {
	f := newFixture(t, 20, 1)
	p, chain := f.members.Parameters, f.extendChain(nil, 0, 0, 2)
	reports := make([]Report, p.Quorum)
	for signer := range p.FaultyCount + 1 {
		reports[signer].CanLackVotes = signer < p.FaultyCount
		reports[signer].Lanes = []LaneReport{buildLaneReport(chain, LevelNone, func(_ *lane.Batch, index int) Level {
			if signer < p.FaultyCount {
				return LevelLock
			}
			return []Level{LevelNone, LevelVote}[index]
		})}
	}
	draft := f.buildDraft(reports, chain)
	draft.UpgradesHeader = true
	draft.markProvisional(f.members, 0, nil)
	proposal, err := f.verifyDraft(draft)
	require.NoError(t, err)
	require.Equal(t, []int{0, 1}, proposal.Eligible[0].ProvisionalIndexes)
	require.Equal(t, []int{0}, proposal.Eligible[0].UnconfirmedIndexes)
}

func TestProvisionalPaymentsHaveLimit(t *testing.T) {
	f := newFixture(t, 5, 1)
	g := *f.members
	g.MaxBatchPayments, f.members = lane.MaxPaymentCount, &g
	draft, batchCount := f.buildDraft(make([]Report, g.Parameters.Quorum)), getMaxProvisionalPayments(&g, fullEpochView)/g.MaxBatchPayments
	header := lane.Header{Epoch: testEpoch, PaymentCount: g.MaxBatchPayments}
	for ; header.Height <= batchCount; header.Height++ {
		draft.Headers = append(draft.Headers, ChainHeader{header, header.ComputeHash(g.NetworkID)})
		header.PreviousHash = draft.Headers[header.Height].Hash
	}
	draft.markProvisional(&g, fullEpochView, func(EntryKey, voteCount) bool { return true })
	proposal, err := f.verifyDraft(draft)
	require.NoError(t, err)
	require.Len(t, proposal.Eligible, batchCount)

	draft.provisional[batchCount] = slices.Clone(draft.provisional[0])
	_, err = f.verifyDraft(draft)
	require.ErrorContains(t, err, "decode proposal")
}

// buildOversizedChain returns a chain of lane 0 with more than baseProvisionalPayments.
func (n *testNetwork) buildOversizedChain() []*lane.Batch {
	size := n.members.MaxBatchPayments
	return n.extendChain(nil, 0, 0, slices.Repeat([]int{size}, baseProvisionalPayments/size+1)...)
}

func TestFirstViewRejectsManyProvisionalPayments(t *testing.T) {
	n := newTestNetwork(t, newFixture(t, 5, 1), 1)
	draft := n.buildDraft(make([]Report, n.members.Parameters.Quorum), n.buildOversizedChain())
	c := n.addNode(4, nil, Report{}).restoreCoordinator(&protocol.Actions{})
	for _, view := range []uint32{0, fullEpochView} {
		draft.markProvisional(n.members, view, func(EntryKey, voteCount) bool { return true })
		_, proposal := c.verifyEnvelope((&Envelope{Proposal: draft.Encode()}).Encode())
		require.Equal(t, view == 0, proposal != nil, "validity in view 0 with the limit of view %d", view)
	}
}

// KB134: a faulty leader lists a private chain as provisional.
func TestEarlyViewFetchesFewProvisionalBatches(t *testing.T) {
	for _, validatorCount := range []int{5, 20} {
		for _, test := range []struct {
			view       uint32
			batchCount int
			isFetched  bool
		}{{0, 4, true}, {0, 5, false}, {2, 5, false}, {3, 16, true}, {3, 17, false}} {
			n := newTestNetwork(t, newFixture(t, validatorCount, 1), 1)
			draft := n.buildDraft(make([]Report, n.members.Parameters.Quorum), n.extendChain(nil, 0, 0, slices.Repeat([]int{n.members.MaxBatchPayments}, test.batchCount)...))
			draft.markProvisional(n.members, test.view, func(EntryKey, voteCount) bool { return true })
			proposal, err := n.verifyDraft(draft)
			require.NoError(t, err)

			var actions protocol.Actions
			c := n.addNode(validatorCount-1, [][]*lane.Batch{nil}, Report{}).restoreCoordinator(&actions)
			c.SubmitReport(n.now, Report{})
			c.acceptProposal(n.now, test.view, proposal)
			c.EnableVoting(n.now)
			c.FetchViewProposal(n.now)
			isFetched := slices.ContainsFunc(actions.Messages, func(message protocol.Message) bool { return message.Payload[0] == byte(KindEligibleRequest) })
			require.Equal(t, test.isFetched, isFetched, "%+v", test)
		}
	}
}

// KB29: every entry of a long epoch is undetermined.
func TestBareQuorumSettlesManyUndeterminedEntries(t *testing.T) {
	for _, validatorCount := range []int{10, 20} {
		n := newTestNetwork(t, newFixture(t, validatorCount, 1), 1)
		p, chain := n.members.Parameters, n.buildOversizedChain()
		for index := range p.Quorum {
			var report Report
			if index < p.EligibleLocks-1 {
				report.Lanes = []LaneReport{buildLaneReport(chain, LevelLock, nil)}
			}
			n.addNode(index, [][]*lane.Batch{chain}, report).start()
		}
		n.requireBundles(30 * testViewTimeout)
		require.Len(t, n.nodes[0].bundle.Proposal.Eligible, len(chain))
	}
}

// KB29 after a partition, in which no validator has restarted.
func TestLeaderListsUndeterminedEntryInFirstView(t *testing.T) {
	for _, validatorCount := range []int{20, 130} {
		n := newTestNetwork(t, newFixture(t, validatorCount, 1), 1)
		p, chain := n.members.Parameters, n.extendChain(nil, 0, 0, 1)
		for index := range p.Quorum {
			var report Report
			if index < p.EligibleLocks-1 {
				report.Lanes = []LaneReport{buildLaneReport(chain, LevelLock, nil)}
			}
			n.addNode(index, [][]*lane.Batch{chain}, report).start()
		}
		n.requireBundles(testViewTimeout)
		require.Equal(t, []int{0}, n.nodes[0].bundle.Proposal.Eligible[0].ProvisionalIndexes)
	}
}

// R15: f+1 reports that can be those of images confirm an entry, but not for a validator with a register, and not before wire version 10.
func TestPossibleImagesConfirmAProvisionalEntry(t *testing.T) {
	for _, test := range []struct {
		wireVersion, imageCount int
		expectedIndexes         []int
	}{{wire.Version10, 4, []int{0}}, {wire.Version10, 5, []int{}}, {wire.Version9, 5, []int{0}}} {
		f := newFixture(t, 20, 1)
		f.members.ProtocolVersion = test.wireVersion
		chain, reports := f.extendChain(nil, 0, 0, 1), make([]Report, f.members.Parameters.Quorum)
		for signer := range reports {
			reports[signer] = Report{SteadyClockMillis: 7, CanBeImage: signer < test.imageCount}
		}
		reports[0].Lanes = []LaneReport{buildLaneReport(chain, LevelLock, func(*lane.Batch, int) Level { return LevelLock })}
		draft := f.buildDraft(reports, chain)
		draft.UpgradesHeader = true
		draft.markProvisional(f.members, 0, func(EntryKey, voteCount) bool { return true })
		proposal, err := f.verifyDraft(draft)
		require.NoError(t, err)
		require.Equal(t, []int{0}, proposal.Eligible[0].UnconfirmedIndexes, "%+v", test)
		require.Equal(t, test.expectedIndexes, proposal.Eligible[0].UnconfirmedWithImagesIndexes, "%+v", test)
	}
}

// A faulty reporter can have set that bit in an earlier checkpoint, whose time floor must stay the same.
func TestImageBitIsPartOfTheClockBeforeWireVersion10(t *testing.T) {
	for wireVersion, expectedMillis := range map[int]uint64{wire.Version9: canBeImageBit/2 + 1, wire.Version10: 1} {
		var report SignedReport
		report.decodeSteadyField(&membership.Configuration{ProtocolVersion: wireVersion}, canBeImageBit|2)
		require.Equal(t, expectedMillis, report.SteadyClockMillis)
		require.EqualValues(t, canBeImageBit|2, report.encodeSteadyField())
	}
}
