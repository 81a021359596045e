package client

import (
	"net/http"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/payment"
)

// KB2005. An archive has no attestations of old payments.
func TestWaitReportsEachOldPaymentOfOneAnswer(t *testing.T) {
	for _, provenCount := range []int{1, 2} {
		synctest.Test(t, func(t *testing.T) {
			f := newSaleFixture(t)
			listed := []payment.SalePayment{f.buildSalePayment(getSalePayment(0, 350), fakeEpoch), f.buildSalePayment(getSalePayment(1, 350), fakeEpoch)}
			listed[0].Attestations, listed[1].Attestations = nil, nil
			serveReceipt := func(writer http.ResponseWriter, request *http.Request) {
				for _, proven := range listed[:provenCount] {
					if strings.Contains(request.URL.Path, proven.PaymentID.String()) {
						writeJSON(writer, http.StatusOK, f.buildReceipt(proven.PaymentID, f.quorum))
						return
					}
				}
				writeJSON(writer, http.StatusNotFound, payment.Problem{Code: "payment_not_found"})
			}
			received := requireValue(f.newClient(t, routeRequests("/v1/payments/", serveReceipt, f.serveListedSale(listed...))).WaitForPayments(t.Context(), waitedSale))
			require.Len(t, received, provenCount)
			require.True(t, received[0].IsOneOfSeveral)
		})
	}
}
