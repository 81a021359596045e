package api

import (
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
	// decreaseTime with a backlog, and in increaseTime without one.
	initialLimitShare = 0.7
	decreaseTime      = time.Second
	increaseTime      = 3 * time.Second
	// The limit rises to releaseFactor times the admitted rate, and ends there at a tick without rejections.
	// A backlog first lowers it to maxUnusedFactor times that rate.
	releaseFactor   = 2
	maxUnusedFactor = 1.5
	// admittedRateWindow is the time constant of the admitted rate, and burstTime the size of the token bucket.
	admittedRateWindow = time.Second
	burstTime          = 100 * time.Millisecond
	// minLimit submissions a second cost about 3% of a core. Rejecting them would not relieve a validator that
	// other work has saturated, and in a large network no gateway has more.
	minLimit = 150

	// A tick also has a backlog if the result of runQueueProbe or the last one of timedWriter is over these.
	maxRunQueueDelay = 10 * time.Millisecond
	maxResponseDelay = 25 * time.Millisecond
	// An HTTP/2 connection whose input has had a backlog for maxInputBacklogTime gets only rejections until that has drained.
	maxInputBacklogTime = 100 * time.Millisecond
	// For outageBacklogTime after a submission has found the validator not ready, rejections have status 503.
	outageBacklogTime = 3 * time.Second
)

// loadShedder limits the rate of submissions while the validator's processors are saturated. Its only input is
// whether each tick has a backlog, so slow outcomes in a faulty network never start a limit.
type loadShedder struct {
	mutex       sync.Mutex
	tickedAt    time.Time
	backlogTime time.Duration
	// admittedCount is a moving sum over admittedRateWindow.
	admittedCount float64
	limit         float64 // submissions per second, or 0 for none
	tokenCount    float64
	// hasRejected is set by a rejection since the last tick.
	hasRejected bool
}

// RecordTick tells the server whether the voting path had a backlog at a tick. Calls must not overlap.
func (s *Server) RecordTick(now, nextTickAt time.Time, hasBacklog bool) {
	hasBacklog = s.runQueue.takeDelay() > maxRunQueueDelay || hasBacklog
	hasBacklog = time.Duration(s.responseDelay.Swap(0)) > maxResponseDelay || hasBacklog
	// A probe can wake a thread, and no limit affects less than minLimit.
	if admittedRate := s.shedder.recordTick(now, nextTickAt, hasBacklog); admittedRate > minLimit/releaseFactor {
		s.runQueue.startProbe()
	}
}

// recordReadiness is called for each submission.
func (s *Server) recordReadiness() {
	if !s.config.Backend.IsReady() {
		s.unreadyAt.Store(new(time.Now()))
	}
}

// chooseRejection returns the answer to a submission that the shedder has not admitted.
func (s *Server) chooseRejection() *problem {
	// Requests that queued during an outage say nothing about the load, and errSaturated makes SDKs avoid all gateways.
	if unreadyAt := s.unreadyAt.Load(); unreadyAt != nil && time.Since(*unreadyAt) < outageBacklogTime {
		return errNotReady
	}
	return errSaturated
}

// hasInputBacklog reports whether connection, which may be nil, delivers requests faster than they are read. One goroutine
// reads it in order, so only quick rejections shorten the wait. This never lowers the limit, which one client could otherwise do for all.
func hasInputBacklog(connection *bufferedConnection) bool {
	return connection != nil && connection.input.getBacklogTime() > maxInputBacklogTime
}

// recordTick is also the only source of tokens, so a stalled event loop gets at most one burst.
func (l *loadShedder) recordTick(now, nextTickAt time.Time, hasBacklog bool) (admittedRate float64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	elapsed := min(max(now.Sub(l.tickedAt), 0), admittedRateWindow)
	l.tickedAt = now
	admittedRate = l.admittedCount / admittedRateWindow.Seconds()
	l.admittedCount *= math.Exp(-elapsed.Seconds() / admittedRateWindow.Seconds())
	if hasBacklog {
		l.backlogTime = min(l.backlogTime+min(elapsed, maxTickWeight), overloadBacklogTime)
	} else {
		l.backlogTime = max(l.backlogTime-elapsed/2, 0)
	}

	switch {
	case l.limit == 0 && l.backlogTime == overloadBacklogTime:
		l.limit, l.tokenCount = max(initialLimitShare*admittedRate, minLimit), 0
	case l.limit == 0:
	case hasBacklog:
		l.limit = max(min(l.limit, maxUnusedFactor*admittedRate)*math.Exp(-elapsed.Seconds()/decreaseTime.Seconds()), minLimit)
	case l.limit <= releaseFactor*admittedRate:
		l.limit *= math.Exp(elapsed.Seconds() / increaseTime.Seconds())
	case l.backlogTime == 0 && !l.hasRejected:
		l.limit = 0
	}
	l.hasRejected = false
	l.tokenCount = min(l.tokenCount+l.limit*elapsed.Seconds(), l.limit*max(burstTime, nextTickAt.Sub(now)).Seconds())
	return admittedRate
}

// admitSubmission reports whether a submission is within the limit, and its connection has no input backlog.
func (l *loadShedder) admitSubmission(hasInputBacklog bool) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.checkExcess(hasInputBacklog) {
		return false
	}
	if l.limit > 0 {
		l.tokenCount--
	}
	l.admittedCount++
	return true
}

// rejectsSubmission reports whether admitSubmission would return false. It takes no token.
func (l *loadShedder) rejectsSubmission(hasInputBacklog bool) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.checkExcess(hasInputBacklog)
}

// checkExcess requires the mutex.
func (l *loadShedder) checkExcess(hasInputBacklog bool) (isExcess bool) {
	isExcess = hasInputBacklog || l.limit > 0 && l.tokenCount < 1
	l.hasRejected = l.hasRejected || isExcess
	return isExcess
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
