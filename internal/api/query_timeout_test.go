package api

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/payment"
)

// stalledBackend answers no query.
type stalledBackend struct{ Backend }

func (stalledBackend) QueryAccount(AccountQuery) bool { return true }

func TestReadGets503WithinOneSecondFromAStalledEventLoop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(nil)
		f.config.Backend = stalledBackend{f}
		for _, target := range []string{"/v1/accounts/" + payment.NewKey([32]byte{1}).GetAddress().String(), "/v1/checkpoints/latest"} {
			startTime := time.Now()
			expectProblem(t, f.sendRequest("GET", target, nil), 503, "not_ready")
			require.Less(t, time.Since(startTime), time.Second)
		}
	})
}
