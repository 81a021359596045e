package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/payment"
)

// Both gateways are honest, and have one more earlier payment than a response holds.
func TestEarlierPaymentBeyondTheFirstPagePaysNoSale(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB500", "an earlier payment pays the sale") {
		return
	}
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		var earlier []payment.SalePayment
		for sequence := range payment.MaxSalePayments + 1 {
			earlier = append(earlier, f.buildSalePayment(getSalePayment(sequence, 350), fakeEpoch+2))
		}
		requireUnpaidNewSale(t, f.newClient(t, f.serveListedSale(earlier...), f.serveListedSale(earlier...)))
	})
}

// The first gateway omits the earlier payment, and two honest ones have a round trip of 400 ms.
func TestOneLyingGatewayHidesNoEarlierPaymentFromAStart(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB490", "an earlier payment pays the sale") {
		return
	}
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		honest := delayRequests(400*time.Millisecond, f.serveListedSale(f.buildSalePayment(getSalePayment(0, 350), fakeEpoch+2)))
		requireUnpaidNewSale(t, f.newClient(t, f.serveListedSale(), honest, honest))
	})
}

func requireUnpaidNewSale(t *testing.T, c *Client) {
	t.Helper()
	received, err := c.WaitForPayments(t.Context(), waitedSale.WithStart(requireValue(c.BeginSale(t.Context(), waitedSale))))
	require.Empty(t, received, "an earlier payment pays the sale")
	require.ErrorIs(t, err, ErrNoPayment)
}
