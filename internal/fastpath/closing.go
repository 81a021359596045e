package fastpath

import (
	"time"

	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/peerhealth"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/internal/wire"
)

const (
	// switchDelay is the least time for which a batcher stays in the closing epoch, so that the others have opened the next one.
	switchDelay = 150 * time.Millisecond
	// minGracePeriod lets the last batches of the closing epoch arrive.
	minGracePeriod = switchDelay + 150*time.Millisecond
	// stalledGracePeriod does so with stalled rounds, when batchers switch without a delay.
	stalledGracePeriod = 200 * time.Millisecond
	// At least one epoch in voidEpochInterval has its stalledGracePeriod as the closing epoch, which voids without a proof need (R14).
	voidEpochInterval = 4
	// The grace period is 3/4 of the epoch interval. It extends up to twice the interval while
	// a confidence in the closing epoch has changed within settleTime.
	settleTime = 400 * time.Millisecond
	// splitSettleTicks replaces settleTime while a split vote waits for its checkpoint.
	splitSettleTicks = 2
)

// assessEpoch runs in each round, and reports whether the grace period of the closing epoch is over.
func (e *Engine) assessEpoch(now time.Time) (isReportDue bool) {
	for _, laneIndex := range e.voter.ListImpairedLanes() {
		e.gateway.RecordImpairment(now, laneIndex)
	}
	return e.voter.IsFrozen(e.epochs[0].number) || e.isGracePeriodOver(now, e.voter.GetProgress())
}

// FreezeEpoch ends the rounds of the closing epoch, and logs that. It must precede the report (R7).
func (e *Engine) FreezeEpoch() {
	closing := e.epochs[0]
	if !e.voter.IsFrozen(closing.number) {
		e.voter.Freeze()
		closing.isFrozenEarly = e.rounds.stall.areLanesDown
	}
	e.LogVotes()
	e.config.Actions.AppendRecord(closing.number, wire.RecordFreeze, nil)
}

func (e *Engine) isGracePeriodOver(now time.Time, progress snow.Progress) bool {
	timing, age := e.env.GetTiming(), now.Sub(e.getGraceStart())
	if e.rounds.stall.areLanesDown {
		// Only checkpoints replace the batchers. On fast links, those could end each epoch before the first batch of a new one.
		return now.Sub(e.epochs[0].openedAt) >= stalledGracePeriod
	}
	if e.rounds.isStalled && progress.PendingEntryCount > 0 {
		closing := e.epochs[0] // Only checkpoints finalize payments, so they run back to back.
		return age >= stalledGracePeriod || !closing.awaitsVoids && !closing.endedAt.IsZero() && now.Sub(closing.endedAt) >= stalledGracePeriod
	}
	// Only a checkpoint settles a split vote. At the start of an outage, the payments of the open epoch wait for this one and the next,
	// and a false alarm costs a decided epoch nothing. Honest batchers have left that epoch after half of the grace period.
	isSplit := progress.HasSplitVote && progress.ClosingIdleTicks >= splitSettleTicks
	if progress.IsClosingDecided && (isSplit || e.detector.IsOutageStarting()) && age >= e.getGracePeriod()/2 {
		return true
	}
	if e.isBeyondBoundary(e.epochs[1].number) && age >= e.getGracePeriod()+settleTime { // New payments wait, so a faulty batcher must not extend the drain.
		return true
	}
	isSettled := progress.IsClosingSettled || time.Duration(progress.ClosingIdleTicks)*timing.Tick >= settleTime
	return age >= 2*timing.EpochInterval || (isSettled && age >= e.getGracePeriod())
}

// getOpenEpochEnd returns the time at which the batchers have stopped to seal payments in the open epoch, or zero. With stalled rounds they
// stop at the lock of the forming checkpoint, so that their last batches travel during its commit phase and its execution.
func (e *Engine) getOpenEpochEnd() time.Time {
	if !e.rounds.isStalled || e.detector.GetCondition() < peerhealth.RoundsFailing {
		return time.Time{}
	}
	return e.env.GetLockTime()
}

// measureSealingPause returns for how long the batchers have stopped, until the batches that follow have arrived.
func (e *Engine) measureSealingPause(now time.Time) time.Duration {
	if endedAt := e.getOpenEpochEnd(); !endedAt.IsZero() {
		return now.Sub(endedAt)
	}
	if endedAt, openedAt := e.epochs[0].endedAt, e.epochs[1].openedAt; !endedAt.IsZero() && now.Sub(openedAt) < settleTime {
		return max(openedAt.Sub(endedAt), 0)
	}
	return 0
}

// getGracePeriod returns the grace period of a settled epoch.
func (e *Engine) getGracePeriod() time.Duration {
	return max(minGracePeriod, e.env.GetTiming().EpochInterval*3/4)
}

// GetGracePeriodEnd returns the time at which a settled closing epoch is frozen.
func (e *Engine) GetGracePeriodEnd() time.Time { return e.getGraceStart().Add(e.getGracePeriod()) }

// BuildReport returns every lock in the closing epoch (R7), and the votes that fit the budget. It changes nothing.
func (e *Engine) BuildReport(now time.Time) checkpoint.Report {
	closing, lock := e.epochs[0], snow.Confidence(e.config.Members.Parameters.LockConfidence)
	getLevel := func(confidence snow.Confidence) checkpoint.Level {
		switch {
		case confidence >= lock:
			return checkpoint.LevelLock
		case confidence >= snow.Voted:
			return checkpoint.LevelVote
		default:
			return checkpoint.LevelNone
		}
	}
	report := checkpoint.Report{ClockMillis: uint64(max(now.UnixMilli(), 0)), Lanes: make([]checkpoint.LaneReport, len(closing.lanes))}
	budget := checkpoint.ComputeBudget(e.config.Members)
	for laneIndex := range report.Lanes {
		var batches []checkpoint.BatchReport
		for _, claim := range e.voter.GetClaims(closing.number, laneIndex) {
			batch := checkpoint.BatchReport{Level: getLevel(claim.Confidence)}
			for _, exception := range claim.Exceptions {
				if level := getLevel(exception.Confidence); level != batch.Level {
					batch.Exceptions = append(batch.Exceptions, checkpoint.Exception{Index: exception.Index, Level: level})
				}
			}
			batches = append(batches, batch)
		}
		report.Lanes[laneIndex] = budget.FitLane(closing.lanes[laneIndex].chain.GetBatches(), batches, e.voter.GetSharedLength(closing.number, laneIndex))
	}
	return report
}

// Validators that execute a large checkpoint at the same time all answer late, more so if they share machines. A few late members
// cost a round nothing. So each waits for a random time, and the batchers stay in the closing epoch meanwhile; see journal/round-pacing.md.
const (
	applyDelayPerPayment = 16 * time.Microsecond
	// maxApplyDelay and the execution fit the time for which batchers can stay.
	minApplyDelay, maxApplyDelay = 100 * time.Millisecond, 450 * time.Millisecond
)

// DrawApplyDelay returns the time from the certificate of bundle to its execution.
func (e *Engine) DrawApplyDelay(bundle *checkpoint.Bundle) time.Duration {
	var limit time.Duration
	for _, batch := range bundle.Batches {
		limit += time.Duration(batch.PaymentCount) * applyDelayPerPayment
	}
	if e.sampleRoute == nil || !e.env.GetPermissions().CanVote || e.rounds.isStalled || limit < minApplyDelay {
		return 0
	}
	return time.Duration(e.config.Random.Int64N(int64(min(limit, maxApplyDelay, e.getGracePeriod()/3))))
}
