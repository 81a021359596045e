package api

import (
	"sync"
	"sync/atomic"
)

// batchWait ends the waits of a request's payments behind a gap once another of its payments has failed. The client learns of that
// failure only with the whole response, so requests that hold each other's predecessors would otherwise wait for their deadlines.
// The zero value is ready, and nil stands for a request of one payment.
type batchWait struct {
	mutex      sync.Mutex
	hasFailure bool
	// behindGap holds gateway.Submission.IsCancelled of the submissions that still wait.
	behindGap []*atomic.Bool
}

func (w *batchWait) recordFailure() {
	w.updateWaits(func() { w.hasFailure = true })
}

func (w *batchWait) recordGap(isCancelled *atomic.Bool) {
	w.updateWaits(func() { w.behindGap = append(w.behindGap, isCancelled) })
}

func (w *batchWait) updateWaits(edit func()) {
	if w == nil {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if edit(); w.hasFailure {
		for _, isCancelled := range w.behindGap {
			isCancelled.Store(true)
		}
		w.behindGap = nil
	}
}
