package client

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/payment"
)

func TestRequestWithAChosenAmountIsPaidOnceWhateverTheAmount(t *testing.T) {
	for name, newSale := range map[string]func(uint64, byte) payment.Request{"exact": newLastingRequest, "ranged": newRangedRequest} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
				wallet, request := f.openWallet(t, getWalletPath(t), f.serveQueriesOnly(f.dropResponse)), newSale(349, 1)
				request.MinAmount = 350
				_, _, err := wallet.Send(t.Context(), request)
				require.ErrorContains(t, err, "at least 3.50")
				request.Amount = 400
				requireSend(t, wallet, request, "unknown", 0)
				for _, request.Amount = range []uint64{350, 500, 600} {
					wallet = f.reopenWallet(t, wallet, f.serveHonestly)
					require.EqualValues(t, 400, requireSend(t, wallet, request, "final", 0).Amount)
					require.NoError(t, wallet.rewriteLog())
				}
				f.requireDebit(t, 400)
			})
		})
	}
}

// KB9. The request ID covers the amount, so the ledger alone would settle each chosen amount separately.
func TestRequestWithAChosenAmountIsPaidOnceByTwoFiles(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		request := newRangedRequest(400, 1)
		request.MinAmount = 350
		requirePaid(t, f.openWallet(t, getWalletPath(t), f.serveHonestly), request, false)
		request.Amount = 500
		hidingSales := routeRequests("/sales/", func(writer http.ResponseWriter, _ *http.Request) {
			writeJSON(writer, http.StatusOK, payment.SaleResponse{})
		}, f.serveHonestly)
		signed, result, err := f.openWallet(t, getWalletPath(t), hidingSales, serveNothing, delayRequests(100*time.Millisecond, f.serveHonestly)).Send(t.Context(), request)
		require.NoError(t, err)
		require.EqualValues(t, 400, signed.Amount)
		require.True(t, result.IsRepeatVerified)
		require.EqualValues(t, 400, requireValue(f.openWallet(t, getWalletPath(t), f.serveHonestly).Sign(t.Context(), request)).Amount)
		f.requireDebit(t, 400)
	})
}

func TestUnprovenPaymentChangesNoChosenAmount(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		request := newRangedRequest(9000, 1)
		request.MinAmount = 350
		forged := requireValue(f.openWallet(t, getWalletPath(t), f.serveHonestly).Sign(t.Context(), request))
		claim := payment.SalePayment{Payer: forged.Payer, Amount: forged.Amount, ExpiresAt: payment.FormatTime(forged.ExpiresAt), Epoch: fakeEpoch, RangedFields: forged.GetRangedFields()}
		request.Amount = 400
		requirePaid(t, f.openWallet(t, getWalletPath(t), routeRequests("/sales/", func(writer http.ResponseWriter, _ *http.Request) {
			writeJSON(writer, http.StatusOK, payment.SaleResponse{Payments: []payment.SalePayment{claim}})
		}, f.serveHonestly), f.serveHonestly), request, false)
		f.requireDebit(t, 400)
	})
}

func TestReusableRequestIsPaidEachTimeByAnyFile(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		request := newRequest(350, 1)
		request.IsReusable = true
		for range 2 {
			wallet := f.openWallet(t, getWalletPath(t), f.serveHonestly)
			requirePaid(t, wallet, request, false)
			requirePaid(t, f.reopenWallet(t, wallet, f.serveHonestly), request, false)
		}
		wallet := f.openWallet(t, getWalletPath(t), f.serveHonestly)
		for range 2 { // With a last epoch, its expiry identifies a purchase.
			time.Sleep(time.Second)
			request = newRangedRequest(350, 1)
			request.IsReusable = true
			requirePaid(t, wallet, request, false)
			wallet = f.reopenWallet(t, wallet, f.serveHonestly)
			requirePaid(t, wallet, request, true)
		}
		f.requireDebit(t, 6*350)
	})
}

func TestOnlyAnAmountFromTheMinimumOnPaysTheSale(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		request := payment.Request{Payee: shop, MinAmount: 350, Reference: waitedSale.reference}
		short, tipped := getSalePayment(0, 349), getSalePayment(1, 400)
		c := f.newClient(t, f.serveListedSale(f.buildSalePayment(short, fakeEpoch), f.buildSalePayment(tipped, fakeEpoch)))
		received := requireValue(c.WaitForPayments(t.Context(), ExpectRequest(request)))
		require.Len(t, received, 1)
		require.Equal(t, tipped, received[0].Payment)
		_, err := c.Submit(t.Context(), &payment.Signed{Payment: short}, ExpectRequest(request))
		require.ErrorIs(t, err, ErrSaleMismatch)

		request.IsReusable = true
		_, err = c.WaitForPayments(t.Context(), ExpectRequest(request))
		require.ErrorIs(t, err, ErrSaleNotBegun)
		_, err = c.Submit(t.Context(), &payment.Signed{Payment: tipped}, ExpectRequest(request))
		require.ErrorIs(t, err, ErrSaleNotBegun)
	})
}
