// Package h2server serves HTTP/2 with the frame and header codecs of x/net. See journal/http2-server.md.
//
// Unlike the server of net/http, it can answer a request from its header block alone, without a goroutine. Handlers
// encode their own frames under the connection's mutex, and a small response waits for a slow client without its handler.
// It has no server push, no priorities and no response trailers, and it discards request trailers.
package h2server

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"

	"golang.org/x/net/http2"
)

const (
	// MaxStreamCount is the limit on the concurrent requests of a connection.
	MaxStreamCount = 16384
	// MaxFrameBytes is the largest frame that a client may send. A connection keeps a buffer for its largest frame.
	MaxFrameBytes = 16 << 10
	// prefaceRequest is the part of the client's preface that net/http reads as a request.
	prefaceRequest = "PRI * HTTP/2.0\r\n\r\n"
)

// Limits decides on the memory and the requests of one connection. Only ReserveOutput is called on several goroutines, and never concurrently.
type Limits interface {
	// ReserveHeaderBlock precedes the handling of a header block that has several frames or decodes to over MaxFrameBytes. An error ends the connection.
	ReserveHeaderBlock() error
	// ReleaseHeaderBlock follows it.
	ReleaseHeaderBlock()
	// ReserveBuffers precedes each rise of byteCount, the memory that the connection keeps until its end. An error ends it.
	ReserveBuffers(byteCount int) error
	// ReserveOutput sets the further memory of unsent responses to byteCount, and reports whether there was capacity. A decrease must succeed.
	ReserveOutput(byteCount int) bool
	// SetAwaitingWindow follows each frame. While isAwaiting, output waits for a WINDOW_UPDATE, so any delay of the input delays it too.
	SetAwaitingWindow(isAwaiting bool)
	// InterceptRequest returns the answer to a request that must not reach the handler, or nil. It must not retain request.
	InterceptRequest(request *http2.MetaHeadersFrame) *Response
	// RejectHeaders returns the answer with status 400 or 431 to a request with a connection-specific field or too many header bytes.
	RejectHeaders(status int) *Response
}

// Server is an http.Server that passes its HTTP/2 connections to this package: those that negotiate it in TLS, and those that start with
// its preface. Its Handler, MaxHeaderBytes, ErrorLog and timeouts apply to them. A write to a connection must fail if it makes no progress.
type Server struct {
	*http.Server
	handler   http.Handler
	newLimits func(net.Conn) Limits

	mutex       sync.Mutex
	connections map[*connection]struct{}
	// drained is not nil after Shutdown or Close. It is closed once no connection remains.
	drained chan struct{}
}

// NewServer takes over base, which needs an ErrorLog and positive timeouts. newLimits is called once for each HTTP/2 connection.
func NewServer(base *http.Server, newLimits func(net.Conn) Limits) *Server {
	s := &Server{Server: base, handler: base.Handler, newLimits: newLimits, connections: map[*connection]struct{}{}}
	base.Handler = http.HandlerFunc(s.serveHTTP1)
	base.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){
		http2.NextProtoTLS: func(_ *http.Server, secure *tls.Conn, _ http.Handler) { s.serveConnection(secure, secure) },
	}
	return s
}

func (s *Server) serveHTTP1(writer http.ResponseWriter, request *http.Request) {
	if request.Method != "PRI" || request.ProtoMajor != 2 {
		s.handler.ServeHTTP(writer, request)
		return
	}
	socket, buffers, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		return // The connection has failed.
	}
	buffered, _ := buffers.Peek(buffers.Reader.Buffered()) // It reads nothing.
	// The new goroutine lets net/http release its buffers.
	go s.serveConnection(socket, io.MultiReader(strings.NewReader(prefaceRequest), bytes.NewReader(bytes.Clone(buffered)), socket))
}

// serveConnection reads from input, which starts with the preface, and returns once socket is closed.
func (s *Server) serveConnection(socket net.Conn, input io.Reader) {
	c := newConnection(s, socket, input)
	defer c.closeConnection()
	if s.addConnection(c) {
		defer s.removeConnection(c)
		c.readFrames(input)
	}
}

func (s *Server) addConnection(c *connection) (isAdded bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.drained == nil {
		s.connections[c] = struct{}{}
	}
	return s.drained == nil
}

func (s *Server) removeConnection(c *connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if delete(s.connections, c); s.drained != nil && len(s.connections) == 0 {
		close(s.drained)
	}
}

// stopConnections calls stop for each connection, and admits no further one.
func (s *Server) stopConnections(stop func(*connection)) (drained <-chan struct{}) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.drained == nil {
		if s.drained = make(chan struct{}); len(s.connections) == 0 {
			close(s.drained)
		}
	}
	for c := range s.connections {
		stop(c)
	}
	return s.drained
}

// Shutdown is http.Server.Shutdown.
func (s *Server) Shutdown(ctx context.Context) error {
	drained := s.stopConnections((*connection).beginShutdown)
	if err := s.Server.Shutdown(ctx); err != nil {
		return err
	}
	select {
	case <-drained:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Close is http.Server.Close.
func (s *Server) Close() error {
	s.stopConnections(func(c *connection) { go c.closeConnection() }) // With TLS, it can wait for the client.
	return s.Server.Close()
}
