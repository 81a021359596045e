package httplimit

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"voltra.dev/voltra/internal/httplimit/h2filter"
)

// newFilter rejects the excess submissions of plaintext, which is buffered or a TLS connection over it.
func (l *Limiter) newFilter(plaintext net.Conn, buffered *bufferedConnection) *h2filter.Connection {
	client := hashClient(buffered.RemoteAddr())
	var quota *Quota // of the latest request
	return h2filter.NewConnection(plaintext, h2filter.Config{
		MaxHeaderBytes:     MaxHeaderBytes,
		OnPreface:          buffered.headers.stopCounting,
		ReserveHeaderBlock: buffered.headers.reserveHeaderBlock,
		ReleaseHeaderBlock: buffered.headers.memory.ReleaseAmount,
		ReserveBuffers:     func(byteCount int) error { return buffered.memory.raiseEstimate(layerHTTP, byteCount) },
		OnRequest:          buffered.dispatched.addRequest,
		HasBacklog:         buffered.hasQueryBacklog,
		ReserveReadAhead:   buffered.headers.reserveReadAhead,
		ReleaseReadAhead:   buffered.headers.readAhead.ReleaseAmount,
		IsExcess: func(request *http2.MetaHeadersFrame) bool {
			path, query, _ := strings.Cut(request.PseudoValue("path"), "?")
			switch method := request.PseudoValue("method"); {
			case isFromBrowser(request):
				return false
			case method == http.MethodGet:
				quota = l.QueryQuota
				return buffered.isShedding(&l.saturation) && l.config.IsDeferrableQuery(path)
			default:
				quota = l.PaymentQuota
				return method == http.MethodPost && path == l.config.SubmissionPath && buffered.rejectSubmission(&l.saturation, query)
			}
		},
		ChooseResponse: func() *h2filter.Response {
			buffered.isHTTP2.Store(true) // If no handler has run, the answer would otherwise have no write timeout.
			buffered.isFiltered.Store(true)
			return l.config.RejectExcess(quota.AdmitRequest(client))
		},
	})
}

// isFromBrowser reports whether the answer to request needs CORS headers.
func isFromBrowser(request *http2.MetaHeadersFrame) bool {
	return slices.ContainsFunc(request.RegularFields(), func(field hpack.HeaderField) bool { return field.Name == "origin" })
}

// filteredTLSConnection lets the HTTP/2 server check the TLS parameters.
type filteredTLSConnection struct {
	*h2filter.Connection
	secure *tls.Conn
}

// ConnectionState is tls.Conn.ConnectionState.
func (c filteredTLSConnection) ConnectionState() tls.ConnectionState {
	return c.secure.ConnectionState()
}

// usesTLSNextProto reports whether x/net has installed its own HTTP/2 server. That of Go 1.27 ignores the entry for "h2".
func usesTLSNextProto(server *http.Server) bool {
	return server.TLSNextProto["unencrypted_http2"] != nil
}

// updateIdleDeadline is http.Server.ConnState. It replaces the idle timer of the HTTP/2 server, which restarts
// when a closed connection ends its streams, and then keeps that connection in memory for idleTimeout.
func updateIdleDeadline(connection net.Conn, state http.ConnState) {
	var deadline time.Time
	if state == http.StateIdle {
		deadline = time.Now().Add(idleTimeout)
	}
	switch connection := connection.(type) {
	case filteredTLSConnection:
		connection.SetIdleDeadline(deadline)
	case *limitedConnection:
		connection.SetIdleDeadline(deadline)
	}
}

// configureHTTP2 selects the write scheduler and the idle timer, and puts the filter above TLS. LimitConnections adds it for cleartext.
//
//nolint:staticcheck // net/http has no replacement for the scheduler option or for ServeConn.
func (l *Limiter) configureHTTP2(server *http.Server) {
	// The default write scheduler scans every open stream of a connection several times for each response, so a
	// backlog made each rejection slower. This one keeps only streams with output. From Go 1.27, x/net ignores
	// the option unless the build tag http2legacy is set.
	protocol := &http2.Server{NewWriteScheduler: http2.NewRandomWriteScheduler}
	_ = http2.ConfigureServer(server, protocol) // It fails only for a server.TLSConfig with unsuitable cipher suites.
	if !usesTLSNextProto(server) {
		return // Without that tag, net/http of Go 1.27 keeps TLS connections to itself, and the handler rejects their excess.
	}
	protocol.IdleTimeout, server.ConnState = 0, updateIdleDeadline
	server.TLSNextProto[http2.NextProtoTLS] = func(_ *http.Server, secure *tls.Conn, handler http.Handler) {
		filtered := filteredTLSConnection{Connection: l.newFilter(secure, findBufferedConnection(secure)), secure: secure}
		protocol.ServeConn(filtered, &http2.ServeConnOpts{Context: server.ConnContext(context.Background(), secure), BaseConfig: server, Handler: handler})
	}
}

// NewFilterResponse returns a result for Config.RejectSubmission. It adds the headers of every response to header.
func NewFilterResponse(status int, header http.Header, body []byte) *h2filter.Response {
	header["Cache-Control"] = cacheControl
	return h2filter.NewResponse(status, header, body)
}
