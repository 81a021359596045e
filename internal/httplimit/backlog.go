package httplimit

import (
	"io"
	"sync/atomic"
	"time"

	"voltra.dev/voltra/internal/admission"
)

// A step of over maxStepTime is a pause of the process, unless another one has ended within minPauseInterval before it.
const maxStepTime, minPauseInterval = admission.MinRetryAfter, time.Second

// pauseFilter keeps a pause of any length from counting as a backlog. The zero value is ready.
type pauseFilter struct{ longStepEnd time.Time }

// measureStep returns the time that a step counts for.
func (f *pauseFilter) measureStep(start, end time.Time) time.Duration {
	duration := end.Sub(start)
	if duration <= maxStepTime {
		return duration
	}
	if start.Sub(f.longStepEnd) > minPauseInterval {
		duration = maxStepTime
	}
	f.longStepEnd = end
	return duration
}

// backlogReader measures for how long the input of a socket has arrived faster than it is processed: the time since
// the last read that did not fill its buffer. Reading an empty socket blocks, so the time in Read is subtracted.
type backlogReader struct {
	socket io.Reader
	pauses pauseFilter
	// filledAt is the end of the last read if that filled its buffer, and otherwise zero.
	filledAt time.Time
	// drainedAt is the end of the last read that did not fill its buffer.
	drainedAt time.Time
	// backlogTime holds a time.Duration.
	backlogTime atomic.Int64
}

// Read implements io.Reader.
func (r *backlogReader) Read(buffer []byte) (int, error) {
	var startedAt time.Time
	if !r.filledAt.IsZero() {
		startedAt = time.Now()
	}
	count, err := r.socket.Read(buffer)
	now := time.Now()
	if count < len(buffer) {
		r.filledAt, r.drainedAt = time.Time{}, now
		r.backlogTime.Store(0)
		return count, err
	}
	if !r.filledAt.IsZero() {
		r.backlogTime.Store(int64(max(r.getBacklogTime()+r.pauses.measureStep(r.filledAt, startedAt)-now.Sub(startedAt), 0)))
	}
	r.filledAt = now
	return count, err
}

// getBacklogTime is safe for concurrent use.
func (r *backlogReader) getBacklogTime() time.Duration { return time.Duration(r.backlogTime.Load()) }
