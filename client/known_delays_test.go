package client

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/payment"
)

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
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		signed := f.signPayment(0, 350)
		f.applyPayment(signed)
		validators := slices.Repeat([]http.HandlerFunc{newFakeNetwork(t, f.validatorCount).serveHonestly}, maxQueryGatewayCount)
		_, err := f.newClient(t, append(validators, f.serveHonestly)...).LookUp(t.Context(), signed.ComputeID(f.GetID()))
		require.NoError(t, err)
	})
}

func TestSubmissionReachesAnArchiveBeyondTheSixteenthGateway(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		signed := f.signPayment(0, 350)
		validators := slices.Repeat([]http.HandlerFunc{func(writer http.ResponseWriter, _ *http.Request) {
			writeJSON(writer, http.StatusAccepted, payment.Response{PaymentID: signed.ComputeID(f.GetID()), IsForgotten: true})
		}}, maxQueryGatewayCount)
		_, err := f.newClient(t, append(validators, f.serveHonestly)...).Submit(t.Context(), signed, ExpectAnySale())
		require.NoError(t, err)
	})
}

func TestLookupBesideASilentGatewayFindsALaterOutcome(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		signed := f.signPayment(0, 350)
		time.AfterFunc(time.Second, func() { f.applyPayment(signed) })
		_, err := f.newClient(t, serveNothing, f.serveHonestly, f.serveHonestly).LookUp(t.Context(), signed.ComputeID(f.GetID()))
		require.NoError(t, err)
	})
}
