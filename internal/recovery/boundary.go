package recovery

import (
	"time"

	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// R13 and R20. Reservations and replies count within one series. A disk without a reservations file of the present one
// has never voted in it, unless it is an image. So it has an open stale test as of the boundary, whatever it has stored since.

// successorRecoveryLag is the fewest checkpoints after its boundary at which a new key ends the normal path.
const successorRecoveryLag = BindingEpochCount - 1

// openBoundaryTest needs no write, because the absence of the file implies the test.
func (m *Machine) openBoundaryTest() {
	if saved := &m.reservations.saved; m.config.Members.Number > 0 && len(m.config.Reservations) == 0 {
		saved.openTest, saved.hasOpenTestOnDisk = &openTest{number: m.getBoundaryNumber()}, true
	}
}

// initializeSuccessor makes the first start of a new key claim the acks of the seat's old key, which it lacks.
// A confirmed candidate lacks no vote, so it does that at once. Any other start is treated as that of an erased disk.
// The reservations file can be from an earlier admission of the key.
func (m *Machine) initializeSuccessor(hasSavedState bool) {
	state, claimNumber := &m.reservations, m.config.HandoverNumber+successorRecoveryLag
	hasClaimed := hasSavedState && max(state.recoveredNumber, state.saved.uncertainEpoch) >= claimNumber
	switch {
	case m.config.HandoverNumber == 0 || hasClaimed || m.phase != PhaseTesting:
	case m.config.IsConfirmedCandidate && m.config.Members.HasGaplessHandovers() && !hasSavedState:
		state.recoveredNumber, state.saved = claimNumber, savedState{recoveredNumber: claimNumber}
		state.saved.requestUrgentWrite()
		m.config.IsKnownCurrent = true
	default:
		m.becomeMarkingStale()
	}
}

// isBeyondRetirement reports whether this is an old key, and its successor would not claim an ack of logged.
func (m *Machine) isBeyondRetirement(logged *EpochReservation) bool {
	boundary := m.env.GetRetirementNumber()
	return boundary != 0 && logged.LastEpoch > m.getFenceEpoch(boundary+successorRecoveryLag)
}

// exceedsLag reports whether handovers are possible, and checkpoint number is over maxLag behind the highest certificate.
func (m *Machine) exceedsLag(number, maxLag uint64) bool {
	canHandOver := m.config.Members.UsesLongReservations || !m.parameters.IsSampleComplete()
	return canHandOver && number < max(m.getHighestNumber(), maxLag)-maxLag
}

// isLagging reports whether a validator that has applied checkpoint number can be an old key whose successor votes.
func (m *Machine) isLagging(number uint64) bool {
	return m.exceedsLag(number, membership.MaxReplierLag)
}

// hasReachedLagLimit replaces isLagging in a stale test with informed replies, whose numbers can be one lower than those of other signers.
func (m *Machine) hasReachedLagLimit(number uint64) bool {
	return m.exceedsLag(number, membership.MaxReplierLag-1)
}

// isOmittedByInformedTest is false before wire version 10, whose voters stop their catch-up at that lag.
func (m *Machine) isOmittedByInformedTest(number uint64) bool {
	return m.config.Members.ProtocolVersion >= wire.Version10 && m.hasReachedLagLimit(number)
}

// NeedsCatchUp reports whether this validator has a partial sample, and is at least membership.MaxReplierLag checkpoints behind its highest certificate,
// so that a stale test can omit its reply.
func (m *Machine) NeedsCatchUp() bool { return m.hasReachedLagLimit(m.getAppliedNumber()) }

// HandleHandover drops what the old keys of peers have sent. boundary is that of the first handover that this validator has just learned of.
func (m *Machine) HandleHandover(now time.Time, boundary uint64, peers []protocol.ValidatorIndex) {
	state := &m.reservations
	for _, peer := range peers {
		if m.replies != nil {
			m.replies[peer], m.hasNewReply = progressReply{}, true
		}
		if state.tables != nil && state.tables.sources[peer].nextValidator > 0 {
			state.tables = nil
		}
	}
	// The new keys claim the lost acks only up to this epoch.
	claimedEpoch := m.getFenceEpoch(boundary + successorRecoveryLag)
	if own := state.long.saved; own.LastEpoch > claimedEpoch {
		state.long.saved, state.confirmedEpoch = EpochReservation{}, 0
		m.recordSavedReservation(now, own)
	}
	if !state.long.isEnabled && m.getOwnReservedEpoch() > claimedEpoch {
		state.confirmedEpoch = 0
		clear(state.ackedEpochs)
		clear(state.ackCounts)
	}
}

// continueVoting completes the normal path of a validator that had all its live votes at the boundary.
func (m *Machine) continueVoting() {
	m.reservations.saved.closeTest()
	m.phase, m.hasVotingQuorum = PhasePassed, true
	m.resumeNumber, m.firstOwnEpoch = m.getBoundaryNumber(), m.config.Members.FirstEpoch
}

// getBoundaryNumber returns the checkpoint after which the configuration has begun, or 0 for that of the genesis.
func (m *Machine) getBoundaryNumber() uint64 { return max(m.config.Members.FirstEpoch, 1) - 1 }

// shortenAtBoundary divides an interval that paces reservations while payments wait for the first ones of a configuration.
func (m *Machine) shortenAtBoundary(interval time.Duration) time.Duration {
	const divisor = 5
	if m.config.Members.Number > 0 && m.getAppliedNumber() == m.getBoundaryNumber() {
		return interval / divisor
	}
	return interval
}
