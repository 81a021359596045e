package replica

import (
	"time"

	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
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
	// The grace period is 3/4 of the epoch interval. It extends up to twice the interval while
	// a confidence in the closing epoch has changed within settleTime.
	settleTime = 400 * time.Millisecond
	// splitSettleTicks replaces settleTime while a split vote waits for its checkpoint.
	splitSettleTicks = 2
	// stallTimeout is the time for which batches wait without any decision before the rounds count as stalled.
	stallTimeout = 2 * time.Second
	// budgetSlack covers the time by which a batcher can open an epoch before this validator.
	budgetSlack = time.Second
)

// liveEpoch holds the chains of an epoch whose checkpoint is not applied yet.
type liveEpoch struct {
	number   uint64
	rules    lane.Rules
	batchers []protocol.ValidatorIndex
	lanes    []liveLane
	openedAt time.Time
	// ownBudget paces this validator's own lane, if it has one.
	ownBudget lane.Budget
	// isBatching is true once this validator's batches have moved to this epoch.
	isBatching bool
}

type liveLane struct {
	chain     lane.Chain
	budget    lane.Budget
	verifying []protocol.Hash
	isEnded   bool // its batcher has signed two rivals in this chain, or is banned
	// invalidBatch is the evidence for a ban of its batcher, or nil.
	invalidBatch *lane.Sealed
	// pulledLength is the greatest snow.Gap.Length so far.
	pulledLength int
}

// newEpoch returns the closing epoch (offset 0) or the open one (offset 1) of the applied checkpoint.
func (r *Replica) newEpoch(now time.Time, offset int) *liveEpoch {
	members := r.members
	epoch := &liveEpoch{
		number: r.header.Number + 1 + uint64(offset), batchers: r.header.Schedule.Batchers[offset], openedAt: now,
		lanes: make([]liveLane, members.LaneCount),
		rules: checkpoint.GetLaneRules(members, r.header, offset),
	}
	epoch.ownBudget = epoch.rules.NewBudget(now)
	for index := range epoch.lanes {
		epoch.lanes[index].budget = epoch.rules.NewBudget(now.Add(-budgetSlack))
		epoch.lanes[index].isEnded = checkpoint.IsLaneClosed(&r.header.Schedule, offset, index)
	}
	return epoch
}

func (r *Replica) findEpoch(number uint64) *liveEpoch {
	if offset := number - r.epochs[0].number; offset < uint64(len(r.epochs)) {
		return r.epochs[offset]
	}
	return nil
}

// tickEpoch freezes and reports the closing epoch when its grace period is over (R7).
func (r *Replica) tickEpoch(now time.Time) {
	progress := r.voter.GetProgress()
	r.detectSilence(now)
	r.detectStall(now, progress)
	for _, laneIndex := range r.voter.ListImpairedLanes() {
		r.gateway.RecordImpairment(now, laneIndex)
	}
	closing := r.epochs[0]
	if r.coordinator.HasReport() || r.downloader.GetHighestNumber() >= closing.number {
		return
	}
	if !r.voter.IsFrozen(closing.number) {
		if !r.isGracePeriodOver(now, progress) {
			return
		}
		r.voter.Freeze()
	}
	r.logVotes()
	r.output.AppendRecord(closing.number, wire.RecordFreeze, nil)
	r.reportedAt = now
	r.coordinator.SubmitReport(now, r.BuildReport(r.chooseReportTime(now)))
}

// detectStall finds out whether too few validators take part for the rounds to decide anything.
// A fifth cannot cause that: the others decide the honest lanes without it.
func (r *Replica) detectStall(now time.Time, progress snow.Progress) {
	rounds := &r.rounds
	rounds.silence.isClosingStalled = r.isSampleDepleted() && !progress.IsClosingDecided && progress.ClosingIdleTicks >= r.members.Parameters.Beta
	if progress.DecidedBatchCount != rounds.decidedBatchCount {
		rounds.decidedBatchCount, rounds.waitingSince, rounds.isStalled = progress.DecidedBatchCount, time.Time{}, false
	}
	switch {
	case progress.PendingEntryCount == 0:
		if !rounds.isStalled {
			rounds.waitingSince = time.Time{}
		}
	case rounds.waitingSince.IsZero():
		rounds.waitingSince = now
	case now.Sub(rounds.waitingSince) > stallTimeout, now.Sub(rounds.waitingSince) > snow.ResponseTimeout && r.coordinator.IsOutage():
		rounds.isStalled = true
	case now.Sub(rounds.waitingSince) > refreshInterval && r.isOutageStarting():
		rounds.isStalled = true
	case now.Sub(rounds.waitingSince) > 2*r.getDecisionDuration() && r.isSampleDepleted():
		rounds.isStalled = true
	case now.Sub(rounds.votingSince) > snow.ResponseTimeout && r.leases.CountResponsive(now) < r.members.Parameters.Alpha:
		rounds.isStalled = true
	}
}

func (r *Replica) isGracePeriodOver(now time.Time, progress snow.Progress) bool {
	timing, age := r.config.Timing, now.Sub(r.epochs[1].openedAt)
	if r.rounds.silence.areLanesDown {
		// Only checkpoints replace the batchers. On fast links, those could end each epoch before the first batch of a new one.
		return now.Sub(r.epochs[0].openedAt) >= stalledGracePeriod
	}
	if r.rounds.isStalled && progress.PendingEntryCount > 0 {
		return age >= stalledGracePeriod // only checkpoints finalize payments, so they run back to back
	}
	// Only a checkpoint settles a split vote or a stalled batch. Honest batchers have left the closing epoch after half of the grace period.
	isSplit := progress.HasSplitVote && progress.IsClosingDecided && progress.ClosingIdleTicks >= splitSettleTicks
	if (isSplit || r.rounds.silence.isClosingStalled) && age >= r.getGracePeriod()/2 {
		return true
	}
	isSettled := progress.IsClosingSettled || time.Duration(progress.ClosingIdleTicks)*timing.Tick >= settleTime
	return age >= 2*timing.EpochInterval || (isSettled && age >= r.getGracePeriod())
}

// getGracePeriod returns the grace period of a settled epoch.
func (r *Replica) getGracePeriod() time.Duration {
	return max(minGracePeriod, r.config.Timing.EpochInterval*3/4)
}

// BuildReport returns every lock in the closing epoch (R7), and the votes that fit the budget. It changes nothing.
func (r *Replica) BuildReport(now time.Time) checkpoint.Report {
	closing, lock := r.epochs[0], snow.Confidence(r.members.Parameters.LockConfidence)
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
	budget := checkpoint.ComputeBudget(r.members)
	for laneIndex := range report.Lanes {
		var batches []checkpoint.BatchReport
		for _, claim := range r.voter.GetClaims(closing.number, laneIndex) {
			batch := checkpoint.BatchReport{Level: getLevel(claim.Confidence)}
			for _, exception := range claim.Exceptions {
				if level := getLevel(exception.Confidence); level != batch.Level {
					batch.Exceptions = append(batch.Exceptions, checkpoint.Exception{Index: exception.Index, Level: level})
				}
			}
			batches = append(batches, batch)
		}
		report.Lanes[laneIndex] = budget.FitLane(closing.lanes[laneIndex].chain.GetBatches(), batches, r.voter.GetSharedLength(closing.number, laneIndex))
	}
	return report
}
