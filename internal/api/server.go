// Package api serves the HTTP interface of a validator.
//
// Only submissions and account queries reach the event loop, through bounded queues. Every other
// request is answered from the table of recent outcomes, the store or a published status.
package api

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"voltra.dev/voltra/internal/api/h2filter"
	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/payment"
)

const (
	maxBodyBytes         = 4096
	maxHeaderBytes       = 64 << 10 // holds the attestors parameter for 10,000 validators
	maxConcurrentStreams = 16384
	// receiveWindowBytes is the most that net/http allows for an HTTP/2 connection, and holds 10,000 payments. Go clients
	// that exhaust the window wake all their waiting requests for each frame, and collapse. See journal/overload.md.
	receiveWindowBytes = 4<<20 - 1
	readTimeout        = 10 * time.Second
	idleTimeout        = 2 * time.Minute
	// replyTimeout is how long past its deadline a request waits for a stalled event loop.
	replyTimeout = 5 * time.Second

	// A scrape of /metrics costs as much as several queries.
	scrapesPerSecond = 200
	maxOpenScrapes   = 32
	// Beyond immediateRejectionsPerSecond, a query over its rate limit is answered after rejectionDelay.
	immediateRejectionsPerSecond = 500
	rejectionDelay               = 100 * time.Millisecond
)

// cacheControl keeps proxies and browsers from serving an old balance, outcome or 404.
var cacheControl = []string{"no-store"}

// Backend is the validator behind the API. Its methods are safe for concurrent use.
type Backend interface {
	// IsReady reports whether the validator may answer terminals (R13).
	IsReady() bool
	GetStatus() Status
	// Submit queues a submission without blocking, and reports whether there was room.
	// Its reply arrives through Server.PublishReplies.
	Submit(gateway.Submission) bool
	// QueryAccount queues a query without blocking, and reports whether there was room.
	QueryAccount(AccountQuery) bool

	FindPayment(id payment.ID) (epoch uint64, isKnown bool)
	// ReadSpend returns the payment or the void entry that spent coin, if the checkpoint log has its bundle.
	ReadSpend(coin payment.Coin) (spend payment.Payment, epoch uint64, isKnown bool)
	GetPaymentPath(id payment.ID) (epoch uint64, index int, path [][32]byte, isKnown bool)
	GetCertifiedHeader(number uint64) (header *ledger.Header, certificate []byte, isKnown bool)
	GetLatestCertifiedNumber() (uint64, bool)
}

// Config holds the dependencies of a Server.
type Config struct {
	Limits         config.API
	NetworkID      payment.NetworkID
	ValidatorCount int
	GenesisFile    []byte
	Backend        Backend
	// Registry is served at /metrics, and receives the metrics of the API.
	Registry *prometheus.Registry
	Logger   *slog.Logger
}

// Server is the http.Handler of the API.
type Server struct {
	config         Config
	mux            *http.ServeMux
	routes         huma.API
	outcomes       *outcomeTable
	submissions    *submissionTable
	batches        batchTable
	sales          *saleTable
	observations   observationTable
	verifier       signatureVerifier
	saturation     saturation
	paymentQuota   *quota
	queryQuota     *quota
	scrapeQuota    *quota
	rejectionQuota *quota
	receipts       *clientQueue
	spendProofs    spendProofQueue
	accountSlots   *preemptiveLimit
	metrics        *serverMetrics
	archive        archiveHandle

	paymentMemory, queryMemory, rejectionMemory, headerMemory, proxyHeaderMemory *preemptiveLimit

	clientMemory         *clientMemory
	proxyConnectionCount atomic.Uint64
	// flushingCount is bufferedConnection.flushingCount.
	flushingCount atomic.Int64
	// dispatchedBytes is dispatchBacklog.totalBytes.
	dispatchedBytes atomic.Int64
}

