package client

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/payment"
)

func (f *fakeNetwork) claimForgotten(writer http.ResponseWriter, request *http.Request) {
	signed, _ := readPayment(request)
	writeJSON(writer, http.StatusAccepted, payment.Response{PaymentID: signed.ComputeID(f.GetID()), IsForgotten: true})
}

func TestDailyFareOfTheOnlyFileNeedsNoConfirmation(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet := f.openWallet(t, getWalletPath(t), f.serveHonestly)
		for day := range byte(3) {
			requirePaid(t, wallet, newRangedRequest(350, 1+day), false)
			f.applyPayment(new(requireSign(t, wallet, newLastingRequest(200, 1+day), 2*uint64(day)+1)))
			time.Sleep(24 * time.Hour)
			wallet = f.reopenWallet(t, wallet, routeRequests("/voids", f.claimForgotten, routeRequests("/outcomes", f.claimForgotten, f.serveHonestly)))
		}
		f.requireDebit(t, 3*550)
	})
}

func TestFalseClaimOfForgottenRequiresNoLaterConfirmation(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet, fare := f.openWallet(t, getWalletPath(t), f.serveHonestly), newLastingRequest(200, 1)
		f.applyPayment(new(requireSign(t, wallet, fare, 0)))
		time.Sleep(10 * time.Second)
		wallet = f.reopenWallet(t, wallet, f.serveQueriesOnly(f.claimForgotten), serveBadGateway, serveBadGateway)
		f.applyPayment(new(requireSign(t, wallet, newRequest(350, 2), 1)))
		wallet = f.reopenWallet(t, wallet, f.serveHonestly)
		requirePaid(t, wallet, fare, true)
		requireSign(t, wallet, newLastingRequest(200, 3), 2)
	})
}

func TestFalseFinalOfATrustedGatewayBlocksNoVerifyingWallet(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet := f.openUsedWallet(t, f.serveQueriesOnly(f.forgeOutcome(payment.StatusFinal)))
		wallet.config.Client.config.TrustGateways = true
		setKeepSigned(wallet, false) // The machine reads TrustGateways once.
		requirePaid(t, wallet, newRequest(350, 1), false)
		time.Sleep(time.Hour)
		_, _, err := f.reopenWallet(t, wallet, f.serveHonestly).Send(t.Context(), newRequest(1, 2))
		requireOutcome(t, err, "final")
	})
}

func checkSaleWithADistantLastEpoch(t *testing.T, excessEpochCount uint64, isConnected bool) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet, distant := f.openUsedWallet(t, f.serveHonestly), newRangedRequest(8000, 1)
		if distant.LastEpoch = fakeEpoch + payment.MaxLifetimeEpochs + excessEpochCount; !isConnected {
			wallet = f.reopenWallet(t, wallet, serveBadGateway)
		}
		abandoned, signError := wallet.Sign(t.Context(), distant)
		// Validators apply no void earlier than payment.MaxLifetimeEpochs before its last epoch.
		requirePaid(t, f.reopenWallet(t, wallet, routeRequests("/voids", serveNothing, f.serveHonestly)), newRequest(1, 2), false)
		if time.Sleep(2 * time.Minute); signError == nil {
			f.applyPayment(&abandoned)
		}
		f.requireDebit(t, 2)
		require.ErrorContains(t, signError, "last_epoch")
	})
}

func TestAbandonedSaleWithADistantLastEpochIsNotCharged(t *testing.T) {
	checkSaleWithADistantLastEpoch(t, 4, true)
	checkSaleWithADistantLastEpoch(t, 60, true)
}

func TestOfflineSaleWithADistantLastEpochIsNotCharged(t *testing.T) {
	if !knownbug.ExpectFailure(t, "KB10", "debit is 8002") {
		checkSaleWithADistantLastEpoch(t, 60, false)
	}
}

// KB10. The gateway serves checkpoints, and fails for accounts and their proofs.
func TestHeaderWithoutAnAccountShowsADistantLastEpoch(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet := f.reopenWallet(t, f.openUsedWallet(t, f.serveHonestly), routeRequests("/v1/accounts/", func(writer http.ResponseWriter, _ *http.Request) {
			writeJSON(writer, http.StatusServiceUnavailable, payment.Problem{Code: "overloaded"})
		}, f.serveHonestly))
		request := newRangedRequest(8000, 1)
		request.LastEpoch = fakeEpoch + payment.MaxLifetimeEpochs + 60
		_, err := wallet.Sign(t.Context(), request)
		require.ErrorContains(t, err, "last_epoch")
		require.Empty(t, wallet.ListPending())
		request.LastEpoch = fakeEpoch + payment.MaxLifetimeEpochs + 4 // The shop can have a later checkpoint.
		requireSign(t, wallet, request, 1)
	})
}

func TestSignWaitsForTheCheckpointOfTheShop(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet, request := f.openUsedWallet(t, serveNothing, f.serveHonestly), newRangedRequest(350, 1)
		request.LastEpoch = fakeEpoch + payment.MaxLifetimeEpochs + 1
		requireValue(f.newClient(t, f.serveHonestly).GetLatestCheckpoint(t.Context()))
		start := time.Now()
		requireSign(t, wallet, request, 1)
		require.Less(t, time.Since(start), 5*time.Second)
	})
}

func TestFalseDeclineOfAnExactPaymentBlocksNoRangedPurchase(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB544", "was declined and has no verified outcome") {
		return
	}
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet := f.openUsedWallet(t, f.serveQueriesOnly(serveDecline), serveBadGateway, serveBadGateway)
		requireSend(t, wallet, newLastingRequest(350, 1), "unknown", 1)
		requirePaid(t, f.reopenWallet(t, wallet, f.serveHonestly), newRangedRequest(1, 2), false)
		f.requireDebit(t, 352)
	})
}

func TestSlightlyDistantLastEpochBlocksNoExactPayment(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB545", "is not cancelled yet") {
		return
	}
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet, distant := f.openUsedWallet(t, serveBadGateway), newRangedRequest(350, 1)
		distant.LastEpoch = fakeEpoch + payment.MaxLifetimeEpochs + 14
		requireSign(t, wallet, distant, 1)
		requirePaid(t, f.reopenWallet(t, wallet, routeRequests("/voids", serveNothing, f.serveHonestly)), newRequest(1, 2), false)
	})
}

func TestPrematurePaymentHidesNoPaymentOfAnotherFile(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet, distant := f.openUsedWallet(t, serveBadGateway), newRangedRequest(50, 9)
		distant.LastEpoch = fakeEpoch + 2*payment.MaxLifetimeEpochs
		requireSign(t, wallet, distant, 1)
		wallet = f.reopenWallet(t, wallet, routeRequests("/voids", serveNothing, f.serveHonestly))
		requireSend(t, wallet, newRequest(1, 8), "final", 1)
		time.Sleep(time.Hour)
		paid := f.signPayment(2, 350)
		f.applyPayment(paid)
		requireSend(t, wallet, paid.GetRequest(), "declined", 0)
		f.requireDebit(t, 352)
	})
}
