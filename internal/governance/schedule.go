package governance

import (
	"cmp"
	"slices"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/params"
)

// R20. This file fixes when a configuration begins, and by how much it can differ from its predecessor.
const (
	// MinNoticeEpochs is the distance from the checkpoint that schedules a configuration to its boundary.
	MinNoticeEpochs = 8
	// sampledNoticeEpochs replaces it for a configuration with partial samples. It exceeds the time for which a sample is known before its last use.
	sampledNoticeEpochs = 24
	// handoverNoticeEpochs is shorter, because no validator changes its index, and so the period of its sample.
	handoverNoticeEpochs = 12
	// MinValidatorCount is the least size that tolerates a faulty validator. A removal that would go below it waits for a newcomer.
	MinValidatorCount = 5

	// With partial samples, a drain waits for a checkpoint with fewer than lowLoadPaymentCount payments, but for at most maxLowLoadWaitEpochs.
	lowLoadPaymentCount, maxLowLoadWaitEpochs = 6000, 43_200
)

// GetChurnLimits returns how many voting keys one change can add to validatorCount validators, and how many it can remove. A replacement counts as both.
func GetChurnLimits(validatorCount int) (maxAddedCount, maxRemovedCount int) {
	return max(1, validatorCount/4), max(1, validatorCount/5)
}

func (s *State) scheduleChange(checkpoint Checkpoint) *State {
	if s.Pending != nil {
		return s
	}
	next, validators := *s.Current, s.selectChange(checkpoint)
	if s.isUpgradeDue(checkpoint) { // The validators stay, because the declarations are theirs.
		next.ProtocolVersion, validators = next.ProtocolVersion+1, s.ListPeers()[:len(s.Seats)]
	} else if validators == nil {
		return s
	}
	next.Number, next.PreviousHash, next.Validators = s.Current.Number+1, s.Current.Hash, validators
	if count := len(validators); count != len(s.Seats) {
		next.Parameters, next.AttestationThresholds = params.GetTabulated(count)
		if next.LaneCount = getMaxLaneCount(count); s.Current.LaneCount < getMaxLaneCount(len(s.Seats)) {
			next.LaneCount = min(next.LaneCount, s.Current.LaneCount) // The genesis has chosen fewer lanes.
		}
	}
	next.FirstEpoch = checkpoint.Number + getNoticeEpochs(s.Current, &next) + 1
	next.UpdateDerivedFields()
	s = s.cloneState()
	s.Pending = &next
	return s
}

func getNoticeEpochs(current, next *membership.Configuration) uint64 {
	switch {
	case next.Parameters.IsSampleComplete():
		return MinNoticeEpochs
	case len(current.ListHandedOver(next)) > 0:
		return handoverNoticeEpochs
	default:
		return sampledNoticeEpochs
	}
}

// canDrain reports whether a change that was requested at checkpoint requestedAt may pause the payments now.
func (s *State) canDrain(checkpoint Checkpoint, requestedAt uint64) bool {
	return s.Current.Parameters.IsSampleComplete() || checkpoint.PreviousPaymentCount < lowLoadPaymentCount || requestedAt+maxLowLoadWaitEpochs <= checkpoint.Number
}

func getMaxLaneCount(validatorCount int) int {
	return min(genesis.GetDefaultLaneCount(validatorCount), validatorCount)
}

// selectChange returns the validators of the next configuration, or nil if no change is due.
// Where handovers are possible, new keys cause no drain and wait for no low load. They only join a drain that is due anyway.
func (s *State) selectChange(checkpoint Checkpoint) []membership.Validator {
	ready, leavingIndexes := s.listRequests()
	if len(ready)+len(leavingIndexes) == 0 {
		return nil
	}
	maxHandoverCount := s.Current.GetMaxHandoverCount()
	canHandOver := func(candidate Candidate) bool { return maxHandoverCount > 0 && s.FindSeat(candidate.SeatID) != nil }
	ready = slices.DeleteFunc(ready, func(candidate Candidate) bool {
		return !canHandOver(candidate) && !s.canDrain(checkpoint, candidate.ReadySince)
	})
	if s.selectValidators(checkpoint, slices.DeleteFunc(slices.Clone(ready), canHandOver), slices.Clone(leavingIndexes)) == nil {
		ready = slices.DeleteFunc(ready, func(candidate Candidate) bool { return !canHandOver(candidate) })
		ready, leavingIndexes = ready[:min(len(ready), maxHandoverCount)], nil
	}
	return s.selectValidators(checkpoint, ready, leavingIndexes)
}

