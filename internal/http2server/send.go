package http2server

import (
	"bytes"
	"net/http"
	"slices"
	"strconv"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	unknownLength = -1
	// maxRetainedBytes is the largest output buffer that a connection without streams keeps.
	maxRetainedBytes = 16 << 10
)

// unlockAndFlush releases the mutex, and wakes the writer if it has work.
func (c *connection) unlockAndFlush() {
	hasWork := c.output.Len() > 0 || c.isClosing
	c.mutex.Unlock()
	if hasWork {
		c.signalWriter()
	}
}

func (c *connection) signalWriter() {
	select {
	case c.writable <- struct{}{}:
	default:
	}
}

func (c *connection) writeOutput() {
	defer close(c.flushed)
	var taken bytes.Buffer
	for {
		c.mutex.Lock()
		if taken.Reset(); len(c.streams) == 0 && taken.Cap() > maxRetainedBytes {
			taken = bytes.Buffer{}
		}
		taken, c.output = c.output, taken
		isLast := c.isClosing
		c.sendBodies()
		c.outputTaken.Signal()
		c.mutex.Unlock()
		switch {
		case taken.Len() > 0 && c.writeSocket(taken.Bytes()) != nil:
			_ = c.socket.Close() // It ends the reader.
			c.mutex.Lock()
			c.closeConnection(http2.ErrCodeNo)
			c.mutex.Unlock()
			return
		case isLast:
			if socket, canClose := c.socket.(interface{ CloseWrite() error }); canClose {
				_ = socket.CloseWrite() // The deadline covers a failure.
			}
			_ = c.socket.SetReadDeadline(time.Now().Add(lingerTimeout)) // It fails only for a closed socket.
			return
		case taken.Len() == 0:
			<-c.writable
		}
	}
}

// writeSocket fails if the peer takes less than one frame in the timeout.
func (c *connection) writeSocket(data []byte) error {
	for len(data) > 0 {
		if err := c.socket.SetWriteDeadline(time.Now().Add(c.server.base.ReadHeaderTimeout)); err != nil {
			return err
		}
		count, err := c.socket.Write(data)
		if err != nil && count < maxFrameBytes {
			return err
		}
		data = data[count:]
	}
	return nil
}

// The following methods require the mutex.

// sendResponse sends a whole response. It retains body.
func (c *connection) sendResponse(stream *Stream, status int, fields []hpack.HeaderField, body []byte) {
	if !stream.isClosed {
		c.writeHeaders(stream, status, fields, len(body))
		c.sendBody(stream, body, true)
	}
}

func (c *connection) writeHeaders(stream *Stream, status int, fields []hpack.HeaderField, bodyLength int) {
	if now := time.Now(); now.Unix() != c.dateSeconds {
		c.dateSeconds, c.date = now.Unix(), now.UTC().Format(http.TimeFormat)
	}
	c.headerBlock.Reset()
	_ = c.encoder.WriteField(hpack.HeaderField{Name: ":status", Value: strconv.Itoa(status)})
	_ = c.encoder.WriteField(hpack.HeaderField{Name: "date", Value: c.date})
	for _, field := range fields {
		_ = c.encoder.WriteField(field)
	}
	if bodyLength > 0 { // Sensitive keeps the many lengths out of the header table.
		_ = c.encoder.WriteField(hpack.HeaderField{Name: "content-length", Value: strconv.Itoa(bodyLength), Sensitive: true})
	}
	fragment := c.headerBlock.Next(maxFrameBytes)
	_ = c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: stream.id, BlockFragment: fragment, EndHeaders: c.headerBlock.Len() == 0})
	for c.headerBlock.Len() > 0 {
		fragment = c.headerBlock.Next(maxFrameBytes)
		_ = c.framer.WriteContinuation(stream.id, c.headerBlock.Len() == 0, fragment)
	}
}

// sendBody sends data as flow control allows. It retains data until stream.unsent is empty.
func (c *connection) sendBody(stream *Stream, data []byte, isLast bool) {
	if stream.Method == http.MethodHead {
		data = nil
	}
	stream.unsent, stream.isUnsentLast = data, isLast
	if len(data) == 0 && isLast {
		c.writeData(stream, 0)
		return
	}
	c.queueStream(stream)
	c.sendBodies()
}

func (c *connection) queueStream(stream *Stream) {
	if stream.isQueued || len(stream.unsent) == 0 || stream.sendWindow <= 0 {
		return
	}
	if len(c.sendQueue) >= 2*c.server.config.MaxConcurrentStreams { // Resets leave closed streams in a blocked queue.
		c.sendQueue = slices.DeleteFunc(c.sendQueue, func(queued *Stream) bool { return queued.isClosed })
	}
	stream.isQueued, c.sendQueue = true, append(c.sendQueue, stream)
}

// sendBodies takes one frame from each queued stream in turn.
func (c *connection) sendBodies() {
	for len(c.sendQueue) > 0 && c.sendWindow > 0 && c.output.Len() < maxOutputBytes {
		stream := c.sendQueue[0]
		c.sendQueue[0], c.sendQueue, stream.isQueued = nil, c.sendQueue[1:], false
		if length := min(len(stream.unsent), stream.sendWindow, c.sendWindow, maxFrameBytes); length > 0 {
			c.writeData(stream, length)
			c.queueStream(stream)
		}
	}
}

func (c *connection) writeData(stream *Stream, length int) {
	isLast := stream.isUnsentLast && length == len(stream.unsent)
	_ = c.framer.WriteData(stream.id, isLast, stream.unsent[:length])
	stream.unsent, stream.sendWindow, c.sendWindow = stream.unsent[length:], stream.sendWindow-length, c.sendWindow-length
	switch {
	case isLast && stream.hasEnded:
		c.closeStream(stream)
	case isLast: // RFC 9113, section 8.1: the rest of the request is not needed.
		c.resetStream(stream.id, http2.ErrCodeNo)
	case len(stream.unsent) == 0:
		stream.bodyTaken.Signal()
	}
}
