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
	"voltra.dev/voltra/internal/httplimit/h2filter"
)

const (
	// MaxHeaderBytes holds the attestors parameter for 10,000 validators.
	MaxHeaderBytes       = 64 << 10
	maxConcurrentStreams = 16384
	// receiveWindowBytes is the most that net/http allows for an HTTP/2 connection, and holds 10,000 payments. Go clients
	// that exhaust the window wake all their waiting requests for each frame, and collapse.
	receiveWindowBytes = 4<<20 - 1
	readTimeout        = 10 * time.Second
	idleTimeout        = 2 * time.Minute
)

// cacheControl keeps proxies and browsers from serving an old balance, outcome or 404.
var cacheControl = []string{"no-store"}

// Config connects a Limiter to the routes that it protects.
type Config struct {
	Limits config.API
	Logger *slog.Logger
	// ReplyTimeout is how long a handler can take beyond Limits.MaxWaitMillis.
	ReplyTimeout time.Duration
	// SubmissionPath is the route whose excess requests the HTTP/2 filter rejects.
	SubmissionPath string
	// SharedBodyPath is a route whose responses all write the same slice, and so reserve no memory for it.
	SharedBodyPath string
	// ServeAdmitted serves a request that is within the memory limits.
	ServeAdmitted http.HandlerFunc
	// RejectRequest answers a request that is beyond them. It must write no body unless allowsBody is set.
	RejectRequest func(writer http.ResponseWriter, request *http.Request, allowsBody bool)
	// IsDeferrableQuery selects the GET requests that the HTTP/2 filter rejects while the gateway declines payments for the processors.
	IsDeferrableQuery func(path string) bool
	// RejectExcess returns the answer of the HTTP/2 filter. isWithinQuota tells whether the client's request rate is.
	RejectExcess func(isWithinQuota bool) *h2filter.Response
	// OnAbort is called for each request or connection that a memory limit ends.
	OnAbort func()
}

// Limiter is the http.Handler in front of the routes. Its methods are safe for concurrent use, except where noted.
type Limiter struct {
	// The routes charge each request to PaymentQuota or QueryQuota.
	PaymentQuota, QueryQuota *Quota

	config     Config
	saturation saturation

	paymentMemory, queryMemory, rejectionMemory, headerMemory, proxyHeaderMemory *PreemptiveLimit

	clientMemory         *clientMemory
	proxyConnectionCount atomic.Uint64
	// flushingCount is bufferedConnection.flushingCount.
	flushingCount atomic.Int64
	// dispatchedBytes is dispatchBacklog.totalBytes.
	dispatchedBytes atomic.Int64
}

// New returns a Limiter.
func New(configuration Config) *Limiter {
	limits := configuration.Limits
	return &Limiter{
		config:       configuration,
		PaymentQuota: NewQuota(limits.PaymentsPerSecond, limits.MaxWaitingPayments, limits.ClientSharePercent),
		QueryQuota:   NewQuota(limits.QueriesPerSecond, limits.MaxWaitingQueries, limits.ClientSharePercent),

		paymentMemory:     NewPreemptiveLimit(maxPaymentMemoryBytes, limits.ClientSharePercent),
		queryMemory:       NewPreemptiveLimit(maxQueryMemoryBytes, limits.ClientSharePercent),
		headerMemory:      NewPreemptiveLimit(maxHeaderMemoryBytes, limits.ClientSharePercent),
		proxyHeaderMemory: NewPreemptiveLimit(maxHeaderMemoryBytes, limits.ClientSharePercent),
		clientMemory:      newClientMemory(limits),
		rejectionMemory:   NewPreemptiveLimit(maxRejectionMemoryBytes, limits.ClientSharePercent),
	}
}

// NewHTTPServer returns a server for handler, which is l or wraps l. It speaks HTTP/1.1 and
// HTTP/2, the latter also in cleartext with prior knowledge.
func (l *Limiter) NewHTTPServer(handler http.Handler) *http.Server {
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	maxWait := time.Duration(l.config.Limits.MaxWaitMillis) * time.Millisecond
	server := &http.Server{
		Handler:   handler,
		Protocols: &protocols,
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: maxConcurrentStreams, MaxReceiveBufferPerConnection: receiveWindowBytes, WriteByteTimeout: readTimeout,
			MaxDecoderHeaderTableSize: h2filter.HeaderTableBytes, MaxReadFrameSize: h2filter.MaxFrameBytes,
		},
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
		// Every well-formed request must reach the handler, which ends its part of the dispatchBacklog.
		DisableGeneralOptionsHandler: true,
	}
	l.configureHTTP2(server)
	return server
}

// ServeHTTP implements http.Handler.
func (l *Limiter) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if connection := getConnection(request); connection != nil {
		connection.requestCount.Add(1)
		defer connection.requestCount.Add(-1)
		if request.ProtoMajor == 2 {
			connection.isHTTP2.Store(true)
		} else {
			connection.headers.resetInput()
			// net/http keeps the last request line. A failure closes the connection.
			_ = connection.memory.raiseEstimate(layerHTTP, len(request.Method)+len(request.RequestURI)-includedLineBytes)
		}
	}
	writer.Header()["Cache-Control"] = cacheControl
	l.serveWithinMemoryLimit(writer, l.applyForwardedClient(request))
}
