package processor

import (
	"slices"
	"time"
)

// The weights that Linux gives a thread at nice 0 and at nice +5.
const (
	NormalWeight = 1024
	LowWeight    = 335
)

// Host shares its cores between the runnable threads by weight, in slices. A thread uses at most one core.
type Host struct {
	// CoreCount can be fractional. CostFactor multiplies the time of all work.
	CoreCount, CostFactor float64
	Slice                 time.Duration

	runnable []*Thread
	unserved []*Thread // scratch space of RunSlice
}

// Thread is a sequence of work on a Host.
type Thread struct {
	Host   *Host
	Weight int
	// UsedTime is the processor time so far. The caller can reset it.
	UsedTime time.Duration

	backlog    time.Duration
	isRunnable bool
	onIdle     func()
}

// AddWork queues work for which nothing waits.
func (t *Thread) AddWork(cost time.Duration) {
	if t.backlog += time.Duration(float64(cost) * t.Host.CostFactor); !t.isRunnable {
		t.isRunnable, t.Host.runnable = true, append(t.Host.runnable, t)
	}
}

// RunWork queues work, and calls onIdle once less than a slice of it remains, which can be at once.
// Short pieces of work thus add up without each taking a slice. Only one call can wait at a time.
func (t *Thread) RunWork(cost time.Duration, onIdle func()) {
	if t.AddWork(cost); t.isNearlyIdle() {
		onIdle()
	} else {
		t.onIdle = onIdle
	}
}

func (t *Thread) isNearlyIdle() bool { return t.backlog < t.Host.Slice }

func (t *Thread) useTime(used time.Duration) { t.backlog, t.UsedTime = t.backlog-used, t.UsedTime+used }

// RunSlice lets one slice of time pass.
func (h *Host) RunSlice() {
	h.divideTime()
	for _, thread := range h.runnable { // The threads that these calls append have not run yet.
		if onIdle := thread.onIdle; onIdle != nil && thread.isNearlyIdle() {
			thread.onIdle = nil
			onIdle()
		}
	}
	h.runnable = slices.DeleteFunc(h.runnable, func(thread *Thread) bool {
		thread.isRunnable = thread.backlog > 0
		return !thread.isRunnable
	})
}

// divideTime serves the threads that need less than their share, until all others need more than theirs of the rest.
func (h *Host) divideTime() {
	freeTime := time.Duration(h.CoreCount * float64(h.Slice))
	for h.unserved = append(h.unserved[:0], h.runnable...); len(h.unserved) > 0; {
		dividedTime, threadCount, totalWeight := freeTime, len(h.unserved), 0
		for _, thread := range h.unserved {
			totalWeight += thread.Weight
		}
		getShare := func(thread *Thread) time.Duration {
			return dividedTime * time.Duration(thread.Weight) / time.Duration(totalWeight)
		}
		h.unserved = slices.DeleteFunc(h.unserved, func(thread *Thread) bool {
			demand := min(thread.backlog, h.Slice)
			isServed := demand <= getShare(thread)
			if isServed {
				thread.useTime(demand)
				freeTime -= demand
			}
			return isServed
		})
		if len(h.unserved) == threadCount {
			for _, thread := range h.unserved {
				thread.useTime(getShare(thread))
			}
			return
		}
	}
}
