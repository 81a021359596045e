package httplimit

import (
	"bufio"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"time"
)

const (
	// An HTTP/2 connection with busySubmissionCount waiting submissions is not read for readInterval after its input
	// has drained. Requests that are handled together need fewer system calls and find warm caches.
	// It is read at once while responses wait for a window, because the pause would limit them to one window for each readInterval.
	busySubmissionCount = 32
	readInterval        = 5 * time.Millisecond
	// An HTTP/2 connection whose input has had a backlog for maxLowPriorityBacklogTime passes no hedge until that has drained.
	maxLowPriorityBacklogTime = 2 * readInterval
)

type connectionKey struct{}

// bufferedConnection saves system calls of the HTTP/2 server, which reads each frame in two calls, and measures the backlog of its input.
type bufferedConnection struct {
	net.Conn
	input backlogReader
	// reader reads from input.
	reader *bufio.Reader
	// turns is that of the Limiter. The connection has waited turnWait, a time.Duration, for its latest turn.
	turns *turnQueue
	// A turn is one buffer of requests. While the connection rejects a backlog, it lasts until turnEnd instead.
	turnEnd  time.Time
	turnWait atomic.Int64
	isHTTP2  atomic.Bool
	// isAwaitingWindow belongs to the goroutine that reads.
	isAwaitingWindow bool
	// requestCount counts the running handlers.
	requestCount     atomic.Int64
	hasServedRequest atomic.Bool
	memory           connectionMemory
	headers          headerMemory
	isAborted        atomic.Bool
	// recordUse is called at the end of each handler. It is nil without a connectionTable.
	recordUse func()
	// submissionCount counts the passed submissions that have no response yet.
	submissionCount atomic.Int64
	isProxy         bool
	window          submissionWindow
	// overrunAt is when the backlog of the input last exceeded getMaxBacklogTime, or nil.
	overrunAt atomic.Pointer[time.Time]
}

func newBufferedConnection(connection net.Conn, turns *turnQueue) *bufferedConnection {
	c := &bufferedConnection{Conn: connection, turns: turns, input: backlogReader{socket: connection}}
	c.reader = bufio.NewReader(&c.input)
	return c
}

// findBufferedConnection returns nil for a connection that does not come from LimitConnections.
func findBufferedConnection(connection net.Conn) *bufferedConnection {
	if secure, isTLS := connection.(*tls.Conn); isTLS {
		connection = secure.NetConn()
	}
	if limited, isLimited := connection.(*limitedConnection); isLimited {
		return limited.bufferedConnection
	}
	return nil
}

// getConnection returns nil unless request has come from LimitConnections.
func getConnection(request *http.Request) *bufferedConnection {
	connection, _ := request.Context().Value(connectionKey{}).(*bufferedConnection)
	return connection
}

// abortConnection fails the server's next read, also of buffered input, which ends its requests.
func (c *bufferedConnection) abortConnection() {
	if !c.isAborted.Swap(true) {
		_ = c.Close() // The output is abandoned.
	}
}

// Read implements net.Conn.
func (c *bufferedConnection) Read(buffer []byte) (int, error) {
	if c.isAborted.Load() {
		return 0, net.ErrClosed
	}
	if c.reader.Buffered() > 0 || !c.isHTTP2.Load() {
		return c.reader.Read(buffer)
	}
	if c.submissionCount.Load() >= busySubmissionCount && !c.isAwaitingWindow {
		time.Sleep(readInterval - time.Since(c.input.drainedAt))
	}
	count, err := c.reader.Read(buffer)
	if now := time.Now(); err == nil && (c.input.getBacklogTime() == 0 || !c.isOverrun(now) || !now.Before(c.turnEnd)) {
		var waitTime time.Duration
		waitTime, c.turnEnd = c.turns.awaitTurn()
		c.turnWait.Store(int64(waitTime))
	}
	return count, err
}

// Write implements net.Conn. Over HTTP/2 it fails once the socket has taken no byte for readTimeout, which TLS cannot do above it.
func (c *bufferedConnection) Write(data []byte) (writtenBytes int, err error) {
	if !c.isHTTP2.Load() {
		return c.Conn.Write(data)
	}
	for {
		_ = c.SetWriteDeadline(time.Now().Add(readTimeout)) // If it fails, so does Write.
		count, err := c.Conn.Write(data[writtenBytes:])
		if writtenBytes += count; count == 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
			return writtenBytes, err
		}
	}
}
