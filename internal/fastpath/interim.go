package fastpath

import (
	"slices"
	"time"
)

// In a small network the answers to a status arrive long before the next tick. An interim step uses them at once: it raises
// confidences and sends a status like a round, but counts as no tick, so every timeout keeps its length. See journal/interim-steps.md.

const (
	// MaxStatusesPerSecond is how many statuses a validator receives at most; see journal/round-pacing.md.
	MaxStatusesPerSecond = 2450
	// minStepInterval limits the fsyncs of the smallest networks.
	minStepInterval = 4 * time.Millisecond
	// stepBurstCount statuses can follow each other at once, so that a single payment waits for no interval.
	stepBurstCount = 4
	// stepsPerStatus is how many steps can run in the interval of one status.
	stepsPerStatus = 4
)

type interimState struct {
	// isEnabled holds from a round to the next one.
	isEnabled bool
	// isDue means that a status or a batch has arrived since the last step.
	isDue bool
	// awaitsOwnStatus means that the last status has not left yet. Another one would wait for the same disk.
	awaitsOwnStatus bool
	// hasForward means that a forward has arrived since the last own batch.
	hasForward bool
	// steps also counts those that change nothing, which any status of a faulty validator can cause.
	statuses, steps tokenBucket
}

// tokenBucket earns a token in each interval. Its zero value is full.
type tokenBucket struct{ emptyAt time.Time }

func (b *tokenBucket) isOverdrawn(now time.Time) bool { return now.Before(b.emptyAt) }

func (b *tokenBucket) takeToken(now time.Time, interval time.Duration, burstCount int) {
	if fullAt := now.Add(-time.Duration(burstCount) * interval); b.emptyAt.Before(fullAt) {
		b.emptyAt = fullAt
	}
	b.emptyAt = b.emptyAt.Add(interval)
}

func computeStepInterval(sampleSize int) time.Duration {
	return max(minStepInterval, time.Duration(sampleSize)*time.Second/MaxStatusesPerSecond)
}

// HasInterimSteps reports whether the budget of statuses leaves capacity for steps between the ticks.
func (t Timing) HasInterimSteps(sampleSize int) bool {
	return !t.HasFixedRounds && 2*computeStepInterval(sampleSize) <= t.Tick
}

// planInterimSteps follows each round. Interim steps only spend spare capacity, so they cannot sustain a congestion.
func (e *Engine) planInterimSteps() {
	e.interim.isEnabled = e.env.GetTiming().HasInterimSteps(e.config.Members.Parameters.SampleSize) && !e.rounds.isStalled && !e.env.HasQueueDelay()
	e.gateway.SetFollowsEntries(e.interim.isEnabled)
}

func (e *Engine) chargeStatus(now time.Time) {
	e.interim.statuses.takeToken(now, computeStepInterval(e.config.Members.Parameters.SampleSize), stepBurstCount)
	e.interim.awaitsOwnStatus = true
}

// RunInterimStep follows all input that was ready. The step and the batch that it permits need no timer:
// if either has to wait, more statuses are on their way, and at worst a tick follows.
func (e *Engine) RunInterimStep(now time.Time) {
	state := &e.interim
	if !state.isEnabled || !e.env.GetPermissions().CanVote {
		return
	}
	if state.hasForward && e.hasBatchesToSpare() {
		e.sealBatch(now)
	}
	if !state.isDue || state.awaitsOwnStatus || state.statuses.isOverdrawn(now) || state.steps.isOverdrawn(now) {
		return
	}
	sampleSize := e.config.Members.Parameters.SampleSize
	state.steps.takeToken(now, computeStepInterval(sampleSize)/stepsPerStatus, stepBurstCount*sampleSize)
	state.isDue = false
	e.voter.StepBetweenRounds()
	if len(e.lanes.unlogged) == 0 && !e.voter.HasUnloggedChange() {
		return
	}
	e.LogVotes()
	e.sendStatus(now, false)
	e.config.Attestor.WatchArrivedEntries(now)
	e.config.Attestor.SendOutcomes()
	e.gateway.FollowNewEntries(now)
	e.gateway.AnswerSettled(now)
}

// hasBatchesToSpare reports whether this validator has used under a quarter of the batches of an epoch. The rest covers a late checkpoint.
func (e *Engine) hasBatchesToSpare() bool {
	open := e.epochs[1]
	laneIndex := slices.Index(open.batchers, e.config.Self)
	return laneIndex < 0 || len(open.GetBatches(laneIndex)) < open.rules.MaxEpochBatches/4
}
