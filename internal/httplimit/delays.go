package httplimit

import (
	"io"
	"net/http"
	"runtime"
	"sync/atomic"
	"time"
)

// A rejection waits in three queues: the socket of its connection, the run queue of the Go scheduler, and the
// HTTP/2 server's queue of frames to write. A tick waits in none, because an expired timer runs first.

// runQueueProbe measures how long a goroutine waits at the end of the scheduler's global queue.
// Its owner serializes the calls. The zero value is ready.
type runQueueProbe struct {
	startedAt time.Time
	// result is nil unless a measurement has started and its result was not taken.
	result chan time.Duration
}

// startProbe does nothing while the previous result is outstanding.
func (p *runQueueProbe) startProbe() {
	if p.result != nil {
		return
	}
	startedAt, result := time.Now(), make(chan time.Duration, 1)
	p.startedAt, p.result = startedAt, result
	go func() {
		runtime.Gosched() // A new goroutine would run next.
		result <- time.Since(startedAt)
	}()
}

// takeDelay returns the result of the last probe, its age if it still waits, or 0 without one.
func (p *runQueueProbe) takeDelay() time.Duration {
	if p.result == nil {
		return 0
	}
	select {
	case delay := <-p.result:
		p.result = nil
		return delay
	default:
		return time.Since(p.startedAt)
	}
}

// queuedWriter waits until the HTTP/2 server has written the headers of a response, and counts it as queued until then.
type queuedWriter struct {
	http.ResponseWriter
	connection *bufferedConnection
}

// WriteHeader implements http.ResponseWriter.
func (w *queuedWriter) WriteHeader(status int) {
	w.ResponseWriter.WriteHeader(status)
	w.connection.addQueuedResponses(1)
	defer w.connection.addQueuedResponses(-1)
	_ = http.NewResponseController(w.ResponseWriter).Flush() // If it fails, so does the write of the body.
}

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
		r.backlogTime.Store(int64(max(r.getBacklogTime()+startedAt.Sub(r.filledAt)-now.Sub(startedAt), 0)))
	}
	r.filledAt = now
	return count, err
}

// getBacklogTime is safe for concurrent use.
func (r *backlogReader) getBacklogTime() time.Duration { return time.Duration(r.backlogTime.Load()) }
