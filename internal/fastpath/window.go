package fastpath

import (
	"math"
	"slices"
	"time"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/peerhealth"
)

// The unsettled entries are a queue in front of the slowest validators that a round or a checkpoint needs. So a lane holds at most
// as many as the rounds and checkpoints have settled of it in the last getWindowDuration, at any network size and also in a stall.
// The excess stays with the gateways, whose admission declines it. No safety rule depends on this. See journal/bugs/kb23-congested-large-network.md.
const (
	// maxQueueDelay is the time that saturated processors may add to a decision.
	maxQueueDelay = 800 * time.Millisecond
	// maxWindowDuration applies to any other cause of late decisions. It covers an entry that waits for two checkpoints.
	maxWindowDuration = 3 * time.Second
	// minWindowEntryCount is the least window of all lanes together.
	minWindowEntryCount = 2048
	// Receivers accept floodFactor times the least window or the entries of the median lane, and at least floodBatchCount full batches.
	floodFactor, floodBatchCount = 3, 12
	// Gateways avoid a lane with lagFactor times the age or the entries of the median lane. A lane counts as full for them below 1/fullCreditDivisor of the least window.
	lagFactor, fullCreditDivisor = 2, 4
	// A batcher seals about windowBatchCount batches in the time of a decision, unless they are full, and one in maxBatchInterval.
	windowBatchCount = 8
	maxBatchInterval = 250 * time.Millisecond
)

// windowBatch is a batch with entries. time is that of its arrival while it is unsettled, and then that of its settlement.
type windowBatch struct {
	epoch              uint64
	height, entryCount int
	time               time.Time
	hasVoids           bool
}

func countEntries(batches []windowBatch, isCounted func(windowBatch) bool) (count int) {
	for _, batch := range batches {
		if isCounted(batch) {
			count += batch.entryCount
		}
	}
	return count
}

// laneWindow holds batches of one lane, oldest first.
type laneWindow struct {
	unsettled, settled []windowBatch
	// unsettledCount is the number of entries in unsettled.
	unsettledCount int
}

// getAge returns the age of the oldest unsettled batch, or 0.
func (w *laneWindow) getAge(now time.Time) time.Duration {
	if len(w.unsettled) == 0 {
		return 0
	}
	return now.Sub(w.unsettled[0].time)
}

// windowState describes all lanes as of the latest tick.
type windowState struct {
	lanes []laneWindow
	// medianCount is the lower median of laneWindow.unsettledCount.
	medianCount int
	// medianAge is the upper median of laneWindow.getAge.
	medianAge time.Duration
	// areFull means that most of the lanes with recent entries have no credits. fullAt is the latest time of that.
	areFull bool
	fullAt  time.Time
}

func (s *windowState) addBatch(now time.Time, batch *lane.Batch) {
	if window := &s.lanes[batch.Lane]; len(batch.Payments) > 0 {
		window.unsettled = append(window.unsettled, windowBatch{epoch: batch.Epoch, height: batch.Height, entryCount: len(batch.Payments), time: now, hasVoids: len(batch.Voids) > 0})
		window.unsettledCount += len(batch.Payments)
	}
}

// updateWindows runs in each tick.
func (e *Engine) updateWindows(now time.Time) {
	state, activeCount, fullCount := &e.windows, 0, 0
	counts, ages := make([]int, 0, lane.MaxLaneCount), make([]time.Duration, 0, lane.MaxLaneCount)
	for laneIndex := range state.lanes {
		window := &state.lanes[laneIndex]
		e.settleBatches(now, laneIndex)
		if counts, ages = append(counts, window.unsettledCount), append(ages, window.getAge(now)); len(window.unsettled)+len(window.settled) > 0 {
			activeCount++
		}
		if e.countCredits(now, laneIndex) == 0 {
			fullCount++
		}
	}
	slices.Sort(counts)
	slices.Sort(ages)
	state.medianAge = ages[len(ages)/2]
	if state.medianCount, state.areFull = counts[(len(counts)-1)/2], 2*fullCount > activeCount; state.areFull {
		state.fullAt = now
	}
	e.gateway.SetWindowsFull(state.areFull)
	e.publishLaneWindows(now, slices.DeleteFunc(ages, func(age time.Duration) bool { return age <= 0 }))
}

// publishLaneWindows lets the gateways enforce the windows too, because a faulty batcher packs whatever they forward.
// busyAges holds the ascending ages of the lanes with unsettled entries.
func (e *Engine) publishLaneWindows(now time.Time, busyAges []time.Duration) {
	state := &e.windows
	var usualAge time.Duration
	if len(busyAges) > 0 {
		usualAge = busyAges[(len(busyAges)-1)/2]
	}
	for laneIndex := range state.lanes {
		window, creditCount := &state.lanes[laneIndex], e.countCredits(now, laneIndex)
		isOverdrawn := creditCount == 0 && len(busyAges) > 1 && window.unsettledCount > lagFactor*max(state.medianCount, state.getMinWindow())
		isLate := window.getAge(now) > max(lagFactor*usualAge, usualAge+maxQueueDelay)
		e.gateway.SetLaneWindow(laneIndex, creditCount < state.getMinWindow()/fullCreditDivisor, isOverdrawn || isLate || e.isBatcherWaiting(now, laneIndex))
	}
}

