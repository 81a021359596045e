package governance

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"voltra.dev/voltra/internal/wire"
)

// R20. Epochs can be much shorter than EpochDuration, and faulty seats can cause that. Time alone would also pass during
// an outage, in which no operation applies. So from wire version 10 on, a duration needs both its epochs and its time.
const (
	// EpochDuration is the least time that each epoch of a duration stands for.
	EpochDuration = 2 * time.Second
	// EpochsPerDay is the duration of a day.
	EpochsPerDay = 43_200
	// LifetimeEpochs limits an operation, a motion that has not passed, and a candidate that is not ready.
	LifetimeEpochs = 30 * EpochsPerDay

	// The reports of checkpoint n+1 follow certificate n, and checkpoint n+timestampDelay is the first that has their time.
	timestampDelay = 2
)

// CountEpochs returns the fewest epochs that stand for duration.
func CountEpochs(duration time.Duration) uint64 {
	return uint64((max(duration, 0) + EpochDuration - 1) / EpochDuration)
}

// HasTimedDurations reports whether a duration needs its time too.
func (s *State) HasTimedDurations() bool { return s.Current.ProtocolVersion >= wire.Version10 }

// hasElapsed reports whether the duration of epochCount epochs that began with checkpoint start has ended by checkpoint.
func (s *State) hasElapsed(start, epochCount uint64, checkpoint Checkpoint) bool {
	endMillis, isKnown := s.GetEndMillis(start, epochCount)
	return start+epochCount <= checkpoint.Number && (!s.HasTimedDurations() || isKnown && endMillis <= checkpoint.PreviousTimeMillis)
}

// GetEndMillis returns the earliest time at which the duration of epochCount epochs that began with checkpoint start ends.
func (s *State) GetEndMillis(start, epochCount uint64) (endMillis uint64, isKnown bool) {
	startMillis, isKnown := s.Timestamps[start]
	return startMillis + epochCount*uint64(EpochDuration.Milliseconds()), isKnown
}

// listDurationStarts returns the checkpoints with which the running durations began. It can include 0.
func (s *State) listDurationStarts() []uint64 {
	starts := append(slices.Clone(s.Council.PassedAt), s.UpgradableSince)
	for _, motion := range s.Motions {
		starts = append(starts, cmp.Or(s.GetNoticeStart(&motion), motion.ProposedAt))
	}
	for index := range s.Candidates {
		starts = append(starts, s.Candidates[index].AdmittedAt)
	}
	for index := range s.Seats {
		if seat := &s.Seats[index]; seat.PeerChangeCount > 0 {
			starts = append(starts, seat.PeerChangeDayStart)
		}
	}
	return starts
}

// updateTimestamps keeps a timestamp for each running duration. One that began under wire version 9 gets its time from the activation on.
func (s *State) updateTimestamps(checkpoint Checkpoint) *State {
	if !s.HasTimedDurations() {
		return s
	}
	timestamps := map[uint64]uint64{}
	for _, start := range s.listDurationStarts() {
		if millis, isKnown := s.Timestamps[start]; isKnown {
			timestamps[start] = millis
		} else if start != 0 && start+timestampDelay <= checkpoint.Number {
			timestamps[start] = checkpoint.PreviousTimeMillis
		}
	}
	if maps.Equal(timestamps, s.Timestamps) {
		return s
	}
	s = s.cloneState()
	s.Timestamps = timestamps
	return s
}

// dropExpired removes the motions and candidates whose lifetime has ended, and what the limits of the council and the seats no longer count.
func (s *State) dropExpired(checkpoint Checkpoint) *State {
	isMotionExpired := func(motion Motion) bool {
		return motion.EffectiveAt == 0 && s.hasElapsed(motion.ProposedAt, LifetimeEpochs+1, checkpoint)
	}
	isCandidateExpired := func(candidate Candidate) bool {
		return candidate.ReadySince == 0 && s.hasElapsed(candidate.AdmittedAt, LifetimeEpochs+1, checkpoint)
	}
	isPassageExpired := func(passedAt uint64) bool {
		return s.HasTimedDurations() && s.hasElapsed(passedAt, LifetimeEpochs, checkpoint)
	}
	isPeerChangeExpired := func(seat Seat) bool {
		return seat.PeerChangeCount > 0 && s.hasElapsed(seat.PeerChangeDayStart, peerChangeEpochs, checkpoint)
	}
	if !slices.ContainsFunc(s.Motions, isMotionExpired) && !slices.ContainsFunc(s.Candidates, isCandidateExpired) &&
		!slices.ContainsFunc(s.Council.PassedAt, isPassageExpired) && !slices.ContainsFunc(s.Seats, isPeerChangeExpired) {
		return s
	}
	next := s.cloneState()
	next.Motions, next.Candidates = slices.DeleteFunc(next.Motions, isMotionExpired), slices.DeleteFunc(next.Candidates, isCandidateExpired)
	next.Council.PassedAt = slices.DeleteFunc(slices.Clone(s.Council.PassedAt), isPassageExpired)
	for index := range next.Seats {
		if seat := &next.Seats[index]; isPeerChangeExpired(*seat) {
			if seat.PeerChangeCount, seat.PeerChangeDayStart = seat.PeerChangeCount-1, checkpoint.Number; seat.PeerChangeCount == 0 {
				seat.PeerChangeDayStart = 0
			}
		}
	}
	return next
}
