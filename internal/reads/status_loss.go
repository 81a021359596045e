package reads

import (
	"time"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/snow"
)

// Under heavy loss, single statuses prevent a silence, but the claims between them are missing. A checkpoint then brings payments
// that others have decided long before. Statuses that are only late, or come from too few members, still have no gaps.

// completeStatus is the latest status of a member before which none of its claims is missing.
type completeStatus struct {
	arrivalTime time.Duration
	clockMillis uint32
}

// lossState holds times on the clock of contactState.
type lossState struct {
	members []completeStatus // by validator
	// heardAt is hearingState.heardAt for complete statuses.
	heardAt time.Duration
	// period is the latest one in which too few statuses were complete, or zero.
	period snow.Silence
}

func (m *Monitor) recordCompleteness(now time.Time, from protocol.ValidatorIndex, header *snow.StatusHeader) {
	if member := &m.hearing.loss.members[from]; followsWithoutGap(header, member.clockMillis) {
		*member = completeStatus{now.Sub(m.contact.origin), header.ClockMillis}
	}
}

// followsWithoutGap reports whether a status has all claims since the one of previousMillis. Other statuses than a refresh omit what an earlier one has repeated.
func followsWithoutGap(header *snow.StatusHeader, previousMillis uint32) bool {
	return header.IsRefresh || header.ClockMillis-previousMillis <= uint32(header.RepeatMillis)
}

// detectLoss extends the period of loss to now if too few other members have sent a complete status for maxStatusInterval.
func (m *Monitor) detectLoss(now time.Time) {
	state, elapsed := &m.hearing.loss, now.Sub(m.contact.origin)
	if elapsed-state.heardAt <= maxStatusInterval || m.config.Members.Parameters.Alpha == 1 {
		return
	}
	m.advanceHeardTime(&state.heardAt, func(member protocol.ValidatorIndex) time.Duration { return state.members[member].arrivalTime })
	if elapsed-state.heardAt > maxStatusInterval {
		if state.heardAt-state.period.End > silenceCatchUpTime {
			state.period.Start = state.heardAt
		}
		state.period.End = elapsed
	}
}
