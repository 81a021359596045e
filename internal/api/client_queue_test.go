package api

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/payment"
)

const pathDuration = 10 * time.Millisecond

// slowPathBackend is healthy, and computes one path at a time.
type slowPathBackend struct {
	*fixture
	permit chan struct{}
}

func (b slowPathBackend) GetStatus() Status {
	return Status{Diagnosis: Diagnosis{Fault: FaultNone, Code: "healthy"}}
}

func (b slowPathBackend) GetPaymentPath(id payment.ID) (uint64, int, [][32]byte, bool) {
	b.permit <- struct{}{}
	time.Sleep(pathDuration)
	<-b.permit
	return b.fixture.GetPaymentPath(id)
}

func (f *fixture) sendQuery(ctx context.Context, client clientIndex, target string) *httptest.ResponseRecorder {
	recorder := httptest.NewRecorder()
	f.ServeHTTP(recorder, httptest.NewRequestWithContext(context.WithValue(ctx, clientIndexKey{}, client), "GET", target, nil))
	return recorder
}

func TestReceiptFloodIsBoundedAndEndsWithItsClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(nil)
		f.config.Backend = slowPathBackend{f, make(chan struct{}, 1)}
		_, id := signPayment(0)
		f.storedEpoch[id], f.headers[1] = 1, &ledger.Header{Number: 1}
		target := "/v1/payments/" + id.String() + "/receipt"
		getDiagnosis := func() string {
			return decodeBody[Status](t, f.sendRequest("GET", "/v1/status", nil), http.StatusOK).Diagnosis.Code
		}
		ctx, disconnect := context.WithCancel(t.Context())
		defer disconnect()
		var openCount atomic.Int64
		for range 3000 {
			openCount.Add(1)
			go func() { f.sendQuery(ctx, 1, target); openCount.Add(-1) }()
		}
		synctest.Wait()
		require.LessOrEqual(t, openCount.Load(), int64(maxQueuedPerClient+1))
		require.Equal(t, "request_limit", getDiagnosis())

		start := time.Now()
		require.Equal(t, http.StatusOK, f.sendQuery(t.Context(), 2, target).Code)
		require.LessOrEqual(t, time.Since(start), 2*pathDuration)

		disconnect()
		time.Sleep(2 * pathDuration)
		require.Zero(t, openCount.Load())
		time.Sleep(limitDiagnosisWindow)
		require.Equal(t, "healthy", getDiagnosis())
	})
}
