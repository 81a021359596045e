package replica

import (
	"time"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/snow"
)

// Payments wait for checkpoints if too few members are left for the rounds, or if no batcher is left. The latency promise
// has no room for snow.ResponseTimeout before those checkpoints, so these two cases act on the first missing refresh.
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
	// isClosingStalled means that the sample is depleted, and that an undecided batch of the closing epoch no longer rises.
	isClosingStalled bool
}

func (r *Replica) getOverdueTimeout() time.Duration {
	return refreshInterval + overdueMarginTicks*r.config.Timing.Tick
}

func (r *Replica) isStatusOverdue(validator protocol.ValidatorIndex) bool {
	return validator != r.config.Self && r.now.Sub(r.rounds.silence.statusTimes[validator]) > r.getOverdueTimeout()
}

// isOverdueMember reports whether validator is a member whose status is overdue while those of most members arrive.
func (r *Replica) isOverdueMember(validator protocol.ValidatorIndex) bool {
	_, isMember := r.leases.GetSample(r.epochs[0].number).FindPosition(validator)
	return isMember && r.rounds.silence.overdueCount > 0 && r.isStatusOverdue(validator)
}

// detectSilence updates r.rounds.silence once per round, and makes the gateway avoid the lanes of overdue batchers.
func (r *Replica) detectSilence(now time.Time) {
	state, timeout, members := &r.rounds.silence, r.getOverdueTimeout(), r.leases.GetSample(r.epochs[0].number).Members
	overdueCount := countValidators(members, r.isStatusOverdue)
	isMostOverdue, isStarting := 2*overdueCount >= len(members), now.Sub(r.rounds.votingSince) <= timeout
	// Recent statuses of a tenth show that this validator has not just been paused.
	isRecent := func(member protocol.ValidatorIndex) bool { return now.Sub(state.statusTimes[member]) < timeout/2 }
	state.isInMinority = isMostOverdue && !isStarting && r.sampleRoute != nil && 10*countValidators(members, isRecent) > len(members)
	if isMostOverdue || isStarting {
		state.overdueCount, state.queuedSince, state.areLanesDown = 0, time.Time{}, false
		return
	}
	state.overdueCount = overdueCount
	r.gateway.AvoidBatchers(now.Add(r.config.Timing.Tick*overdueMarginTicks), r.isOverdueMember)
	if !r.gateway.HasQueuedPayments() {
		state.queuedSince = time.Time{}
	} else if state.queuedSince.IsZero() {
		state.queuedSince = now
	}
	// Idle lanes have no batches either. A partial sample has few of the batchers, and then the gateway's payments tell the difference.
	batchers := r.epochs[1].batchers
	isPaymentOverdue := !state.queuedSince.IsZero() && now.Sub(state.queuedSince) > timeout
	state.areLanesDown = now.Sub(state.batchTime) > timeout && (isPaymentOverdue || 4*countValidators(batchers, r.isOverdueMember) > 3*len(batchers))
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
func (r *Replica) isOutageStarting() bool {
	return 4*r.rounds.silence.overdueCount >= r.members.Parameters.SampleSize && !r.coordinator.IsOutage()
}

// isSampleDepleted reports whether a sixth of a partial sample is overdue. With about a quarter down, the rounds fail at
// some validators and resume as the samples change. A quorum then also needs the validators whose samples show no outage.
func (r *Replica) isSampleDepleted() bool {
	return r.sampleRoute != nil && 6*r.rounds.silence.overdueCount >= r.members.Parameters.SampleSize
}

// getDecisionDuration returns the usual time of the rounds of one batch.
func (r *Replica) getDecisionDuration() time.Duration {
	roundDuration := max(r.config.Timing.Tick, r.rounds.pacing.interval)
	if !r.leases.IsSampleNear() {
		roundDuration = max(roundDuration, snow.DistantRoundTimeout)
	}
	return time.Duration(r.members.Parameters.Beta) * roundDuration
}

// skipOverdueLeader ends the view of an overdue leader while payments wait for the checkpoint.
// It applies only to the scheduled leaders, so the timeouts of later views still grow.
func (r *Replica) skipOverdueLeader(now time.Time) {
	view, leaders := r.coordinator.GetView(), r.header.Schedule.Leaders
	needsCheckpoint := r.rounds.isStalled || r.rounds.silence.areLanesDown || r.rounds.silence.isClosingStalled
	if needsCheckpoint && r.coordinator.HasReport() && int(view) < len(leaders) && r.isOverdueMember(leaders[view]) {
		r.coordinator.AdvanceToView(now, view+1)
	}
}
