package replica

import (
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
	clock       statusClock
	members     []memberClock // by validator
	coveredTime time.Duration
	hasNews     bool // a status has arrived since coveredTime was computed
	// uncertain holds the accounts that an open entry from before uncertainLimit can change. It is nil until a read needs it.
	uncertain      map[payment.Address]struct{}
	uncertainLimit time.Duration
}

type memberClock struct {
	// The member's clock reached anchorMillis at anchorTime or later. anchorTime is 0 before its first lease ack.
	anchorTime   time.Duration
	anchorMillis uint32
	// knownUntil is when the latest status was sent up to which no lock of the member can have been missed.
	knownUntil  time.Duration
	knownMillis uint32 // the clock of that status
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

// recordLeaseAck keeps the latest bound of the member's clock, unless the ack's arrival disproves that.
func (r *Replica) recordLeaseAck(now time.Time, from protocol.ValidatorIndex, ack snow.LeaseAck) {
	member, requestedAt := &r.freshness.members[from], ack.RequestedAt.Sub(r.contact.origin)-time.Millisecond // The clock is rounded down.
	if earliest := member.getEarliestTime(ack.ClockMillis); earliest < requestedAt || earliest > now.Sub(r.contact.origin) {
		member.anchorTime, member.anchorMillis = requestedAt, ack.ClockMillis
	}
	r.downloader.RecordClaim(now, from, ack.CertificateNumber)
}

func (r *Replica) recordStatusTime(now time.Time, from protocol.ValidatorIndex, header *snow.StatusHeader) {
	member := &r.freshness.members[from]
	if age := now.Sub(r.contact.origin) - member.getEarliestTime(header.ClockMillis); member.anchorTime != 0 && (age < -maxStatusLead || age > maxStatusDelay) {
		r.leases.ExpireGrants(from)
		return
	}
	sentAt := min(member.getEarliestTime(header.ClockMillis), now.Sub(r.contact.origin))
	r.recordStatusAge(member, sentAt, now.Sub(r.contact.origin))
	// Other statuses than a refresh omit what an earlier one has repeated.
	isComplete := header.IsRefresh || header.ClockMillis-member.knownMillis <= uint32(header.RepeatMillis)
	if isComplete && sentAt > member.knownUntil && r.holdsCheckpointsOf(header) {
		member.knownUntil, member.knownMillis, r.freshness.hasNews = sentAt, header.ClockMillis, true
	}
}

// holdsCheckpointsOf reports whether this validator holds the payments of every certificate that the sender of a status has signed.
// A signer has a lock of the certificate's view or a later one, and all those locks are for one proposal (R9).
func (r *Replica) holdsCheckpointsOf(header *snow.StatusHeader) bool {
	if header.HighestCertificate != r.header.Number {
		return header.HighestCertificate < r.header.Number
	}
	closing := r.epochs[0]
	if rank := r.coordinator.GetLockRank(); rank > closing.heldLockRank && r.coordinator.HoldsLockedBatches() {
		closing.heldLockRank = rank
		for _, eligible := range r.coordinator.ListLockedBatches() {
			live := &closing.lanes[eligible.Lane]
			live.eligibleLength = max(live.eligibleLength, eligible.Height+1)
		}
	}
	return header.LockRank <= closing.heldLockRank
}

func (r *Replica) updateFreshness() {
	state := &r.freshness
	state.coveredTime = r.voter.UpdateCoverage(func(member protocol.ValidatorIndex) time.Duration { return state.members[member].knownUntil })
	state.hasNews, state.uncertain = false, nil
}

// IsAccountCurrent implements Machine.
func (r *Replica) IsAccountCurrent(requestedAt time.Time, address payment.Address) bool {
	state, required := &r.freshness, requestedAt.Sub(r.contact.origin)-MaxReadAge
	if state.coveredTime < required && state.hasNews {
		r.updateFreshness()
	}
	isCovered := r.voter.GetProvenTime() >= required
	hasOpenEntry := isCovered && r.isAccountUncertain(required, address)
	// While queues keep the statuses far behind, a poll would only add to the congestion.
	if hasOpenEntry || !r.members.Parameters.IsSampleComplete() && (state.coveredTime >= required-MaxReadAge || r.measureLateShare(r.now) < 0.5) {
		r.advanceReadPoll(requestedAt, hasOpenEntry)
	}
	if isCovered && !hasOpenEntry && !r.recovery.GetPermissions().NeedsApprovals { // Validators with lost votes would confirm each other (R16).
		return true
	}
	r.idle.recordRequest(requestedAt) // The caller asks again at the next tick.
	return false
}

func (r *Replica) isAccountUncertain(required time.Duration, address payment.Address) bool {
	state := &r.freshness
	if state.uncertain == nil || state.uncertainLimit < required {
		// A batch that arrives later counts as undecided until the proven time, so the set stays complete.
		state.uncertainLimit = min(required+r.config.Timing.Tick, r.voter.GetProvenTime())
		state.uncertain = r.tracker.FindUncertainAccounts(r.voter.IterateOpenPayments(state.uncertainLimit))
	}
	_, isUncertain := state.uncertain[address]
	return isUncertain
}