// settleBatches moves each batch of a lane that is decided or applied, or whose batcher has been replaced, and those that it has overtaken.
// An overtaken batch costs the rounds nothing more, and the backlog of a faulty batcher must not stop its successor.
// A batch of voids can join the closing epoch late, and overtakes no batch of the open one.
func (e *Engine) settleBatches(now time.Time, laneIndex int) {
	window, open := &e.windows.lanes[laneIndex], e.epochs[1]
	window.settled = slices.DeleteFunc(window.settled, func(batch windowBatch) bool { return now.Sub(batch.time).Abs() > maxWindowDuration })
	settledCount, settledEpoch := 0, uint64(0)
	for index, batch := range slices.Backward(window.unsettled) {
		if epoch := e.FindEpoch(batch.epoch); batch.epoch <= settledEpoch || epoch == nil || e.voter.IsBatchDecided(batch.epoch, laneIndex, batch.height) ||
			open.isBatching && epoch.batchers[laneIndex] != open.batchers[laneIndex] {
			settledCount, settledEpoch = settledCount+batch.entryCount, max(settledEpoch, batch.epoch)
			window.unsettled = slices.Delete(window.unsettled, index, index+1)
		}
	}
	if settledCount > 0 {
		window.settled, window.unsettledCount = append(window.settled, windowBatch{entryCount: settledCount, time: now}), window.unsettledCount-settledCount
	}
}

// getWindowDuration returns the time from an entry to its settlement while the window is full.
func (e *Engine) getWindowDuration() time.Duration {
	if !e.env.HasSaturatedMembers() || e.detector.GetCondition() >= peerhealth.RoundsFailing {
		return maxWindowDuration
	}
	roundDuration := max(e.env.GetTiming().Tick, e.rounds.meanInterval, e.detector.GetRoundTrip())
	return min(time.Duration(e.config.Members.Parameters.Beta)*roundDuration+maxQueueDelay, maxWindowDuration)
}

func (s *windowState) getMinWindow() int { return minWindowEntryCount / len(s.lanes) }

// countCredits returns how many further entries a lane may hold.
func (e *Engine) countCredits(now time.Time, laneIndex int) int {
	window, duration := &e.windows.lanes[laneIndex], e.getWindowDuration()
	// The load of a prompt lane can rise at once, except after full windows, when it would be the whole backlog of the gateways.
	if window.getAge(now) < duration/2 && now.Sub(e.windows.fullAt) >= maxWindowDuration {
		return math.MaxInt
	}
	settledCount := countEntries(window.settled, func(batch windowBatch) bool { return now.Sub(batch.time) <= duration })
	// The least window omits a frozen epoch, because only a decision in the open one can end a stall.
	votedCount := countEntries(window.unsettled, func(batch windowBatch) bool { return e.FindEpoch(batch.epoch) != nil && !e.voter.IsFrozen(batch.epoch) })
	return max(settledCount-window.unsettledCount, e.windows.getMinWindow()-votedCount, 0)
}

// hasVoidCredit reports whether a lane may take a batch of voids. One can exceed the window, so that payments cannot delay a cancellation.
func (e *Engine) hasVoidCredit(now time.Time, laneIndex int) bool {
	return e.countCredits(now, laneIndex) > 0 || !slices.ContainsFunc(e.windows.lanes[laneIndex].unsettled, func(batch windowBatch) bool {
		return batch.hasVoids && e.FindEpoch(batch.epoch) != nil && !e.voter.IsFrozen(batch.epoch)
	})
}

// isBatchEarly bounds the unsettled batches of this validator's lane. Each costs a signature and a part of every status,
// and a validator that has missed some pulls only maxPulledBatches in a round trip. It never delays a batch that shows that the lane runs.
func (e *Engine) isBatchEarly(now time.Time, epoch *Epoch, laneIndex int) bool {
	interval := min(e.windows.medianAge/windowBatchCount, maxBatchInterval) - e.env.GetTiming().Tick/2
	return now.Sub(e.lanes.packedAt) < interval && !e.lanes.wasBatchFull && len(epoch.GetBatches(laneIndex)) > 0 && !e.gateway.IsLaneIdle(laneIndex)
}

// isLaneFlooded reports whether the batcher of a lane ignores its window. A validator that decides late sees all lanes above their
// windows, so the limit is relative to the median lane. Like lane.Budget, it has no effect on validity.
func (e *Engine) isLaneFlooded(laneIndex int) bool {
	return e.windows.lanes[laneIndex].unsettledCount > e.getFloodLimit()
}

func (e *Engine) getFloodLimit() int {
	return max(floodFactor*max(e.windows.medianCount, e.windows.getMinWindow()), floodBatchCount*e.config.Members.MaxBatchPayments)
}

// countOwnCredits is countCredits for this validator's lane, which stays one full batch below the flood limit because receivers can decide later.
// No repair fetches a batch that they all reject, so a burst above that limit would stop the lane for the rest of the epoch.
func (e *Engine) countOwnCredits(now time.Time, laneIndex int) int {
	return min(e.countCredits(now, laneIndex), max(e.getFloodLimit()-e.config.Members.MaxBatchPayments-e.windows.lanes[laneIndex].unsettledCount, 0))
}
