package multiplex

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	dialTimeout     = 3 * time.Second
	readBufferBytes = 64 << 10
	// These two apply until the server's settings arrive (RFC 9113, sections 6.5.2 and 6.9.2).
	initialSendWindow  = 65535
	initialStreamLimit = 100
	receiveWindow      = 1 << 30
	windowUpdateBytes  = 64 << 10
	headerTableBytes   = 4096
)

// connection has one goroutine that writes and one that reads. Its queues hold at most the
// requests whose callers still wait.
type connection struct {
	transport *Transport
	host      string
	lifetime  context.Context
	fail      context.CancelCauseFunc
	writable  chan struct{}
	openCount atomic.Int32 // queued or in flight

	mutex       sync.Mutex
	failure     error
	queued      []*Exchange
	streams     map[uint32]*Exchange
	nextStream  uint32
	streamLimit int
	sendWindow  int
	// The framer writes to output, so its methods cannot fail for valid arguments.
	framer      *http2.Framer
	output      *bytes.Buffer
	encoder     *hpack.Encoder
	headerBlock bytes.Buffer
}

func startConnection(transport *Transport, host string) *connection {
	c := &connection{
		transport: transport, host: host, writable: make(chan struct{}, 1), output: bytes.NewBufferString(http2.ClientPreface),
		streams: map[uint32]*Exchange{}, nextStream: 1, streamLimit: initialStreamLimit, sendWindow: initialSendWindow,
	}
	c.lifetime, c.fail = context.WithCancelCause(transport.lifetime)
	c.framer, c.encoder = http2.NewFramer(c.output, nil), hpack.NewEncoder(&c.headerBlock)
	_ = c.framer.WriteSettings(http2.Setting{ID: http2.SettingEnablePush}, http2.Setting{ID: http2.SettingInitialWindowSize, Val: 2 * maxResponseBytes})
	_ = c.framer.WriteWindowUpdate(0, receiveWindow)
	go func() {
		c.fail(c.writeFrames())
		c.failExchanges(context.Cause(c.lifetime))
	}()
	return c
}

func (c *connection) queueExchange(current *Exchange) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.openCount.Add(1); c.failure != nil {
		c.completeExchange(current, c.failure)
	} else {
		c.queued = append(c.queued, current)
	}
}

func (c *connection) cancelExchange(current *Exchange) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if current.isComplete {
		return
	}
	if c.openCount.Add(-1); current.streamID != 0 {
		delete(c.streams, current.streamID)
		_ = c.framer.WriteRSTStream(current.streamID, http2.ErrCodeCancel)
	}
	current.isComplete = true
}

// completeExchange requires the mutex.
func (c *connection) completeExchange(current *Exchange, err error) {
	if !current.isComplete {
		current.isComplete, current.Err = true, err
		c.openCount.Add(-1)
		delete(c.streams, current.streamID)
		c.transport.scheduleEvent(current, eventResponse)
	}
}

func (c *connection) failExchanges(err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.failure = err
	for _, current := range c.queued {
		c.completeExchange(current, err)
	}
	for _, current := range c.streams {
		c.completeExchange(current, err)
	}
	c.queued = nil
}

func (c *connection) writeFrames() error {
	socket, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(c.lifetime, "tcp", c.host)
	if err != nil {
		return err
	}
	context.AfterFunc(c.lifetime, func() { _ = socket.Close() }) // Nothing is left to deliver.
	go func() { c.fail(c.readFrames(socket)) }()
	var pending []byte
	for {
		c.mutex.Lock()
		c.encodeQueued()
		pending = append(pending[:0], c.output.Bytes()...)
		c.output.Reset()
		isExhausted := c.nextStream > math.MaxInt32/2
		c.mutex.Unlock()
		if len(pending) > 0 {
			if _, err := socket.Write(pending); err != nil {
				return err
			}
		}
		if isExhausted {
			return errors.New("the connection has used its stream identifiers")
		}
		select {
		case <-c.writable:
		case <-c.lifetime.Done():
			return errClosed
		}
	}
}

