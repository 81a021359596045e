package node

import (
	"sync/atomic"
	"time"
)

// minSuspendDuration exceeds the error of measureSuspendedTime.
const minSuspendDuration = 10 * time.Millisecond

// suspendDetector finds the suspends of the host, during which the monotonic clock of package time stops.
type suspendDetector struct {
	measureSuspendedTime func() time.Duration
	handledNanos         atomic.Int64 // the result of measureSuspendedTime at the last suspend that was handled
}

func newSuspendDetector() *suspendDetector {
	start := time.Now()
	detector := &suspendDetector{measureSuspendedTime: func() time.Duration {
		// This clock is read first, so that a delay between the two readings cannot look like a suspend.
		reading := readContinuousClock()
		return reading - time.Since(start)
	}}
	detector.handledNanos.Store(int64(max(detector.measureSuspendedTime(), detector.measureSuspendedTime())))
	return detector
}

// hasUnhandledSuspend is safe for concurrent use.
func (d *suspendDetector) hasUnhandledSuspend() bool {
	return d.measureSuspendedTime()-time.Duration(d.handledNanos.Load()) > minSuspendDuration
}

// checkSuspend implements loopHost. The validator is not ready from the end of a suspend until its next status (R13).
func (s *session) checkSuspend() bool {
	detector := s.node.suspends
	suspendedTime := detector.measureSuspendedTime()
	duration := suspendedTime - time.Duration(detector.handledNanos.Load())
	if duration <= minSuspendDuration {
		return false
	}
	s.node.health.setUnavailable("the host has resumed from a suspend")
	detector.handledNanos.Store(int64(suspendedTime))
	s.node.logger.Warn("the host was suspended", "duration", duration)
	return true
}
