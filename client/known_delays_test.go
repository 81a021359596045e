package client

import (
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/knownbug"
)

func TestWithheldProofDelaysNoWaitOfANewClient(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB198", `is not less than "2s"`) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		f := newSaleFixture(t, 0, 0)
		c := f.newClient(t, f.serveSale(1, 350), f.serveSale(1, 350), func(writer http.ResponseWriter, request *http.Request) {
			if f.serveSale(2, 1)(writer, request); request.URL.Query().Has("attestors") {
				serveNothing(writer, request)
			}
		})
		requireValue(c.WaitForPayments(t.Context(), waitedSale))
		require.Less(t, time.Since(f.finalTimes[0]), 2*time.Second)
	})
}

// KB209
func TestExpiredPaymentBlocksNoSendOfADeviceWhoseClockIsBehind(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet := f.openWallet(t, getWalletPath(t), func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set("Date", time.Now().Add(time.Hour).UTC().Format(http.TimeFormat))
			f.serveHonestly(writer, request)
		})
		setKeepSigned(wallet, true)
		requireSign(t, wallet, newRequest(1, 1), 0)
		f.clockOffset = time.Hour
		requireSend(t, wallet, newLastingRequest(1, 2), "final", 0)
	})
}

func TestLookupReachesAnArchiveBeyondTheSixteenthGateway(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB283", "payment_not_found") {
		return
	}
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		signed := f.signPayment(0, 350)
		f.applyPayment(signed)
		validators := slices.Repeat([]http.HandlerFunc{newFakeNetwork(t, f.validatorCount).serveHonestly}, maxQueryGatewayCount)
		_, err := f.newClient(t, append(validators, f.serveHonestly)...).LookUp(t.Context(), signed.ComputeID(f.GetID()))
		require.NoError(t, err)
	})
}

func TestLookupBesideASilentGatewayFindsALaterOutcome(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB284", "payment_not_found") {
		return
	}
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		signed := f.signPayment(0, 350)
		time.AfterFunc(time.Second, func() { f.applyPayment(signed) })
		_, err := f.newClient(t, serveNothing, f.serveHonestly, f.serveHonestly).LookUp(t.Context(), signed.ComputeID(f.GetID()))
		require.NoError(t, err)
	})
}

func TestWaitOmitsNoPaymentWhoseProofTakesOver5Seconds(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB285", "payments in a result without an error") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		f, proofTime := newSaleFixture(t, 0, 0), time.Now().Add(6*time.Second)
		c := f.newClient(t, f.serveSale(1, 350), func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Query().Has("attestors") {
				sleepFor(request.Context(), time.Until(proofTime))
			}
			f.serveSale(2, 350)(writer, request)
		})
		require.Len(t, requireValue(c.WaitForPayments(t.Context(), waitedSale)), 2, "payments in a result without an error")
	})
}
