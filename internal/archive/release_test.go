package archive

import (
	"archive/zip"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/statement"
	"voltra.dev/voltra/internal/storage/storagetest"
	"voltra.dev/voltra/internal/trust"
	"voltra.dev/voltra/payment"
)

func extractFiles(t *testing.T, zipPath string) (directory string) {
	directory = t.TempDir()
	compressed, err := zip.OpenReader(zipPath)
	require.NoError(t, err)
	require.NoError(t, errors.Join(os.CopyFS(directory, compressed), compressed.Close()))
	return directory
}

// releasedSource is a validator that has certified the snapshots of an archive, and stores no later checkpoint.
type releasedSource struct {
	chainSource
	archive *Archive
}

func (s *releasedSource) GetLatestCertifiedNumber() (uint64, bool) {
	return s.archive.view.Load().spans[0].last - 1, true
}

func (s *releasedSource) GetCertifiedHeader(number uint64) (*ledger.Header, []byte, bool) {
	manifest, descriptor, err := s.archive.readCertifiedManifest(number)
	if err != nil {
		return nil, nil, false
	}
	return manifest.GetHeader(), descriptor.NextCertificate, true
}

// followReleasedHistory requires that the comparison with its validator confirms the archive.
func (a *testArchive) followReleasedHistory(t *testing.T) {
	certifiedNumber := a.view.Load().spans[0].last - 1
	require.False(t, a.confirmations.isConfirmed(certifiedNumber))
	require.NoError(t, a.CatchUp(t.Context(), &releasedSource{chainSource{chain: a.chain}, a.Archive}))
	require.True(t, a.confirmations.isConfirmed(certifiedNumber))
}

// The first release wrote the archive, from five checkpoints of 20 payments between the accounts of newVersion1Chain.
func TestArchiveOfTheFirstReleaseIsMigratedInTheBackground(t *testing.T) {
	directory := extractFiles(t, "testdata/archive-version-1.zip")
	network, err := genesis.Load(filepath.Join(directory, "genesis.json"))
	require.NoError(t, err)
	chain := newVersion1Chain(t, 0)
	chain.Genesis = network
	archive := openArchive(t, chain, vfs.Default, filepath.Join(directory, "archive"))
	require.Positive(t, archive.countRows(t, legacyTablePayments))
	go func() { _ = archive.Repair(t.Context(), peerFunc((&chainSource{}).ReadCheckpoint)) }() // An error fails the queries below.
	archive.archiveThrough(t, 0)
	archive.followReleasedHistory(t)
	require.Eventually(t, func() bool { return archive.countRows(t, legacyTablePayments) == 0 }, time.Minute, 10*time.Millisecond)
	var debitCount uint64
	for index := range chain.Accounts.CountAccounts() {
		summary, err := statement.Export(t.Context(), trust.NewChain(network), archive, chain.State.GetKey(index), newRange(1, 4), io.Discard)
		require.NoError(t, err)
		debitCount += summary.Closing.NextSequence
	}
	require.EqualValues(t, 4*20, debitCount)
}

// A release wrote the archive, in which wallet 0 pays a new account twice in each of the epochs 3 to 9.
// The expected root is the answer of another validator of that release.
func TestReleasedArchiveServesStatementsAndRestoresADirectory(t *testing.T) {
	directory := extractFiles(t, "testdata/archive-version-2.zip")
	network, err := genesis.Load(filepath.Join(directory, "genesis.json"))
	require.NoError(t, err)
	chain, files := &storagetest.Chain{Genesis: network, Accounts: ledger.NewTestWalletAccounts(16)}, vfs.NewMem()
	archive := openArchive(t, chain, vfs.Default, filepath.Join(directory, "archive"))
	archive.archiveThrough(t, 0)
	archive.followReleasedHistory(t)
	require.EqualValues(t, 9, archive.GetHealth().LastCheckpoint)
	exportStatement := func() string {
		var output strings.Builder
		summary, err := statement.Export(t.Context(), trust.NewChain(network), archive, payment.NewKey(genesis.DeriveTestWalletSeed(0)).GetAddress(), newRange(1, 8), &output)
		require.NoError(t, err)
		require.Equal(t, 12, summary.PaymentCount)
		return output.String()
	}
	beforeMigration := exportStatement()
	archive.migrateAll(t)
	require.Equal(t, beforeMigration, exportStatement())

	var discarded []statement.Entry
	_, err = archive.DiscardUnproven(func(entries []statement.Entry) error { discarded = entries; return nil })
	require.NoError(t, err)
	require.Len(t, discarded, 2)
	require.NoError(t, archive.RestoreDirectory(t.Context(), chain.GetOptions(files)))
	root := payment.Hash(recoverDirectory(t, chain, files).State.GetHeader().ComputeRoot())
	require.Equal(t, "6eee93d23256be57839417133e61b6436ad0d653fa5b7fbf6edede6663dc26ce", root.String())
}

// dce93572 wrote the archive and testdata/data-directory-version-7.tar.gz, whose test in internal/storage describes the checkpoints.
// The expected root is the answer of another validator of that release.
func TestArchiveOfVersion3ServesStatementsAndRestoresAcrossAChange(t *testing.T) {
	directory := extractFiles(t, "testdata/archive-version-3.zip")
	network, err := genesis.Load(filepath.Join(directory, "genesis.json"))
	require.NoError(t, err)
	chain, files := &storagetest.Chain{Genesis: network, Membership: membership.NewHistory(network), Accounts: ledger.NewTestWalletAccounts(16)}, vfs.NewMem()
	archive := openArchive(t, chain, vfs.Default, filepath.Join(directory, "archive"))
	archive.archiveThrough(t, 0)
	archive.followReleasedHistory(t)
	lastNumber := archive.GetHealth().LastCheckpoint
	require.EqualValues(t, 37, lastNumber)
	require.EqualValues(t, 1, chain.Membership.GetLatest().Number)

	verifier, _, err := trust.NewChain(network).ApplyUpdate(new(trust.Publisher).BuildUpdate(chain.Membership, 0))
	require.NoError(t, err)
	// The customer has two sales, their refunds and a deposit. The shop also has a capture, and a payment from the replaced key of wallet 2.
	for wallet, expectedBalance := range []uint64{genesis.TestWalletBalance - 500 - 2000, genesis.TestWalletBalance + 500 + 200 + 7, genesis.TestWalletBalance - 2 - 7} {
		address := payment.NewKey(genesis.DeriveTestWalletSeed(uint64(wallet))).GetAddress()
		summary, err := statement.Export(t.Context(), verifier, archive, address, newRange(1, lastNumber-1), io.Discard)
		require.NoError(t, err)
		require.Equal(t, expectedBalance, summary.Closing.Balance)
	}

	require.NoError(t, archive.RestoreDirectory(t.Context(), chain.GetOptions(files)))
	root := payment.Hash(recoverDirectory(t, chain, files).State.GetHeader().ComputeRoot())
	require.Equal(t, "1f785aa55d575a26fef178225763e3a05efed05f4f683bb910610852e5940068", root.String())
}
