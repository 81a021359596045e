package client

import (
	"net/http"
	"sync"
	"testing"
	"time"

	"voltra.dev/voltra/internal/knownbug"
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
	if knownbug.ExpectFailure(t, "KB440", "outcome is final .*expected declined") {
		return
	}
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
	if knownbug.ExpectFailure(t, "KB440", "debit is 10001") {
		return
	}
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
	if knownbug.ExpectFailure(t, "KB441", "debit is 8000") {
		return
	}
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
	if knownbug.ExpectFailure(t, "KB442", "outcome is unknown .*expected final") {
		return
	}
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet, request := f.openUsedWallet(t, serveBadGateway), newRangedRequest(350, 0)
		first, second := requireValue(wallet.Sign(t.Context(), request)), requireValue(wallet.Sign(t.Context(), request))
		wallet = f.reopenWallet(t, wallet, f.serveHonestly)
		requireValue(wallet.Cancel(t.Context(), first.ComputeID(f.GetID()), second.ComputeID(f.GetID())))
		requireSend(t, wallet, newRequest(1, 1), "final", 2)
	})
}

func TestDistantLastEpochBlocksNoExactPayment(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB443", "is not cancelled yet") {
		return
	}
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		// Validators keep the void of such a payment pending, also after its expiry.
		wallet := f.openUsedWallet(t, routeRequests("/voids", func(writer http.ResponseWriter, request *http.Request) {
			signed, _ := readPayment(request)
			writeJSON(writer, http.StatusAccepted, payment.Response{PaymentID: signed.ComputeID(f.GetID())})
		}, f.serveHonestly))
		distant := newRangedRequest(350, 1)
		distant.LastEpoch = 99999999
		_, _ = wallet.Sign(t.Context(), distant) // A fix can reject the request.
		time.Sleep(time.Hour)
		requireSend(t, wallet, newRequest(1, 2), "final", 1)
	})
}

func TestVerifyingWalletReportsNoUnprovenRecordAsPaid(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB444", "debit is 0, expected 350") {
		return
	}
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
	if knownbug.ExpectFailure(t, "KB445", "outcome is unknown .*expected final") {
		return
	}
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
	if knownbug.ExpectFailure(t, "KB446", "debit is 701") {
		return
	}
	checkSignOfAPaidRequest(t, true, 0, signForShop)
}
