package replica

import (
	"time"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/payment"
)

// An account is current for a request if it reflects every payment that was final MaxReadAge earlier. That holds if
// the statuses cover that time (snow.Voter.UpdateCoverage), and no entry that can be that old is open on the account.
//
// A status carries its sender's clock. No two clocks are compared: the least difference between the arrival and that
// clock stands for the path's delay, and any excess is time that the status spent in a queue or behind a pause.
const (
	// MaxReadAge is the age from which an account read or a decline reflects a final payment.
	MaxReadAge = time.Second
	// maxPathDelay bounds the delay of the fastest status of a member.
	maxPathDelay = 200 * time.Millisecond
	// The least difference rises by 1/clockDriftDivisor of the elapsed time, which exceeds the drift of two clocks.
	clockDriftDivisor = 1024
)

// freshnessState holds times on the clock of contactState.
type freshnessState struct {
	members     []memberClock // by validator
	coveredTime time.Duration
	hasNews     bool // a status has arrived since coveredTime was computed
	// uncertain holds the accounts that an open entry from before uncertainLimit can change. It is nil until a read needs it.
	uncertain      map[payment.Address]struct{}
	uncertainLimit time.Duration
}

type memberClock struct {
	nonce uint64 // of the member's start
	// The fastest status arrived at fastestArrival with fastestClockMillis. fastestArrival is 0 before the first status.
	fastestArrival     time.Duration
	fastestClockMillis uint32
	// knownUntil is when the latest status was sent up to which no lock of the member can have been missed.
	knownUntil time.Duration
}

// getClockMillis returns the clock of a status, which starts at the wall clock and does not step.
func (r *Replica) getClockMillis(now time.Time) uint32 {
	return uint32(r.contact.origin.UnixMilli() + now.Sub(r.contact.origin).Milliseconds())
}

// estimateSendTime returns when a status with clockMillis would have arrived on the member's fastest path.
func (c *memberClock) estimateSendTime(arrival time.Duration, clockMillis uint32) time.Duration {
	elapsed := time.Duration(int32(clockMillis-c.fastestClockMillis)) * time.Millisecond
	expected := c.fastestArrival + elapsed + elapsed/clockDriftDivisor
	if c.fastestArrival == 0 || arrival < expected {
		expected = arrival
	}
	if elapsed >= 0 || expected == arrival {
		c.fastestArrival, c.fastestClockMillis = expected, clockMillis
	}
	return expected
}

func (r *Replica) recordStatusTime(now time.Time, from protocol.ValidatorIndex, header *snow.StatusHeader) {
	member := &r.freshness.members[from]
	if nonce := r.peers[from].nonce; member.nonce != nonce { // A clock can step at a restart.
		member.nonce, member.fastestArrival = nonce, 0
	}
	sentAt := member.estimateSendTime(now.Sub(r.contact.origin), header.ClockMillis)
	// Other statuses than a refresh omit what an earlier one has repeated, and a later checkpoint can hold any payment.
	isComplete := header.IsRefresh || sentAt-member.knownUntil <= snow.RepeatTicks*r.config.Timing.Tick
	if isComplete && header.HighestCertificate <= r.header.Number && sentAt > member.knownUntil {
		member.knownUntil, r.freshness.hasNews = sentAt, true
	}
}

func (r *Replica) updateFreshness() {
	state := &r.freshness
	state.coveredTime = r.voter.UpdateCoverage(func(member protocol.ValidatorIndex) time.Duration { return state.members[member].knownUntil })
	state.hasNews, state.uncertain = false, nil
}

// IsAccountCurrent implements Machine.
func (r *Replica) IsAccountCurrent(requestedAt time.Time, address payment.Address) bool {
	state, required := &r.freshness, requestedAt.Sub(r.contact.origin)-MaxReadAge+maxPathDelay
	if state.coveredTime < required && state.hasNews {
		r.updateFreshness()
	}
	if state.coveredTime >= required && !r.isAccountUncertain(required, address) {
		return true
	}
	r.idle.recordRequest(requestedAt) // The caller asks again at the next tick.
	return false
}

func (r *Replica) isAccountUncertain(required time.Duration, address payment.Address) bool {
	state := &r.freshness
	if state.uncertain == nil || state.uncertainLimit < required {
		// A batch that arrives later counts as undecided until coveredTime, so the set stays complete.
		state.uncertain, state.uncertainLimit = map[payment.Address]struct{}{}, min(required+r.config.Timing.Tick, state.coveredTime)
		for spend := range r.voter.IterateOpenPayments(state.uncertainLimit) {
			if spend.Sequence >= r.tracker.GetPayer(spend).NextSequence { // No entry of a final coin changes an account.
				state.uncertain[spend.Payer], state.uncertain[spend.Payee] = struct{}{}, struct{}{}
			}
		}
		r.tracker.AddBlockedAccounts(state.uncertain)
	}
	_, isUncertain := state.uncertain[address]
	return isUncertain
}
