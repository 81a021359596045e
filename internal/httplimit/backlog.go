package httplimit

import (
	"io"
	"sync/atomic"
	"time"
)

// backlogReader measures for how long the input of a socket has arrived faster than it is processed: the time since
// the last read that did not fill its buffer. Reading an empty socket blocks, so the time in Read is subtracted.
type backlogReader struct {
	socket io.Reader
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
		r.backlogTime.Store(int64(max(r.getBacklogTime()+min(startedAt.Sub(r.filledAt), maxStepTime)-now.Sub(startedAt), 0)))
	}
	r.filledAt = now
	return count, err
}

// getBacklogTime is safe for concurrent use.
func (r *backlogReader) getBacklogTime() time.Duration { return time.Duration(r.backlogTime.Load()) }
