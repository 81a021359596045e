// Package httplimit bounds the connections, request rates and memory of an HTTP server, and divides them fairly among
// clients. On saturated processors it rejects a connection's excess submissions unread. It knows no routes.
package httplimit

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/httplimit/h2server"
)

const (
	// MaxHeaderBytes holds the attestors parameter for 10,000 validators.
	MaxHeaderBytes = 64 << 10
	readTimeout    = 10 * time.Second
	idleTimeout    = 2 * time.Minute
)

// cacheControl keeps proxies and browsers from serving an old balance, outcome or 404.
var cacheControl = []string{"no-store"}

// Config connects a Limiter to the routes that it protects.
type Config struct {
	Limits config.API
	Logger *slog.Logger
	// ReplyTimeout is how long a handler can take beyond Limits.MaxWaitMillis.
	ReplyTimeout time.Duration
	// SubmissionPaths has the routes whose excess requests get no handler over HTTP/2.
	SubmissionPaths []string
	// SharedBodyPath is a route whose responses all write the same slice, and so reserve no memory for it.
	SharedBodyPath string
	// ServeAdmitted serves a request that is within the memory limits.
	ServeAdmitted http.HandlerFunc
	// RejectRequest answers a request that is beyond them. It must write a body only if canSend reports capacity for it.
	RejectRequest func(writer http.ResponseWriter, request *http.Request, canSend func(bodyBytes int) bool)
	// IsDeferrableQuery selects the GET requests that are rejected over HTTP/2 while the gateway declines payments for the processors.
	IsDeferrableQuery func(path string) bool
	// RejectExcess returns the answer to those requests. isWithinQuota tells whether the client's request rate is.
	RejectExcess func(isWithinQuota bool) *h2server.Response
	// RejectHeaders is h2server.Limits.RejectHeaders.
	RejectHeaders func(status int) *h2server.Response
	// OnAbort is called for each request or connection that a memory limit ends.
	OnAbort func()
}

// Limiter is the http.Handler in front of the routes. Its methods are safe for concurrent use, except where noted.
type Limiter struct {
	// The routes charge each request to PaymentQuota or QueryQuota.
	PaymentQuota, QueryQuota *Quota

	config     Config
	saturation saturation
	turns      *turnQueue

	paymentMemory, queryMemory, headerMemory, proxyHeaderMemory *PreemptiveLimit

	clientMemory         *clientMemory
	proxyConnectionCount atomic.Uint64
}

// New returns a Limiter.
func New(configuration Config) *Limiter {
	limits := configuration.Limits
	l := &Limiter{
		config:       configuration,
		turns:        newTurnQueue(),
		PaymentQuota: NewQuota(limits.PaymentsPerSecond, limits.MaxWaitingPayments, limits.ClientSharePercent),
		QueryQuota:   NewQuota(limits.QueriesPerSecond, limits.MaxWaitingQueries, limits.ClientSharePercent),

		paymentMemory:     NewPreemptiveLimit(maxPaymentMemoryBytes, limits.ClientSharePercent),
		queryMemory:       NewPreemptiveLimit(maxQueryMemoryBytes, limits.ClientSharePercent),
		headerMemory:      NewPreemptiveLimit(maxHeaderMemoryBytes, limits.ClientSharePercent),
		proxyHeaderMemory: NewPreemptiveLimit(maxHeaderMemoryBytes, limits.ClientSharePercent),
		clientMemory:      newClientMemory(limits),
	}
	l.clientMemory.reclaimer = memoryReclaimer{
		waitingPayments: l.PaymentQuota.Waiting, waitingQueries: l.QueryQuota.Waiting,
		paymentMemory: l.paymentMemory, queryMemory: l.queryMemory, onBusyEviction: configuration.OnAbort,
	}
	return l
}

// NewHTTPServer returns a server for handler, which is l or wraps l. It speaks HTTP/1.1 and
// HTTP/2, the latter also in cleartext with prior knowledge. Its listener must come from LimitConnections.
func (l *Limiter) NewHTTPServer(handler http.Handler) *h2server.Server {
	maxWait := time.Duration(l.config.Limits.MaxWaitMillis) * time.Millisecond
	return h2server.NewServer(&http.Server{
		Handler:        handler,
		MaxHeaderBytes: MaxHeaderBytes,
		ReadTimeout:    readTimeout, // It ends with the body, so it does not limit wait_ms.
		WriteTimeout:   maxWait + l.config.ReplyTimeout + 2*readTimeout,
		IdleTimeout:    idleTimeout,
		ErrorLog:       slog.NewLogLogger(l.config.Logger.Handler(), slog.LevelDebug),
		ConnContext: func(ctx context.Context, connection net.Conn) context.Context {
			ctx = AttachClient(ctx, hashClient(connection.RemoteAddr()))
			buffered := findBufferedConnection(connection)
			if _, isTLS := connection.(*tls.Conn); isTLS && buffered != nil {
				_ = buffered.memory.raiseEstimate(layerTLS, tlsBufferBytes) // If it fails, so does the handshake.
			}
			return context.WithValue(ctx, connectionKey{}, buffered)
		},
		ConnState: func(connection net.Conn, state http.ConnState) {
			if buffered := findBufferedConnection(connection); state == http.StateIdle && buffered != nil {
				buffered.headers.endRequest()
			}
		},
		DisableGeneralOptionsHandler: true, // The limits apply to every request.
	}, l.newHTTP2Limits)
}

// ServeHTTP implements http.Handler.
func (l *Limiter) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if connection := getConnection(request); connection != nil {
		connection.requestCount.Add(1)
		defer connection.requestCount.Add(-1)
		if connection.recordUse != nil {
			defer connection.recordUse()
		}
		connection.hasServedRequest.Store(true)
		if request.ProtoMajor != 2 {
			connection.headers.beginRequest()
			// net/http keeps the last request line. A failure closes the connection.
			_ = connection.memory.raiseEstimate(layerHTTP, len(request.Method)+len(request.RequestURI)-includedLineBytes)
		}
	}
	writer.Header()["Cache-Control"] = cacheControl
	l.serveWithinMemoryLimit(writer, l.applyForwardedClient(request))
}
