// Package h2filter answers some requests of an HTTP/2 connection before the server sees them, at a small part of
// the server's cost for a stream and its handler. See journal/overload.md.
//
// The filter decodes every header block, because each can change the HPACK table, and passes the server
// literals. It also reads SETTINGS, reduces the connection's WINDOW_UPDATE frames, and drops the frames of the
// streams that it has answered. All other frames pass unparsed.
package h2filter

import (
	"bytes"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	// HeaderTableBytes must be the server's SETTINGS_HEADER_TABLE_SIZE.
	HeaderTableBytes = 4096
	// MaxFrameBytes must be the server's SETTINGS_MAX_FRAME_SIZE. A connection keeps a buffer for its largest frame.
	MaxFrameBytes = 16 << 10
	// headerListOverheadBytes is what the HTTP/2 server adds to http.Server.MaxHeaderBytes.
	headerListOverheadBytes = 320
	// maxIdleBufferBytes is the largest capacity that Connection.pending keeps between frames.
	maxIdleBufferBytes = 4 << 10
	maxFragmentBytes   = 2 << 10
	// baseBufferBytes is the memory of HTTP/2 for a connection whose frames have at most maxFragmentBytes. For a larger frame,
	// the framers and HPACK decoders of the filter and the server together keep up to retainedCopyCount times its length.
	baseBufferBytes   = 52 << 10
	retainedCopyCount = 4
)

// Config configures a Connection.
type Config struct {
	// MaxHeaderBytes must be the server's http.Server.MaxHeaderBytes.
	MaxHeaderBytes uint32
	// OnPreface is called once the input is known to be HTTP/2.
	OnPreface func()
	// ReserveHeaderBlock precedes the handling of a header block that has several frames or decodes to over MaxFrameBytes. An error ends the connection.
	ReserveHeaderBlock func() error
	// ReleaseHeaderBlock is called once the server has read that block, unless the connection ends first.
	ReleaseHeaderBlock func()
	// ReserveBuffers precedes each rise of byteCount, the memory that the filter and the server keep until the connection ends. An error ends it.
	ReserveBuffers func(byteCount int) error
	// OnRequest precedes each well-formed request that the server gets. It can block.
	OnRequest func(headerBytes uint32)
	// HasBacklog reports whether the server should write responses before it gets further requests.
	HasBacklog func() bool
	// ReserveReadAhead reports whether there is room for a buffer of capacityBytes, which replaces any previous one, until ReleaseReadAhead.
	ReserveReadAhead func(capacityBytes int) bool
	ReleaseReadAhead func()
	// IsExcess selects the requests to answer, and must not retain request. The server gets one nevertheless if
	// the answer cannot be written at once, and GetRejectionStatus then returns 429.
	IsExcess func(request *http2.MetaHeadersFrame) bool
	// ChooseResponse is called once for each request that the server does not get.
	ChooseResponse func() *Response
}

// Connection is the server's side of a connection. It changes nothing unless the input starts with the HTTP/2 preface.
type Connection struct {
	net.Conn
	config    Config
	output    outputState
	deadlines readDeadlines

	// Only Read uses the following fields.
	isOtherProtocol bool
	prefaceBytes    int
	framer          *http2.Framer // reads input and writes to pending; nil before the end of the preface
	// The server reads pending, and then unparsedBytes directly from input.
	pending        bytes.Buffer
	unparsedBytes  int
	headerBlock    []byte
	hasReservation bool
	bufferBytes    int // of the last call of ReserveBuffers
	input          readAheadBuffer
	// backlogDeadline ends the wait for the current backlog. It is zero without one.
	backlogDeadline time.Time
	// The server does not know the streams above passedStreamID. The filter has answered those up to answeredStreamID.
	passedStreamID, answeredStreamID uint32
}

// NewConnection returns a Connection that reads from and writes to connection.
func NewConnection(connection net.Conn, config Config) *Connection {
	return &Connection{
		Conn: connection, config: config, output: outputState{connection: connection},
		input: readAheadBuffer{source: connection, onDrained: config.ReleaseReadAhead},
	}
}

// Write implements net.Conn.
func (c *Connection) Write(data []byte) (int, error) { return c.output.writeFromServer(data) }

// Read implements net.Conn.
func (c *Connection) Read(buffer []byte) (int, error) {
	if c.isOtherProtocol {
		return c.Conn.Read(buffer)
	}
	if c.framer == nil {
		return c.readPreface(buffer)
	}
	count, err := c.readFrames(buffer)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return count, http2.ConnectionError(http2.ErrCodeNo) // The deadline is that of SetIdleDeadline.
	}
	return count, err
}

