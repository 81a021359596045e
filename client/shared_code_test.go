package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/payment"
)

// Two tills on different devices have begun a sale of one printed code, and one customer pays.
func TestOnePaymentPaysOnlyOneOfTwoTills(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB1509", "both tills accept") {
		return
	}
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		request := payment.Request{Payee: shop, Amount: 350, Reference: waitedSale.reference, IsReusable: true}
		gateway, acceptedCount := f.serveListedSale(f.buildSalePayment(getSalePayment(0, 350), fakeEpoch+2)), 0
		for range 2 {
			if _, err := f.newClient(t, gateway).WaitForPayments(t.Context(), ExpectRequest(request).WithStart(SaleStart{Checkpoint: fakeEpoch})); err == nil {
				acceptedCount++
			}
		}
		require.Equal(t, 1, acceptedCount, "both tills accept the payment, or none")
	})
}
