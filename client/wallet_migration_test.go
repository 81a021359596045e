package client

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/walletlog"
)

// copyVersion2Wallet copies files of the released format. Sales 1 to 20 of amount 1 are final, and 18 of
// them are in the index. Sale 21 is refused, and 22 is signed for a shop.
func copyVersion2Wallet(t *testing.T) string {
	path := getWalletPath(t)
	for _, suffix := range []string{"", walletlog.IndexSuffix} {
		require.NoError(t, os.WriteFile(path+suffix, requireValue(os.ReadFile("testdata/version2.wallet"+suffix)), 0o600))
	}
	return path
}

func TestWalletOpensVersion2(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		path := copyVersion2Wallet(t)
		require.NoError(t, f.openWallet(t, path, serveBadGateway).Close())
		// A crash can separate the migrations of the index and of the log.
		require.NoError(t, os.WriteFile(path, requireValue(os.ReadFile("testdata/version2.wallet")), 0o600))
		for round := range byte(2) {
			wallet := f.openWallet(t, path, serveBadGateway)
			require.Len(t, wallet.ListPending(), 1+int(round))
			for index := range byte(20) {
				requireSend(t, wallet, newRequest(1, 1+index), "final", uint64(index))
			}
			requireSign(t, wallet, newRequest(1, 22), 21)
			requireSign(t, wallet, newRequest(1, 23+round), 22+uint64(round))
			require.NoError(t, wallet.Close())
		}
	})
}

func TestDamagedIndexOfVersion2IsNotMigrated(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		path := copyVersion2Wallet(t)
		index := requireValue(os.ReadFile(path + walletlog.IndexSuffix))
		keyEnd := append([]byte{1, 7}, append(make([]byte, 15), byte(walletlog.StateFinal))...)
		index[bytes.Index(index, keyEnd)+2] ^= 1
		require.NoError(t, os.WriteFile(path+walletlog.IndexSuffix, index, 0o600))
		_, err := OpenWallet(WalletConfig{Client: f.newClient(t, serveBadGateway), Key: payerKey, Path: path})
		require.ErrorContains(t, err, "corrupt")
	})
}

// bbolt falls back to the previous transaction if the meta page of the last one is damaged.
func TestMigratedIndexDoesNotFallBackToAPartialCopy(t *testing.T) {
	for metaPage := range 2 {
		runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
			path := copyVersion2Wallet(t)
			require.NoError(t, f.openWallet(t, path, serveBadGateway).Close())
			index := requireValue(os.ReadFile(path + walletlog.IndexSuffix))
			clear(index[metaPage*os.Getpagesize():][:512])
			require.NoError(t, os.WriteFile(path+walletlog.IndexSuffix, index, 0o600))
			wallet, err := OpenWallet(WalletConfig{Client: f.newClient(t, serveBadGateway), Key: payerKey, Path: path})
			if err != nil {
				require.ErrorContains(t, err, walletlog.IndexSuffix)
				return
			}
			requireSend(t, wallet, newRequest(1, 1), "final", 0)
			require.NoError(t, wallet.Close())
		})
	}
}
