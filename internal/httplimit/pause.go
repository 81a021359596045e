package httplimit

import (
	"sync"
	"time"
)

const (
	// An interval of minPauseDuration between two ticks is a pause. An idle replica skips ticks, so
	// minIdlePauseDuration applies from idleDelay after the last submission.
	minPauseDuration, minIdlePauseDuration = 150 * time.Millisecond, 500 * time.Millisecond
	idleDelay                              = 900 * time.Millisecond
	// The input of a pause may take as long to drain as the pause took, up to maxDrainDuration.
	maxDrainDuration = 2 * time.Second
	// After maxTickInterval without a tick the validator is not ready, and its rejections have status 503.
	maxTickInterval = 5 * time.Second
)

// pauseDetector tells the backlog that a pause of the process leaves from one of saturated processors. The zero value is ready.
type pauseDetector struct {
	mutex sync.Mutex
	// submittedAt is the last tick that followed a submission, and rejectedAt the last that followed a rejection for the processors.
	tickedAt, submittedAt, rejectedAt time.Time
	drainDeadline                     time.Time
	// hasDrained tells that a tick since the last pause had no backlog. Otherwise the late ticks of an overload would all count as pauses.
	hasDrained bool
}

// getPauseDuration returns the time since the last tick if that is a pause, and otherwise 0. It requires the mutex.
func (d *pauseDetector) getPauseDuration(now time.Time) time.Duration {
	minDuration := minPauseDuration
	if d.tickedAt.Sub(d.submittedAt) >= idleDelay {
		minDuration = minIdlePauseDuration
	}
	if interval := now.Sub(d.tickedAt); interval >= minDuration && d.hasDrained && d.tickedAt.Sub(d.rejectedAt) > maxDrainDuration {
		return interval
	}
	return 0
}

func (d *pauseDetector) recordTick(now time.Time, hasBacklog, hasSubmissions, hasRejections bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if duration := d.getPauseDuration(now); duration > 0 {
		d.drainDeadline, d.hasDrained = now.Add(min(duration+max(d.drainDeadline.Sub(d.tickedAt), 0), maxDrainDuration)), false
	} else if !hasBacklog {
		d.hasDrained = true
	}
	if d.tickedAt = now; hasSubmissions {
		d.submittedAt = now
	}
	if hasRejections {
		d.rejectedAt = now
	}
}

// isDraining reports whether a pause explains a backlog at now. Requests can run before the first tick after the pause.
func (d *pauseDetector) isDraining(now time.Time) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	duration := d.getPauseDuration(now)
	return now.Before(d.drainDeadline) || duration > 0 && duration < maxTickInterval
}
