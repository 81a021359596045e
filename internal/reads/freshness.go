package reads

import (
	"slices"
	"time"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/payment"
)

// An account is current for a request if it reflects every payment that was final MaxReadAge earlier. That holds if
// the statuses cover that time (snow.Voter.UpdateCoverage), and no entry that can be that old is open on the account.
// Alpha members of a complete sample include one that has locked any decided entry, and one that has signed any certificate.
// With a partial sample, a read poll takes the place of the statuses.
//
// A status carries its sender's clock. No two clocks are compared: a member reads its clock for a lease ack after the
// request has left, which gives the earliest local time of that reading, and so of every later one.
const (
	// MaxReadAge is the age from which an account read or a decline reflects a final payment.
	MaxReadAge = time.Second
	// 1/clockDriftDivisor of the elapsed time exceeds the drift of two clocks.
	clockDriftDivisor = 1024
	// A status that is dated over maxStatusLead after its arrival, or over maxStatusDelay before it, has another statusClock.
	maxStatusLead, maxStatusDelay = 250 * time.Millisecond, time.Minute
)

// freshnessState holds times on the clock of contactState.
type freshnessState struct {
	clock statusClock
	// members is indexed by validator.
	members     []memberClock
	coveredTime time.Duration
	// hasUpdates means that a status has arrived since coveredTime was computed.
	hasUpdates bool
	// uncertain holds the accounts that an open entry from before uncertainLimit can change. It is nil until a read needs it.
	uncertain      map[payment.Address]struct{}
	uncertainLimit time.Duration
}

type memberClock struct {
	// The member's clock reached anchorMillis at anchorTime or later. anchorTime is 0 before its first lease ack.
	anchorTime   time.Duration
	anchorMillis uint32
	// knownUntil is when the latest status was sent up to which no lock of the member can have been missed.
	knownUntil time.Duration
	// knownMillis is the clock of that status.
	knownMillis uint32
	late        lateStatuses
}

// getEarliestTime returns the earliest time at which the member's clock can have shown clockMillis.
func (c *memberClock) getEarliestTime(clockMillis uint32) time.Duration {
	if c.anchorTime == 0 {
		return 0
	}
	elapsed := time.Duration(int32(clockMillis-c.anchorMillis)) * time.Millisecond
	return c.anchorTime + elapsed - elapsed.Abs()/clockDriftDivisor
}

// RecordLeaseAck keeps the latest bound of the member's clock, unless the ack's arrival disproves that.
func (m *Monitor) RecordLeaseAck(now time.Time, from protocol.ValidatorIndex, ack snow.LeaseAck) {
	member, requestedAt := &m.freshness.members[from], ack.RequestedAt.Sub(m.contact.origin)-time.Millisecond // The clock is rounded down.
	if earliest := member.getEarliestTime(ack.ClockMillis); earliest < requestedAt || earliest > now.Sub(m.contact.origin) {
		member.anchorTime, member.anchorMillis = requestedAt, ack.ClockMillis
	}
}

func (m *Monitor) recordStatusTime(now time.Time, from protocol.ValidatorIndex, header *snow.StatusHeader) {
	member := &m.freshness.members[from]
	if age := now.Sub(m.contact.origin) - member.getEarliestTime(header.ClockMillis); member.anchorTime != 0 && (age < -maxStatusLead || age > maxStatusDelay) {
		m.config.Leases.ExpireGrants(from)
		return
	}
	sentAt := min(member.getEarliestTime(header.ClockMillis), now.Sub(m.contact.origin))
	m.recordStatusAge(member, header, sentAt, now.Sub(m.contact.origin))
	if followsWithoutGap(header, member.knownMillis) && sentAt > member.knownUntil && m.holdsCheckpointsOf(header) {
		member.knownUntil, member.knownMillis, m.freshness.hasUpdates = sentAt, header.ClockMillis, true
	}
}

