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

	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/httplimit"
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

func (f *fixture) sendQuery(ctx context.Context, client httplimit.ClientIndex, target string) *httptest.ResponseRecorder {
	recorder := httptest.NewRecorder()
	f.ServeHTTP(recorder, httptest.NewRequestWithContext(httplimit.AttachClient(ctx, client), "GET", target, nil))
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
		require.LessOrEqual(t, openCount.Load(), int64(httplimit.MaxQueuedPerClient+1))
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

// stalledAccountBackend answers no account query, and has the event loop's capacity for them.
type stalledAccountBackend struct {
	*fixture
	queryCount atomic.Int64
}

func (b *stalledAccountBackend) QueryAccount(AccountQuery) bool {
	return b.queryCount.Add(1) <= maxWaitingAccounts
}

func TestAccountQueriesOfOneClientLeaveCapacityForAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(func(limits *config.API) { limits.QueriesPerSecond = 100_000 })
		backend := &stalledAccountBackend{fixture: f}
		f.config.Backend = backend
		target := "/v1/accounts/" + payment.NewKey([32]byte{1}).GetAddress().String()
		for range maxWaitingAccounts {
			go f.sendQuery(t.Context(), 1, target)
			synctest.Wait()
		}
		go f.sendQuery(t.Context(), 2, target)
		synctest.Wait()
		require.EqualValues(t, maxWaitingAccounts/2+1, backend.queryCount.Load())
	})
}
