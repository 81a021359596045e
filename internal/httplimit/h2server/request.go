package h2server

import (
	"context"
	"net/http"
	"net/url"
	"runtime/debug"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"
)

// A request takes startingRequestBytes and its headers until its goroutine runs. Beyond maxStartingBytes, its connection is not read.
const startingRequestBytes, maxStartingBytes = 4 << 10, 64 << 10

var errMalformed = http2.StreamError{Code: http2.ErrCodeProtocol}

func countHeaderBytes(request *http2.MetaHeadersFrame) (byteCount int) {
	for _, field := range request.Fields {
		byteCount += int(field.Size())
	}
	return byteCount
}

func (c *connection) handleHeaders(frame *http2.MetaHeadersFrame) error {
	isNew, isTrailer := frame.StreamID > c.lastStreamID, len(frame.PseudoFields()) == 0
	switch s := c.streams[frame.StreamID]; {
	case s != nil && (!isTrailer || !frame.StreamEnded()):
		return errMalformed
	case s != nil:
		return s.recordInput(true)
	case frame.StreamID%2 == 0, !isNew && !isTrailer:
		return http2.ConnectionError(http2.ErrCodeProtocol)
	case !isNew: // The response has preceded the trailer.
		return nil
	}
	if c.lastStreamID = frame.StreamID; c.hasGoAway || max(len(c.streams), c.handlerCount) >= MaxStreamCount {
		return http2.StreamError{Code: http2.ErrCodeRefusedStream}
	}
	s := &stream{connection: c, id: frame.StreamID, input: streamInput{declaredBytes: -1, hasEnded: frame.StreamEnded()}}
	if status := findRejectionStatus(frame); status != 0 {
		s.sendResponse(c.limits.RejectHeaders(status), frame)
	} else if response := c.limits.InterceptRequest(frame); response != nil {
		s.sendResponse(response, frame)
	} else {
		return s.startHandler(frame)
	}
	return nil
}

// findRejectionStatus returns the argument of Limits.RejectHeaders, or 0.
func findRejectionStatus(request *http2.MetaHeadersFrame) int {
	if request.Truncated {
		return http.StatusRequestHeaderFieldsTooLarge
	}
	for _, field := range request.RegularFields() {
		switch field.Name { // RFC 9113, section 8.2.2
		case "connection", "keep-alive", "proxy-connection", "transfer-encoding", "upgrade":
			return http.StatusBadRequest
		case "te":
			if field.Value != "trailers" && field.Value != "" {
				return http.StatusBadRequest
			}
		}
	}
	return 0
}

// parseRequest reports whether frame is well-formed (RFC 9113, section 8.3.1). It sets what the header block determines.
func parseRequest(frame *http2.MetaHeadersFrame, request *http.Request) (isValid bool) {
	fields, scheme := frame.RegularFields(), frame.PseudoValue("scheme")
	request.Method, request.RequestURI, request.Host = frame.PseudoValue("method"), frame.PseudoValue("path"), frame.PseudoValue("authority")
	request.Header, request.ContentLength = make(http.Header, len(fields)), -1
	values := make([]string, len(fields))
	for index, field := range fields {
		name := http.CanonicalHeaderKey(field.Name)
		if values[index] = field.Value; request.Header[name] == nil {
			request.Header[name] = values[index : index+1 : index+1]
		} else {
			request.Header[name] = append(request.Header[name], field.Value)
		}
	}
	if hosts := request.Header["Host"]; hosts != nil {
		if len(hosts) > 1 || request.Host != "" && hosts[0] != request.Host {
			return false
		}
		request.Host = hosts[0]
	}
	if lengths := request.Header["Content-Length"]; lengths != nil {
		length, err := strconv.ParseUint(lengths[0], 10, 63)
		if request.ContentLength = int64(length); err != nil || frame.StreamEnded() && length > 0 {
			return false
		}
	} else if frame.StreamEnded() {
		request.ContentLength = 0
	}
	var err error
	request.URL, err = url.ParseRequestURI(request.RequestURI)
	return err == nil && (strings.HasPrefix(request.RequestURI, "/") || request.RequestURI == "*") && request.Method != "" && request.Method != http.MethodConnect &&
		(scheme == "http" || scheme == "https") && frame.PseudoValue("protocol") == "" && frame.PseudoValue("status") == "" &&
		frame.Priority.StreamDep != frame.StreamID && httpguts.ValidHostHeader(request.Host)
}

func (s *stream) startHandler(frame *http2.MetaHeadersFrame) error {
	c := s.connection
	request := http.Request{Proto: "HTTP/2.0", ProtoMajor: 2, RemoteAddr: c.remoteAddress, TLS: c.tlsState}
	if !parseRequest(frame, &request) {
		return errMalformed
	}
	writer := &responseWriter{stream: s, startTime: time.Now(), isHead: request.Method == http.MethodHead}
	request.Body = (*requestBody)(writer)
	s.input.declaredBytes, s.input.expectsContinue = request.ContentLength, httpguts.HeaderValuesContainsToken(request.Header["Expect"], "100-continue")
	var ctx context.Context
	ctx, s.cancel = context.WithCancel(c.ctx)
	byteCount := startingRequestBytes + countHeaderBytes(frame)
	c.streams[s.id], c.handlerCount, c.startingBytes = s, c.handlerCount+1, c.startingBytes+byteCount
	go writer.runHandler(request.WithContext(ctx), byteCount)
	return nil
}

func (w *responseWriter) runHandler(request *http.Request, startingBytes int) {
	growStack(0)
	c := w.stream.connection
	c.mutex.Lock()
	if c.startingBytes -= startingBytes; c.startingBytes == 0 {
		c.readable.Signal()
	}
	c.mutex.Unlock()
	defer w.finishHandler()
	c.server.handler.ServeHTTP(w, request)
	w.WriteHeader(http.StatusOK)
}

// growStack gives its goroutine the 8 KiB of stack that every handler needs. Later, the runtime would have to relocate 15 frames instead of 2.
//
//go:noinline
func growStack(index int) byte {
	var frame [4 << 10]byte
	return frame[index]
}

func (w *responseWriter) finishHandler() {
	s, c := w.stream, w.stream.connection
	panicValue := recover()
	if panicValue != nil && panicValue != http.ErrAbortHandler { //nolint:errorlint // net/http compares it so too.
		c.server.ErrorLog.Printf("http2: panic in the handler of %s: %v\n%s", c.remoteAddress, panicValue, debug.Stack())
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if panicValue != nil {
		s.resetStream(http2.ErrCodeInternal)
	}
	s.cancel()
	if s.cancel, s.isEnding = nil, true; s.err == nil && s.queue == nil {
		s.sendOutput()
	}
	s.discardBody()
	c.handlerCount--
	c.restartIdleTimer()
	c.startFlush()
}
