package checkpoint

import (
	"math/rand/v2"
	"slices"
	"testing"

	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/protocol"
)

// advanceSchedule applies a checkpoint in which exactly the live validators report and seal batches.
func (f *fixture) advanceSchedule(isLive func(protocol.ValidatorIndex) bool, proofs ...ForkProof) ledger.Schedule {
	proposal := &Proposal{Epoch: f.previous.Number + 1, ForkProofs: proofs}
	proposal.Reporters = slices.DeleteFunc(listValidators(len(f.members.Validators)), func(validator protocol.ValidatorIndex) bool { return !isLive(validator) })
	for _, batcher := range f.previous.Schedule.Batchers[0] {
		proposal.IsLaneActive = append(proposal.IsLaneActive, isLive(batcher))
	}
	f.previous = &ledger.Header{NetworkID: f.members.NetworkID, Number: proposal.Epoch, Schedule: computeSchedule(f.members, f.previous, proposal)}
	return f.previous.Schedule
}

func isAlwaysLive(protocol.ValidatorIndex) bool { return true }

func TestTermsAreStaggered(t *testing.T) {
	f := newFixture(t, 40, 8)
	changeCounts := make([]int, 8)
	for range 3 * f.members.TermEpochs {
		fixed := f.previous.Schedule.Batchers[1]
		schedule, changedCount := f.advanceSchedule(isAlwaysLive), 0
		for laneIndex, batcher := range schedule.Batchers[1] {
			if batcher != fixed[laneIndex] {
				changeCounts[laneIndex]++
				changedCount++
			}
		}
		if !slices.Equal(schedule.Batchers[0], fixed) || changedCount > 1 {
			t.Fatalf("batchers went from %v to %v", fixed, schedule.Batchers)
		}
	}
	if slices.Min(changeCounts) != 3 || slices.Max(changeCounts) != 3 {
		t.Fatalf("changes by lane in three terms are %v", changeCounts)
	}
}

func TestInactiveBatcherIsReplacedOnce(t *testing.T) {
	f := newFixture(t, 40, 2)
	isLive := func(validator protocol.ValidatorIndex) bool { return validator != 1 }
	first, second := f.advanceSchedule(isLive), f.advanceSchedule(isLive)
	if first.Batchers[1][0] != 0 || first.Batchers[1][1] == 1 || !slices.Equal(second.Batchers[1], first.Batchers[1]) {
		t.Fatalf("batchers are %v, then %v; expected one replacement of validator 1", first.Batchers, second.Batchers)
	}
	f = newFixture(t, 40, 2)
	f.previous.Number = 0
	if schedule := f.advanceSchedule(isLive); schedule.Batchers[1][1] != 1 {
		t.Fatal("checkpoint 1 replaced a batcher, although epoch 1 has no batches")
	}
}

// TestForksBanBatchers proves a fork of every lane in every epoch.
func TestForksBanBatchers(t *testing.T) {
	for _, validatorCount := range []int{3, 4, 12} {
		f := newFixture(t, validatorCount, 3)
		var schedule ledger.Schedule
		for range 20 {
			banned := f.previous.Schedule.Banned
			schedule = f.advanceSchedule(isAlwaysLive, f.buildForkProof(0), f.buildForkProof(1), f.buildForkProof(2))
			isBanned := func(validator protocol.ValidatorIndex) bool { return slices.Contains(schedule.Banned, validator) }
			if slices.ContainsFunc(slices.Concat(schedule.Batchers[1], schedule.Leaders), isBanned) ||
				len(slices.Compact(slices.Sorted(slices.Values(schedule.Batchers[1])))) != 3 ||
				slices.ContainsFunc(banned, func(validator protocol.ValidatorIndex) bool { return !isBanned(validator) }) {
				t.Fatalf("%d validators: schedule %+v follows bans %v", validatorCount, schedule, banned)
			}
		}
		if len(schedule.Banned) != validatorCount-3 {
			t.Fatalf("%d validators: bans are %v, expected all but 3", validatorCount, schedule.Banned)
		}
	}
}

func TestLeaderRotationCoversAllValidators(t *testing.T) {
	f := newFixture(t, 13, 2)
	order := NewLeaderOrder(f.members, f.previous)
	var leaders []protocol.ValidatorIndex
	for view := range uint32(13) {
		leaders = append(leaders, order.GetLeader(scheduledLeaderCount+view))
	}
	if slices.Sort(leaders); !slices.Equal(leaders, listValidators(13)) {
		t.Fatalf("13 consecutive views have the leaders %v", leaders)
	}
}

// measureLeaderShare returns the share of first leaders below index 40 of 200. Those validators are either
// crashed, or faulty: then each of their proposals omits every honest report that favors an honest leader.
func measureLeaderShare(t *testing.T, areCrashed bool) float64 {
	const epochCount = 2000
	f, random, leaderCount := newFixture(t, 200, 8), rand.New(rand.NewPCG(1, 1)), 0
	for range epochCount {
		isLedByFaulty := !areCrashed && f.previous.Schedule.Leaders[0] < 40
		firstCandidates := shuffleValidators(f.members, leaderOrderDomain, f.previous.Number+2)[:40]
		schedule := f.advanceSchedule(func(validator protocol.ValidatorIndex) bool {
			if validator < 40 {
				return !areCrashed
			}
			return random.IntN(10) > 0 && (!isLedByFaulty || !slices.Contains(firstCandidates, validator))
		})
		if schedule.Leaders[0] < 40 {
			leaderCount++
		}
	}
	return float64(leaderCount) / epochCount
}

func TestFaultyLeadersCannotKeepLeadership(t *testing.T) {
	faultyShare, crashedShare := measureLeaderShare(t, false), measureLeaderShare(t, true)
	t.Logf("first leader is faulty in %.3f and crashed in %.3f of the checkpoints", faultyShare, crashedShare)
	if faultyShare > 0.35 || crashedShare > 0.03 {
		t.Fatal("expected at most 0.35 and 0.03")
	}
}

// A stored checkpoint without the flag must replay to the root that was certified.
func TestBanWithoutReplacementNeedsClosesLanes(t *testing.T) {
	f := newFixture(t, 5, 5)
	proposal := &Proposal{Epoch: testEpoch, Tally: Tally{IsLaneActive: make([]bool, 5)}}
	for laneIndex := range 2 {
		proposal.ForkProofs = append(proposal.ForkProofs, ForkProof{f.extendChain(nil, laneIndex, 0, 1)[0].SignedHeader, f.extendChain(nil, laneIndex, 1, 1)[0].SignedHeader})
	}
	for expectedCount, closesLanes := range []bool{false, true} {
		proposal.ClosesLanes = closesLanes
		if banned := computeSchedule(f.members, f.previous, proposal).Banned; len(banned) != expectedCount {
			t.Fatalf("bans with ClosesLanes %t are %v, expected %d", closesLanes, banned, expectedCount)
		}
	}
}
