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
)

// windowBatch is a batch with entries. time is that of its arrival while it is unsettled, and then that of its settlement.
type windowBatch struct {
	epoch              uint64
	height, entryCount int
	time               time.Time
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

// windowState describes all lanes as of the latest tick.
type windowState struct {
	lanes []laneWindow
	// medianCount is the lower median of laneWindow.unsettledCount.
	medianCount int
	// areFull means that most of the lanes with recent entries have no credits. fullAt is the latest time of that.
	areFull bool
	fullAt  time.Time
}

func (s *windowState) addBatch(now time.Time, batch *lane.Batch) {
	if window := &s.lanes[batch.Lane]; len(batch.Payments) > 0 {
		window.unsettled = append(window.unsettled, windowBatch{epoch: batch.Epoch, height: batch.Height, entryCount: len(batch.Payments), time: now})
		window.unsettledCount += len(batch.Payments)
	}
}

// updateWindows runs in each tick.
func (e *Engine) updateWindows(now time.Time) {
	state, activeCount, fullCount := &e.windows, 0, 0
	counts := make([]int, 0, lane.MaxLaneCount)
	for laneIndex := range state.lanes {
		window := &state.lanes[laneIndex]
		e.settleBatches(now, laneIndex)
		if counts = append(counts, window.unsettledCount); len(window.unsettled)+len(window.settled) > 0 {
			activeCount++
		}
		if e.countCredits(now, laneIndex) == 0 {
			fullCount++
		}
	}
	slices.Sort(counts)
	if state.medianCount, state.areFull = counts[(len(counts)-1)/2], 2*fullCount > activeCount; state.areFull {
		state.fullAt = now
	}
	e.gateway.SetWindowsFull(state.areFull)
}

// settleBatches moves the batches of a lane up to the newest one that is decided or applied, or whose batcher has been replaced.
// An overtaken batch costs the rounds nothing more, and the backlog of a faulty batcher must not stop its successor.
func (e *Engine) settleBatches(now time.Time, laneIndex int) {
	window, open := &e.windows.lanes[laneIndex], e.epochs[1]
	window.settled = slices.DeleteFunc(window.settled, func(batch windowBatch) bool { return now.Sub(batch.time).Abs() > maxWindowDuration })
	settledCount := window.unsettledCount
	for index, batch := range slices.Backward(window.unsettled) {
		epoch := e.FindEpoch(batch.epoch)
		if epoch == nil || e.voter.IsBatchDecided(batch.epoch, laneIndex, batch.height) || open.isBatching && epoch.batchers[laneIndex] != open.batchers[laneIndex] {
			window.settled = append(window.settled, windowBatch{entryCount: settledCount, time: now})
			window.unsettled, window.unsettledCount = slices.Delete(window.unsettled, 0, index+1), window.unsettledCount-settledCount
			return
		}
		settledCount -= batch.entryCount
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
	isPrompt := len(window.unsettled) == 0 || now.Sub(window.unsettled[0].time) < duration/2
	if isPrompt && now.Sub(e.windows.fullAt) >= maxWindowDuration {
		return math.MaxInt
	}
	settledCount := countEntries(window.settled, func(batch windowBatch) bool { return now.Sub(batch.time) <= duration })
	// The least window omits a frozen epoch, because only a decision in the open one can end a stall.
	votedCount := countEntries(window.unsettled, func(batch windowBatch) bool { return e.FindEpoch(batch.epoch) != nil && !e.voter.IsFrozen(batch.epoch) })
	return max(settledCount-window.unsettledCount, e.windows.getMinWindow()-votedCount, 0)
}

// isLaneFlooded reports whether the batcher of a lane ignores its window. A validator that decides late sees all lanes above their
// windows, so the limit is relative to the median lane. Like lane.Budget, it has no effect on validity.
func (e *Engine) isLaneFlooded(laneIndex int) bool {
	state := &e.windows
	return state.lanes[laneIndex].unsettledCount > max(floodFactor*max(state.medianCount, state.getMinWindow()), floodBatchCount*e.config.Members.MaxBatchPayments)
}