// NewServer returns a Server with all routes.
func NewServer(configuration Config) *Server {
	limits := configuration.Limits
	s := &Server{
		config:         configuration,
		mux:            http.NewServeMux(),
		outcomes:       newOutcomeTable(),
		sales:          newSaleTable(),
		submissions:    newSubmissionTable(limits.MaxWaitingPayments),
		paymentQuota:   newQuota(limits.PaymentsPerSecond, limits.MaxWaitingPayments, limits.ClientSharePercent),
		queryQuota:     newQuota(limits.QueriesPerSecond, limits.MaxWaitingQueries, limits.ClientSharePercent),
		scrapeQuota:    newQuota(scrapesPerSecond, maxOpenScrapes, limits.ClientSharePercent),
		rejectionQuota: newQuota(immediateRejectionsPerSecond, limits.MaxWaitingQueries, limits.ClientSharePercent),
		accountSlots:   newPreemptiveLimit(maxWaitingAccounts, limits.ClientSharePercent),
		receipts:       newClientQueue(maxConcurrentReceipts),
		spendProofs:    newSpendProofQueue(),

		paymentMemory:     newPreemptiveLimit(maxPaymentMemoryBytes, limits.ClientSharePercent),
		queryMemory:       newPreemptiveLimit(maxQueryMemoryBytes, limits.ClientSharePercent),
		headerMemory:      newPreemptiveLimit(maxHeaderMemoryBytes, limits.ClientSharePercent),
		proxyHeaderMemory: newPreemptiveLimit(maxHeaderMemoryBytes, limits.ClientSharePercent),
		clientMemory:      newClientMemory(limits),
		rejectionMemory:   newPreemptiveLimit(maxRejectionMemoryBytes, limits.ClientSharePercent),
	}
	s.archive.proofClients, s.archive.pages = newClientQueue(maxProofsPerAccount), newClientQueue(maxConcurrentPages)
	s.metrics = newServerMetrics(configuration.Registry, s.paymentQuota, s.queryQuota, &s.saturation)
	humaConfig := newHumaConfig()
	humaConfig.Transformers = append(humaConfig.Transformers, encryptHistory)
	s.routes = humago.New(s.mux, humaConfig)
	s.registerPaymentRoutes()
	s.registerSaleRoutes()
	s.registerLedgerRoutes()
	s.registerStatusRoutes()
	s.registerArchiveRoutes()
	s.mux.Handle("GET /metrics", s.limitScrapes(promhttp.HandlerFor(configuration.Registry, promhttp.HandlerOpts{})))
	s.mux.HandleFunc("/", s.rejectRoute)
	return s
}

// NewHTTPServer returns a server for handler, which is s or wraps s. It speaks HTTP/1.1 and
// HTTP/2, the latter also in cleartext with prior knowledge.
func (s *Server) NewHTTPServer(handler http.Handler) *http.Server {
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	maxWait := time.Duration(s.config.Limits.MaxWaitMillis) * time.Millisecond
	server := &http.Server{
		Handler:   handler,
		Protocols: &protocols,
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: maxConcurrentStreams, MaxReceiveBufferPerConnection: receiveWindowBytes, WriteByteTimeout: readTimeout,
			MaxDecoderHeaderTableSize: h2filter.HeaderTableBytes, MaxReadFrameSize: h2filter.MaxFrameBytes,
		},
		MaxHeaderBytes: maxHeaderBytes,
		ReadTimeout:    readTimeout, // It ends with the body, so it does not limit wait_ms.
		WriteTimeout:   maxWait + replyTimeout + 2*readTimeout,
		IdleTimeout:    idleTimeout,
		ErrorLog:       slog.NewLogLogger(s.config.Logger.Handler(), slog.LevelDebug),
		ConnContext: func(ctx context.Context, connection net.Conn) context.Context {
			ctx = context.WithValue(ctx, clientIndexKey{}, hashClient(connection.RemoteAddr()))
			buffered := findBufferedConnection(connection)
			if _, isTLS := connection.(*tls.Conn); isTLS && buffered != nil {
				_ = buffered.memory.raiseEstimate(layerTLS, tlsBufferBytes) // If it fails, so does the handshake.
			}
			return context.WithValue(ctx, connectionKey{}, buffered)
		},
		// Every well-formed request must reach the handler, which ends its part of the dispatchBacklog.
		DisableGeneralOptionsHandler: true,
	}
	s.configureHTTP2(server)
	return server
}

// ServeHTTP implements http.Handler.
func (s *Server) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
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
	s.serveWithinMemoryLimit(writer, s.applyForwardedClient(request))
}

