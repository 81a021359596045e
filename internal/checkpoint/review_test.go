package checkpoint

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/agreement"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
)

// testReviewer implements Reviewer for a validator without locks.
type testReviewer struct{ hasLostVotes bool }

func (r *testReviewer) HasLostVotes() bool { return r.hasLostVotes }

func (*testReviewer) CheckFinalPayments(*Proposal, []*lane.Sealed) error { return nil }
func (*testReviewer) CheckApprovals(*Proposal) error                     { return nil }
func (*testReviewer) CloseRivals(*Proposal, []*lane.Sealed)              {}
func (*testReviewer) GetDecidedEntries() map[EntryKey]bool               { return nil }
func (*testReviewer) IsRecovering() bool                                 { return false }
func (*testReviewer) IsCosigning() bool                                  { return false }

func (*testReviewer) PrepareAudit() func(*Proposal) protocol.Completion {
	return func(*Proposal) protocol.Completion { return func(time.Time) {} }
}

func (*testReviewer) CanCosign(agreement.Phase, uint32, *Proposal, []*lane.Sealed) bool { return false }

func (*testReviewer) CheckProvisional(*Proposal, []*lane.Sealed) ([]EntryKey, error) {
	return nil, nil
}

func TestProvisionalEntryGetsNoVoteBeforeFreeze(t *testing.T) {
	n := newTestNetwork(t, newFixture(t, 5, 1), 1)
	chain := n.extendChain(nil, 0, 0, 1)
	draft := n.buildDraft(make([]Report, n.members.Parameters.Quorum), chain)
	draft.markProvisional(n.members, 0, func(EntryKey, voteCount) bool { return true })
	proposal, err := n.verifyDraft(draft)
	require.NoError(t, err)

	c := n.addNode(4, [][]*lane.Batch{chain}, Report{}).restoreCoordinator(&protocol.Actions{})
	c.acceptProposal(n.now, 0, proposal)
	c.EnableVoting(n.now)
	require.Zero(t, c.prepareRank)
	c.SubmitReport(n.now, Report{})
	require.EqualValues(t, 1, c.prepareRank)
}

// KB134: a fetch costs round trips for each batch, however few payments that has.
func TestEarlyViewFetchesFewSmallProvisionalBatches(t *testing.T) {
	n := newTestNetwork(t, newFixture(t, 5, 1), 1)
	c := n.addNode(4, [][]*lane.Batch{nil}, Report{}).restoreCoordinator(&protocol.Actions{})
	held := &heldProposal{Proposal: &Proposal{}}
	for height := range 129 {
		require.True(t, c.permitsFetch(held, 0), "%d batches", height)
		held.Eligible = append(held.Eligible, EligibleBatch{ProvisionalIndexes: []int{0}})
		held.Eligible[height].Height, held.Eligible[height].PaymentCount = height, 1
	}
	require.False(t, c.permitsFetch(held, scheduledLeaderCount-1))
	require.True(t, c.permitsFetch(held, scheduledLeaderCount))
}
