package client

import (
	"net/http"
	"testing"
	"time"

	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/payment"
)

func (f *fakeNetwork) claimForgotten(writer http.ResponseWriter, request *http.Request) {
	signed, _ := readPayment(request)
	writeJSON(writer, http.StatusAccepted, payment.Response{PaymentID: signed.ComputeID(f.GetID()), IsForgotten: true})
}

func TestDailyFareOfTheOnlyFileNeedsNoConfirmation(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB540", CodeConfirmationRequired) {
		return
	}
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
	if knownbug.ExpectFailure(t, "KB541", CodeConfirmationRequired) {
		return
	}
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
	if knownbug.ExpectFailure(t, "KB542", "outcome is unknown .*expected final") {
		return
	}
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet := f.openUsedWallet(t, f.serveQueriesOnly(f.forgeOutcome(payment.StatusFinal)))
		wallet.config.Client.config.TrustGateways = true
		requirePaid(t, wallet, newRequest(350, 1), false)
		time.Sleep(time.Hour)
		_, _, err := f.reopenWallet(t, wallet, f.serveHonestly).Send(t.Context(), newRequest(1, 2))
		requireOutcome(t, err, "final")
	})
}

func TestAbandonedSaleWithADistantLastEpochIsNotCharged(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB543", "debit is 8002") {
		return
	}
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		// Validators apply no void earlier than payment.MaxLifetimeEpochs before its last epoch.
		wallet, distant := f.openUsedWallet(t, routeRequests("/voids", serveNothing, f.serveHonestly)), newRangedRequest(8000, 1)
		distant.LastEpoch = fakeEpoch + payment.MaxLifetimeEpochs + 60
		abandoned, signError := wallet.Sign(t.Context(), distant) // A fix can reject the request.
		requirePaid(t, wallet, newRequest(1, 2), false)
		if time.Sleep(2 * time.Minute); signError == nil {
			f.applyPayment(&abandoned)
		}
		f.requireDebit(t, 2)
	})
}
