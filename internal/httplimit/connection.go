package httplimit

import (
	"bufio"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxPendingBytes of output that the socket has not taken block further writes.
	maxPendingBytes = 64 << 10
	// Beyond maxFlushingConnections with such output, a connection buffers none, and its writes wait for the socket.
	maxFlushingConnections = 128
	// closeTimeout is how long Close waits for the socket to take the pending output.
	closeTimeout = 100 * time.Millisecond
	// An HTTP/2 connection with busySubmissionCount waiting submissions is not read for readInterval after its input
	// has drained. Requests that are handled together need fewer system calls and find warm caches.
	busySubmissionCount = 32
	readInterval        = 5 * time.Millisecond
	// With over maxQueuedResponses, a connection is not read. The HTTP/2 server would read far ahead of its writes.
	maxQueuedResponses = 64
	// With over maxUnwrittenQueries, the filter keeps the further requests of a connection undecoded.
	maxUnwrittenQueries = 512
	// An HTTP/2 connection whose input has had a backlog for maxLowPriorityBacklogTime passes no hedge until that has drained.
	maxLowPriorityBacklogTime = 2 * readInterval
)

type connectionKey struct{}

var outputPool = sync.Pool{New: func() any { return new([]byte) }}

// bufferedConnection saves system calls of the HTTP/2 server of net/http, which reads each frame in two
// calls and writes each response in up to four.
type bufferedConnection struct {
	net.Conn
	input backlogReader
	// reader reads from input.
	reader *bufio.Reader
	// Only with isHTTP2 are writes coalesced, because there Close never marks the end of a response.
	isHTTP2 atomic.Bool
	// isWritingUnbuffered is set during a write that has begun without isHTTP2.
	isWritingUnbuffered atomic.Bool
	// requestCount counts the running handlers.
	requestCount atomic.Int64
	memory       connectionMemory
	headers      headerMemory
	dispatched   dispatchBacklog
	isAborted    atomic.Bool
	// submissionCount counts the passed submissions that have no response yet.
	submissionCount atomic.Int64
	// unwrittenQueryCount counts the requests other than POST that write their header, or hold or wait for one of writePermits.
	unwrittenQueryCount atomic.Int64
	// flushingCount counts the connections of the server that have isFlushing.
	flushingCount *atomic.Int64
	// queuedCount counts the responses that wait in queuedWriter. dequeued signals that it is maxQueuedResponses.
	queuedCount atomic.Int64
	dequeued    chan struct{}
	// writePermits has one element for each small body that streamWriter is writing.
	writePermits chan struct{}
	isProxy      bool
	window       submissionWindow
	// overrunAt is when the backlog of the input last exceeded getMaxBacklogTime, or nil.
	overrunAt atomic.Pointer[time.Time]
	// isFiltered tells that the HTTP/2 filter has answered a request, so the handler leaves rejectSubmission to it.
	isFiltered atomic.Bool

	mutex sync.Mutex
	// flushed signals a change of the following fields.
	flushed sync.Cond
	// pending is nil if no output waits.
	pending                       *[]byte
	isFlushing, isWritingDirectly bool
	writeError                    error
}

func newBufferedConnection(connection net.Conn) *bufferedConnection {
	c := &bufferedConnection{Conn: connection, input: backlogReader{socket: connection}, dequeued: make(chan struct{}, 1)}
	c.writePermits, c.flushingCount = make(chan struct{}, maxConcurrentWrites), new(atomic.Int64)
	c.reader, c.flushed.L = bufio.NewReader(&c.input), &c.mutex
	return c
}

// findBufferedConnection returns nil for a connection that does not come from LimitConnections.
func findBufferedConnection(connection net.Conn) *bufferedConnection {
	if secure, isTLS := connection.(*tls.Conn); isTLS {
		connection = secure.NetConn()
	}
	if limited, isLimited := connection.(*limitedConnection); isLimited {
		return limited.buffered
	}
	return nil
}

// getConnection returns nil unless request has come from LimitConnections.
func getConnection(request *http.Request) *bufferedConnection {
	connection, _ := request.Context().Value(connectionKey{}).(*bufferedConnection)
	return connection
}

// hasQueryBacklog is h2filter.Config.HasBacklog. It applies to a trusted proxy too, because every body would wait behind those responses.
func (c *bufferedConnection) hasQueryBacklog() bool {
	unwrittenCount := c.unwrittenQueryCount.Load()
	return unwrittenCount > 0 && unwrittenCount+c.dispatched.countRequests() > maxUnwrittenQueries
}

// abortConnection fails the server's next read, also of buffered input, which ends its requests.
func (c *bufferedConnection) abortConnection() {
	if !c.isAborted.Swap(true) {
		_ = c.Conn.Close() // The output is abandoned.
	}
}

