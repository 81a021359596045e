package h2server

import (
	"io"
	"net/http"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// streamInput is the state of a request's body.
type streamInput struct {
	unread []byte
	// declaredBytes is the Content-Length, or -1.
	declaredBytes, receivedBytes int64
	// usedWindow counts the bytes of DATA frames that no WINDOW_UPDATE of the stream has returned.
	usedWindow            int
	hasEnded, isDiscarded bool
	expectsContinue       bool
}

func (c *connection) handleData(frame *http2.DataFrame) error {
	frameBytes, data := int(frame.Length), frame.Data()
	if c.receiveWindow -= frameBytes; c.receiveWindow < 0 {
		return http2.ConnectionError(http2.ErrCodeFlowControl)
	}
	s := c.streams[frame.StreamID]
	if s == nil { // The response has preceded the body. The client may finish its upload, because curl 7.88 drops the response after RST_STREAM.
		if c.refundWindow(frameBytes); frame.StreamEnded() || frameBytes == 0 {
			return nil
		}
		return c.framer.WriteWindowUpdate(frame.StreamID, frame.Length)
	}
	input := &s.input
	if input.isDiscarded {
		c.refundWindow(frameBytes)
	} else {
		c.refundWindow(frameBytes - len(data))
		input.unread = append(input.unread, data...)
	}
	input.receivedBytes += int64(len(data))
	if input.usedWindow += frameBytes; input.usedWindow > streamWindowBytes {
		return http2.StreamError{Code: http2.ErrCodeFlowControl}
	}
	return s.recordInput(frame.StreamEnded())
}

// recordInput follows each frame of a request after the first.
func (s *stream) recordInput(isLast bool) error {
	input := &s.input
	if input.hasEnded {
		return http2.StreamError{Code: http2.ErrCodeStreamClosed}
	}
	if input.declaredBytes >= 0 && (input.receivedBytes > input.declaredBytes || isLast && input.receivedBytes < input.declaredBytes) {
		return http2.StreamError{Code: http2.ErrCodeProtocol}
	}
	input.hasEnded = isLast
	s.wakeHandler()
	return nil
}

// refundWindow renews the client's window for the stream, unless it is nearly whole.
func (s *stream) refundWindow() {
	if s.input.usedWindow >= minRefundBytes {
		_ = s.connection.framer.WriteWindowUpdate(s.id, uint32(s.input.usedWindow))
		s.input.usedWindow = 0
	}
}

// discardBody returns the unread and all later bytes to the window of the connection, which they would take from the other streams.
func (s *stream) discardBody() {
	s.connection.refundWindow(len(s.input.unread))
	s.input.unread, s.input.isDiscarded = nil, true
}

// requestBody is the http.Request.Body of a responseWriter's stream. The handler must not read it during a write.
type requestBody responseWriter

// Read implements io.Reader.
func (b *requestBody) Read(buffer []byte) (int, error) {
	s := b.stream
	c, input := s.connection, &s.input
	c.mutex.Lock()
	defer c.mutex.Unlock()
	err := s.waitUntil(b.startTime.Add(c.server.ReadTimeout), func() bool {
		isReady := len(input.unread) > 0 || input.hasEnded || input.isDiscarded
		if !isReady && input.expectsContinue && !b.hasHeader {
			c.writeHeader(s.id, []hpack.HeaderField{{Name: ":status", Value: "100"}}, false)
		} else if !isReady {
			s.refundWindow()
		}
		input.expectsContinue = false
		return isReady
	})
	if err != nil {
		return 0, err
	}
	if input.isDiscarded {
		return 0, http.ErrBodyReadAfterClose
	}
	count := copy(buffer, input.unread)
	c.refundWindow(count)
	if input.unread = input.unread[count:]; len(input.unread) == 0 {
		if input.unread = nil; input.hasEnded {
			return count, io.EOF
		}
	}
	return count, nil
}

// Close implements io.Closer.
func (b *requestBody) Close() error {
	b.stream.connection.mutex.Lock()
	defer b.stream.connection.mutex.Unlock()
	b.stream.discardBody()
	return nil
}
