package httplimit

import (
	"runtime"
	"sync/atomic"
	"time"
)

// turnQueue gives new requests the lowest priority, which the Go scheduler lacks. The connections with input wait in it,
// and only one of them in the run queue. So votes and admitted requests wait for one buffer of input, and not for one of each connection.
type turnQueue struct {
	// holder has an element while a connection is in the run queue.
	holder chan struct{}
	// pauses belongs to the holder.
	pauses pauseFilter
	// clock is the sum of the holders' times in the run queue, as a time.Duration.
	clock atomic.Int64
	// latestWait is the result of the latest awaitTurn, until Limiter.TakeLoad.
	latestWait atomic.Int64
}

func newTurnQueue() *turnQueue { return &turnQueue{holder: make(chan struct{}, 1)} }

// awaitTurn returns after all earlier callers, and after the goroutines that were then ready to run.
// A turn that lasts until fairEnd takes as long as those goroutines have.
func (q *turnQueue) awaitTurn() (waitTime time.Duration, fairEnd time.Time) {
	arrivalClock := q.clock.Load()
	q.holder <- struct{}{}
	defer func() { <-q.holder }()
	startTime := time.Now()
	runtime.Gosched()
	now := time.Now()
	stepTime := q.pauses.measureStep(startTime, now)
	waitTime = time.Duration(q.clock.Add(int64(stepTime)) - arrivalClock)
	q.latestWait.Store(int64(waitTime))
	return waitTime, now.Add(stepTime)
}
