package client

import (
	"bytes"
	"io"
	"maps"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/internal/statement"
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

// KB2142.
func TestFurtherRefundOfALostSaleIsNotPaid(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet, customer := f.loseRefund(t, f.newRefund(350, "a", 100))
		further := f.newRefund(350, "b", 100)
		requireRefundError(t, wallet, further, CodeSaleUnverified)
		further.Receipt = nil
		requireRefundError(t, wallet, further, CodeSaleUnverified)
		f.requireDebit(t, 0)
		customer.applyPayment(&further.Sale)
		requireRefund(t, wallet, further, false)
	})
}

// KB2142.
func TestReceiptOfALostSalePaysNoRefund(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		refund, restored := f.newRefund(350, "a", 100), newFakeNetworkOf(f.members)
		withoutSale := routeRequests("/v1/outcomes", restored.serveHonestly, f.serveHonestly)
		for name, gateways := range map[string][]http.HandlerFunc{
			"no outcome":                {withoutSale},
			"false claim of forgotten":  {f.serveHonestly, withoutSale},
			"no answer":                 {routeRequests("/v1/outcomes", serveNothing, f.serveHonestly)},
			"forgotten, another header": {routeRequests("/v1/checkpoints/", restored.serveHonestly, f.serveHonestly)},
		} {
			_, _, err := f.openWallet(t, getWalletPath(t), gateways...).Refund(t.Context(), refund)
			require.ErrorContains(t, err, CodeSaleUnverified, name)
		}
		f.requireDebit(t, 0)
	})
}

// KB2142.
func TestUnknownRefundOfALostSaleIsNotSignedAgain(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		refund, restored := f.newRefund(350, "a", 100), newFakeNetworkOf(f.members)
		wallet := f.openWallet(t, getWalletPath(t), f.serveQueriesOnly(serveBadGateway))
		requireRefundError(t, wallet, refund, "is unknown")
		time.Sleep(time.Hour)
		_, _, err := f.reopenWallet(t, wallet, routeRequests("/v1/outcomes", restored.serveHonestly, f.serveHonestly)).Refund(t.Context(), refund)
		require.ErrorAs(t, err, new(*OutcomeUnknownError))
		f.requireDebit(t, 0)
	})
}

// openWalletBeforeFault returns a wallet whose client has refunded another sale before the gateways change to these handlers.
func (f *fakeNetwork) openWalletBeforeFault(t *testing.T, handlers ...http.HandlerFunc) *Wallet {
	wallet := f.openWallet(t, getWalletPath(t), slices.Repeat([]http.HandlerFunc{f.serveHonestly}, len(handlers))...)
	requireRefund(t, wallet, f.newRefund(1, "earlier", 1), false)
	time.Sleep(time.Minute) // Its requests end.
	synctest.Wait()
	maps.Copy(wallet.config.Client.config.HTTPClient.Transport.(handlerTransport), f.newClient(t, handlers...).config.HTTPClient.Transport.(handlerTransport))
	return wallet
}

func TestOneFaultyGatewayDeclinesNoRefundOfAnOldSale(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB2382", "remove it from the list: gateway") {
		return
	}
	for _, isSilent := range []bool{false, true} {
		runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
			faulty := routeRequests("/v1/outcomes", newFakeNetworkOf(f.members).serveHonestly, f.serveHonestly)
			if isSilent {
				faulty = serveNothing
			}
			requireRefund(t, f.openWallet(t, getWalletPath(t), faulty, f.serveHonestly, f.serveHonestly), f.newRefund(350, "a", 100), false)
		})
	}
}

// KB2382. The client knows that the silent gateway has no archive.
func TestFalseOutcomeOrSilentKnownValidatorDeclinesNoRefundOfAnOldSale(t *testing.T) {
	for _, isSilent := range []bool{false, true} {
		runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
			faulty := routeRequests("/v1/outcomes", newFakeNetworkOf(f.members).serveHonestly, f.serveHonestly)
			wallet := f.openWallet(t, getWalletPath(t), faulty, f.serveHonestly, f.serveHonestly)
			if isSilent {
				wallet = f.openWalletBeforeFault(t, serveNothing, f.serveHonestly, f.serveHonestly)
			}
			requireRefund(t, wallet, f.newRefund(350, "a", 100), false)
		})
	}
}

// The ledger lacks the sale, and no gateway is an archive or has its outcome or its checkpoint any more.
func TestLostSaleBeyondTheRetentionIsNotRefunded(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB2142", "the lost sale is refunded") {
		return
	}
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		refund := f.newRefund(350, "a", 100)
		require.False(t, f.isApplied(refund.Sale.ComputeID(f.GetID())))
		_, _, err := f.openWallet(t, getWalletPath(t), f.serveHonestly).Refund(t.Context(), refund)
		require.Error(t, err, "the lost sale is refunded")
	})
}

// KB2267. Without a receipt, only the slow archive can prove the sale.
func TestRefundWithoutAReceiptWaitsForASlowArchive(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		refund, archive := f.newRefund(350, "a", 100), newFakeNetworkOf(f.members)
		refund.Receipt = nil
		archive.applyPayment(&refund.Sale)
		slowArchive := routeRequests("/v1/outcomes", delayRequests(2200*time.Millisecond, archive.serveHonestly), f.serveHonestly)
		requireRefund(t, f.openWallet(t, getWalletPath(t), f.serveHonestly, slowArchive), refund, false)
	})
}

// KB2267. The header and its certificate take two answers.
func TestSlowArchiveRefutesTheReceiptOfALostSale(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		slowArchive := routeRequests("/v1/checkpoints/", delayRequests(2100*time.Millisecond, newFakeNetworkOf(f.members).serveHonestly), f.serveHonestly)
		requireRefundError(t, f.openWallet(t, getWalletPath(t), f.serveHonestly, slowArchive), f.newRefund(350, "a", 100), "has replaced checkpoint")
	})
}

