package promises

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/payment"
)

// silentTransport counts requests and never answers.
type silentTransport struct{ requestCount atomic.Int64 }

func (s *silentTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	s.requestCount.Add(1)
	<-request.Context().Done()
	return nil, request.Context().Err()
}

func TestOutageLimitsRetriesButNotFirstRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const paymentCount = retrySlotCount + 500
		var transport silentTransport
		r := newRecorder(Config{Genesis: &genesis.Genesis{}, APIURLs: []string{"http://127.0.0.1:1", "http://127.0.0.1:2"}})
		r.record.Start = time.Now()
		for _, client := range r.httpClients {
			client.Transport = &transport
		}
		ctx, cancel := context.WithCancel(t.Context())
		defer r.terminals.Wait()
		defer cancel()
		for range paymentCount {
			r.terminals.Go(func() { r.submitPayment(ctx, &Payment{}, payment.Signed{}) })
		}
		for hedgeCount := range 4 {
			synctest.Wait()
			require.EqualValues(t, paymentCount+hedgeCount*retrySlotCount, transport.requestCount.Load(), "after %d hedge delays", hedgeCount)
			time.Sleep(hedgeDelay)
		}
	})
}