// Read implements net.Conn.
func (c *bufferedConnection) Read(buffer []byte) (int, error) {
	if c.isAborted.Load() {
		return 0, net.ErrClosed
	}
	if c.reader.Buffered() == 0 {
		if c.submissionCount.Load() >= busySubmissionCount {
			time.Sleep(readInterval - time.Since(c.input.drainedAt))
		}
		// Votes and admitted requests run first. A burst waits in the socket, where it can still be rejected cheaply.
		if c.input.getBacklogTime() > 0 && (c.requestCount.Load() >= busySubmissionCount || c.wasOverrun(time.Now())) {
			runtime.Gosched()
		}
		for c.queuedCount.Load() > maxQueuedResponses {
			<-c.dequeued // If the client does not read, writeOutput fails, which ends every response.
		}
		c.mutex.Lock()
		c.waitForOutputCapacity() // The server would queue the answers to 10,000 control frames.
		c.mutex.Unlock()
	}
	return c.reader.Read(buffer)
}

func (c *bufferedConnection) addQueuedResponses(count int64) {
	if c.queuedCount.Add(count) == maxQueuedResponses {
		select {
		case c.dequeued <- struct{}{}:
		default:
		}
	}
}

// SetWriteDeadline implements net.Conn. Coalesced output has the deadline of writeOutput instead, because the
// callers change theirs as soon as Write returns, and crypto/tls sets it to the present before Close.
func (c *bufferedConnection) SetWriteDeadline(deadline time.Time) error {
	if c.isHTTP2.Load() {
		return nil
	}
	return c.Conn.SetWriteDeadline(deadline)
}

// Write implements net.Conn.
func (c *bufferedConnection) Write(data []byte) (int, error) {
	if !c.isHTTP2.Load() {
		c.isWritingUnbuffered.Store(true)
		defer c.isWritingUnbuffered.Store(false)
		return c.Conn.Write(data)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.waitForOutputCapacity()
	if c.writeError != nil {
		return 0, c.writeError
	}
	if !c.isFlushing && c.flushingCount.Load() >= maxFlushingConnections {
		return c.writeDirectly(data)
	}
	if c.pending == nil {
		c.pending = outputPool.Get().(*[]byte)
	}
	*c.pending = append(*c.pending, data...)
	if !c.isFlushing {
		c.isFlushing = true
		c.flushingCount.Add(1)
		go c.flushOutput()
	}
	return len(data), nil
}

// writeDirectly requires the mutex, and unlocks it during the write.
func (c *bufferedConnection) writeDirectly(data []byte) (int, error) {
	c.isWritingDirectly = true
	c.mutex.Unlock()
	err := c.writeOutput(data)
	c.mutex.Lock()
	c.isWritingDirectly, c.writeError = false, err
	if c.flushed.Broadcast(); err != nil {
		c.abortConnection()
		return 0, err
	}
	return len(data), nil
}

// isOutputBlocked reports whether a write would wait for the client.
func (c *bufferedConnection) isOutputBlocked() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return !c.hasOutputCapacity() || c.isWritingUnbuffered.Load()
}

// hasOutputCapacity requires the mutex.
func (c *bufferedConnection) hasOutputCapacity() bool {
	return !c.isWritingDirectly && (c.writeError != nil || c.pending == nil || len(*c.pending) < maxPendingBytes)
}

// waitForOutputCapacity requires the mutex.
func (c *bufferedConnection) waitForOutputCapacity() {
	for !c.hasOutputCapacity() {
		c.flushed.Wait()
	}
}

func (c *bufferedConnection) flushOutput() {
	defer c.flushingCount.Add(-1)
	var err error
	for {
		runtime.Gosched() // The handlers that are ready add their frames first.
		output := c.takeOutput(err)
		if output == nil {
			return
		}
		if err = c.writeOutput(*output); err != nil {
			_ = c.Conn.Close() // Output is lost, so the server's next read must fail too.
		}
		*output = (*output)[:0]
		outputPool.Put(output)
	}
}

// writeOutput fails once the socket has taken no byte for readTimeout.
func (c *bufferedConnection) writeOutput(output []byte) error {
	for {
		_ = c.Conn.SetWriteDeadline(time.Now().Add(readTimeout)) // If it fails, so does Write.
		count, err := c.Conn.Write(output)
		if output = output[count:]; count == 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
	}
}

// takeOutput records the result of the last write, and returns nil to end flushOutput.
func (c *bufferedConnection) takeOutput(writeError error) (output *[]byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	defer c.flushed.Broadcast()
	if writeError == nil {
		output = c.pending
	}
	c.pending, c.isFlushing, c.writeError = nil, output != nil, writeError
	return output
}

// Close implements net.Conn.
func (c *bufferedConnection) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isFlushing {
		timer := time.AfterFunc(closeTimeout, func() { _ = c.Conn.Close() })
		defer timer.Stop()
	}
	for c.isFlushing {
		c.flushed.Wait()
	}
	return c.Conn.Close()
}
