package http2server

import (
	"bytes"
	"context"
	"io"
	"net"
	"os"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	// The defaults of RFC 9113, section 6.5.2.
	defaultWindow    = 65535
	maxFrameBytes    = 16384
	headerTableBytes = 4096

	readBufferBytes = 16 << 10
	receiveWindow   = 1 << 20
	// maxOutputBytes of unwritten frames pause the response bodies, and twice as many the reading, so a
	// peer that does not read holds little memory until the write times out.
	maxOutputBytes = 256 << 10
	// maxIncompleteBytes limits the headers and bodies of the requests that have not ended.
	maxIncompleteBytes = 4 << 20

	// timeoutResolution is the time between two checks of the open streams.
	timeoutResolution = time.Second
	// lingerTimeout lets the peer read the last frames, which closing a socket with unread input can discard.
	lingerTimeout = time.Second
)

// connection has one goroutine that reads (receive.go), one that writes (send.go), and one timer.
type connection struct {
	server   *Server
	socket   net.Conn
	ctx      context.Context
	writable chan struct{}
	flushed  chan struct{} // closed when the writer has ended

	mutex sync.Mutex
	// outputTaken wakes the reader.
	outputTaken sync.Cond
	timer       *time.Timer
	// isIdle means that timer is set to the idle timeout.
	isIdle bool
	// isStopping refuses new streams. isClosing ends the writer after the present output.
	isStopping, isClosing bool

	streams         map[uint32]*Stream
	lastStreamID    uint32
	incompleteBytes int
	// handlerCount includes the handlers of reset streams, so that resets cannot multiply them.
	handlerCount        int
	unacknowledgedBytes uint32

	sendWindow, initialStreamWindow int
	// sendQueue holds the streams whose body waits only for the connection's window or for room in output.
	sendQueue []*Stream
	// framer and encoder write to buffers, so their methods cannot fail for valid arguments.
	framer      *http2.Framer
	output      bytes.Buffer
	encoder     *hpack.Encoder
	headerBlock bytes.Buffer
	dateSeconds int64
	date        string
}

func newConnection(ctx context.Context, server *Server, socket net.Conn) *connection {
	c := &connection{
		server: server, socket: socket, ctx: ctx, writable: make(chan struct{}, 1), flushed: make(chan struct{}),
		streams: map[uint32]*Stream{}, sendWindow: defaultWindow, initialStreamWindow: defaultWindow, isIdle: true,
	}
	c.outputTaken.L = &c.mutex
	c.framer, c.encoder = http2.NewFramer(&c.output, nil), hpack.NewEncoder(&c.headerBlock)
	_ = c.framer.WriteSettings(
		http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: uint32(server.config.MaxConcurrentStreams)},
		http2.Setting{ID: http2.SettingInitialWindowSize, Val: receiveWindow},
		http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: uint32(server.base.MaxHeaderBytes)},
	)
	_ = c.framer.WriteWindowUpdate(0, receiveWindow-defaultWindow)
	return c
}

// serve returns when the connection has ended. Handlers can still be running.
func (c *connection) serve(input io.Reader) {
	c.mutex.Lock()
	c.timer = time.AfterFunc(c.server.base.IdleTimeout, c.checkTimeouts)
	c.mutex.Unlock()
	go c.writeOutput()
	code := http2.ErrCodeInternal // if an Interceptor panics
	defer func() {
		c.mutex.Lock()
		c.closeConnection(code)
		c.unlockAndFlush()
		<-c.flushed
		_, _ = io.Copy(io.Discard, input) // until the peer closes, or lingerTimeout
	}()
	code = c.readFrames(input)
}

// stopAfterStreams tells the peer to open no more streams, and closes once the open ones have ended.
func (c *connection) stopAfterStreams() {
	c.mutex.Lock()
	defer c.unlockAndFlush()
	if !c.isStopping {
		c.isStopping, c.isClosing = true, len(c.streams) == 0
		_ = c.framer.WriteGoAway(c.lastStreamID, http2.ErrCodeNo, nil)
	}
}

// closeConnection abandons the open streams. It requires the mutex.
func (c *connection) closeConnection(code http2.ErrCode) {
	if !c.isStopping {
		_ = c.framer.WriteGoAway(c.lastStreamID, code, nil)
	}
	c.isStopping, c.isClosing = true, true
	for _, stream := range c.streams {
		c.closeStream(stream)
	}
	c.timer.Stop()
	c.outputTaken.Signal()
}

// closeStream requires the mutex.
func (c *connection) closeStream(stream *Stream) {
	stream.isClosed, stream.unsent = true, nil
	c.releaseIncompleteBytes(stream)
	delete(c.streams, stream.id)
	if stream.cancel != nil {
		stream.cancel()
		stream.bodyTaken.Signal()
	}
	c.isClosing = c.isClosing || c.isStopping && len(c.streams) == 0
}

// resetStream requires the mutex.
func (c *connection) resetStream(id uint32, code http2.ErrCode) {
	_ = c.framer.WriteRSTStream(id, code)
	if stream := c.streams[id]; stream != nil {
		c.closeStream(stream)
	}
}

func (c *connection) checkTimeouts() {
	c.mutex.Lock()
	defer c.unlockAndFlush()
	limits := c.server.base
	switch {
	case c.isClosing:
	case c.isIdle:
		c.closeConnection(http2.ErrCodeNo)
	case len(c.streams) == 0:
		c.isIdle = true
		c.timer.Reset(limits.IdleTimeout)
	default:
		now := time.Now()
		for _, stream := range c.streams {
			if age := now.Sub(stream.startTime); age >= limits.WriteTimeout {
				c.resetStream(stream.id, http2.ErrCodeInternal)
			} else if age >= limits.ReadHeaderTimeout && !stream.isDispatched {
				c.startHandler(stream, os.ErrDeadlineExceeded)
			}
		}
		c.timer.Reset(timeoutResolution)
	}
}
