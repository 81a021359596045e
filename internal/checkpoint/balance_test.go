package checkpoint

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/protocol"
)

// buildLoadedProposal returns the next proposal, in which all validators report and each lane has one eligible batch.
func (f *fixture) buildLoadedProposal(entryCounts ...int) *Proposal {
	proposal := &Proposal{Epoch: f.previous.Number + 1, Reporters: listValidators(len(f.members.Validators)), BalancesLanes: true}
	for laneIndex, count := range entryCounts {
		proposal.Eligible = append(proposal.Eligible, EligibleBatch{ChainHeader: ChainHeader{Header: lane.Header{Lane: laneIndex, PaymentCount: count}}})
		proposal.IsLaneActive = append(proposal.IsLaneActive, true)
	}
	return proposal
}

func TestOnlyLanesFarFromABusyMedianAreUnbalanced(t *testing.T) {
	f := newFixture(t, 200, 8)
	require.Equal(t, []int{0, 1, 7}, listUnbalancedLanes(f.members, f.buildLoadedProposal(0, 1199, 1200, 1800, 1800, 1800, 2700, 2701)))
	require.Equal(t, []int{0, 1, 2, 3}, listUnbalancedLanes(f.members, f.buildLoadedProposal(0, 0, 0, 0, 1000, 1000, 1000, 1000)))
	require.Empty(t, listUnbalancedLanes(f.members, f.buildLoadedProposal(0, 0, 0, 0, 999, 999, 999, 5000)))

	proposal := f.buildLoadedProposal(slices.Repeat([]int{1800}, 8)...)
	proposal.Eligible[5].IsEligible = slices.Repeat([]bool{true, false}, 900)
	require.Equal(t, []int{5}, listUnbalancedLanes(f.members, proposal))
	proposal.BalancesLanes = false
	require.Empty(t, listUnbalancedLanes(f.members, proposal), "a stored proposal of an earlier version keeps its snapshot")
}

func TestFaultyLeaderCannotBalanceTheLanesOfASmallNetwork(t *testing.T) {
	f := newFixture(t, 128, 2)
	require.Empty(t, listUnbalancedLanes(f.members, f.buildLoadedProposal(0, 1800)))
}

func TestUnbalancedLaneGetsTwoSubstitutesInATerm(t *testing.T) {
	const unbalancedLane, termCount = 3, 3
	f := newFixture(t, 2000, 8)
	changeCounts := make([]int, 8)
	for epoch := range (1 + termCount) * f.members.TermEpochs {
		proposal := f.buildLoadedProposal(1800, 1800, 1800, 100, 1800, 1800, 1800, 1800)
		schedule := computeSchedule(f.members, f.previous, proposal)
		for laneIndex, batcher := range schedule.Batchers[1] {
			if batcher != schedule.Batchers[0][laneIndex] && epoch >= f.members.TermEpochs {
				changeCounts[laneIndex]++
				if !isTermStart(f.members, laneIndex, proposal.Epoch+2) {
					require.Equal(t, f.previous.Schedule.Batchers[0][laneIndex], schedule.Batchers[0][laneIndex], "the replaced batcher had the counted epoch")
				}
			}
		}
		f.previous = &ledger.Header{NetworkID: f.members.NetworkID, Number: proposal.Epoch, Schedule: schedule}
	}
	expected := slices.Repeat([]int{termCount}, 8)
	expected[unbalancedLane] *= 1 + substituteCount
	require.Equal(t, expected, changeCounts)
}

func TestSubstituteIsAReporterWithoutALaneOrABan(t *testing.T) {
	f := newFixture(t, 2000, 2)
	proposal, batcher := f.buildLoadedProposal(0, 1800), f.previous.Schedule.Batchers[1][0]
	first := chooseSubstitute(f.members, proposal, 0, batcher, nil)
	second := chooseSubstitute(f.members, proposal, 0, first, nil)
	require.Equal(t, first, computeSchedule(f.members, f.previous, proposal).Batchers[1][0])
	f.previous.Schedule.Banned = []protocol.ValidatorIndex{first}
	require.Equal(t, second, computeSchedule(f.members, f.previous, proposal).Batchers[1][0])
	proposal.Reporters = slices.Delete(proposal.Reporters, int(second), int(second)+1)
	require.Equal(t, batcher, computeSchedule(f.members, f.previous, proposal).Batchers[1][0])
}

func TestFloodedLaneIsUnbalancedAtAnyLoad(t *testing.T) {
	f := newFixture(t, 200, 8)
	proposal := f.buildLoadedProposal(0, 0, 3, 5, 5, 1500, 1501, 1501)
	require.Empty(t, listUnbalancedLanes(f.members, proposal), "a stored proposal of an earlier version keeps its snapshot")
	proposal.UpgradesHeader, proposal.Eligible[7].IsEligible = true, make([]bool, 1501)
	require.Equal(t, []int{6, 7}, listUnbalancedLanes(f.members, proposal))
}

func TestProposalVersionCarriesBalancesLanes(t *testing.T) {
	f := newFixture(t, 5, 2)
	draft, _ := f.buildValidDraft()
	for _, draft.BalancesLanes = range []bool{false, true} {
		proposal, err := DecodeProposal(f.members, nil, draft.Encode())
		require.NoError(t, err)
		require.Equal(t, draft.BalancesLanes, proposal.BalancesLanes)
	}
}
