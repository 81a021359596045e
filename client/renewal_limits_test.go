package client

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/payment"
)

// The third gateway is silent, or at peak load has dropped the first payable checkpoint from its index.
func TestUnpaidRequestIsRenewedBesideAGatewayWithoutAList(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB1537", "has not listed") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		f, loaded := newSaleFixture(t), newSaleFixture(t)
		f.indexedEpochs, loaded.indexedEpochs = payment.EpochRange{First: 1, Last: 1000}, payment.EpochRange{First: 2, Last: 1000}
		previous := payment.Request{Payee: shop, Amount: 350, Reference: waitedSale.reference, ExpiresAt: 1, LastEpoch: fakeEpoch + 1}
		for _, third := range []http.HandlerFunc{serveNothing, loaded.serveSale(0, 350)} {
			_, err := f.newClient(t, f.serveSale(0, 350), f.serveSale(0, 350), third).RenewRequest(t.Context(), previous, time.Minute)
			require.NoError(t, err)
		}
	})
}