func (c *Connection) readFrames(buffer []byte) (int, error) {
	for c.pending.Len() == 0 && c.unparsedBytes == 0 {
		if c.pending.Cap() > maxIdleBufferBytes {
			c.pending, c.headerBlock = bytes.Buffer{}, nil
		}
		if c.hasReservation {
			c.hasReservation = false
			c.config.ReleaseHeaderBlock()
		}
		if err := c.fillPending(); err != nil {
			return 0, err
		}
	}
	if c.pending.Len() > 0 {
		return c.pending.Read(buffer)
	}
	count, err := c.input.Read(buffer[:min(len(buffer), c.unparsedBytes)])
	c.unparsedBytes -= count
	return count, err
}

func (c *Connection) readPreface(buffer []byte) (int, error) {
	expected := http2.ClientPreface[c.prefaceBytes:]
	count, err := c.Conn.Read(buffer[:min(len(buffer), len(expected))])
	c.prefaceBytes += count
	if c.isOtherProtocol = !strings.HasPrefix(expected, string(buffer[:count])); !c.isOtherProtocol && count == len(expected) {
		c.framer = http2.NewFramer(&c.pending, &c.input)
		c.framer.ReadMetaHeaders, c.framer.MaxHeaderListSize = hpack.NewDecoder(HeaderTableBytes, nil), c.config.MaxHeaderBytes+headerListOverheadBytes
		c.framer.SetMaxReadFrameSize(MaxFrameBytes)
		c.output.isHTTP2.Store(true)
		c.config.OnPreface()
		if reserveErr := c.reserveBuffers(http2.FrameHeader{}); reserveErr != nil {
			return 0, reserveErr
		}
	}
	return count, err
}

// fillPending handles at most one frame, which can leave pending empty.
func (c *Connection) fillPending() error {
	increment := c.waitForBacklog()
	if increment == 0 {
		increment = c.output.releaseWindow()
	}
	if increment > 0 {
		return c.framer.WriteWindowUpdate(0, increment)
	}
	header, err := c.framer.ReadFrameHeader()
	if err == nil {
		err = c.reserveBuffers(header)
	}
	if err == nil {
		err = c.filterFrame(header)
	}
	if err != nil {
		return c.passError(header.StreamID, err)
	}
	return nil
}

func (c *Connection) reserveBuffers(header http2.FrameHeader) error {
	length := min(header.Length, MaxFrameBytes)
	if header.Type == http2.FrameHeaders && !header.Flags.Has(http2.FlagHeadersEndHeaders) {
		length = c.config.MaxHeaderBytes
	}
	byteCount := baseBufferBytes + retainedCopyCount*max(int(length)-maxFragmentBytes, 0)
	if byteCount <= c.bufferBytes {
		return nil
	}
	c.bufferBytes = byteCount
	return c.config.ReserveBuffers(byteCount)
}

// passError gives the server a frame that causes the protocol error err, and returns any other err. The server of
// net/http has its own error types, so it would close the connection without GOAWAY if Read returned a stream error.
func (c *Connection) passError(streamID uint32, err error) error {
	writeFrame := func(frameType http2.FrameType, streamID uint32, payload ...byte) error {
		return c.framer.WriteRawFrame(frameType, http2.FlagHeadersEndHeaders, streamID, payload)
	}
	switch {
	case errors.As(err, new(http2.StreamError)):
		return writeFrame(http2.FrameHeaders, streamID, appendLiterals(nil, hpack.HeaderField{Name: "invalid name"})...)
	case errors.Is(err, http2.ConnectionError(http2.ErrCodeCompression)):
		return writeFrame(http2.FrameHeaders, streamID, 0x80) // The HPACK table has no index 0.
	case errors.Is(err, http2.ConnectionError(http2.ErrCodeFrameSize)) || errors.Is(err, http2.ErrFrameTooLarge):
		return writeFrame(http2.FramePing, 0)
	case errors.Is(err, http2.ConnectionError(http2.ErrCodeFlowControl)):
		return c.framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 31})
	case errors.As(err, new(http2.ConnectionError)):
		return writeFrame(http2.FrameContinuation, 0)
	default:
		return err
	}
}

