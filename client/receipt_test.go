package client

import (
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/payment"
)

// interruptedTransport fails the requests between startTime and endTime.
type interruptedTransport struct {
	http.RoundTripper
	startTime, endTime time.Time
}

func (i interruptedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if time.Now().After(i.startTime) && time.Now().Before(i.endTime) {
		return nil, io.ErrUnexpectedEOF
	}
	return i.RoundTripper.RoundTrip(request)
}

func TestWaitForAReceiptOutlastsALostConnection(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		f.spendCoins(1)
		c := f.newClient(t, delayRequests(time.Millisecond, f.serveHonestly))
		c.httpClient.Transport = interruptedTransport{c.httpClient.Transport, time.Now(), time.Now().Add(time.Second)}
		_, err := c.LookUp(t.Context(), f.applied[0].ComputeID(f.GetID()))
		require.NoError(t, err)
	})
}

func TestQueriesByIDNameAGatewayOfAnotherNetwork(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		c := f.newClient(t, newFakeNetwork(t, 11).serveHonestly)
		_, err := c.LookUp(t.Context(), payment.ID{1})
		require.ErrorIs(t, err, ErrWrongNetwork)
		_, err = c.FetchReceipt(t.Context(), payment.ID{1})
		require.ErrorIs(t, err, ErrWrongNetwork)
	})
}

// KB251
func TestWaitForAReceiptLimitsRetryAfter(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		f.spendCoins(1)
		outageEnd := time.Now().Add(time.Second)
		c := f.newClient(t, func(writer http.ResponseWriter, request *http.Request) {
			if time.Now().After(outageEnd) {
				f.serveHonestly(writer, request)
				return
			}
			writer.Header().Set("Retry-After", "120")
			writer.WriteHeader(http.StatusServiceUnavailable)
		})
		_, err := c.FetchReceipt(t.Context(), f.applied[0].ComputeID(f.GetID()))
		require.NoError(t, err)
	})
}
