package checkpoint

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/lane"
)

func TestProvisionalEntriesAreEligibleAfterDecoding(t *testing.T) {
	f := newFixture(t, 10, 1)
	chain := f.extendChain(nil, 0, 0, 5)
	// By index: eligible by locks, eligible by votes, undetermined, excludable with a lock, without a vote.
	lockCounts, voteCounts := []int{3, 0, 2, 1, 0}, []int{3, 6, 2, 1, 0}
	reports := make([]Report, f.genesis.Parameters.Quorum)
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
		require.Equal(t, []EligibleBatch{{ChainHeader: draft.Headers[0], IsEligible: isEligible, ProvisionalIndexes: provisionalIndexes}}, proposal.Eligible)
	}
	draft.markProvisional(f.genesis, nil)
	requireTally([]bool{true, true, true, false, false}, 2)
	draft.RequiresLocks = true
	draft.markProvisional(f.genesis, func(_ EntryKey, count voteCount) bool { return count.locks > 0 })
	requireTally([]bool{true, false, true, true, false}, 2, 3)

	for _, provisional := range []map[int]entryBitmap{{1: {1}}, {0: {}}, {0: {4, 0}}} {
		draft.provisional = provisional
		_, err = f.verifyDraft(draft)
		require.ErrorContains(t, err, "decode proposal")
	}
}

func TestProvisionalPaymentsHaveLimit(t *testing.T) {
	f := newFixture(t, 5, 1)
	g := *f.genesis
	g.MaxBatchPayments, f.genesis = lane.MaxPaymentCount, &g
	draft, batchCount := f.buildDraft(make([]Report, g.Parameters.Quorum)), maxProvisionalPayments/g.MaxBatchPayments
	header := lane.Header{Epoch: testEpoch, PaymentCount: g.MaxBatchPayments}
	for ; header.Height <= batchCount; header.Height++ {
		draft.Headers = append(draft.Headers, ChainHeader{header, header.ComputeHash(g.NetworkID)})
		header.PreviousHash = draft.Headers[header.Height].Hash
	}
	draft.markProvisional(&g, func(EntryKey, voteCount) bool { return true })
	proposal, err := f.verifyDraft(draft)
	require.NoError(t, err)
	require.Len(t, proposal.Eligible, batchCount)

	draft.provisional[batchCount] = slices.Clone(draft.provisional[0])
	_, err = f.verifyDraft(draft)
	require.ErrorContains(t, err, "decode proposal")
}

// KB29 after a partition, in which no validator has restarted.
func TestLeaderListsUndeterminedEntryInFirstView(t *testing.T) {
	for _, validatorCount := range []int{20, 130} {
		n := newTestNetwork(t, newFixture(t, validatorCount, 1), 1)
		p, chain := n.genesis.Parameters, n.extendChain(nil, 0, 0, 1)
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
