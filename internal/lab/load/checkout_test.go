package load

import (
	"net/http"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/internal/lab/geography"
	"voltra.dev/voltra/payment"
)

// The payer of a checkout only submits. If a newly opened wallet gains another request, the checkout must gain it too.
func TestNewlyOpenedWalletOnlySubmits(t *testing.T) {
	g, network := newMockGenesis(t, mockValidatorCount)
	gateway := newMockGateway(g, 0)
	var isReopened atomic.Bool // The first payment in the life of a file also checks that the account exists.
	url := startServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/v1/payments" && isReopened.Load() {
			t.Errorf("the wallet requests %s, expected only /v1/payments", request.URL.Path)
		}
		gateway.ServeHTTP(writer, request)
	}))
	link := newTerminalLink(geography.NewNone())
	defer link.close()
	device, err := newTerminal(network, []string{url}, link, false)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "wallet")
	for amount := uint64(1); amount <= 2; amount++ {
		wallet, err := client.OpenWallet(client.WalletConfig{Client: device.Client, Key: payment.NewKey([32]byte{1}), Path: path})
		require.NoError(t, err)
		signed, _, err := wallet.Send(t.Context(), payment.Request{
			Payee: payment.NewKey([32]byte{2}).GetAddress(), Amount: amount, Reference: payment.Reference{1}, ExpiresAt: uint64(time.Now().Add(time.Minute).Unix()), LastEpoch: 100,
		})
		require.NoError(t, err)
		require.True(t, signed.IsRanged())
		require.NoError(t, wallet.Close())
		isReopened.Store(true)
	}
}
