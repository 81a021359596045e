package client

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/payment"
)

// KB182
func TestOutdatedFilePaysWhileOneOfTwoGatewaysIsDown(t *testing.T) {
	for _, unavailable := range []http.HandlerFunc{serveBadGateway, serveNothing} {
		runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
			wallet := f.openUsedWallet(t, unavailable, f.serveHonestly)
			requirePaid(t, f.openWallet(t, getWalletPath(t), f.serveHonestly), newRequest(50, 0), false)
			wallet.config.ConfirmUnpaid = func(payment.Request) bool { return true }
			requireSend(t, wallet, newRequest(350, 3), "final", 2)
			f.requireDebit(t, 401)
		})
	}
}

// KB182
func TestForgottenPaymentBlocksNothingWhileOneOfTwoGatewaysIsDown(t *testing.T) {
	for _, isDiscarded := range []bool{false, true} {
		runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
			wallet := f.openWallet(t, getWalletPath(t), f.serveHonestly)
			signed := requireSign(t, wallet, newLastingRequest(350, 1), 0)
			f.applyPayment(&signed)
			time.Sleep(time.Hour)
			wallet = f.reopenWallet(t, wallet, serveBadGateway, f.forgetSpentCoins())
			if isDiscarded {
				require.NoError(t, wallet.Discard(t.Context(), signed.ComputeID(f.GetID())))
			}
			requireSend(t, wallet, newRequest(1, 0), "final", 1)
		})
	}
}

// KB132
func TestNewFilePaysNoOldRequestAgainNewestFirst(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet := f.openWallet(t, getWalletPath(t), f.serveHonestly)
		for index := range byte(3) {
			requireSend(t, wallet, newRequest(1, 1+index), "final", uint64(index))
		}
		time.Sleep(time.Hour)
		wallet = f.openWallet(t, getWalletPath(t), f.serveHonestly)
		for _, index := range []byte{2, 1, 0} {
			wallet = f.reopenWallet(t, wallet, f.serveHonestly, f.serveHonestly)
			_, _, err := wallet.Send(t.Context(), newRequest(1, 1+index))
			requireErrorText(t, err, CodeConfirmationRequired)
		}
		f.requireDebit(t, 3)
	})
}
