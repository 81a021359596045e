package api

import (
	"context"
	"math"
	"sync"
	"time"
)

// journal/overload.md has the measurements behind these values.
const (
	// Each tick with a backlog adds its duration to loadShedder.backlogTime, and each other tick takes off half of
	// its own. A tick counts for at most maxTickWeight, so that one pause is no overload.
	maxTickWeight       = 100 * time.Millisecond
	overloadBacklogTime = 200 * time.Millisecond

	// The limit starts at initialLimitShare of the admitted rate. It then changes by a factor of e in
	// decreaseTime of overload, and in increaseTime without a backlog.
	initialLimitShare = 0.7
	decreaseTime      = 2 * time.Second
	increaseTime      = 3 * time.Second
	// The limit ends when it is releaseFactor times the admitted rate.
	releaseFactor = 2
	// admittedRateWindow is the time constant of the admitted rate, and burstTime the size of the token bucket.
	admittedRateWindow = time.Second
	burstTime          = 100 * time.Millisecond
	// minLimit submissions a second cost about 3% of a core. Rejecting them would not relieve a validator that
	// other work has saturated, and in a large network no gateway has more.
	minLimit = 150

	// While a limit applies and a tick is overdue by pauseDelay, HTTP/2 input waits for that tick, for at most maxPause.
	pauseDelay = 10 * time.Millisecond
	maxPause   = 500 * time.Millisecond
)

// loadShedder limits the rate of submissions while the validator's processors are saturated. Its only input is
// whether each tick has a backlog, so slow outcomes in a faulty network never start a limit.
type loadShedder struct {
	mutex                sync.Mutex
	tickedAt, nextTickAt time.Time
	ticked               chan struct{} // closed at the next tick; nil if no input waits
	backlogTime          time.Duration
	// admittedCount is a moving sum over admittedRateWindow.
	admittedCount float64
	limit         float64 // submissions per second, or 0 for none
	tokenCount    float64
}

// RecordTick tells the server whether the voting path had a backlog at a tick.
func (s *Server) RecordTick(now, nextTickAt time.Time, hasBacklog bool) {
	s.shedder.recordTick(now, nextTickAt, hasBacklog)
}

// recordTick is also the only source of tokens, so a stalled event loop gets at most one burst.
func (l *loadShedder) recordTick(now, nextTickAt time.Time, hasBacklog bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	elapsed := min(max(now.Sub(l.tickedAt), 0), admittedRateWindow)
	l.tickedAt = now
	l.nextTickAt = nextTickAt
	if l.ticked != nil {
		close(l.ticked)
		l.ticked = nil
	}
	admittedRate := l.admittedCount / admittedRateWindow.Seconds()
	l.admittedCount *= math.Exp(-elapsed.Seconds() / admittedRateWindow.Seconds())
	if hasBacklog {
		l.backlogTime = min(l.backlogTime+min(elapsed, maxTickWeight), overloadBacklogTime)
	} else {
		l.backlogTime = max(l.backlogTime-elapsed/2, 0)
	}

	switch isOverloaded := l.backlogTime == overloadBacklogTime; {
	case isOverloaded && l.limit == 0:
		l.limit, l.tokenCount = max(initialLimitShare*admittedRate, minLimit), 0
	case isOverloaded:
		l.limit = max(l.limit*math.Exp(-elapsed.Seconds()/decreaseTime.Seconds()), minLimit)
	case hasBacklog:
	case l.backlogTime == 0 && l.limit > releaseFactor*admittedRate:
		l.limit = 0
	default:
		l.limit *= math.Exp(elapsed.Seconds() / increaseTime.Seconds())
	}
	l.tokenCount = min(l.tokenCount+l.limit*elapsed.Seconds(), l.limit*max(burstTime, nextTickAt.Sub(now)).Seconds())
}

// admitSubmission reports whether a submission is within the limit.
func (l *loadShedder) admitSubmission() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.limit > 0 {
		if l.tokenCount < 1 {
			return false
		}
		l.tokenCount--
	}
	l.admittedCount++
	return true
}

// waitForOverdueTick gives the event loop priority over reading requests. Go has no goroutine priorities, and even
// requests that are rejected can fill its run queues. Unread requests cost nothing.
func (l *loadShedder) waitForOverdueTick() {
	l.mutex.Lock()
	if l.limit == 0 || time.Since(l.nextTickAt) < pauseDelay {
		l.mutex.Unlock()
		return
	}
	if l.ticked == nil {
		l.ticked = make(chan struct{})
	}
	ticked := l.ticked
	l.mutex.Unlock()
	receiveValue(context.Background(), ticked, maxPause)
}

// removeLimit is called when the ticks end.
func (l *loadShedder) removeLimit() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.limit, l.backlogTime = 0, 0
}

func (l *loadShedder) getLimit() float64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.limit
}
