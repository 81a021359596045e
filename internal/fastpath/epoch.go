package fastpath

import (
	"time"

	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
)

const (
	// ownBurstTime is how much of its budget a batcher saves for a backlog.
	ownBurstTime = time.Second
	// budgetSlack covers the time by which a batcher can open an epoch before this validator, and the jitter of its batches.
	budgetSlack = time.Second
)

// Epoch holds the chains of an epoch whose checkpoint is not applied yet. Callers must not change the slices that its methods return.
type Epoch struct {
	number   uint64
	rules    lane.Rules
	batchers []protocol.ValidatorIndex
	lanes    []liveLane
	openedAt time.Time
	// graceStartedAt is the latest time at which detectLateQuorum has postponed the end of the previous epoch, or zero.
	graceStartedAt time.Time
	// endedAt is the last result of getOpenEpochEnd for a closing epoch.
	endedAt time.Time
	// awaitsVoids means that the stalledGracePeriod of a closing epoch starts with the opening of the next one, and not at endedAt.
	awaitsVoids bool
	// ownPayments holds the payments of this validator's batches by hash, with their whole signatures, until repeatLeftOutBatches.
	ownPayments map[protocol.Hash][]lane.Payment
	// isBatching is true once this validator's batches have moved to this epoch.
	isBatching bool
	// isFrozenEarly means that stallState.areLanesDown was set at the freeze. If that guess was wrong, the others go on with the rounds.
	isFrozenEarly bool
}

type liveLane struct {
	chain lane.Chain
	// budget is shared by both live epochs if they have the same batcher. A flooder cannot spend that of its successor.
	budget    *lane.Budget
	verifying []*batchCheck // oldest first
	// received holds, by height, the first batch that has arrived beyond the chain.
	received map[int]*lane.Sealed
	// isEnded means that the batcher has signed two rivals in this chain, or is banned.
	isEnded bool
	// invalidBatch is the evidence for a ban of its batcher, or nil.
	invalidBatch *lane.Sealed
	// pulledLength is the greatest snow.Gap.Length so far.
	pulledLength int
}

// newEpoch returns the closing epoch (offset 0) or the open one (offset 1) of the applied checkpoint.
func (e *Engine) newEpoch(now time.Time, offset int) *Epoch {
	members := e.config.Members
	epoch := &Epoch{
		number: e.env.GetHeader().Number + 1 + uint64(offset), batchers: e.env.GetHeader().Schedule.Batchers[offset], openedAt: now,
		lanes: make([]liveLane, members.LaneCount), ownPayments: map[protocol.Hash][]lane.Payment{},
		rules: checkpoint.GetLaneRules(members, e.env.GetHeader(), e.config.Ledger.GetCaptureGrace(), offset),
	}
	for index := range epoch.lanes {
		epoch.lanes[index].budget = epoch.rules.NewBudget(now.Add(-budgetSlack), ownBurstTime+budgetSlack)
		epoch.lanes[index].received = map[int]*lane.Sealed{}
		epoch.lanes[index].isEnded = e.isBeyondBoundary(epoch.number) || checkpoint.IsLaneClosed(&e.env.GetHeader().Schedule, offset, index)
	}
	return epoch
}

// setEpochs makes closing and open the live epochs. A batcher that keeps its lane keeps its budget.
func (e *Engine) setEpochs(closing, open *Epoch) {
	e.epochs = [...]*Epoch{closing, open}
	for laneIndex, batcher := range closing.batchers {
		if batcher == open.batchers[laneIndex] {
			open.lanes[laneIndex].budget = closing.lanes[laneIndex].budget
		}
	}
}

// FindEpoch returns nil unless epoch number is live.
func (e *Engine) FindEpoch(number uint64) *Epoch {
	if offset := number - e.epochs[0].number; offset < uint64(len(e.epochs)) {
		return e.epochs[offset]
	}
	return nil
}

