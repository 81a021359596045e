package promises

import (
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/payment"
)

// rateLimitedTransport answers the first request for each path with status 429.
type rateLimitedTransport struct{ seenPaths sync.Map }

func (l *rateLimitedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if _, isSeen := l.seenPaths.LoadOrStore(request.URL.Path, true); !isSeen {
		return &http.Response{StatusCode: http.StatusTooManyRequests, Body: http.NoBody}, nil
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(`{"status":"final"}`))}, nil
}

func TestAuditRepeatsEachReadAfterStatus429(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRecorder(Config{Genesis: &genesis.Genesis{}, APIURLs: []string{"http://127.0.0.1:1"}})
		r.httpClients[0].Transport = new(rateLimitedTransport)
		spend := &Payment{Payer: 100, Payee: 1}
		r.record.Start, r.record.Payments = time.Now(), []*Payment{spend}
		r.auditValidators(t.Context(), []int{0})
		require.Len(t, r.record.Accounts, 2)
		require.Equal(t, payment.StatusFinal, spend.Answers[0].Status)
		require.Len(t, r.record.Receipts, 1)
		require.Len(t, r.record.Checkpoints, 1)
	})
}
