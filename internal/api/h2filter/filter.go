// Package h2filter answers some requests of an HTTP/2 connection before the server sees them, at a small part of
// the server's cost for a stream and its handler. See journal/overload.md.
//
// The filter decodes every header block, because each can change the HPACK table, and passes the server
// literals. It passes on all other frames unparsed, except those of the streams that it has answered.
package h2filter

import (
	"bytes"
	"io"
	"net"
	"strings"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	// HeaderTableBytes and MaxFrameBytes must be the values that the server advertises.
	HeaderTableBytes = 4096
	MaxFrameBytes    = 1 << 20
	// maxIdleBufferBytes is the largest buffer that a connection keeps between frames.
	maxIdleBufferBytes = 4 << 10
)

// Config configures a Connection.
type Config struct {
	// MaxHeaderBytes is the size of a header list that ends the connection. It must exceed the server's limit.
	MaxHeaderBytes uint32
	// FindResponse returns the answer to a request and a function to call once that is written, or nil to pass the
	// request on. The server also gets the request if the answer cannot be written at once. It must not retain request.
	FindResponse func(request *http2.MetaHeadersFrame) (response *Response, onWritten func())
}

// Connection is the server's side of a connection. It changes nothing unless the input starts with the HTTP/2 preface.
type Connection struct {
	net.Conn
	config Config
	output outputState

	// Only Read uses the following fields.
	isOtherProtocol bool
	prefaceBytes    int
	framer          *http2.Framer // reads Conn and writes to pending; nil before the end of the preface
	// The server reads pending, and then unparsedBytes directly from Conn.
	pending       bytes.Buffer
	unparsedBytes int
	headerBlock   []byte
	// The server does not know the streams above passedStreamID. The filter has answered those up to answeredStreamID.
	passedStreamID, answeredStreamID uint32
}

// NewConnection returns a Connection that reads from and writes to connection.
func NewConnection(connection net.Conn, config Config) *Connection {
	return &Connection{Conn: connection, config: config, output: outputState{connection: connection}}
}

// Write implements net.Conn.
func (c *Connection) Write(data []byte) (int, error) { return c.output.writeFromServer(data) }

// Read implements net.Conn. It returns the errors of http2.Framer unchanged, so the server treats them as its own.
func (c *Connection) Read(buffer []byte) (int, error) {
	if c.isOtherProtocol {
		return c.Conn.Read(buffer)
	}
	if c.framer == nil {
		return c.readPreface(buffer)
	}
	for c.pending.Len() == 0 && c.unparsedBytes == 0 {
		if c.pending.Cap() > maxIdleBufferBytes {
			c.pending, c.headerBlock = bytes.Buffer{}, nil
		}
		if err := c.filterFrame(); err != nil {
			return 0, err
		}
	}
	if c.pending.Len() > 0 {
		return c.pending.Read(buffer)
	}
	count, err := c.Conn.Read(buffer[:min(len(buffer), c.unparsedBytes)])
	c.unparsedBytes -= count
	return count, err
}

func (c *Connection) readPreface(buffer []byte) (int, error) {
	expected := http2.ClientPreface[c.prefaceBytes:]
	count, err := c.Conn.Read(buffer[:min(len(buffer), len(expected))])
	c.prefaceBytes += count
	if c.isOtherProtocol = !strings.HasPrefix(expected, string(buffer[:count])); !c.isOtherProtocol && count == len(expected) {
		c.framer = http2.NewFramer(&c.pending, c.Conn)
		c.framer.ReadMetaHeaders, c.framer.MaxHeaderListSize = hpack.NewDecoder(HeaderTableBytes, nil), c.config.MaxHeaderBytes
		c.framer.SetMaxReadFrameSize(MaxFrameBytes)
		c.output.isHTTP2.Store(true)
	}
	return count, err
}

// filterFrame consumes one frame, or at least its header.
func (c *Connection) filterFrame() error {
	header, err := c.framer.ReadFrameHeader()
	if err != nil {
		return err
	}
	// The server would take these for idle streams, and end the connection. Below passedStreamID it takes them for closed ones.
	isAnswered := c.passedStreamID < header.StreamID && header.StreamID <= c.answeredStreamID
	switch {
	case header.Type == http2.FrameHeaders:
		frame, err := c.framer.ReadFrameForHeader(header)
		if err != nil || isAnswered {
			return err
		}
		return c.filterHeaders(frame.(*http2.MetaHeadersFrame))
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
	case isAnswered:
		return c.discardPayload(header)
	default:
		c.pending.Write(appendFrameHeader(c.pending.AvailableBuffer(), header))
		c.unparsedBytes = int(header.Length)
		return nil
	}
}

func (c *Connection) filterHeaders(frame *http2.MetaHeadersFrame) error {
	if frame.Truncated {
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
	if isNewStream := frame.StreamID > c.passedStreamID && frame.StreamID%2 == 1; isNewStream {
		if response, onWritten := c.config.FindResponse(frame); response != nil {
			if isWritten, err := c.output.writeResponse(frame.StreamID, !frame.StreamEnded(), response); isWritten {
				c.answeredStreamID = frame.StreamID
				onWritten()
				return err
			}
		}
		c.passedStreamID = frame.StreamID
	}
	c.headerBlock = appendLiterals(c.headerBlock[:0], frame.Fields...)
	return c.framer.WriteHeaders(http2.HeadersFrameParam{
		StreamID: frame.StreamID, BlockFragment: c.headerBlock, EndStream: frame.StreamEnded(), EndHeaders: true, Priority: frame.Priority,
	})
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
	if _, err := io.CopyN(io.Discard, c.Conn, int64(header.Length)); err != nil || header.Type != http2.FrameData {
		return err
	}
	return c.output.refundWindow(header.Length)
}
