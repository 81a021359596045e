package node

import (
	"bytes"
	"io"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/term"
)

const (
	maxQueuedLogLines = 4096
	// logFlushTimeout is how long a stopping validator waits for its stderr.
	logFlushTimeout = 2 * time.Second
)

// logQueue is an io.Writer that never blocks. It drops the lines beyond maxQueuedLogLines.
type logQueue struct {
	lines        chan []byte // nil ends writeLines
	stopped      chan struct{}
	droppedCount atomic.Int64
}

func newLogQueue() *logQueue {
	return &logQueue{lines: make(chan []byte, maxQueuedLogLines), stopped: make(chan struct{})}
}

func (q *logQueue) Write(line []byte) (int, error) {
	if len(line) > 0 && !offerValue(q.lines, bytes.Clone(line)) {
		q.droppedCount.Add(1)
	}
	return len(line), nil
}

// writeLines copies the lines to output until flushAndStop. It calls reportDropped once the queue is empty after an overflow.
func (q *logQueue) writeLines(output io.Writer, reportDropped func(lineCount int64)) {
	defer close(q.stopped)
	for line := <-q.lines; line != nil; line = <-q.lines {
		_, _ = output.Write(line) // No other channel could report the error.
		if len(q.lines) == 0 && q.droppedCount.Load() > 0 {
			reportDropped(q.droppedCount.Swap(0))
		}
	}
}

// flushAndStop waits for the queued lines for at most logFlushTimeout.
func (q *logQueue) flushAndStop() {
	go func() { q.lines <- nil }()
	select {
	case <-q.stopped:
	case <-time.After(logFlushTimeout):
	}
}

// getProgressOutput returns stderr itself only if it is a terminal, which gets a progress bar.
func (n *node) getProgressOutput() io.Writer {
	if term.IsTerminal(syscall.Stderr) {
		return os.Stderr
	}
	return n.stderr
}
