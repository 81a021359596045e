package client

import (
	"bytes"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/payment"
)

// loseRefund pays refund, and then restores a network without it. The gateways of the returned wallet read the sale from customer, which lacks it too.
func (f *fakeNetwork) loseRefund(t *testing.T, refund payment.Refund) (wallet *Wallet, customer *fakeNetwork) {
	wallet, customer = f.openWallet(t, getWalletPath(t), f.serveHonestly), newFakeNetworkOf(f.members)
	requireRefund(t, wallet, refund, false)
	time.Sleep(10 * time.Second)
	f.applied, f.balance = nil, genesis.TestWalletBalance
	time.Sleep(10 * time.Second)
	return f.reopenWallet(t, wallet, routeRequests("/v1/outcomes", func(writer http.ResponseWriter, request *http.Request) {
		body := requireValue(io.ReadAll(request.Body))
		if request.Body = io.NopCloser(bytes.NewReader(body)); bytes.Equal(body, refund.Sale.AppendJSON(nil)) {
			customer.serveHonestly(writer, request)
		} else {
			f.serveHonestly(writer, request)
		}
	}, f.serveHonestly)), customer
}

// KB2140. The refund has the receipt of the lost chain.
func TestLostRefundIsPaidAgainOnlyIfTheRestoredLedgerHasItsSale(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		refund := f.newRefund(350, "a", 350)
		wallet, customer := f.loseRefund(t, refund)
		for range 2 {
			_, _, err := wallet.Refund(t.Context(), refund)
			require.ErrorAs(t, err, new(*OutcomeUnknownError))
			require.ErrorContains(t, err, "no gateway proves its sale")
			f.requireDebit(t, 0)
		}
		requireRefundError(t, wallet, f.newRefund(350, "b", 1), CodeRefundExceedsSale)
		customer.applyPayment(&refund.Sale)
		requireRefund(t, wallet, refund, false)
		requireRefund(t, wallet, refund, true)
		f.requireDebit(t, 350)
	})
}

func TestFurtherRefundOfALostSaleIsNotPaid(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB2142", "the lost sale is refunded") {
		return
	}
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet, _ := f.loseRefund(t, f.newRefund(350, "a", 100))
		_, _, err := wallet.Refund(t.Context(), f.newRefund(350, "b", 100))
		require.Error(t, err, "the lost sale is refunded")
	})
}
