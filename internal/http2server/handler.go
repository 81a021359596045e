package http2server

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"runtime/debug"
	"strings"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// maxBufferedBytes is the longest body that a handler writes without waiting for the client.
const maxBufferedBytes = 4096

var errStreamClosed = errors.New("the HTTP/2 stream is closed")

// startHandler passes a request to the http.Handler. Its body ends with bodyError. It requires the mutex.
func (c *connection) startHandler(stream *Stream, bodyError error) {
	if stream.isClosed {
		return
	}
	if c.handlerCount >= c.server.config.MaxConcurrentStreams {
		c.resetStream(stream.id, http2.ErrCodeRefusedStream)
		return
	}
	ctx, cancel := context.WithCancel(c.ctx)
	stream.isDispatched, stream.cancel, stream.bodyTaken.L = true, cancel, &c.mutex
	c.handlerCount++
	go c.runHandler(ctx, stream, bodyError)
}

func (c *connection) runHandler(ctx context.Context, stream *Stream, bodyError error) {
	writer := &responseWriter{stream: stream, header: http.Header{}}
	failure := http2.ErrCodeInternal
	defer func() {
		if cause := recover(); cause != nil {
			c.server.base.ErrorLog.Printf("panic in the handler of %s %.200s: %v\n%s", stream.Method, stream.Target, cause, debug.Stack())
		}
		c.mutex.Lock()
		defer c.unlockAndFlush()
		switch c.handlerCount--; {
		case stream.isClosed:
		case failure != http2.ErrCodeNo:
			c.resetStream(stream.id, failure)
		case writer.hasSentHeaders:
			c.sendBody(stream, nil, true)
		default:
			c.sendResponse(stream, cmp.Or(writer.status, http.StatusOK), writer.listFields(writer.buffered), writer.buffered)
		}
	}()
	request, err := newRequest(ctx, stream, bodyError)
	if err != nil {
		failure = http2.ErrCodeProtocol
		return
	}
	c.server.handler.ServeHTTP(writer, request)
	failure = http2.ErrCodeNo
}

func newRequest(ctx context.Context, stream *Stream, bodyError error) (*http.Request, error) {
	target, err := url.ParseRequestURI(stream.Target)
	if err != nil {
		return nil, err
	}
	request := http.Request{
		Method: stream.Method, URL: target, RequestURI: stream.Target, Proto: "HTTP/2.0", ProtoMajor: 2,
		Host: cmp.Or(stream.authority, stream.GetHeader("host")), RemoteAddr: stream.connection.socket.RemoteAddr().String(),
		Header: make(http.Header, len(stream.fields)), ContentLength: unknownLength,
		Body: io.NopCloser(io.MultiReader(bytes.NewReader(stream.Body), failingReader{bodyError})),
	}
	if errors.Is(bodyError, io.EOF) {
		request.ContentLength = int64(len(stream.Body))
	}
	for _, field := range stream.fields {
		request.Header.Add(field.Name, field.Value)
	}
	return request.WithContext(ctx), nil
}

type failingReader struct{ err error }

func (r failingReader) Read([]byte) (int, error) { return 0, r.err }

// responseWriter implements http.ResponseWriter. A long body is not copied: Write waits until it is framed.
type responseWriter struct {
	stream         *Stream
	header         http.Header
	status         int
	buffered       []byte
	hasSentHeaders bool
}

func (w *responseWriter) Header() http.Header { return w.header }

func (w *responseWriter) WriteHeader(status int) { w.status = cmp.Or(w.status, status) }

func (w *responseWriter) Write(data []byte) (int, error) {
	w.WriteHeader(http.StatusOK)
	if !w.hasSentHeaders && len(w.buffered)+len(data) <= maxBufferedBytes {
		w.buffered = append(w.buffered, data...)
		return len(data), nil
	}
	c := w.stream.connection
	c.mutex.Lock()
	defer c.unlockAndFlush()
	if !w.hasSentHeaders && !w.stream.isClosed {
		w.hasSentHeaders = true
		c.writeHeaders(w.stream, w.status, w.listFields(data), unknownLength)
		w.sendAndWait(w.buffered)
	}
	if w.sendAndWait(data); w.stream.isClosed {
		return 0, errStreamClosed
	}
	return len(data), nil
}

// sendAndWait requires the mutex.
func (w *responseWriter) sendAndWait(data []byte) {
	c := w.stream.connection
	if w.stream.isClosed {
		return
	}
	c.sendBody(w.stream, data, false)
	c.signalWriter()
	for len(w.stream.unsent) > 0 {
		w.stream.bodyTaken.Wait()
	}
}

// listFields returns the response headers. It derives a missing Content-Type from content.
func (w *responseWriter) listFields(content []byte) (fields []hpack.HeaderField) {
	if _, hasType := w.header["Content-Type"]; !hasType && len(content) > 0 {
		w.header.Set("Content-Type", http.DetectContentType(content))
	}
	for name, values := range w.header {
		if name = strings.ToLower(name); isConnectionHeader(name) || name == "content-length" || name == "date" || !httpguts.ValidHeaderFieldName(name) {
			continue
		}
		for _, value := range values {
			if httpguts.ValidHeaderFieldValue(value) {
				fields = append(fields, hpack.HeaderField{Name: name, Value: value})
			}
		}
	}
	return fields
}
