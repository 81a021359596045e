package client

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/payment"
)

// Both gateways are honest, and have one more earlier payment than a response holds.
func TestEarlierPaymentBeyondTheFirstPagePaysNoSale(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		var earlier []payment.SalePayment
		for sequence := range payment.MaxSalePayments + 1 {
			earlier = append(earlier, f.buildSalePayment(getSalePayment(sequence, 350), fakeEpoch+2))
		}
		requireUnpaidNewSale(t, f.newClient(t, f.serveListedSale(earlier...), f.serveListedSale(earlier...)))
	})
}

// Two gateways replay one checkpoint and omit the earlier payment. The honest one answers after delay.
func TestLyingGatewaysHideNoEarlierPaymentFromAStart(t *testing.T) {
	for delay, maxDuration := range map[time.Duration]time.Duration{0: 0, 400 * time.Millisecond: time.Second, 3100 * time.Millisecond: DefaultTimeout} {
		runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
			liar := routeRequests("/v1/checkpoints/", f.getSnapshot("latest").serveProofs(0), f.serveListedSale())
			honest, callTime := f.serveListedSale(f.buildSalePayment(getSalePayment(0, 350), fakeEpoch+2)), time.Now()
			start := requireValue(f.newClient(t, liar, liar, routeRequests("/v1/sales/", delayRequests(delay, honest), honest)).BeginSale(t.Context(), waitedSale))
			require.LessOrEqual(t, time.Since(callTime), maxDuration)
			_, err := f.newClient(t, honest).WaitForPayments(t.Context(), waitedSale.WithStart(start))
			require.ErrorIs(t, err, ErrNoPayment)
		})
	}
}

// The first gateway omits the earlier payment, and two honest ones are slow.
func TestOneLyingGatewayHidesNoEarlierPaymentFromAStart(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		honest := delayRequests(400*time.Millisecond, f.serveListedSale(f.buildSalePayment(getSalePayment(0, 350), fakeEpoch+2)))
		requireUnpaidNewSale(t, f.newClient(t, f.serveListedSale(), honest, honest))
	})
}

func TestCheckpointFromBeforeTheCallReplacesNoList(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		first := f.getSnapshot("latest").serveProofs(0)
		time.Sleep(4 * time.Second)
		second, callTime := f.getSnapshot("latest").serveProofs(0), time.Now()
		liar := routeRequests("/v1/checkpoints/", func(writer http.ResponseWriter, request *http.Request) {
			if time.Since(callTime) < time.Second {
				first(writer, request)
			} else {
				second(writer, request)
			}
		}, f.serveListedSale())
		_, err := f.newClient(t, liar, serveBadGateway).BeginSale(t.Context(), waitedSale)
		require.ErrorContains(t, err, "no later checkpoint is certified")
	})
}

// The second gateway is honest, but has not learned the payment yet. The first one reveals it after the start.
func TestLaggingGatewayHidesNoEarlierPaymentFromAStart(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB505", "an earlier payment pays the sale") {
		return
	}
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		revealing := f.serveListedSale(f.buildSalePayment(getSalePayment(0, 350), fakeEpoch+2))
		start := requireValue(f.newClient(t, f.serveListedSale(), f.serveListedSale()).BeginSale(t.Context(), waitedSale))
		received, _ := f.newClient(t, revealing, f.serveListedSale()).WaitForPayments(t.Context(), waitedSale.WithStart(start))
		require.Empty(t, received, "an earlier payment pays the sale")
	})
}

func requireUnpaidNewSale(t *testing.T, c *Client) {
	t.Helper()
	received, err := c.WaitForPayments(t.Context(), waitedSale.WithStart(requireValue(c.BeginSale(t.Context(), waitedSale))))
	require.Empty(t, received, "an earlier payment pays the sale")
	require.ErrorIs(t, err, ErrNoPayment)
}
