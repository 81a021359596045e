package client

import (
	"testing"
	"time"
)

func TestClaimedSequenceNumberDiscardsNoPayment(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet := f.openWallet(t, getWalletPath(t), f.serveHonestly)
		signed := requireSign(t, wallet, newLastingRequest(350, 1), 0)
		wallet = f.reopenWallet(t, wallet, f.forgeSequence(1), f.forgeSequence(1))
		requireErrorText(t, wallet.Discard(t.Context(), signed.ComputeID(f.GetID())), "can still become final")
	})
}

// KB266
func TestExpiredCoinsHideNoSecondFile(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet, paid := confirmSubmissions(f.openUsedWallet(t, serveBadGateway)), f.signPayment(2, 350)
		for index := range byte(4) {
			requireSign(t, wallet, newRequest(1, 10+index), 1+uint64(index))
		}
		time.Sleep(time.Hour)
		wallet = f.reopenWallet(t, wallet, f.serveHonestly)
		requireSend(t, wallet, newRequest(1, 2), "final", 1)
		f.applyPayment(paid)
		time.Sleep(time.Hour)
		_, _, err := f.reopenWallet(t, wallet, f.serveHonestly).Send(t.Context(), paid.GetRequest())
		requireErrorText(t, err, CodeConfirmationRequired)
	})
}
