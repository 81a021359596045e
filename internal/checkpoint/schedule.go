package checkpoint

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/protocol"
)

const (
	batcherOrderDomain = "voltra/batcher-order/1"
	leaderOrderDomain  = "voltra/leader-order/1"
	// candidateCount is the number of candidates for one role. A leader chooses the reports of its proposal,
	// so it can steer a role only among these. journal/checkpoint-agreement.md compares other values.
	candidateCount = 3
	// scheduledLeaderCount is the length of Schedule.Leaders.
	scheduledLeaderCount = 3
)

// shuffleValidators returns a permutation that depends only on domain, the network ID and epoch.
func shuffleValidators(members *membership.Configuration, domain string, epoch uint64) []protocol.ValidatorIndex {
	source := rand.NewChaCha8(protocol.ComputeDigest(domain, members.NetworkID, binary.BigEndian.AppendUint64(nil, epoch)))
	order := make([]protocol.ValidatorIndex, len(members.Validators))
	for index := range order {
		other := source.Uint64() % uint64(index+1)
		order[index] = order[other]
		order[other] = protocol.ValidatorIndex(index)
	}
	return order
}

// LeaderOrder gives the leader of each view of one checkpoint.
type LeaderOrder struct {
	scheduled, rotation []protocol.ValidatorIndex
}

// NewLeaderOrder returns the leaders of checkpoint previous.Number+1: those of the schedule, then
// all validators in rotation, so that an honest leader follows whatever the last proposal chose.
func NewLeaderOrder(members *membership.Configuration, previous *ledger.Header) LeaderOrder {
	return LeaderOrder{scheduled: previous.Schedule.Leaders, rotation: shuffleValidators(members, leaderOrderDomain, previous.Number+1)}
}

// GetLeader returns the leader of view.
func (o LeaderOrder) GetLeader(view uint32) protocol.ValidatorIndex {
	if int(view) < len(o.scheduled) {
		return o.scheduled[view]
	}
	// The scheduled leaders come from the start of the permutation, so the rotation starts at its end.
	return o.rotation[len(o.rotation)-1-(int(view)-len(o.scheduled))%len(o.rotation)]
}

// chooseCandidate returns the first reporter among the first candidateCount of the non-empty candidates,
// or else the last of those, and the remaining candidates with the others of those moved to the end.
func chooseCandidate(candidates, reporters []protocol.ValidatorIndex) (chosen protocol.ValidatorIndex, remaining []protocol.ValidatorIndex) {
	window := candidates[:min(candidateCount, len(candidates))]
	index := slices.IndexFunc(window[:len(window)-1], func(candidate protocol.ValidatorIndex) bool {
		_, isReporter := slices.BinarySearch(reporters, candidate)
		return isReporter
	})
	if index < 0 {
		index = len(window) - 1
	}
	return window[index], slices.Concat(candidates[len(window):], window[:index], window[index+1:])
}

// computeSchedule returns the schedule of the snapshot that proposal produces from previous (R12).
// The validators in handedOver are about to be silent, so they get no role (R20).
func computeSchedule(members *membership.Configuration, previous *ledger.Header, proposal *Proposal, handedOver ...protocol.ValidatorIndex) ledger.Schedule {
	schedule := ledger.Schedule{Banned: slices.Clone(previous.Schedule.Banned)}
	maxBanCount := len(members.Validators) - members.LaneCount // which leaves each lane its own unbanned batcher
	if proposal.ClosesLanes {
		maxBanCount = max(maxBanCount, members.Parameters.FaultyCount)
	}
	for _, header := range proposal.listAccusedHeaders() {
		batcher, isKnown := findBatcher(previous, header)
		if isKnown && !slices.Contains(schedule.Banned, batcher) && len(schedule.Banned) < maxBanCount {
			schedule.Banned = append(schedule.Banned, batcher)
		}
	}
	slices.Sort(schedule.Banned)
	isExcluded := func(validator protocol.ValidatorIndex) bool {
		_, isFound := slices.BinarySearch(schedule.Banned, validator)
		return isFound || slices.Contains(handedOver, validator)
	}

	current := previous.Schedule.Batchers[1]
	next := slices.Clone(current)
	candidates := slices.DeleteFunc(shuffleValidators(members, batcherOrderDomain, proposal.Epoch+2), func(validator protocol.ValidatorIndex) bool {
		return isExcluded(validator) || slices.Contains(current, validator)
	})
	// Excluded batchers are replaced first, because they cannot keep their lanes if candidates run out.
	for laneIndex, batcher := range current {
		if isExcluded(batcher) && len(candidates) > 0 {
			next[laneIndex], candidates = chooseCandidate(candidates, proposal.Reporters)
		}
	}
	for laneIndex, batcher := range current {
		isInactive := proposal.Epoch > max(1, members.FirstEpoch) && previous.Schedule.Batchers[0][laneIndex] == batcher && !proposal.IsLaneActive[laneIndex]
		if !isExcluded(batcher) && (isInactive || isTermStart(members, laneIndex, proposal.Epoch+2)) {
			// The outgoing batcher is the last candidate, which matters in a small network.
			next[laneIndex], candidates = chooseCandidate(append(candidates, batcher), proposal.Reporters)
		}
	}
	for _, laneIndex := range listUnbalancedLanes(members, proposal) {
		if batcher := current[laneIndex]; next[laneIndex] == batcher && previous.Schedule.Batchers[0][laneIndex] == batcher {
			next[laneIndex] = chooseSubstitute(members, proposal, laneIndex, batcher, slices.Concat(current, next, schedule.Banned, handedOver))
		}
	}
	schedule.Batchers = [2][]protocol.ValidatorIndex{current, next}

	candidates = slices.DeleteFunc(shuffleValidators(members, leaderOrderDomain, proposal.Epoch+1), isExcluded)
	for len(schedule.Leaders) < scheduledLeaderCount && len(candidates) > 0 {
		var leader protocol.ValidatorIndex
		leader, candidates = chooseCandidate(candidates, proposal.Reporters)
		schedule.Leaders = append(schedule.Leaders, leader)
	}
	return schedule
}

// IsLaneClosed reports whether a banned batcher keeps a lane of the closing epoch (epochOffset 0) or the open one (1),
// for lack of a replacement. Validators accept no batch of it.
func IsLaneClosed(schedule *ledger.Schedule, epochOffset, laneIndex int) bool {
	batcher := schedule.Batchers[epochOffset][laneIndex]
	return batcher == schedule.Batchers[1][laneIndex] && slices.Contains(schedule.Banned, batcher)
}

// isTermStart reports whether a new term of the lane starts with epoch. Terms are staggered by lane.
func isTermStart(members *membership.Configuration, laneIndex int, epoch uint64) bool {
	return epoch%uint64(members.TermEpochs) == getTermOffset(members, laneIndex)
}

func getTermOffset(members *membership.Configuration, laneIndex int) uint64 {
	return uint64(laneIndex * members.TermEpochs / members.LaneCount)
}
