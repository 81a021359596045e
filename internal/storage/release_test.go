package storage_test

import (
	"archive/tar"
	"compress/gzip"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/keyring"
	"voltra.dev/voltra/internal/keyring/keyringtest"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/receipt"
	"voltra.dev/voltra/internal/replica"
	"voltra.dev/voltra/internal/storage"
	"voltra.dev/voltra/internal/storage/changefile"
	"voltra.dev/voltra/internal/storage/storagetest"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// extractFiles returns a temporary directory with the content of a tar.gz file.
func extractFiles(t *testing.T, path string) string {
	file, err := os.Open(path)
	require.NoError(t, err)
	defer func() { require.NoError(t, file.Close()) }()
	decompressed, err := gzip.NewReader(file)
	require.NoError(t, err)
	for directory, reader := t.TempDir(), tar.NewReader(decompressed); ; {
		header, err := reader.Next()
		if errors.Is(err, io.EOF) {
			return directory
		}
		require.NoError(t, err)
		content, err := io.ReadAll(reader)
		require.NoError(t, err)
		if target := filepath.Join(directory, header.Name); header.Typeflag == tar.TypeDir {
			require.NoError(t, os.MkdirAll(target, 0o700))
		} else {
			require.NoError(t, os.WriteFile(target, content, 0o600))
		}
	}
}

// A release without voids wrote the directory, and was killed just after it had reported a payment final in epoch 9.
// Its image is of checkpoint 4. The expected root is the answer of another validator of that release.
func TestReleasedDirectoryReplaysToTheSameRoot(t *testing.T) {
	directory := extractFiles(t, "../../testdata/data-directory-version-1.tar.gz")
	encoded, err := os.ReadFile(filepath.Join(directory, "genesis.json"))
	require.NoError(t, err)
	network, err := genesis.Decode(encoded)
	require.NoError(t, err)
	// That release wrote the metadata before its first checkpoint. With the time of the extraction, the directory is a copy.
	require.NoError(t, os.Chtimes(filepath.Join(directory, "data", "metadata"), time.Time{}, time.Unix(1, 0)))
	store, recovery := storagetest.OpenStore(t, storage.Options{Directory: filepath.Join(directory, "data"), Genesis: network, Accounts: ledger.NewTestWalletAccounts(16)})
	header := recovery.State.GetHeader()
	require.False(t, recovery.IsStale)
	require.Equal(t, "a6e3af26befbbd10630212697022010a557763e22467d91e93bd82609a6dd662", payment.Hash(header.ComputeRoot()).String())
	_, _, isKnown := store.FindSpend(payment.Coin{Payer: recovery.State.GetKey(2)})
	require.True(t, isKnown)

	var loggedIDs []string
	for _, record := range recovery.Records {
		if record.Kind != wire.RecordBatch {
			continue
		}
		sealed, err := lane.ParseSealed(network.NetworkID, record.Payload)
		require.NoError(t, err)
		batch, err := sealed.Decode(network.NetworkID, recovery.State, header.AccountCount)
		require.NoError(t, err)
		require.True(t, batch.VerifySignatures())
		for _, logged := range batch.Payments {
			loggedIDs = append(loggedIDs, logged.ID.String())
		}
	}
	require.Contains(t, loggedIDs, "915f7fe73bd5b5e91f0c7f061f147bd169f91f92df42bc43ba4c3d65294953d7")
}

// A release whose voids have no witness wrote the directory. Its log holds a cancellation and an unfunded payment's void. It was killed just
// after a cancellation in epoch 6 and a final payment in epoch 7. The expected root is the answer of another validator of that release.
func TestDirectoryOfVersion2KeepsItsVoidsAndIsMigrated(t *testing.T) {
	_, _, state := checkMigration(t, "../../testdata/data-directory-version-2.tar.gz", []uint32{1, 2},
		map[uint32]ledger.Account{0: {Balance: genesis.TestWalletBalance - 500, NextSequence: 2}, 3: {Balance: genesis.TestWalletBalance, NextSequence: 1}})
	require.Equal(t, "49fb2c422abaa6aefd143be446575d5aee90b60cd887d2e3210215ad421e6dac", payment.Hash(state.GetHeader().ComputeRoot()).String())
}

// A release with data directory 3 wrote the directory. Its log holds a shop's cancellation and an unfunded payment's void. It was killed just
// after a payer's cancellation in epoch 11 and a final payment in epoch 12. The expected root is the answer of another validator of that release.
func TestDirectoryOfVersion3KeepsItsVoidsAndIsMigrated(t *testing.T) {
	_, _, state := checkMigration(t, "../../testdata/data-directory-version-3.tar.gz", []uint32{1, 2},
		map[uint32]ledger.Account{0: {Balance: genesis.TestWalletBalance - 500, NextSequence: 2}, 3: {Balance: genesis.TestWalletBalance + 500, NextSequence: 1}})
	require.Equal(t, "8f425215501fe5c63f37f99320c182f9c059b2b5d26b8957c0aeb73e370deed4", payment.Hash(state.GetHeader().ComputeRoot()).String())
}

// A release without ranged payments wrote the directory and the receipt. Its log holds a void that publishes its secret,
// and it was killed just after another one in epoch 11. The expected root is the answer of another validator of that release.
func TestDirectoryOfVersion6KeepsItsSecretVoidsAndReceipts(t *testing.T) {
	network, store, state := checkMigration(t, "../../testdata/data-directory-version-6.tar.gz", []uint32{1},
		map[uint32]ledger.Account{2: {Balance: genesis.TestWalletBalance, NextSequence: 1}})
	require.Equal(t, "7243d48a4c7eaec5ba98edb33d3c84fa3c759d405041ca8b6ce54fb75ae50eba", payment.Hash(state.GetHeader().PreviousRoot).String())
	encoded, err := os.ReadFile("../../testdata/receipt-header-version-1.json")
	require.NoError(t, err)
	var stored struct {
		Payment payment.Signed
		Receipt payment.Receipt
	}
	require.NoError(t, json.Unmarshal(encoded, &stored))
	id, err := stored.Payment.Verify(network.NetworkID)
	require.NoError(t, err)
	_, err = receipt.Verify(network.NetworkID, network.Parameters.Quorum, keyring.New([32]byte{}, network.GetPublicKeys()), id, &stored.Receipt)
	require.NoError(t, err)
	epoch, index, _, _ := store.GetPaymentPath(id)
	require.Equal(t, stored.Receipt.Epoch, epoch)
	require.EqualValues(t, stored.Receipt.LeafIndex, index)
}

// dce93572 wrote the directory. Its checkpoints hold ranged payments, a reserve with a capture, two key records of wallet 2, the removal of a
// seat, and a council's motion during its notice. It was killed just after a ranged payment of wallet 3 in epoch 39.
// The expected root is the answer of another validator of that release.
func TestDirectoryOfVersion7KeepsItsGovernanceAndIsMigrated(t *testing.T) {
	_, _, state := checkMigration(t, "../../testdata/data-directory-version-7.tar.gz", nil, map[uint32]ledger.Account{
		2: {Balance: genesis.TestWalletBalance - 2 - 7, NextSequence: 3}, 3: {Balance: genesis.TestWalletBalance - 500, NextSequence: 1},
	})
	require.Equal(t, "1f785aa55d575a26fef178225763e3a05efed05f4f683bb910610852e5940068", payment.Hash(state.GetHeader().ComputeRoot()).String())
	stored := state.GetGovernance()
	require.Equal(t, wire.Version9, stored.Current.ProtocolVersion)
	require.Len(t, stored.Seats, 5)
	require.Len(t, stored.Motions, 1)
	require.EqualValues(t, 302428, stored.Motions[0].EffectiveAt)
}

// checkMigration opens a released directory. Its checkpoints hold a void of each of voidedPayers, and its write-ahead log leads to expectedAccounts.
func checkMigration(t *testing.T, path string, voidedPayers []uint32, expectedAccounts map[uint32]ledger.Account) (*genesis.Genesis, *storage.Store, *ledger.State) {
	directory := extractFiles(t, path)
	encoded, err := os.ReadFile(filepath.Join(directory, "genesis.json"))
	require.NoError(t, err)
	network, err := genesis.Decode(encoded)
	require.NoError(t, err)
	checksum, err := storage.HashCopy(filepath.Join(directory, "data"))
	require.NoError(t, err)
	_, err = storage.VouchForDirectory(filepath.Join(directory, "data"), storage.VouchRequest{OriginalChecksum: checksum})
	require.NoError(t, err, "the extracted files are a copy")
	history := membership.NewHistory(network)
	require.NoError(t, changefile.ExtendHistory(history, filepath.Join(directory, "data"), func(*membership.Change) error { return nil }))
	store, recovery := storagetest.OpenStore(t, storage.Options{Directory: filepath.Join(directory, "data"), Genesis: network, Membership: history, Accounts: ledger.NewTestWalletAccounts(16)})
	require.False(t, recovery.IsStale)
	for _, voidedPayer := range voidedPayers {
		require.Equal(t, ledger.Account{Balance: genesis.TestWalletBalance, NextSequence: 1}, recovery.State.GetAccount(voidedPayer))
	}

	restored, err := replica.New(time.Unix(1, 0), replica.Config{
		Genesis: network, Membership: history, Keyring: keyringtest.PlainKeyring(0), Ledger: recovery.State, Store: store, Timing: replica.GetDefaultTiming(network.Parameters.SampleSize),
		MaxMessageBytes: 1400, Certificate: recovery.Certificate, Records: recovery.Records,
	})
	require.NoError(t, err)
	for wallet, expected := range expectedAccounts {
		account, _ := restored.GetAccount(recovery.State.GetKey(wallet))
		require.Equal(t, expected, account, "the write-ahead log has a decision about wallet %d", wallet)
	}

	// That release takes a later batch or proposal version for damage, and would truncate the log.
	migrated, err := os.ReadFile(filepath.Join(directory, "data", "metadata"))
	require.NoError(t, err)
	require.Equal(t, "VLTRDIR\x08", string(migrated[:8]))
	return network, store, recovery.State
}