// holdsCheckpointsOf reports whether this validator holds the payments of every certificate that the sender of a status has signed.
// A signer has a lock of the certificate's view or a later one, and all those locks are for one proposal (R9).
func (m *Monitor) holdsCheckpointsOf(header *snow.StatusHeader) bool {
	if header.HighestCertificate != m.env.GetHeader().Number {
		return header.HighestCertificate < m.env.GetHeader().Number
	}
	if m.env.GetDrainNumber() == m.env.GetHeader().Number+1 {
		return header.LockRank == 0 // R20: after the boundary's certificate, other validators than the sample decide payments.
	}
	closing := &m.closing
	if rank := m.env.GetCheckpointLock().GetLockRank(); rank > closing.heldLockRank {
		if payments, isHeld := m.env.ListFetchedPayments(); isHeld {
			closing.heldLockRank, closing.fetchedPayments, m.freshness.uncertain = rank, payments, nil
			for _, eligible := range m.env.GetCheckpointLock().ListLockedBatches() {
				closing.eligibleLengths[eligible.Lane] = max(closing.eligibleLengths[eligible.Lane], eligible.Height+1)
			}
		}
	}
	return header.LockRank <= closing.heldLockRank
}

func (m *Monitor) updateFreshness() {
	state := &m.freshness
	state.coveredTime = m.config.Voter.UpdateCoverage(func(member protocol.ValidatorIndex) time.Duration { return state.members[member].knownUntil })
	state.hasUpdates, state.uncertain = false, nil
}

// IsAccountCurrent reports whether the account of address reflects every payment that was final MaxReadAge before requestedAt.
// If it returns false, it can start a poll, whose result the next ticks have.
func (m *Monitor) IsAccountCurrent(requestedAt time.Time, address payment.Address) bool {
	state, required := &m.freshness, requestedAt.Sub(m.contact.origin)-MaxReadAge
	if state.coveredTime < required && state.hasUpdates {
		m.updateFreshness()
	}
	isCovered := m.config.Voter.GetProvenTime() >= required
	hasOpenEntry := isCovered && m.isAccountUncertain(required, address)
	// While queues keep the statuses far behind, a poll would only add to the congestion.
	if hasOpenEntry || !m.config.Members.Parameters.IsSampleComplete() && (state.coveredTime >= required-MaxReadAge || m.MeasureLateShare(m.env.GetTime()) < 0.5) {
		m.AdvanceReadPoll(requestedAt, hasOpenEntry)
	}
	if isCovered && !hasOpenEntry && !m.env.GetPermissions().NeedsApprovals { // Validators with lost votes would confirm each other (R16).
		return true
	}
	m.env.RequestTicks(requestedAt) // The caller asks again at the next tick.
	return false
}

// HoldsFinalEntries reports whether this validator holds every entry that was final anywhere at a past time, which is then in no later epoch than its open one.
// If it returns false, it can start a poll, whose result the next ticks have.
func (m *Monitor) HoldsFinalEntries(at time.Time) bool {
	if m.config.Voter.GetProvenTime() >= at.Sub(m.contact.origin) && !m.env.GetPermissions().NeedsApprovals {
		return true
	}
	if !m.config.Members.Parameters.IsSampleComplete() {
		m.AdvanceReadPoll(m.env.GetTime(), false)
	}
	m.env.RequestTicks(m.env.GetTime())
	return false
}

func (m *Monitor) isAccountUncertain(required time.Duration, address payment.Address) bool {
	state := &m.freshness
	if state.uncertain == nil || state.uncertainLimit < required {
		// A batch that arrives later counts as undecided until the proven time, so the set stays complete.
		state.uncertainLimit = min(required+m.env.GetTickInterval(), m.config.Voter.GetProvenTime())
		open := slices.AppendSeq(slices.Clone(m.closing.fetchedPayments), m.config.Voter.IterateOpenPayments(state.uncertainLimit))
		state.uncertain = m.config.Tracker.FindUncertainAccounts(slices.Values(open))
	}
	_, isUncertain := state.uncertain[address]
	return isUncertain
}