// selectValidators returns nil if it can apply no request. Few validators change their index:
// a newcomer takes that of a seat that leaves, or else the next one, and the last validator fills any other gap.
func (s *State) selectValidators(checkpoint Checkpoint, ready []Candidate, leavingIndexes []int) []membership.Validator {
	validators := s.ListPeers()[:len(s.Seats)]
	maxAddedCount, maxRemovedCount := GetChurnLimits(len(s.Seats))
	addedCount, removedCount := 0, 0
	for _, candidate := range ready {
		index := slices.IndexFunc(s.Seats, func(seat Seat) bool { return seat.SeatID == candidate.SeatID })
		canRemove := removedCount < maxRemovedCount
		if index < 0 && canRemove && len(leavingIndexes) > 0 {
			index, leavingIndexes = leavingIndexes[0], leavingIndexes[1:]
		}
		switch {
		case index >= 0 && canRemove:
			validators[index], removedCount = candidate.Validator, removedCount+1
		case index < 0 && len(validators) < params.MaxTabulatedCount:
			validators = append(validators, candidate.Validator)
		default:
			continue
		}
		if addedCount++; addedCount == maxAddedCount {
			break
		}
	}
	leavingIndexes = slices.DeleteFunc(leavingIndexes, func(index int) bool {
		return len(validators) > params.MaxTabulatedCount || !s.canDrain(checkpoint, s.Seats[index].LeavingSince)
	})
	leavingIndexes = leavingIndexes[:min(len(leavingIndexes), maxRemovedCount-removedCount, max(0, len(validators)-MinValidatorCount))]
	if addedCount+len(leavingIndexes) == 0 {
		return nil
	}
	slices.Sort(leavingIndexes)
	for _, index := range slices.Backward(leavingIndexes) {
		validators[index] = validators[len(validators)-1]
		validators = validators[:len(validators)-1]
	}
	return validators
}

// listRequests returns the ready candidates and the indexes of the leaving seats, each with the oldest request first.
func (s *State) listRequests() (ready []Candidate, leavingIndexes []int) {
	for _, candidate := range s.Candidates {
		if candidate.ReadySince != 0 {
			ready = append(ready, candidate)
		}
	}
	for index := range s.Seats {
		if s.Seats[index].LeavingSince != 0 {
			leavingIndexes = append(leavingIndexes, index)
		}
	}
	slices.SortStableFunc(ready, func(first, second Candidate) int { return cmp.Compare(first.ReadySince, second.ReadySince) })
	slices.SortStableFunc(leavingIndexes, func(first, second int) int {
		return cmp.Compare(s.Seats[first].LeavingSince, s.Seats[second].LeavingSince)
	})
	return ready, leavingIndexes
}

// activatePending makes Pending the current configuration if checkpoint number is its boundary.
func (s *State) activatePending(number uint64) *State {
	if s.Pending == nil || s.Pending.FirstEpoch != number+1 {
		return s
	}
	next, previousSeats := s.cloneState(), map[membership.SeatID]Seat{}
	next.Current, next.Pending, next.Seats, next.Retired = s.Pending, nil, nil, nil
	if next.Current.ProtocolVersion != s.Current.ProtocolVersion {
		next.UpgradableSince = 0
	}
	for _, seat := range s.Seats {
		previousSeats[seat.SeatID] = seat
	}
	isSeated := map[membership.PeerID]bool{}
	for _, validator := range next.Current.Validators {
		seat, isKnown := previousSeats[validator.SeatID]
		if !isKnown || seat.PeerID != validator.PeerID {
			candidate := s.FindCandidate(validator.PeerID)
			seat.Validator, seat.LeavingSince = candidate.Validator, max(seat.LeavingSince, candidate.LeavingSince)
			seat.Declaration = Declaration{}
		}
		next.Seats, isSeated[validator.PeerID] = append(next.Seats, seat), true
	}
	for _, seat := range s.Seats {
		if !isSeated[seat.PeerID] {
			next.Retired = append(next.Retired, seat.Validator)
		}
	}
	next.Candidates = slices.DeleteFunc(next.Candidates, func(candidate Candidate) bool { return isSeated[candidate.PeerID] })
	return next
}
