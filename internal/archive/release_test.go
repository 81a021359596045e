package archive

import (
	"archive/zip"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/statement"
	"voltra.dev/voltra/internal/storage/storagetest"
	"voltra.dev/voltra/payment"
)

// A release wrote the archive, in which wallet 0 pays a new account twice in each of the epochs 3 to 9.
// The expected root is the answer of another validator of that release.
func TestReleasedArchiveServesStatementsAndRestoresADirectory(t *testing.T) {
	directory := t.TempDir()
	compressed, err := zip.OpenReader("testdata/archive-version-2.zip")
	require.NoError(t, err)
	require.NoError(t, errors.Join(os.CopyFS(directory, compressed), compressed.Close()))
	network, err := genesis.Load(filepath.Join(directory, "genesis.json"))
	require.NoError(t, err)
	chain, files := &storagetest.Chain{Genesis: network, Accounts: ledger.NewTestWalletAccounts(16)}, vfs.NewMem()
	archive := openArchive(t, chain, vfs.Default, filepath.Join(directory, "archive"))
	archive.archiveThrough(t, 0)
	require.EqualValues(t, 9, archive.GetHealth().LastCheckpoint)
	summary, err := statement.Export(t.Context(), network, archive, payment.NewKey(genesis.DeriveTestWalletSeed(0)).GetAddress(), newRange(1, 8), io.Discard)
	require.NoError(t, err)
	require.Equal(t, 12, summary.PaymentCount)

	var discarded []statement.Entry
	_, err = archive.DiscardUnproven(func(entries []statement.Entry) error { discarded = entries; return nil })
	require.NoError(t, err)
	require.Len(t, discarded, 2)
	require.NoError(t, archive.RestoreDirectory(t.Context(), chain.GetOptions(files)))
	root := payment.Hash(recoverDirectory(t, chain, files).State.GetHeader().ComputeRoot())
	require.Equal(t, "6eee93d23256be57839417133e61b6436ad0d653fa5b7fbf6edede6663dc26ce", root.String())
}