// filterFrame consumes the payload after header, or leaves it to the server.
func (c *Connection) filterFrame(header http2.FrameHeader) error {
	// The server would take these for idle streams, and end the connection. Below passedStreamID it takes them for closed ones.
	isAnswered := c.passedStreamID < header.StreamID && header.StreamID <= c.answeredStreamID && header.StreamID%2 == 1
	switch {
	case header.Type == http2.FrameHeaders:
		if err := c.reserveHeaderBlock(!header.Flags.Has(http2.FlagHeadersEndHeaders)); err != nil {
			return err
		}
		frame, err := c.framer.ReadFrameForHeader(header)
		if err != nil {
			return err
		}
		return c.filterHeaders(frame.(*http2.MetaHeadersFrame), isAnswered)
	case header.Type == http2.FrameWindowUpdate && header.StreamID == 0:
		frame, err := c.framer.ReadFrameForHeader(header)
		if err != nil {
			return err
		}
		if increment := c.output.reserveWindow(frame.(*http2.WindowUpdateFrame).Increment); increment > 0 {
			return c.framer.WriteWindowUpdate(0, increment)
		}
		return nil
	case header.Type == http2.FrameSettings && !header.Flags.Has(http2.FlagSettingsAck):
		frame, err := c.framer.ReadFrameForHeader(header)
		if err != nil {
			return err
		}
		return c.passSettings(frame.(*http2.SettingsFrame))
	case isAnswered && needsKnownStream(header):
		return c.discardPayload(header)
	default:
		c.pending.Write(appendFrameHeader(c.pending.AvailableBuffer(), header))
		c.unparsedBytes = int(header.Length)
		return nil
	}
}

// needsKnownStream reports whether header starts a frame that is valid on a closed stream, but not on an idle one.
func needsKnownStream(header http2.FrameHeader) bool {
	return header.Type == http2.FrameData || (header.Type == http2.FrameRSTStream || header.Type == http2.FrameWindowUpdate) && header.Length == 4
}

func (c *Connection) reserveHeaderBlock(isRequired bool) error {
	if !isRequired || c.hasReservation {
		return nil
	}
	c.hasReservation = true
	return c.config.ReserveHeaderBlock()
}

func (c *Connection) filterHeaders(frame *http2.MetaHeadersFrame, isAnswered bool) error {
	if isAnswered {
		if isTrailer := len(frame.PseudoFields()) == 0; isTrailer {
			return nil
		}
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
	var headerBytes uint32
	for _, field := range frame.Fields {
		headerBytes += field.Size()
	}
	if err := c.reserveHeaderBlock(headerBytes > MaxFrameBytes); err != nil {
		return err
	}
	if isNewStream := frame.StreamID > c.passedStreamID && frame.StreamID%2 == 1; isNewStream {
		if !frame.Truncated && c.config.IsExcess(frame) {
			if isWritten, err := c.output.writeResponse(frame.StreamID, c.config.ChooseResponse); isWritten {
				c.answeredStreamID = frame.StreamID
				return err
			}
			frame.Fields = append(frame.Fields, excessField)
		}
		c.passedStreamID = frame.StreamID
		replaceInvalidRequest(frame)
		if isMalformed(frame) {
			frame.Fields = []hpack.HeaderField{{Name: ":method", Value: http.MethodGet}} // The server resets a request without a path.
		} else {
			c.config.OnRequest(headerBytes)
		}
	}
	return c.passHeaders(frame)
}

// passHeaders ends each frame after a whole field, near maxFragmentBytes. The server keeps
// a buffer for its largest frame, and another for the largest one that has continued a field.
func (c *Connection) passHeaders(frame *http2.MetaHeadersFrame) (err error) {
	const priorityBytes = 5
	var unsent []byte
	for fields, isFirst, isLast := frame.Fields, true, false; !isLast && err == nil; isFirst = false {
		if len(unsent) == 0 {
			for c.headerBlock = c.headerBlock[:0]; len(fields) > 0 && len(c.headerBlock) < maxFragmentBytes; fields = fields[1:] {
				c.headerBlock = appendLiterals(c.headerBlock, fields[0])
			}
			unsent = c.headerBlock
		}
		fragment := unsent[:min(len(unsent), MaxFrameBytes-priorityBytes)]
		unsent = unsent[len(fragment):]
		if isLast = len(unsent)+len(fields) == 0; isFirst {
			err = c.framer.WriteHeaders(http2.HeadersFrameParam{
				StreamID: frame.StreamID, BlockFragment: fragment, EndStream: frame.StreamEnded(), EndHeaders: isLast, Priority: frame.Priority,
			})
		} else {
			err = c.framer.WriteContinuation(frame.StreamID, isLast, fragment)
		}
	}
	return err
}

func (c *Connection) passSettings(frame *http2.SettingsFrame) error {
	settings := make([]http2.Setting, frame.NumSettings())
	for index := range settings {
		settings[index] = frame.Setting(index)
	}
	c.output.applySettings(settings)
	return c.framer.WriteSettings(settings...)
}

func (c *Connection) discardPayload(header http2.FrameHeader) error {
	if _, err := io.CopyN(io.Discard, &c.input, int64(header.Length)); err != nil || header.Type != http2.FrameData {
		return err
	}
	if !header.Flags.Has(http2.FlagDataEndStream) {
		if err := c.output.stopUpload(header.StreamID); err != nil {
			return err
		}
	}
	return c.output.refundWindow(header.Length)
}