// GetEpochs returns the closing epoch and the open one.
func (e *Engine) GetEpochs() [protocol.LiveEpochCount]*Epoch { return e.epochs }

// AdvanceEpoch releases the epoch of the checkpoint that was just applied, and opens another one.
// applyDelay is the time for which the checkpoint has waited, so that the grace period ends at the same time everywhere.
func (e *Engine) AdvanceEpoch(now time.Time, applyDelay time.Duration) {
	for laneIndex, batcher := range e.epochs[0].batchers {
		if batcher != e.epochs[1].batchers[laneIndex] {
			e.voter.ResetLane(laneIndex)
			e.gateway.ResetLane(laneIndex)
		}
	}
	e.epochs[1].endedAt = e.getOpenEpochEnd()
	e.epochs[1].awaitsVoids = e.epochs[1].number%voidEpochInterval == 0 && !e.epochs[0].endedAt.IsZero()
	e.setEpochs(e.epochs[1], e.newEpoch(now, 1))
	e.epochs[1].openedAt = now.Add(-applyDelay)
	e.logBatches()
	e.leases.Advance(e.env.GetHeader().Number)
	e.voter.Advance()
	clear(e.lanes.expectedBatches)
	if !e.isBeyondBoundary(e.epochs[1].number) && (e.sampleRoute == nil || e.rounds.isStalled || !e.env.GetPermissions().CanVote) {
		e.gateway.SetBatchers(e.epochs[1].batchers)
	} else {
		e.gateway.SetBatchers(e.epochs[0].batchers) // They stay until selectBatchEpoch leaves that epoch.
	}
}

// CompleteAdvance follows AdvanceEpoch once the next checkpoint has started. It delivers the shards that were deferred.
func (e *Engine) CompleteAdvance(now time.Time) {
	if e.sampleRoute != nil {
		e.sampleRoute.Advance(now, e.env.GetHeader().Number)
	}
	// With stalled rounds, no vote needs the others to have opened the epoch before its batches arrive.
	e.epochs[1].isBatching = e.rounds.isStalled && !e.isQuorumLate(now)
	if e.rounds.isStalled && e.env.GetPermissions().CanVote {
		e.env.DriveCheckpoint(now, e.isGracePeriodOver(now, e.voter.GetProgress()))
	}
}

// GetNumber returns the number of the epoch and of its checkpoint.
func (e *Epoch) GetNumber() uint64 { return e.number }

// GetRules returns the conditions of a valid batch.
func (e *Epoch) GetRules() lane.Rules { return e.rules }

// GetBatchers returns the batcher of each lane.
func (e *Epoch) GetBatchers() []protocol.ValidatorIndex { return e.batchers }

// GetOpeningTime returns the time at which this validator opened the epoch.
func (e *Epoch) GetOpeningTime() time.Time { return e.openedAt }

// GetBatches returns the chain of a lane.
func (e *Epoch) GetBatches(laneIndex int) []*lane.Batch { return e.lanes[laneIndex].chain.GetBatches() }

// GetNextHeader returns the header of a batch that would extend the chain of a lane.
func (e *Epoch) GetNextHeader(laneIndex int) lane.Header {
	chain := &e.lanes[laneIndex].chain
	return lane.Header{Epoch: e.number, Lane: laneIndex, Height: len(chain.GetBatches()), PreviousHash: chain.GetHash()}
}

// AcceptsHeight reports whether a lane has not ended, and is near enough to height to take such a batch.
func (e *Epoch) AcceptsHeight(laneIndex, height int) bool {
	return e.lanes[laneIndex].acceptsHeight(height)
}

// IndexBatches returns the batches of the epoch's chains, by hash.
func (e *Epoch) IndexBatches() map[protocol.Hash]*lane.Batch {
	batches := map[protocol.Hash]*lane.Batch{}
	for index := range e.lanes {
		for _, batch := range e.lanes[index].chain.GetBatches() {
			batches[batch.Hash] = batch
		}
	}
	return batches
}
