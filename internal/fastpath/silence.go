package fastpath

import (
	"time"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/snow"
)

// Payments wait for checkpoints if too few members are left for the rounds, or if no batcher is left. The latency promise
// has no time for snow.ResponseTimeout before those checkpoints, so these two cases act on the first missing refresh.
// A wrong guess only ends an epoch or a view early. See journal/bugs/kb25-latency-with-faults.md.

// overdueMarginTicks covers a round that delays a refresh.
const overdueMarginTicks = 3

type silenceState struct {
	// statusTimes holds the arrival of the latest status, by validator.
	statusTimes []time.Time
	// batchTime is when any chain last grew.
	batchTime time.Time
	// queuedSince is the time since which the gateway has had payments without an entry, or zero.
	queuedSince time.Time
	// overdueCount is the number of overdue members. It is 0 if most are, because this validator is then the likely cause.
	overdueCount int
	// isInMinority means that most members of a partial sample are overdue, although the statuses of others arrive.
	isInMinority bool
	// areLanesDown means that no batcher of the open epoch seems to run.
	areLanesDown bool
	// isClosingStalled means that many members are unresponsive, and that an undecided batch of the closing epoch no longer rises.
	isClosingStalled bool
}

func (e *Engine) getOverdueTimeout() time.Duration {
	return RefreshInterval + overdueMarginTicks*e.env.GetTiming().Tick
}

func (e *Engine) isStatusOverdue(validator protocol.ValidatorIndex) bool {
	return validator != e.config.Self && e.env.GetTime().Sub(e.rounds.silence.statusTimes[validator]) > e.getOverdueTimeout()
}

// IsOverdueMember reports whether validator is a member whose status is overdue while those of most members arrive.
func (e *Engine) IsOverdueMember(validator protocol.ValidatorIndex) bool {
	_, isMember := e.leases.GetSample(e.epochs[0].number).FindPosition(validator)
	return isMember && e.rounds.silence.overdueCount > 0 && e.isStatusOverdue(validator)
}

// detectSilence updates e.rounds.silence once per round, and makes the gateway avoid the lanes of overdue batchers.
func (e *Engine) detectSilence(now time.Time) {
	state, timeout, members := &e.rounds.silence, e.getOverdueTimeout(), e.leases.GetSample(e.epochs[0].number).Members
	overdueCount := countValidators(members, e.isStatusOverdue)
	isMostOverdue, isStarting := 2*overdueCount >= len(members), now.Sub(e.env.GetVotingStartTime()) <= timeout
	// Recent statuses of a tenth show that this validator has not just been paused.
	isRecent := func(member protocol.ValidatorIndex) bool { return now.Sub(state.statusTimes[member]) < timeout/2 }
	state.isInMinority = isMostOverdue && !isStarting && e.sampleRoute != nil && 10*countValidators(members, isRecent) > len(members)
	if isMostOverdue || isStarting {
		state.overdueCount, state.queuedSince, state.areLanesDown = 0, time.Time{}, false
		return
	}
	state.overdueCount = overdueCount
	e.gateway.AvoidBatchers(now.Add(e.env.GetTiming().Tick*overdueMarginTicks), e.IsOverdueMember)
	if !e.gateway.HasQueuedPayments() {
		state.queuedSince = time.Time{}
	} else if state.queuedSince.IsZero() {
		state.queuedSince = now
	}
	// Idle lanes have no batches either. A partial sample has few of the batchers, and then the gateway's payments tell the difference.
	batchers := e.epochs[1].batchers
	isPaymentOverdue := !state.queuedSince.IsZero() && now.Sub(state.queuedSince) > timeout
	state.areLanesDown = now.Sub(state.batchTime) > timeout && (isPaymentOverdue || 4*countValidators(batchers, e.IsOverdueMember) > 3*len(batchers))
}

func countValidators(validators []protocol.ValidatorIndex, isCounted func(protocol.ValidatorIndex) bool) (count int) {
	for _, validator := range validators {
		if isCounted(validator) {
			count++
		}
	}
	return count
}

// isOutageStarting reports whether the overdue members will make checkpoint.Coordinator.IsOutage true once they are quiet.
func (e *Engine) isOutageStarting() bool {
	return 4*e.rounds.silence.overdueCount >= e.config.Members.Parameters.SampleSize && !e.env.IsOutage()
}

// hasManyUnresponsiveMembers reports whether a sixth of a partial sample is overdue. With about a quarter down, the rounds fail at
// some validators and resume as the samples change. A quorum then also needs the validators whose samples show no outage.
func (e *Engine) hasManyUnresponsiveMembers() bool {
	return e.sampleRoute != nil && 6*e.rounds.silence.overdueCount >= e.config.Members.Parameters.SampleSize
}

// getDecisionDuration returns the usual time of the rounds of one batch.
func (e *Engine) getDecisionDuration() time.Duration {
	roundDuration := max(e.env.GetTiming().Tick, e.rounds.pacing.interval)
	if !e.leases.IsSampleNear() {
		roundDuration = max(roundDuration, snow.DistantRoundTimeout)
	}
	return time.Duration(e.config.Members.Parameters.Beta) * roundDuration
}
