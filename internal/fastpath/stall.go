package fastpath

import (
	"time"

	"voltra.dev/voltra/internal/peerhealth"
	"voltra.dev/voltra/internal/snow"
)

// Payments wait for checkpoints if too few members are left for the rounds, or if no batcher is left.
// A wrong guess only ends an epoch early. See journal/failure-detector.md.

const (
	// suspicionMarginTicks covers a round that delays a refresh.
	suspicionMarginTicks = 3
	// maxStallTimeout is the result of getStallTimeout without suspected members.
	maxStallTimeout = 2 * time.Second
)

type stallState struct {
	decidedBatchCount int
	// waitingSince is when a batch first waited after the latest decision, or zero.
	waitingSince time.Time
	// batchTime is when any chain last grew.
	batchTime time.Time
	// queuedSince is the time since which the gateway has had payments without an entry, or zero.
	queuedSince time.Time
	// areLanesDown means that no batcher of the open epoch seems to run.
	areLanesDown bool
}

func (e *Engine) getSuspicionTimeout() time.Duration {
	return RefreshInterval + suspicionMarginTicks*e.env.GetTiming().Tick
}

// detectFailures runs in each tick. It makes the gateway avoid the lanes of suspected batchers.
func (e *Engine) detectFailures(now time.Time) {
	margin := suspicionMarginTicks * e.env.GetTiming().Tick
	e.detector.UpdateCondition(now, peerhealth.Timing{ExpectedSince: e.env.GetVotingStartTime(), RefreshInterval: RefreshInterval, Margin: margin})
	e.gateway.AvoidBatchers(now.Add(margin), e.detector.IsSuspected)
	e.gateway.SetQuorumAge(now, min(e.detector.MeasureQuorumAge(now), now.Sub(e.env.GetVotingStartTime())), e.getSuspicionTimeout())
	e.detectLateQuorum(now)
	e.detectStalledRounds(now, e.voter.GetProgress())
	e.detectStoppedLanes(now)
	if e.sampleRoute != nil {
		e.sampleRoute.SetSilentShare(e.detector.GetOutageShare())
	}
	if e.detector.IsOutageStarting() && !e.rounds.isStalled { // The next round waits for answers that will not come.
		e.env.DriveCheckpoint(now, e.isGracePeriodOver(now, e.voter.GetProgress()))
	}
}

// detectStalledRounds finds out whether batches have waited for getStallTimeout without any decision.
// A fifth cannot cause that: the others decide the honest lanes without it.
func (e *Engine) detectStalledRounds(now time.Time, progress snow.Progress) {
	rounds, state := &e.rounds, &e.rounds.stall
	if progress.DecidedBatchCount != state.decidedBatchCount {
		state.decidedBatchCount, state.waitingSince, rounds.isStalled = progress.DecidedBatchCount, time.Time{}, false
	}
	switch {
	case progress.PendingEntryCount == 0:
		state.waitingSince = time.Time{}
	case e.detector.GetCondition() >= peerhealth.RoundsFailing: // The few decisions of such rounds come later than a checkpoint.
		rounds.isStalled = true
	case state.waitingSince.IsZero():
		state.waitingSince = now
	case now.Sub(state.waitingSince) > e.getStallTimeout():
		rounds.isStalled = true
	}
}

// getStallTimeout falls with the share of suspected members, because a slow round becomes the less likely cause.
// With a complete sample, a checkpoint needs the same saturated members as a round, and a freeze would only discard their votes.
func (e *Engine) getStallTimeout() time.Duration {
	if e.sampleRoute == nil && e.env.HasSaturatedMembers() {
		return maxStallTimeout
	}
	roundDuration := max(e.env.GetTiming().Tick, e.rounds.pacing.interval, e.detector.GetRoundTrip())
	decisionDuration := time.Duration(e.config.Members.Parameters.Beta) * roundDuration
	switch e.detector.GetCondition() {
	case peerhealth.Healthy:
		return maxStallTimeout
	case peerhealth.Degraded:
		return min(2*decisionDuration, maxStallTimeout)
	default:
		return min(max(decisionDuration, RefreshInterval), peerhealth.ResponseTimeout)
	}
}

// detectStoppedLanes finds out whether no batch arrives although one is due.
func (e *Engine) detectStoppedLanes(now time.Time) {
	state, timeout := &e.rounds.stall, e.getSuspicionTimeout()
	if !e.gateway.HasQueuedPayments() || !e.detector.HasMajorityContact() {
		state.queuedSince = time.Time{}
	} else if state.queuedSince.IsZero() {
		state.queuedSince = now
	}
	// Idle lanes have no batches either. A partial sample has few of the batchers, and then the gateway's payments tell the difference.
	batchers, suspectedCount := e.epochs[1].batchers, 0
	for _, batcher := range batchers {
		if e.detector.IsSuspected(batcher) {
			suspectedCount++
		}
	}
	isPaymentOverdue := !state.queuedSince.IsZero() && now.Sub(state.queuedSince) > timeout
	state.areLanesDown = !e.windows.areFull && now.Sub(state.batchTime) > timeout && (isPaymentOverdue || 4*suspectedCount > 3*len(batchers))
}
