package client

import (
	"errors"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/internal/walletstate"
	"voltra.dev/voltra/payment"
)

// sendConcurrently starts one call of Send each millisecond, and returns their errors.
func sendConcurrently(t *testing.T, wallet *Wallet, requests ...payment.Request) []error {
	sendErrors := make([]error, len(requests))
	var group sync.WaitGroup
	for index, request := range requests {
		group.Go(func() { _, _, sendErrors[index] = wallet.Send(t.Context(), request) })
		time.Sleep(time.Millisecond)
	}
	group.Wait()
	return sendErrors
}

func TestConcurrentExactPaymentsPassNoCoinOfAnotherFile(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet, topUp := f.openWallet(t, getWalletPath(t), f.serveHonestly), newLastingRequest(5000, 1)
		requirePaid(t, wallet, newLastingRequest(1, 2), false)
		other := f.openWallet(t, getWalletPath(t), f.serveHonestly)
		other.config.ConfirmUnpaid = confirmAnyRequest
		requirePaid(t, other, topUp, false)
		requireOutcome(t, sendConcurrently(t, wallet, newLastingRequest(1, 3), topUp)[1], "declined")
	})
}

func TestRestoredFileSignsNoExactPaymentBeforeTheAccountProof(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		gateway := routeRequests("/proof", delayRequests(4*time.Second, f.serveHonestly), f.serveHonestly)
		restored, paid := f.openUsedWallet(t, gateway, serveBadGateway), f.signPayment(1, 5000)
		f.applyPayment(paid)
		var group sync.WaitGroup
		group.Go(func() { _, _, _ = restored.Send(t.Context(), newLastingRequest(1, 2)) })
		for deadline := time.Now().Add(DefaultTimeout); len(restored.ListPending()) == 0 && time.Now().Before(deadline); {
			time.Sleep(time.Millisecond)
		}
		_, _, _ = restored.Send(t.Context(), paid.GetRequest())
		group.Wait()
		f.requireDebit(t, 5001)
	})
}

func TestResumeContinuesTheCancellationOfAnAbandonedSale(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet := f.openWallet(t, getWalletPath(t), f.serveQueriesOnly(serveBadGateway))
		requireSign(t, wallet, newLastingRequest(8000, 1), 0)
		_, _, err := wallet.Send(t.Context(), newRequest(350, 2))
		requireErrorText(t, err, "is not cancelled yet")
		requireValue(f.reopenWallet(t, wallet, f.serveHonestly).Resume(t.Context()))
		f.requireDebit(t, 0)
	})
}

func TestVoidOfTwoSignaturesOfOneRequestCountsOnce(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet, request := f.openUsedWallet(t, serveBadGateway), newRangedRequest(350, 0)
		first, second := requireValue(wallet.Sign(t.Context(), request)), requireValue(wallet.Sign(t.Context(), request))
		wallet = f.reopenWallet(t, wallet, f.serveHonestly)
		requireValue(wallet.Cancel(t.Context(), first.ComputeID(f.GetID()), second.ComputeID(f.GetID())))
		requireSend(t, wallet, newRequest(1, 1), "final", 2)
	})
}

func TestDistantLastEpochBlocksNoExactPayment(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		// Validators keep the void of such a payment pending, also after its expiry.
		gateway := routeRequests("/voids", func(writer http.ResponseWriter, request *http.Request) {
			signed, _ := readPayment(request)
			writeJSON(writer, http.StatusAccepted, payment.Response{PaymentID: signed.ComputeID(f.GetID())})
		}, f.serveHonestly)
		wallet, distant := f.openUsedWallet(t, serveBadGateway), newRangedRequest(350, 1)
		distant.LastEpoch = 99999999
		signed := requireSign(t, wallet, distant, 1)
		time.Sleep(time.Hour)
		wallet = f.reopenWallet(t, wallet, gateway)
		requireSend(t, wallet, newRequest(1, 2), "final", 1)
		wallet, start := f.reopenWallet(t, wallet, routeRequests("/voids", serveNothing, f.serveHonestly)), time.Now()
		requireSend(t, wallet, newRequest(1, 3), "final", 2)
		require.Less(t, time.Since(start), time.Second)
		require.NoError(t, wallet.Discard(t.Context(), signed.ComputeID(f.GetID())))
		distant.ExpiresAt = 4e9
		_, err := wallet.Sign(t.Context(), distant)
		require.ErrorContains(t, err, "too far for a request with last_epoch")
	})
}

func TestVerifyingWalletReportsNoUnprovenRecordAsPaid(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet, request := f.openWallet(t, getWalletPath(t), f.serveQueriesOnly(f.forgeOutcome(payment.StatusFinal))), newLastingRequest(350, 1)
		wallet.config.Client.config.TrustGateways = true
		requirePaid(t, wallet, request, false)
		if _, _, err := f.reopenWallet(t, wallet, f.serveHonestly).Send(t.Context(), request); err == nil {
			f.requireDebit(t, 350)
		}
	})
}

func TestExactPaymentDoesNotWaitBehindADuplicate(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		paid := newRangedRequest(350, 1)
		requirePaid(t, f.openWallet(t, getWalletPath(t), f.serveHonestly), paid, false)
		second := f.openWallet(t, getWalletPath(t), f.serveHonestly)
		requireSend(t, second, newRequest(1, 0), "final", 1)
		requireOutcome(t, sendConcurrently(t, second, paid, newRequest(2, 0))[1], "final")
	})
}

