package client

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/walletlog"
	"voltra.dev/voltra/internal/walletstate"
	"voltra.dev/voltra/payment"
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
			wallet := confirmSubmissions(f.openWallet(t, path, serveBadGateway))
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
		keyEnd := append([]byte{1, 7}, append(make([]byte, 15), byte(walletstate.StateFinal))...)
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

// The commands of the three releases wrote these files on a devnet. Sales 1, 2 and 4 are final, 3 is unfunded, and 5 is signed for a shop.
// In versions 2 and 3, 2,050 payments without a reference have moved sales 1 to 3 to the index.
func TestWalletFilesOfReleasesOpenWhole(t *testing.T) {
	for version, lastSequence := range map[uint64]uint64{1: 3, 2: 2054, 3: 2054} {
		runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
			directory := t.TempDir()
			require.NoError(t, os.CopyFS(directory, os.DirFS("testdata/released")))
			f.Network = requireValue(LoadNetwork(filepath.Join(directory, "genesis.json")))
			gateway := routeRequests("/v1/payments", func(writer http.ResponseWriter, request *http.Request) {
				require.EqualValues(t, 1, version, "a verified record is submitted")
				signed, _ := readPayment(request)
				writeJSON(writer, http.StatusAccepted, payment.Response{PaymentID: signed.ComputeID(f.GetID()), IsForgotten: true})
			}, serveBadGateway)
			config := WalletConfig{
				Client: f.newClient(t, gateway), Key: payment.NewKey(genesis.DeriveTestWalletSeed(version)), Path: filepath.Join(directory, fmt.Sprintf("version%d.wallet", version)),
			}
			newSale := func(amount uint64, reference byte) payment.Request {
				return payment.Request{Payee: payerKey.GetAddress(), Amount: amount, Reference: payment.Reference{reference}}
			}
			for round := range byte(3) {
				wallet := confirmSubmissions(requireValue(OpenWallet(config)))
				require.Len(t, wallet.ListPending(), 1+int(round))
				for reference, sequence := range map[byte]uint64{1: 0, 2: 1, 4: lastSequence - 1} {
					requireSend(t, wallet, newSale(350, reference), "final", sequence)
				}
				requireSign(t, wallet, newSale(350, 5), lastSequence)
				if version > 1 { // KB260: a stale page of such an index can hide the payment that has followed a refusal.
					_, err := wallet.Sign(t.Context(), newSale(9999999900, 3))
					requireErrorText(t, err, CodeConfirmationRequired)
				}
				wallet.rewriteThreshold = 0
				requireSign(t, wallet, newSale(350, 6+round), lastSequence+1+uint64(round))
				require.NoError(t, wallet.Close())
			}
		})
	}
}
