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

// newSilentRecorder returns a Recorder with two gateways that never answer.
func newSilentRecorder() (*Recorder, *silentTransport) {
	transport := new(silentTransport)
	r := newRecorder(Config{Genesis: &genesis.Genesis{}, APIURLs: []string{"http://127.0.0.1:1", "http://127.0.0.1:2"}})
	r.record.Start = time.Now()
	for _, client := range r.httpClients {
		client.Transport = transport
	}
	return r, transport
}

func TestOutageLimitsRetriesButNotFirstRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const paymentCount = retrySlotCount + 500
		r, transport := newSilentRecorder()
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

// delayedTransport answers every request with status 200 after delay.
type delayedTransport struct{ delay time.Duration }

func (d delayedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if !SleepFor(request.Context(), d.delay) {
		return nil, request.Context().Err()
	}
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
}

// The progress check has no time limit of its own, so a response after DrainTimeout must not count.
func TestResponseAfterTheDeadlineDoesNotCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = time.Second
		r := newRecorder(Config{Genesis: &genesis.Genesis{}, APIURLs: []string{"http://127.0.0.1:1"}})
		for delay, expected := range map[time.Duration]int{timeout - time.Millisecond: http.StatusOK, timeout + time.Millisecond: 0} {
			r.httpClients[0].Transport = delayedTransport{delay}
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			require.Equal(t, expected, r.sendRequest(ctx, 0, "/", nil, new([]byte)), "status of a response after %v", delay)
			cancel()
		}
	})
}

// The slots are for runs at thousands of payments/s. They must not reduce the retries in the scenarios of faultrun.
func TestRetrySlotsDoNotLimitTheLongestScenario(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rate, outageSeconds = 300, 32
		r, _ := newSilentRecorder()
		ctx, cancel := context.WithCancel(t.Context())
		defer r.terminals.Wait()
		defer cancel()
		for index := range rate * outageSeconds {
			r.terminals.Go(func() { r.submitPayment(ctx, &Payment{}, payment.Signed{}) })
			time.Sleep(time.Second / rate)
			require.Less(t, len(r.retrySlots), retrySlotCount, "slots in use after %d s", index/rate)
		}
	})
}
