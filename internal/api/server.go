// Package api serves the HTTP interface of a validator.
//
// Only submissions and account queries reach the event loop, through bounded queues. Every other
// request is answered from the table of recent outcomes, the store or a published status.
package api

import (
	"context"
	"log/slog"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/httplimit"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/trust"
	"voltra.dev/voltra/payment"
)

const (
	maxBodyBytes = 4096
	// replyTimeout is how long past its deadline a request waits for a stalled event loop.
	replyTimeout = 5 * time.Second

	// maxConcurrentReceipts lets the store and the archive each build one tree of payments.
	maxConcurrentReceipts = 2
	// A scrape of /metrics costs as much as several queries.
	scrapesPerSecond = 200
	maxOpenScrapes   = 32
	// Beyond immediateRejectionsPerSecond, a query over its rate limit is answered after rejectionDelay.
	immediateRejectionsPerSecond = 500
	rejectionDelay               = 100 * time.Millisecond
)

// Backend is the validator behind the API. Its methods are safe for concurrent use.
type Backend interface {
	// IsReady reports whether the validator may answer terminals (R13).
	IsReady() bool
	GetStatus() Status
	// StartStopCheck asks the other validators without blocking. getResult is valid once done is closed.
	StartStopCheck() (done <-chan struct{}, getResult func() StopCheck)
	// Submit queues a submission without blocking, and reports whether there was capacity.
	// Its reply arrives through Server.PublishReplies.
	Submit(gateway.Submission) bool
	// QueryAccount queues a query without blocking, and reports whether there was capacity.
	QueryAccount(AccountQuery) bool

	FindPayment(id payment.ID) (epoch uint64, isKnown bool)
	// ReadSpend returns the payment or the void entry that spent coin, if the checkpoint log has its bundle.
	ReadSpend(coin payment.Coin) (spend payment.Payment, epoch uint64, isKnown bool)
	// ReadPayment returns an applied payment, if the checkpoint log has its bundle.
	ReadPayment(id payment.ID) (fields payment.Payment, isKnown bool)
	// FindLeafSequence returns the sequence number that an applied ranged payment has spent, or nil for any other ID.
	FindLeafSequence(id payment.ID) *uint64
	GetPaymentPath(id payment.ID) (epoch uint64, index int, path [][32]byte, isKnown bool)
	GetCertifiedHeader(number uint64) (header *ledger.Header, certificate []byte, isKnown bool)
	GetLatestCertifiedNumber() (uint64, bool)
	// ProveAccount returns the result of ledger.State.ProveAccount, and the number of the applied checkpoint.
	ProveAccount(address payment.Address, number uint64) (header *ledger.Header, proof []byte, appliedNumber uint64)
}

// Config holds the dependencies of a Server.
type Config struct {
	Limits         config.API
	NetworkID      payment.NetworkID
	ValidatorCount int
	Membership     *membership.History
	GenesisFile    []byte
	Backend        Backend
	Governance     Governance
	// Registry is served at /metrics, and receives the metrics of the API.
	Registry *prometheus.Registry
	Logger   *slog.Logger
	// HasMonitoringListener leaves the operators' routes to NewMonitoringServer.
	HasMonitoringListener bool
	// HasArchive means that SetArchive follows.
	HasArchive bool
}

// Server is the http.Handler of the API.
type Server struct {
	peers             atomic.Pointer[PeerList]
	maxValidatorCount atomic.Int64

	*httplimit.Limiter
	config          Config
	mux             *http.ServeMux
	routes          huma.API
	outcomes        *outcomeTable
	submissions     *submissionTable
	batches         batchTable
	sales           *saleTable
	observations    observationTable
	verifier        signatureVerifier
	membershipQuota *httplimit.Quota
	scrapeQuota     *httplimit.Quota
	rejectionQuota  *httplimit.Quota
	receipts        *httplimit.ClientQueue
	spendProofs     spendProofQueue
	accountSlots    *httplimit.PreemptiveLimit
	metrics         *serverMetrics
	archive         archiveHandle
	// applied is the latest checkpoint that this process has applied, which is not certified yet.
	applied atomic.Pointer[appliedCheckpoint]
	missed  missedCheckpoints
	// genesisAccounts is nil until SetGenesisAccounts.
	genesisAccounts atomic.Pointer[ledger.GenesisAccounts]
	// rejectionIndex selects one of overloadRejections.
	rejectionIndex atomic.Int64
}

// NewServer returns a Server with all routes.
func NewServer(configuration Config) *Server {
	limits := configuration.Limits
	s := &Server{
		config:          configuration,
		mux:             http.NewServeMux(),
		outcomes:        newOutcomeTable(),
		sales:           newSaleTable(),
		submissions:     newSubmissionTable(limits.MaxWaitingPayments),
		membershipQuota: httplimit.NewQuota(membershipRequestsPerSecond, 1, limits.ClientSharePercent),
		scrapeQuota:     httplimit.NewQuota(scrapesPerSecond, maxOpenScrapes, limits.ClientSharePercent),
		rejectionQuota:  httplimit.NewQuota(immediateRejectionsPerSecond, limits.MaxWaitingQueries, limits.ClientSharePercent),
		accountSlots:    httplimit.NewPreemptiveLimit(maxWaitingAccounts, limits.ClientSharePercent),
		receipts:        httplimit.NewClientQueue(maxConcurrentReceipts),
		spendProofs:     newSpendProofQueue(),
	}
	s.Limiter = s.newLimiter(s.routeRequest)
	s.archive.proofClients, s.archive.pages = httplimit.NewClientQueue(maxProofsPerAccount), httplimit.NewClientQueue(maxConcurrentPages)
	s.metrics = newServerMetrics(configuration.Registry, s.Limiter)
	humaConfig := newHumaConfig()
	humaConfig.Transformers = append(humaConfig.Transformers, encryptHistory)
	s.routes = humago.New(s.mux, humaConfig)
	s.registerPaymentRoutes()
	s.registerSaleRoutes()
	s.registerLedgerRoutes()
	s.registerStatusRoutes()
	s.registerStopCheckRoute()
	s.registerArchiveRoutes()
	s.registerConfigurationRoute()
	s.mux.Handle("GET /metrics", s.limitScrapes(promhttp.HandlerFor(configuration.Registry, promhttp.HandlerOpts{})))
	s.mux.HandleFunc("/", s.rejectRoute)
	return s
}

// routeRequest applies the rate limits before any parsing.
func (s *Server) routeRequest(writer http.ResponseWriter, request *http.Request) {
	if request.Method == http.MethodOptions && request.RequestURI == "*" { // Load balancers use it as a probe.
		writer.Header().Set("Content-Length", "0")
		writer.WriteHeader(http.StatusOK)
		return
	}
	if isPreflight := s.applyCORS(writer, request); isPreflight {
		writer.WriteHeader(http.StatusNoContent)
		return
	}
	if s.config.HasMonitoringListener && slices.Contains(operatorPaths, request.URL.Path) {
		s.writeProblem(writer, errOperatorRoute)
		return
	}
	if limit := s.findQuota(request); limit != nil && !limit.AdmitRequest(httplimit.GetClient(request.Context())) {
		if limit != s.PaymentQuota {
			s.paceRejection(request.Context())
		}
		s.writeProblem(writer, errRateLimited)
		return
	}
	s.setConfigurationHeader(writer)
	s.mux.ServeHTTP(writer, request)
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
	header.Set("Access-Control-Expose-Headers", "Retry-After, "+payment.RetryAfterMillisHeader+", Date, "+trust.ConfigurationHeader)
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