// measureOldRefunds returns the duration of two refunds of a forgotten sale, the second without its receipt.
func (f *fakeNetwork) measureOldRefunds(t *testing.T, thirdGateway http.HandlerFunc) time.Duration {
	return f.measureRefundsOfWallet(t, f.openWallet(t, getWalletPath(t), f.serveHonestly, f.serveHonestly, thirdGateway))
}

func (f *fakeNetwork) measureRefundsOfWallet(t *testing.T, wallet *Wallet) time.Duration {
	startTime := time.Now()
	requireRefund(t, wallet, f.newRefund(350, "a", 100), false)
	further := f.newRefund(350, "b", 100)
	further.Receipt = nil
	requireRefund(t, wallet, further, false)
	return time.Since(startTime)
}

// KB2381.
func TestStoppedGatewayDelaysNoRefundOfAnOldSale(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB2381", "remove it from the list: gateway") {
		return
	}
	for _, stopped := range []http.HandlerFunc{nil, serveBadGateway} {
		runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
			require.Less(t, f.measureOldRefunds(t, stopped), time.Second)
		})
	}
}

// KB2381. The client knows that the stopped gateway has no archive.
func TestStoppedKnownValidatorDelaysNoRefundOfAnOldSale(t *testing.T) {
	for _, stopped := range []http.HandlerFunc{nil, serveBadGateway} {
		runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
			require.Less(t, f.measureRefundsOfWallet(t, f.openWalletBeforeFault(t, f.serveHonestly, f.serveHonestly, stopped)), time.Second)
		})
	}
}

// KB2381.
func TestSlowArchiveBesideAStoppedGatewayRefutesALostSale(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		slowArchive := routeRequests("/v1/checkpoints/", delayRequests(1200*time.Millisecond, newFakeNetworkOf(f.members).serveHonestly), f.serveHonestly)
		requireRefundError(t, f.openWallet(t, getWalletPath(t), nil, f.serveHonestly, f.serveHonestly, slowArchive), f.newRefund(350, "a", 100), "has replaced checkpoint")
	})
}

func TestSilentGatewayDelaysNoRefundOfAnOldSale(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB2382", "remove it from the list: gateway") {
		return
	}
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		require.Less(t, f.measureOldRefunds(t, serveNothing), 2*time.Second, "the refunds have waited for the silent gateway")
	})
}

// KB2382. The client knows that the silent gateway has no archive.
func TestSilentKnownValidatorDelaysNoRefundOfAnOldSale(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB2382", "the refunds have waited for the silent gateway") {
		return
	}
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		require.Less(t, f.measureRefundsOfWallet(t, f.openWalletBeforeFault(t, f.serveHonestly, f.serveHonestly, serveNothing)), 2*time.Second, "the refunds have waited for the silent gateway")
	})
}

// KB2142. The third gateway can be an archive whose chain lacks the sale.
func TestOldSaleIsNotRefundedWhileAPossibleArchiveProvesNothing(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		serveArchiveStatus := func(status int, body any) http.HandlerFunc {
			return routeRequests("/v1/archive", func(writer http.ResponseWriter, _ *http.Request) { writeJSON(writer, status, body) }, f.serveHonestly)
		}
		wallet, further := f.openWallet(t, getWalletPath(t), f.serveHonestly), f.newRefund(350, "b", 100)
		requireRefund(t, wallet, f.newRefund(350, "a", 100), false)
		for name, archive := range map[string]http.HandlerFunc{
			"stopped": nil, "behind a proxy": serveBadGateway, "silent": serveNothing,
			"loading":  serveArchiveStatus(http.StatusServiceUnavailable, payment.Problem{Code: "archive_unavailable"}),
			"with gap": serveArchiveStatus(http.StatusOK, statement.Coverage{}),
		} {
			wallet = f.reopenWallet(t, wallet, f.serveHonestly, f.serveHonestly, archive)
			for _, further.Receipt = range []*payment.Receipt{f.newRefund(350, "b", 100).Receipt, nil} {
				_, _, err := wallet.Refund(t.Context(), further)
				require.ErrorContains(t, err, CodeSaleUnverified, name)
				require.ErrorContains(t, err, "remove it from the list: gateway "+wallet.config.Client.config.Gateways[2], name)
			}
		}
		f.requireDebit(t, 100)
		requireRefund(t, f.reopenWallet(t, wallet, f.serveHonestly, f.serveHonestly), further, false)
	})
}

// KB2142.
func TestProvenCheckpointOfAReceiptAllowsARefundBesideAStoppedGateway(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		refund := f.newRefund(350, "a", 100)
		archive := routeRequests("/v1/checkpoints/", func(writer http.ResponseWriter, _ *http.Request) {
			writeJSON(writer, http.StatusOK, payment.CheckpointProof{Header: refund.Receipt.Header, Certificate: refund.Receipt.Certificate})
		}, f.serveHonestly)
		requireRefund(t, f.openWallet(t, getWalletPath(t), f.serveHonestly, nil, archive), refund, false)
	})
}

// KB2382. A validator can hold the header of a checkpoint for longer than its outcomes.
func TestSlowGatewayWithoutAnArchiveRefutesALostSale(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		slow := routeRequests("/v1/checkpoints/", delayRequests(1200*time.Millisecond, newFakeNetworkOf(f.members).serveHonestly), f.serveHonestly)
		requireRefundError(t, f.openWalletBeforeFault(t, f.serveHonestly, f.serveHonestly, slow), f.newRefund(350, "a", 100), "has replaced checkpoint")
	})
}
