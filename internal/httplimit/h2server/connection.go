package h2server

import (
	"bytes"
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"math"
	"net"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	initialWindowBytes, headerTableBytes = 65535, 4096 // RFC 9113, section 6.5.2
	// receiveWindowBytes holds 10,000 payments. Go clients that exhaust the window wake all their waiting requests for each frame, and collapse.
	receiveWindowBytes = 4 << 20
	streamWindowBytes  = 1 << 20
	// minRefundBytes of consumed request bodies cause one WINDOW_UPDATE.
	minRefundBytes = 16 << 10
	// headerListOverheadBytes is what net/http adds to http.Server.MaxHeaderBytes.
	headerListOverheadBytes = 320
	// baseBufferBytes is the memory of a connection whose frames have at most smallFrameBytes. For a larger frame,
	// the framer and the HPACK codecs together keep up to retainedCopyCount times its length.
	baseBufferBytes, smallFrameBytes, retainedCopyCount = 52 << 10, 2 << 10, 4
	// lingerTimeout is how long a client has to read the last frames. Closing a socket with unread input would discard them.
	lingerTimeout = time.Second
)

var errConnectionClosed = errors.New("the HTTP/2 connection is closed")

// connection has one goroutine that reads, one for each handler, and one that writes while there is output.
type connection struct {
	server        *Server
	limits        Limits
	socket        net.Conn
	ctx           context.Context // is never cancelled
	remoteAddress string
	tlsState      *tls.ConnectionState // nil without TLS
	// framer reads on the goroutine of readFrames, and writes to output under the mutex.
	framer *http2.Framer
	// bufferBytes is the argument of the last call of Limits.ReserveBuffers.
	bufferBytes int

	mutex sync.Mutex
	// readable signals that isReadable may have become true.
	readable     sync.Cond
	streams      map[uint32]*stream
	lastStreamID uint32
	// handlerCount includes the handlers of streams that are reset.
	handlerCount int
	// startingBytes is the memory of the requests whose goroutines have not run yet.
	startingBytes int
	// idleTimer calls closeIfIdle.
	idleTimer             *time.Timer
	hasGoAway, isClosed   bool
	receiveWindow, refund int

	output      outputBuffer
	isFlushing  bool
	encoder     *hpack.Encoder // writes to headerBlock
	headerBlock bytes.Buffer
	// date is the value of the field Date in the Unix second dateSecond.
	date       string
	dateSecond int64
	// initialSendWindow is the client's SETTINGS_INITIAL_WINDOW_SIZE.
	sendWindow, initialSendWindow int
	// These hold each *stream with unsent output, by what it waits for.
	awaitingCapacity, awaitingConnectionWindow, awaitingStreamWindow list.List
}

func newConnection(server *Server, socket net.Conn, input io.Reader) *connection {
	c := &connection{
		server: server, limits: server.newLimits(socket), socket: socket, ctx: context.Background(), remoteAddress: socket.RemoteAddr().String(),
		streams: map[uint32]*stream{}, receiveWindow: receiveWindowBytes, sendWindow: initialWindowBytes, initialSendWindow: initialWindowBytes,
	}
	if server.ConnContext != nil {
		c.ctx = server.ConnContext(c.ctx, socket)
	}
	if secure, isTLS := socket.(*tls.Conn); isTLS {
		c.tlsState = new(secure.ConnectionState())
	}
	c.readable.L, c.output.limits = &c.mutex, c.limits
	c.framer, c.encoder = http2.NewFramer(&c.output, input), hpack.NewEncoder(&c.headerBlock)
	c.framer.ReadMetaHeaders, c.framer.MaxHeaderListSize = hpack.NewDecoder(headerTableBytes, nil), uint32(server.MaxHeaderBytes+headerListOverheadBytes)
	c.framer.SetMaxReadFrameSize(MaxFrameBytes)
	c.framer.SetReuseFrames()
	// The framer writes to memory, so no write of this package can fail.
	_ = c.framer.WriteSettings(
		http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: MaxStreamCount}, http2.Setting{ID: http2.SettingInitialWindowSize, Val: streamWindowBytes},
		http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: c.framer.MaxHeaderListSize},
	)
	_ = c.framer.WriteWindowUpdate(0, receiveWindowBytes-initialWindowBytes)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.idleTimer = time.AfterFunc(server.ReadTimeout, c.closeIfIdle)
	return c
}