// encodeQueued opens as many streams as the server allows. It requires the mutex.
func (c *connection) encodeQueued() {
	for ; len(c.queued) > 0; c.queued[0], c.queued = nil, c.queued[1:] {
		current := c.queued[0]
		if current.isComplete {
			continue
		}
		if len(c.streams) >= c.streamLimit || len(current.Body) > c.sendWindow {
			return
		}
		current.streamID, c.streams[c.nextStream] = c.nextStream, current
		c.nextStream += 2
		c.sendWindow -= len(current.Body)
		c.headerBlock.Reset()
		for _, field := range [...]hpack.HeaderField{
			{Name: ":method", Value: current.Method}, {Name: ":scheme", Value: "http"}, {Name: ":authority", Value: c.host},
			{Name: ":path", Value: current.Path, Sensitive: true}, // not indexed, because it rarely repeats
			{Name: "content-type", Value: current.ContentType},
			{Name: "content-length", Value: strconv.Itoa(len(current.Body))},
		} {
			if field.Value != "" {
				_ = c.encoder.WriteField(field) // It writes to a bytes.Buffer.
			}
		}
		_ = c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: current.streamID, BlockFragment: c.headerBlock.Bytes(), EndHeaders: true, EndStream: len(current.Body) == 0})
		for rest := current.Body; len(rest) > 0; rest = rest[min(len(rest), maxFrameBytes):] {
			_ = c.framer.WriteData(current.streamID, len(rest) <= maxFrameBytes, rest[:min(len(rest), maxFrameBytes)])
		}
	}
}

// pacedReader makes at most one partial read per tick, so that a busy connection costs few system calls.
type pacedReader struct {
	socket   net.Conn
	nextTime time.Time
}

func (r *pacedReader) Read(buffer []byte) (int, error) {
	time.Sleep(time.Until(r.nextTime))
	count, err := r.socket.Read(buffer)
	if count < len(buffer) {
		r.nextTime = time.Now().Add(tickInterval)
	}
	return count, err
}

func (c *connection) readFrames(socket net.Conn) error {
	framer := http2.NewFramer(nil, bufio.NewReaderSize(&pacedReader{socket: socket}, readBufferBytes))
	framer.ReadMetaHeaders = hpack.NewDecoder(headerTableBytes, nil)
	framer.SetMaxReadFrameSize(maxFrameBytes)
	framer.SetReuseFrames()
	for receivedBytes := uint32(0); ; {
		frame, err := framer.ReadFrame()
		if err != nil {
			return fmt.Errorf("connection to %s: %w", c.host, err)
		}
		c.mutex.Lock()
		if frame.Header().Type == http2.FrameData {
			if receivedBytes += frame.Header().Length; receivedBytes >= windowUpdateBytes {
				_ = c.framer.WriteWindowUpdate(0, receivedBytes)
				receivedBytes = 0
			}
		}
		err = c.handleFrame(frame)
		if c.output.Len() > 0 || len(c.queued) > 0 {
			signalChannel(c.writable)
		}
		c.mutex.Unlock()
		if err != nil {
			return err
		}
	}
}

// handleFrame requires the mutex.
func (c *connection) handleFrame(frame http2.Frame) error {
	switch frame := frame.(type) {
	case *http2.SettingsFrame:
		if limit, hasLimit := frame.Value(http2.SettingMaxConcurrentStreams); hasLimit {
			c.streamLimit = int(limit)
		}
		if !frame.IsAck() {
			return c.framer.WriteSettingsAck()
		}
	case *http2.PingFrame:
		if !frame.IsAck() {
			return c.framer.WritePing(true, frame.Data)
		}
	case *http2.WindowUpdateFrame:
		if frame.StreamID == 0 {
			c.sendWindow += int(frame.Increment)
		}
	case *http2.GoAwayFrame:
		return fmt.Errorf("%s closed the connection: %v", c.host, frame.ErrCode)
	default:
		if current := c.streams[frame.Header().StreamID]; current != nil {
			return c.handleStreamFrame(current, frame)
		}
	}
	return nil
}

func (c *connection) handleStreamFrame(current *Exchange, frame http2.Frame) error {
	hasEnded := false
	switch frame := frame.(type) {
	case *http2.MetaHeadersFrame:
		current.Status, _ = strconv.Atoi(frame.PseudoValue("status")) // 0 is no valid status
		for _, field := range frame.RegularFields() {
			switch field.Name {
			case "retry-after":
				current.RetryAfter = field.Value
			case "retry-after-ms":
				current.RetryAfterMillis = field.Value
			case "voltra-configuration":
				current.configuration = field.Value
			}
		}
		hasEnded = frame.StreamEnded()
	case *http2.DataFrame:
		if current.isPooled && len(current.Content) == 0 && len(frame.Data()) >= minPooledBytes {
			current.buffer = contentPool.Get().(*contentBuffer)
			current.Content = current.buffer[:0]
		}
		if current.Content = append(current.Content, frame.Data()...); len(current.Content) > maxResponseBytes {
			c.completeExchange(current, fmt.Errorf("the response exceeds %d bytes", maxResponseBytes))
			return c.framer.WriteRSTStream(current.streamID, http2.ErrCodeCancel)
		}
		hasEnded = frame.StreamEnded()
	case *http2.RSTStreamFrame:
		c.completeExchange(current, fmt.Errorf("%s reset the stream: %v", c.host, frame.ErrCode))
	}
	if hasEnded {
		c.completeExchange(current, nil)
	}
	return nil
}
