package httplimit_test

import (
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"

	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/httplimit"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/payment"
)

// backend has the methods that the tested routes call.
type backend struct {
	api.Backend
	httplimit.TestBackend
}

func (b backend) IsReady() bool                                          { return b.GetReadiness() }
func (b backend) GetStatus() api.Status                                  { return api.Status{IsReady: b.IsReady()} }
func (b backend) Submit(submission gateway.Submission) bool              { return b.QueueSubmission(submission) }
func (backend) FindPayment(payment.ID) (uint64, bool)                    { return 0, false }
func (backend) GetLatestCertifiedNumber() (uint64, bool)                 { return 0, false }
func (backend) GetCertifiedHeader(uint64) (*ledger.Header, []byte, bool) { return nil, nil, false }

// The estimates of memory must hold for the real routes. Package api imports httplimit, so only an external test can import it.
func init() {
	httplimit.NewTestRoutes = func(limits config.API, genesisFile []byte, validator httplimit.TestBackend) (*httplimit.Limiter, httplimit.TestRoutes) {
		server := api.NewServer(api.Config{
			Limits: limits, ValidatorCount: 5, GenesisFile: genesisFile, Membership: membership.NewHistory(&genesis.Genesis{}),
			Backend: backend{TestBackend: validator}, Registry: prometheus.NewRegistry(), Logger: slog.New(slog.DiscardHandler),
		})
		return server.Limiter, server
	}
}
