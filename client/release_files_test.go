package client

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/payment"
)

// The commands of dce93572 wrote testdata/dce93572 on a devnet. Test wallet 0 paid two ranged sales to test wallet 1, before and after a change
// of the validators, and got 1.00 of each back. It opened a reserve of 20.00, signed fares of 2.00 and 3.00, of which the first is captured,
// and then signed a payment that no shop has submitted.
type releaseFiles struct {
	*fakeNetwork
	directory            string
	customerKey, shopKey *payment.Key
}

type storedReceipt struct {
	Payment payment.Signed
	Receipt payment.Receipt
}

// runWithReleaseFiles starts a minute after the files were written. No gateway answers, so each result comes from a file.
func runWithReleaseFiles(t *testing.T, test func(*testing.T, *releaseFiles)) {
	runInVirtualTime(t, func(t *testing.T, network *fakeNetwork) {
		time.Sleep(time.Until(time.Date(2027, 1, 10, 7, 5, 0, 0, time.UTC)))
		f := &releaseFiles{network, t.TempDir(), payment.NewKey(genesis.DeriveTestWalletSeed(0)), payment.NewKey(genesis.DeriveTestWalletSeed(1))}
		require.NoError(t, os.CopyFS(f.directory, os.DirFS("testdata/dce93572")))
		f.Network = requireValue(LoadNetwork(f.getPath("genesis.json")))
		require.NoError(t, f.RestoreState(requireValue(os.ReadFile(f.getPath("network.state")))))
		test(t, f)
	})
}

func (f *releaseFiles) getPath(name string) string { return filepath.Join(f.directory, name) }

func (f *releaseFiles) readReceipts(t *testing.T) (receipts [2]storedReceipt) {
	for index, name := range []string{"receipt-0.json", "receipt-1.json"} {
		require.NoError(t, json.Unmarshal(requireValue(os.ReadFile(f.getPath(name))), &receipts[index]))
	}
	return receipts
}

func TestReleasedNetworkStateVerifiesReceiptsOfBothConfigurations(t *testing.T) {
	runWithReleaseFiles(t, func(t *testing.T, f *releaseFiles) {
		rewritten := requireValue(LoadNetwork(f.getPath("genesis.json")))
		require.NoError(t, rewritten.RestoreState(f.EncodeState()))
		for _, network := range []*Network{f.Network, rewritten} {
			require.EqualValues(t, 1, network.GetConfigurationNumber())
			for _, stored := range f.readReceipts(t) {
				_, err := network.VerifyReceipt(&stored.Payment.Payment, &stored.Receipt, ExpectAnySale())
				require.NoError(t, err)
			}
		}
	})
}

func TestReleasedWalletOfVersion4KeepsItsSalesAndItsPendingPayment(t *testing.T) {
	runWithReleaseFiles(t, func(t *testing.T, f *releaseFiles) {
		for range 2 {
			wallet := requireValue(OpenWallet(WalletConfig{Client: f.newClient(t, serveBadGateway), Key: f.customerKey, Path: f.getPath("customer.wallet"), KeepSigned: true}))
			pending := wallet.ListPending()
			require.Len(t, pending, 1)
			require.EqualValues(t, 11, pending[0].Amount)
			for _, stored := range f.readReceipts(t) {
				sale := stored.Payment
				signed, result, err := wallet.Send(t.Context(), payment.Request{Payee: sale.Payee, Amount: sale.Amount, Reference: sale.Reference, ExpiresAt: sale.ExpiresAt, LastEpoch: sale.LastEpoch})
				require.NoError(t, err)
				require.True(t, result.IsRepeat)
				require.Equal(t, sale.Signature, signed.Signature)
			}
			require.NoError(t, wallet.Close())
		}
	})
}

func TestReleasedRefundFileKeepsItsRefundsAndTheirSums(t *testing.T) {
	runWithReleaseFiles(t, func(t *testing.T, f *releaseFiles) {
		expectedIDs := []string{"56f7cf22099658f3ca1b959b8ea05519c1272bd35997a52968ee3b47427f5af1", "283a08444b1778a9bdf35cec831f9ed8191828f5232a195caf9614b009d0ecd4"}
		for range 2 {
			wallet := requireValue(OpenWallet(WalletConfig{Client: f.newClient(t, serveBadGateway), Key: f.shopKey, Path: f.getPath("shop.wallet")}))
			for index, stored := range f.readReceipts(t) {
				_, result, err := wallet.Refund(t.Context(), payment.Refund{Sale: stored.Payment, Receipt: &stored.Receipt, ID: "return-1", Amount: 100})
				require.NoError(t, err)
				require.Equal(t, expectedIDs[index], result.PaymentID.String())
				_, _, err = wallet.Refund(t.Context(), payment.Refund{Sale: stored.Payment, Receipt: &stored.Receipt, ID: "return-2", Amount: 251})
				require.ErrorContains(t, err, CodeRefundExceedsSale)
			}
			require.NoError(t, wallet.Close())
		}
	})
}

