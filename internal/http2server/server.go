// Package http2server serves HTTP/2 for an http.Server, with the frame and header codecs of golang.org/x/net.
//
// It is made for many small requests that wait. A request is read whole before it is dispatched, an
// Interceptor can answer it later without a goroutine, and all frames that are ready leave in one write.
// It has no push, priorities or response trailers. journal/api-cost.md compares it with net/http.
package http2server

import (
	"bufio"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"

	"golang.org/x/net/http2"
)

// prefaceRequest is the part of http2.ClientPreface that net/http reads as an HTTP/1 request.
const prefaceRequest = "PRI * HTTP/2.0\r\n\r\n"

// Interceptor sees each whole request first, on the goroutine that reads its connection, so it must not
// block. If it returns true it must call Stream.Respond once. Otherwise the http.Handler gets the request.
type Interceptor func(*Stream) bool

// Config holds the settings that an http.Server lacks.
type Config struct {
	// MaxBodyBytes is the largest request body. A handler reads one byte more of a longer one, and then an error.
	MaxBodyBytes         int
	MaxConcurrentStreams int
	Intercept            Interceptor // optional
}

// Server serves HTTP/1.1 with net/http, and HTTP/2 over TLS or with prior knowledge.
type Server struct {
	config  Config
	base    *http.Server
	handler http.Handler

	mutex       sync.Mutex
	connections map[*connection]struct{}
	isStopping  bool
}

// New takes over base, of which HTTP/2 uses Handler, ConnContext, ErrorLog, MaxHeaderBytes and three timeouts,
// which must all be set: ReadHeaderTimeout for a whole request and for each write, WriteTimeout for a whole
// stream, and IdleTimeout.
func New(base *http.Server, config Config) *Server {
	s := &Server{config: config, base: base, handler: base.Handler, connections: map[*connection]struct{}{}}
	base.Handler = http.HandlerFunc(s.serveHTTP1)
	base.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){http2.NextProtoTLS: s.serveTLS}
	return s
}

// Serve is http.Server.Serve.
func (s *Server) Serve(listener net.Listener) error { return s.base.Serve(listener) }

// Shutdown is http.Server.Shutdown.
func (s *Server) Shutdown(ctx context.Context) error {
	connections := s.stopAccepting()
	for _, current := range connections {
		current.stopAfterStreams()
	}
	if err := s.base.Shutdown(ctx); err != nil {
		return err
	}
	for _, current := range connections {
		select {
		case <-current.flushed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// Close is http.Server.Close.
func (s *Server) Close() error {
	for _, current := range s.stopAccepting() {
		_ = current.socket.Close() // The caller gives up on its responses.
	}
	return s.base.Close()
}

func (s *Server) stopAccepting() (connections []*connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isStopping = true
	for current := range s.connections {
		connections = append(connections, current)
	}
	return connections
}

func (s *Server) serveHTTP1(writer http.ResponseWriter, request *http.Request) {
	if request.Method != "PRI" || request.ProtoMajor != 2 || request.TLS != nil {
		s.handler.ServeHTTP(writer, request)
		return
	}
	socket, buffered, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}
	unread := io.LimitReader(buffered, int64(buffered.Reader.Buffered()))
	s.serveConnection(context.WithoutCancel(request.Context()), socket, io.MultiReader(strings.NewReader(prefaceRequest), unread, socket))
}

func (s *Server) serveTLS(_ *http.Server, socket *tls.Conn, _ http.Handler) {
	s.serveConnection(s.base.ConnContext(context.Background(), socket), socket, socket)
}

func (s *Server) serveConnection(ctx context.Context, socket net.Conn, input io.Reader) {
	defer func() { _ = socket.Close() }() // connection.serve has delivered what it could.
	current := newConnection(ctx, s, socket)
	if !s.addConnection(current) {
		return
	}
	defer s.removeConnection(current)
	current.serve(bufio.NewReaderSize(input, readBufferBytes))
}

func (s *Server) addConnection(current *connection) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isStopping {
		s.connections[current] = struct{}{}
	}
	return !s.isStopping
}

func (s *Server) removeConnection(current *connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.connections, current)
}