// readFrames returns when the connection must be closed.
func (c *connection) readFrames(input io.Reader) {
	preface := make([]byte, len(http2.ClientPreface))
	if _, err := io.ReadFull(input, preface); err != nil || string(preface) != http2.ClientPreface {
		return
	}
	c.mutex.Lock()
	c.restartIdleTimer()
	c.mutex.Unlock()
	var err error
	for isFirst := true; err == nil; isFirst = false {
		err = c.readFrame(isFirst)
	}
	code, isProtocolError := errors.AsType[http2.ConnectionError](err)
	if errors.Is(err, http2.ErrFrameTooLarge) {
		code, isProtocolError = http2.ConnectionError(http2.ErrCodeFrameSize), true
	}
	if isProtocolError {
		c.mutex.Lock()
		c.closeStreams()
		c.writeGoAway(http2.ErrCode(code))
		c.mutex.Unlock()
		_, _ = io.Copy(io.Discard, input) // It ends with lingerTimeout.
	}
}

func (c *connection) readFrame(isFirst bool) error {
	header, err := c.framer.ReadFrameHeader()
	if err != nil {
		return err
	}
	if isFirst && header.Type != http2.FrameSettings {
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
	hasContinuation := header.Type == http2.FrameHeaders && !header.Flags.Has(http2.FlagHeadersEndHeaders)
	if err := c.reserveBuffers(int(header.Length), hasContinuation); err != nil {
		return err
	}
	readPayload := c.framer.ReadFrameForHeader
	if hasContinuation {
		readPayload = c.readContinuedHeaders
		if err := c.limits.ReserveHeaderBlock(); err != nil {
			return err
		}
		defer c.limits.ReleaseHeaderBlock()
	}
	frame, err := readPayload(header)
	if request, isRequest := frame.(*http2.MetaHeadersFrame); err == nil && isRequest && !hasContinuation && countHeaderBytes(request) > MaxFrameBytes {
		if err := c.limits.ReserveHeaderBlock(); err != nil {
			return err
		}
		defer c.limits.ReleaseHeaderBlock()
	}

	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err == nil && !c.isClosed {
		err = c.handleFrame(frame)
	}
	if streamError, isStreamError := errors.AsType[http2.StreamError](err); isStreamError {
		err = c.handleStreamError(header, streamError.Code)
	}
	for c.startFlush(); err == nil && !c.isClosed && !c.isReadable(); {
		c.readable.Wait()
	}
	c.limits.SetAwaitingWindow(c.awaitingConnectionWindow.Len()+c.awaitingStreamWindow.Len() > 0)
	if c.isClosed {
		return errConnectionClosed
	}
	return err
}

func (c *connection) reserveBuffers(frameBytes int, hasContinuation bool) error {
	if hasContinuation {
		frameBytes = MaxFrameBytes
	}
	byteCount := baseBufferBytes + retainedCopyCount*max(frameBytes-smallFrameBytes, 0)
	if byteCount <= c.bufferBytes {
		return nil
	}
	c.bufferBytes = byteCount
	return c.limits.ReserveBuffers(byteCount)
}

// isReadable reports whether the next frame may be read. Otherwise requests stay in the socket, where they need no memory and can still be intercepted.
func (c *connection) isReadable() bool {
	return c.startingBytes <= maxStartingBytes && c.output.hasCapacity()
}

// handleFrame and the following methods require the mutex, unless they lock it.
func (c *connection) handleFrame(frame http2.Frame) error {
	streamID := frame.Header().StreamID
	switch frame.(type) {
	case *http2.DataFrame, *http2.RSTStreamFrame, *http2.WindowUpdateFrame:
		if isIdle := streamID > c.lastStreamID || streamID > 0 && streamID%2 == 0; isIdle {
			return http2.ConnectionError(http2.ErrCodeProtocol)
		}
	}
	switch frame := frame.(type) {
	case *http2.MetaHeadersFrame:
		return c.handleHeaders(frame)
	case *http2.DataFrame:
		return c.handleData(frame)
	case *http2.WindowUpdateFrame:
		return c.handleWindowUpdate(frame)
	case *http2.SettingsFrame:
		return c.handleSettings(frame)
	case *http2.RSTStreamFrame:
		if s := c.streams[streamID]; s != nil {
			s.closeStream(errStreamReset)
		}
	case *http2.PingFrame:
		if !frame.IsAck() {
			return c.framer.WritePing(true, frame.Data)
		}
	case *http2.GoAwayFrame:
		c.writeGoAway(http2.ErrCodeNo)
	case *http2.PushPromiseFrame:
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
	return nil
}

func (c *connection) handleStreamError(header http2.FrameHeader, code http2.ErrCode) error {
	if header.StreamID%2 == 0 || header.StreamID > c.lastStreamID && header.Type != http2.FrameHeaders {
		return http2.ConnectionError(code)
	}
	c.lastStreamID = max(c.lastStreamID, header.StreamID)
	if s := c.streams[header.StreamID]; s != nil {
		s.closeStream(errStreamReset)
	}
	return c.framer.WriteRSTStream(header.StreamID, code)
}

func (c *connection) handleSettings(frame *http2.SettingsFrame) error {
	if frame.IsAck() {
		return nil
	}
	previousWindow := c.initialSendWindow
	err := frame.ForeachSetting(func(setting http2.Setting) error {
		if setting.ID == http2.SettingInitialWindowSize {
			c.initialSendWindow = int(setting.Val)
		}
		if setting.ID == http2.SettingHeaderTableSize {
			c.encoder.SetMaxDynamicTableSize(setting.Val)
		}
		return setting.Valid()
	})
	if err != nil {
		return err
	}
	_ = c.framer.WriteSettingsAck()
	for count := c.awaitingStreamWindow.Len(); count > 0 && c.initialSendWindow > previousWindow; count-- {
		c.awaitingStreamWindow.Front().Value.(*stream).sendOutput()
	}
	return nil
}

func (c *connection) handleWindowUpdate(frame *http2.WindowUpdateFrame) error {
	if frame.StreamID == 0 {
		if c.sendWindow += int(frame.Increment); c.sendWindow > math.MaxInt32 {
			return http2.ConnectionError(http2.ErrCodeFlowControl)
		}
		c.resumeStreams()
	} else if s := c.streams[frame.StreamID]; s != nil {
		if s.sendCredit += int(frame.Increment); s.getSendWindow() > math.MaxInt32 {
			return http2.StreamError{Code: http2.ErrCodeFlowControl}
		}
		if s.queue == &c.awaitingStreamWindow {
			s.sendOutput()
		}
	}
	return nil
}

// refundWindow returns byteCount to the client's window for the connection.
func (c *connection) refundWindow(byteCount int) {
	if c.refund += byteCount; c.refund >= minRefundBytes {
		_ = c.framer.WriteWindowUpdate(0, uint32(c.refund))
		c.receiveWindow, c.refund = c.receiveWindow+c.refund, 0
		c.startFlush()
	}
}

// writeGoAway admits no further request. The connection ends after the open ones.
func (c *connection) writeGoAway(code http2.ErrCode) {
	if !c.hasGoAway {
		c.hasGoAway = true
		_ = c.framer.WriteGoAway(c.lastStreamID, code, nil)
		c.startFlush()
		c.lingerIfDrained()
	}
}

func (c *connection) lingerIfDrained() {
	if c.hasGoAway && len(c.streams) == 0 && !c.isClosed {
		_ = c.socket.SetReadDeadline(time.Now().Add(lingerTimeout)) // If it fails, so does the next read.
	}
}

func (c *connection) beginShutdown() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.writeGoAway(http2.ErrCodeNo)
}

// closeIfIdle also drops the responses that have waited for a window since the last handler ended.
func (c *connection) closeIfIdle() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.handlerCount == 0 {
		c.closeStreams()
		c.writeGoAway(http2.ErrCodeNo)
	}
}

func (c *connection) restartIdleTimer() {
	if c.handlerCount == 0 && !c.isClosed {
		c.idleTimer.Reset(c.server.IdleTimeout)
	}
}

func (c *connection) closeStreams() {
	for _, s := range c.streams {
		s.closeStream(errConnectionClosed)
	}
}

// closeConnection is idempotent.
func (c *connection) closeConnection() {
	c.mutex.Lock()
	c.isClosed = true
	c.idleTimer.Stop()
	c.closeStreams()
	c.readable.Signal()
	c.mutex.Unlock()
	_ = c.socket.Close() // The output is abandoned.
}