func TestReleasedReserveFileSignsTheNextNumber(t *testing.T) {
	runWithReleaseFiles(t, func(t *testing.T, f *releaseFiles) {
		file := ReserveFile{Path: f.getPath("customer.reserve"), Key: f.customerKey}
		require.EqualValues(t, 1500, requireValue(file.GetStatus()).Available)
		for round := range byte(2) {
			signed, status, err := file.SignVoucher(payment.Request{Payee: f.shopKey.GetAddress(), Amount: 100, Reference: payment.Reference{1 + round}})
			require.NoError(t, err)
			require.EqualValues(t, 2+round, signed.Voucher.Number)
			require.EqualValues(t, 1400-100*int(round), status.Available)
		}
	})
}

func TestReleasedReaderLogAndJournalKeepTheirFares(t *testing.T) {
	runWithReleaseFiles(t, func(t *testing.T, f *releaseFiles) {
		fares := requireValue(ReadFares(f.getPath("reader.log")))
		require.Len(t, fares, 2)
		captures, err := f.newClient(t, serveBadGateway).CaptureFares(t.Context(), DepotConfig{Key: f.shopKey, JournalPath: f.getPath("depot.journal")}, fares[:1])
		require.NoError(t, err)
		require.Len(t, captures, 1)
		require.Equal(t, CaptureUnknown, captures[0].Status, "no register confirms the journal")
		require.Contains(t, captures[0].Detail, "final capture 393a7366194118aa67a568d410b46e7749b4c65bd9704b8513d7a16d64c27c48")

		captures = requireValue(f.newProvingClient(t, &fares[0]).CaptureFares(t.Context(), DepotConfig{Key: f.shopKey, JournalPath: f.getPath("depot.journal")}, fares[:1]))
		require.Len(t, captures, 1)
		require.Equal(t, CaptureEarlier, captures[0].Status, captures[0].Detail)
		require.Equal(t, "393a7366194118aa67a568d410b46e7749b4c65bd9704b8513d7a16d64c27c48", captures[0].PaymentID.String())
	})
}

// newProvingClient has a gateway that proves the register after the capture of fare, and accepts no payment.
// The keys of those validators are not stored, so the client starts with that checkpoint as verified.
func (f *releaseFiles) newProvingClient(t *testing.T, fare *Fare) *Client {
	voucher := &fare.Voucher.Voucher
	accounts := requireValue(ledger.NewGenesisAccounts([]payment.Address{voucher.ComputeAddress(), voucher.Operator}, []uint64{2000, 1}))
	state := ledger.NewState(requireValue(genesis.Load(f.getPath("genesis.json"))), accounts)
	signed := f.shopKey.SignCapture(f.GetID(), voucher, fare.Amount, fakeEpoch)
	state.Commit(state.Prepare(ledger.Input{TimeMillis: uint64(time.Now().UnixMilli()), Eligible: []*lane.Payment{new(lane.NewPayment(f.GetID(), &signed))}}))
	snapshot := &fakeSnapshot{state: state, header: *state.GetHeader()}
	snapshot.header.Number = f.getFirstHeaderNumber()
	c := f.newClient(t, routeRequests("/proof", snapshot.serveProofs(0), serveBadGateway))
	c.certified.getRoot(snapshot.header.ComputeRoot()).isVerified.Store(true)
	return c
}

// On another devnet, 2,050 payments without a reference have moved sales 1 and 2 to the index. Sale 3 follows them.
func TestReleasedWalletIndexOfVersion4KeepsItsSales(t *testing.T) {
	runWithReleaseFiles(t, func(t *testing.T, f *releaseFiles) {
		time.Sleep(time.Hour)
		f.Network = requireValue(LoadNetwork(f.getPath("indexed/genesis.json")))
		for range 2 {
			wallet := requireValue(OpenWallet(WalletConfig{Client: f.newClient(t, serveBadGateway), Key: f.customerKey, Path: f.getPath("indexed/indexed.wallet")}))
			for reference, sequence := range map[byte]uint64{1: 0, 2: 1, 3: 2052} {
				requireSend(t, wallet, payment.Request{Payee: f.shopKey.GetAddress(), Amount: 350, Reference: payment.Reference{reference}}, "final", sequence)
			}
			require.NoError(t, wallet.rewriteLog())
			require.NoError(t, wallet.Close())
		}
	})
}
