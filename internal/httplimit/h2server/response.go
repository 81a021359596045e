package h2server

import (
	"cmp"
	"net/http"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const contentLengthName = "content-length"

// Response is an immutable answer that needs no handler.
type Response struct {
	// header ends with the Content-Length.
	header []hpack.HeaderField
	body   []byte
}

// NewResponse returns an answer with header, a Content-Length and a Date. It has no body if that cannot be sent or parked at once.
func NewResponse(status int, header http.Header, body []byte) *Response {
	length := hpack.HeaderField{Name: contentLengthName, Value: strconv.Itoa(len(body))}
	return &Response{header: append(listFields(status, header), length), body: body}
}

func listFields(status int, header http.Header) []hpack.HeaderField {
	fields := append(make([]hpack.HeaderField, 0, 1+len(header)), hpack.HeaderField{Name: ":status", Value: strconv.Itoa(status)})
	for name, values := range header {
		name = strings.ToLower(name)
		for _, value := range values {
			// A length rarely repeats, and would evict the other fields from the table.
			fields = append(fields, hpack.HeaderField{Name: name, Value: value, Sensitive: name == contentLengthName})
		}
	}
	return fields
}

// sendResponse answers request without a handler. It requires the mutex.
func (s *stream) sendResponse(response *Response, request *http2.MetaHeadersFrame) {
	c := s.connection
	s.header, s.isEnding, s.input.isDiscarded = response.header, true, true
	if request.PseudoValue("method") != http.MethodHead {
		s.unsent = response.body
	}
	if !s.canSend(len(s.unsent)) && !s.parkOutput() {
		s.header, s.unsent = s.header[:len(s.header)-1], nil
	}
	if s.sendOutput(); s.err == nil {
		c.streams[s.id] = s
	}
	c.restartIdleTimer()
}

// canSend reports whether the windows have capacity for byteCount bytes.
func (s *stream) canSend(byteCount int) bool {
	return byteCount <= min(s.getSendWindow(), s.connection.sendWindow)
}

// Stream is implemented by the http.ResponseWriter of this package. Its methods are safe for concurrent use.
type Stream interface {
	// ResetStream fails the reads and writes of the handler, and ends the context of its request.
	ResetStream()
	// CanSend reports whether the client's windows have capacity for a body of byteCount bytes.
	CanSend(byteCount int) bool
}

// responseWriter belongs to the goroutine of its handler.
type responseWriter struct {
	stream    *stream
	startTime time.Time
	// deadline replaces Server.WriteTimeout unless it is zero.
	deadline          time.Time
	header            http.Header
	isHead, hasHeader bool
}

// Header implements http.ResponseWriter.
func (w *responseWriter) Header() http.Header {
	if w.header == nil {
		w.header = http.Header{}
	}
	return w.header
}

// WriteHeader implements http.ResponseWriter.
func (w *responseWriter) WriteHeader(status int) {
	if w.hasHeader {
		return
	}
	w.hasHeader = true
	s, fields := w.stream, listFields(status, w.header)
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	if s.err == nil {
		s.header = fields
		s.sendOutput()
		_ = w.waitUntilSent() // If it fails, so does Write.
	}
}

// Write implements http.ResponseWriter. It returns once data is encoded or parked, so the limits of the handler cover any other wait.
func (w *responseWriter) Write(data []byte) (int, error) {
	w.WriteHeader(http.StatusOK)
	s := w.stream
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	err := w.waitUntilSent()
	if err == nil && !w.isHead {
		s.unsent = data
		if s.sendOutput(); s.queue != nil && !s.parkOutput() {
			err = w.waitUntilSent()
		}
	}
	if err != nil {
		return 0, err
	}
	return len(data), nil
}

func (w *responseWriter) waitUntilSent() error {
	s := w.stream
	err := s.waitUntil(cmp.Or(w.deadline, w.startTime.Add(s.connection.server.WriteTimeout)), func() bool { return s.queue == nil })
	if err != nil {
		s.resetStream(http2.ErrCodeInternal)
	}
	return err
}

// SetWriteDeadline serves http.ResponseController.
func (w *responseWriter) SetWriteDeadline(deadline time.Time) error {
	w.deadline = deadline
	return nil
}

// Flush implements http.Flusher.
func (w *responseWriter) Flush() {
	w.WriteHeader(http.StatusOK)
	w.stream.connection.mutex.Lock()
	defer w.stream.connection.mutex.Unlock()
	w.stream.connection.startFlush()
}

// ResetStream implements Stream.
func (w *responseWriter) ResetStream() {
	w.stream.connection.mutex.Lock()
	defer w.stream.connection.mutex.Unlock()
	w.stream.resetStream(http2.ErrCodeInternal)
}

// CanSend implements Stream.
func (w *responseWriter) CanSend(byteCount int) bool {
	w.stream.connection.mutex.Lock()
	defer w.stream.connection.mutex.Unlock()
	return w.stream.canSend(byteCount)
}