// routeRequest applies the rate limits before any parsing.
func (s *Server) routeRequest(writer http.ResponseWriter, request *http.Request) {
	if failure := headerProblems[h2filter.GetRejectionStatus(request)]; failure != nil {
		s.writeProblem(writer, failure)
		return
	}
	if request.Method == http.MethodOptions && request.RequestURI == "*" { // Load balancers use it as a probe.
		writer.Header().Set("Content-Length", "0")
		writer.WriteHeader(http.StatusOK)
		return
	}
	if isPreflight := s.applyCORS(writer, request); isPreflight {
		writer.WriteHeader(http.StatusNoContent)
		return
	}
	if limit := s.findQuota(request); limit != nil && !limit.admitRequest(getClient(request.Context())) {
		if limit != s.paymentQuota {
			s.paceRejection(request.Context())
		}
		s.writeProblem(writer, errRateLimited)
		return
	}
	s.mux.ServeHTTP(writer, request)
}

// limitScrapes bounds the open scrapes of each client, because one that does not read its answer holds it.
func (s *Server) limitScrapes(handler http.Handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		slot := s.scrapeQuota.waiting.acquireSlot(getClient(request.Context()), getOpenRequest(request.Context()).memory.preempt)
		if slot == nil {
			s.writeProblem(writer, errTooManyWaiting)
			return
		}
		defer slot.releaseAmount()
		handler.ServeHTTP(writer, request)
	}
}

// findQuota returns the quota of a request, or nil if it has none.
func (s *Server) findQuota(request *http.Request) *quota {
	switch path := request.URL.Path; {
	case path == "/metrics":
		return s.scrapeQuota
	case !strings.HasPrefix(path, "/v1/"):
		return nil
	case request.Method == http.MethodPost:
		return s.paymentQuota
	default:
		return s.queryQuota
	}
}

// paceRejection delays a rejected query once rejections are a flood. A rejection costs most of what an
// answer does, and a client that ignores Retry-After repeats it as fast as it returns. See journal/api-cost.md.
func (s *Server) paceRejection(ctx context.Context) {
	if s.rejectionQuota.admitRequest(getClient(ctx)) {
		return
	}
	if slot := acquireWaitingSlot(ctx, s.rejectionQuota.waiting); slot != nil {
		defer slot.releaseAmount()
		receiveValue[struct{}](ctx, nil, rejectionDelay)
	}
}

// applyCORS sets the CORS headers for an allowed origin, and reports whether the request is its preflight.
func (s *Server) applyCORS(writer http.ResponseWriter, request *http.Request) (isPreflight bool) {
	origin := request.Header.Get("Origin")
	if origin == "" {
		return false
	}
	header := writer.Header()
	header.Set("Vary", "Origin")
	if allowed := s.config.Limits.AllowedOrigins; !slices.Contains(allowed, "*") && !slices.Contains(allowed, origin) {
		return false
	}
	header.Set("Access-Control-Allow-Origin", origin)
	header.Set("Access-Control-Expose-Headers", "Retry-After, Date")
	if request.Method != http.MethodOptions {
		return false
	}
	header.Set("Access-Control-Allow-Methods", "GET, POST")
	header.Set("Access-Control-Allow-Headers", "Content-Type, Authorization")
	header.Set("Access-Control-Max-Age", "86400")
	return true
}

// rejectRoute answers a request that matches no route.
func (s *Server) rejectRoute(writer http.ResponseWriter, request *http.Request) {
	for _, method := range []string{http.MethodGet, http.MethodPost} {
		if _, pattern := s.mux.Handler(&http.Request{Method: method, Host: request.Host, URL: request.URL}); pattern != "/" {
			writer.Header().Set("Allow", method)
			s.writeProblem(writer, newProblem(http.StatusMethodNotAllowed, "method_not_allowed", "this path takes the method %s", method))
			return
		}
	}
	s.writeProblem(writer, newProblem(http.StatusNotFound, "route_not_found", "no route has this path; /openapi.json lists the routes"))
}

// registerRoute adds a route whose handler returns either a result or a problem.
func registerRoute[I, O any](s *Server, operation huma.Operation, handle func(context.Context, *I) (*O, *problem)) {
	huma.Register(s.routes, operation, func(ctx context.Context, input *I) (*O, error) {
		output, failure := handle(ctx, input)
		if failure != nil {
			s.metrics.countProblem(failure)
			return nil, failure
		}
		return output, nil
	})
}

// bodyOutput is the result of a route that has one success status.
type bodyOutput[T any] struct{ Body T }
