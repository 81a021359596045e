package client

import (
	"crypto"
	"crypto/ed25519"
	"errors"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/payment"
)

var errDeviceOffline = errors.New("the device is offline")

// faultyDevice is a crypto.Signer that can fail, or return a signature with a changed bit.
type faultyDevice struct {
	ed25519.PrivateKey
	failure error
	bitMask byte
}

func (d *faultyDevice) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	signature := requireValue(d.PrivateKey.Sign(random, message, options))
	signature[0] ^= d.bitMask
	return signature, d.failure
}

func TestWalletWithAnExternalKeyLosesNothingWhenItFails(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		seed := payerKey.GetSeed()
		device := &faultyDevice{PrivateKey: ed25519.NewKeyFromSeed(seed[:])}
		wallet := requireValue(OpenWallet(WalletConfig{Client: f.newClient(t, f.serveHonestly), Key: requireValue(payment.NewExternalKey(device)), Path: getWalletPath(t)}))
		defer func() { require.NoError(t, wallet.Close()) }()
		device.bitMask = 1
		_, _, err := wallet.Send(t.Context(), newRequest(350, 1))
		require.ErrorContains(t, err, "no payment was signed: the signer has returned an invalid signature")
		device.bitMask, device.failure = 0, errDeviceOffline
		_, err = wallet.Sign(t.Context(), newRequest(350, 1))
		require.ErrorIs(t, err, errDeviceOffline)
		require.Empty(t, wallet.ListPending())

		device.failure = nil
		abandoned := requireSign(t, wallet, newRequest(8000, 2), 0)
		device.failure = errDeviceOffline
		require.ErrorIs(t, requireValue(wallet.Cancel(t.Context(), abandoned.ComputeID(f.GetID())))[0].Err, errDeviceOffline)
		device.failure = nil
		requireSend(t, wallet, newRequest(350, 1), "final", 1)
		requireSubmit(t, wallet.config.Client, abandoned, "refused")
		f.requireDebit(t, 350)
	})
}