// checkSignOfAPaidRequest lets another file pay a request with the coin that reserveCoin signs, and then signs that request after delay.
func checkSignOfAPaidRequest(t *testing.T, keepsSigned bool, delay time.Duration, reserveCoin func(*testing.T, *Wallet)) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet, paid := f.openUsedWallet(t, serveBadGateway), f.signPayment(1, 350)
		reserveCoin(t, wallet)
		f.applyPayment(paid)
		time.Sleep(delay)
		wallet = f.reopenWallet(t, wallet, f.serveHonestly, f.serveHonestly)
		setKeepSigned(wallet, keepsSigned)
		if signed, err := wallet.Sign(t.Context(), paid.GetRequest()); err == nil {
			f.applyPayment(&signed)
		}
		f.requireDebit(t, 351)
	})
}

func signForShop(t *testing.T, wallet *Wallet) { requireSign(t, wallet, newRequest(1, 2), 1) }

func TestPendingPaymentHidesNoPaymentOfAnotherFile(t *testing.T) {
	for _, delay := range []time.Duration{0, 2 * DefaultLifetime} {
		checkSignOfAPaidRequest(t, false, delay, signForShop)
		checkSignOfAPaidRequest(t, false, delay, func(t *testing.T, wallet *Wallet) { requireSend(t, wallet, newRequest(1, 2), "unknown", 1) })
	}
}

func TestKeptPaymentHidesNoPaymentOfAnotherFile(t *testing.T) {
	checkSignOfAPaidRequest(t, true, 0, signForShop)
}

func TestVerifyingWalletSignsNoPaymentAfterAnUnprovenRefusal(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet, paid := f.openWallet(t, getWalletPath(t), serveBadGateway), f.signPayment(0, 350)
		f.applyPayment(paid)
		require.NoError(t, wallet.log.Append(&walletstate.Write{
			Counters: walletstate.Counters{SpentCount: 1, ExplainedCount: 1}, Record: walletstate.Record{State: walletstate.StateRefused, Signed: *paid, Epoch: fakeEpoch},
		}))
		wallet = f.reopenWallet(t, wallet, f.forgetSpentCoins())
		requireSend(t, wallet, paid.GetRequest(), "declined", 0)
		requirePaid(t, f.reopenWallet(t, wallet, f.serveHonestly), paid.GetRequest(), true)
		f.requireDebit(t, 350)
	})
}

func TestForgottenOutcomeOfATrustedGatewayStaysUnknown(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet, request := f.openWallet(t, getWalletPath(t), f.serveQueriesOnly(f.forgeOutcome(payment.StatusFinal))), newLastingRequest(350, 1)
		wallet.config.Client.config.TrustGateways = true
		setKeepSigned(wallet, false) // The machine reads TrustGateways once.
		requirePaid(t, wallet, request, false)
		require.False(t, requirePaid(t, wallet, request, true).IsRepeatVerified)
		f.spendCoins(1)
		wallet = f.reopenWallet(t, wallet, f.forgetSpentCoins())
		requireSend(t, wallet, request, "unknown", 0)
		_, err := wallet.Sign(t.Context(), request)
		requireOutcome(t, err, "unknown")
		_, isFound, _ := wallet.FindPaid(request)
		require.False(t, isFound)
	})
}

func TestStreamOfRangedPaymentsStarvesNoExactOne(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet := f.openUsedWallet(t, f.serveHonestly)
		var requests []payment.Request
		for index := range byte(100) {
			requests = append(requests, newRangedRequest(1, 1+index))
		}
		requests[20] = newRequest(350, 1)
		require.NoError(t, errors.Join(sendConcurrently(t, wallet, requests...)...))
		require.Less(t, slices.IndexFunc(f.applied, func(signed payment.Signed) bool { return signed.Amount == 350 }), 50)
	})
}

func TestForgottenSaleHidesNoShortSaleOfAnotherFile(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB9", "debit is 700") {
		return
	}
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet := f.openWallet(t, getWalletPath(t), f.serveHonestly)
		requireSign(t, wallet, newRequest(50, 1), 0)
		requirePaid(t, f.openWallet(t, getWalletPath(t), f.serveHonestly), newRequest(350, 2), false)
		time.Sleep(time.Hour)
		if signed, err := f.reopenWallet(t, wallet, f.forgetSpentCoins()).Sign(t.Context(), newRequest(350, 2)); err == nil {
			f.applyPayment(&signed)
		}
		f.requireDebit(t, 350)
	})
}

// The wallet knows only the latest payment of a sale, so it signs the first request again after a renewed one.
func TestVoidOfARenewedRequestCountsOnce(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet, first := f.openUsedWallet(t, routeRequests("/v1/outcomes", serveBadGateway, f.serveHonestly)), newRangedRequest(unfundedAmount, 1)
		renewed := first
		renewed.LastEpoch++
		for _, request := range []payment.Request{first, renewed, first} {
			requireSend(t, wallet, request, "refused", 1)
		}
		// An account proof would correct a count that is too high.
		requireSend(t, f.reopenWallet(t, wallet, routeRequests("/proof", serveBadGateway, f.serveHonestly)), newRequest(1, 2), "final", 3)
	})
}

func TestDailyRepeatOfATopUpIsPaidOnceFor31Days(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet, topUp := f.openWallet(t, getWalletPath(t), f.serveHonestly), newRequest(5000, 1)
		requirePaid(t, wallet, topUp, false)
		for day := range byte(31) {
			time.Sleep(24 * time.Hour)
			gateway := f.forgetSpentCoins()
			wallet = f.reopenWallet(t, wallet, func(writer http.ResponseWriter, request *http.Request) {
				writer.Header().Set("Date", time.Now().UTC().Format(http.TimeFormat))
				gateway(writer, request)
			})
			requirePaid(t, wallet, newRequest(1, 2+day), false)
			wallet.running.Wait()
			require.NotZero(t, wallet.computeRetentionCutoff())
			require.NoError(t, wallet.rewriteLog())
			requirePaid(t, wallet, topUp, true)
		}
		f.requireDebit(t, 5031)
	})
}
