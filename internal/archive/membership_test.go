package archive

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/storage/changefile"
	"voltra.dev/voltra/internal/storage/storagetest"
)

// KB1411: no validator could pass the boundary of a change whose checkpoints were lost.
func TestArchiveSuppliesOnlyTheChangesWhoseBoundaryItHolds(t *testing.T) {
	chain := storagetest.NewChain(t, storagetest.Options{ValidatorCount: 6, WalletCount: 40, PaymentCount: 4}, 2)
	chain.RemoveValidator(t)
	boundary, files, directory := chain.Membership.GetLatest().FirstEpoch-1, vfs.NewMem(), t.TempDir()
	for _, test := range []struct{ lastNumber, expectedConfiguration uint64 }{{1, 0}, {boundary - 1, 0}, {boundary, 1}} {
		following := openArchive(t, chain, files, directory)
		following.archiveThrough(t, test.lastNumber)
		following.close()

		history, savedCount := membership.NewHistory(chain.Genesis), 0
		saveChange := func(*membership.Change) error { savedCount++; return nil }
		restoring := New(Options{Directory: directory, Genesis: chain.Genesis, Membership: history, SaveChange: saveChange, Accounts: chain.Accounts, FS: files})
		require.NoError(t, restoring.Open())
		require.NoError(t, restoring.Close())
		require.Equal(t, test.expectedConfiguration, history.GetLatest().Number, "checkpoint %d", test.lastNumber)
		require.EqualValues(t, test.expectedConfiguration, savedCount)

		stored := membership.NewHistory(chain.Genesis)
		require.NoError(t, changefile.ExtendHistory(stored, directory, saveChange))
		require.Equal(t, test.expectedConfiguration, stored.GetLatest().Number, "the restored network can certify another change with that number")
	}
}

func TestExtractsAndRestoresCrossABoundary(t *testing.T) {
	const imageNumber, lastNumber = 16, 18
	chain := storagetest.NewChain(t, storagetest.Options{ValidatorCount: 6, WalletCount: 40, PaymentCount: 4, ImageInterval: imageNumber}, 2)
	chain.RemoveValidator(t)
	source := &chainSource{chain: chain, firstNumber: imageNumber + 1, storedNumber: lastNumber}
	for chain.State.GetHeader().Number < lastNumber {
		if chain.AppendCheckpoint(t); chain.State.GetHeader().Number == imageNumber {
			source.images = map[uint64]*ledger.State{imageNumber: chain.State.Clone()}
		}
	}
	complete, late := openArchive(t, chain, vfs.NewMem(), t.TempDir()), openArchive(t, chain, vfs.NewMem(), t.TempDir())
	for _, number := range []uint64{imageNumber - 1, lastNumber} { // by a replay across the boundary, and by an image
		complete.archiveThrough(t, number)
		options := chain.GetOptions(storagetest.NewFormattedFiles(t))
		require.NoError(t, complete.RestoreDirectory(t.Context(), options))
		_, recovery := storagetest.OpenStore(t, options)
		chain.RequireRoot(t, recovery.State, number)
		require.Equal(t, chain.Membership.GetLatest(), recovery.State.GetGovernance().Current)
	}

	require.NoError(t, late.CatchUp(t.Context(), source))
	require.NoError(t, late.FillGaps(t.Context(), peerFunc(func(number uint64) ([]byte, bool) {
		extract, isStored := complete.ReadExtract(number)
		if isStored && extract[0] == governedExtractTag {
			extract[20] ^= 1 // in the signature of the operation
		}
		return extract, isStored
	})))
	require.NotEmpty(t, late.GetHealth().Gaps)
	require.NoError(t, late.FillGaps(t.Context(), peerFunc(complete.ReadExtract)))
	require.Empty(t, late.GetHealth().Gaps)
}

// KB1409: the data directory is lost too, so only a peer has the change.
func TestDamagedChangeIsNamedUntilAPeerSuppliesIt(t *testing.T) {
	chain := storagetest.NewChain(t, storagetest.Options{ValidatorCount: 6, WalletCount: 40, PaymentCount: 4}, 2)
	chain.RemoveValidator(t)
	lastNumber, files, directory := chain.State.GetHeader().Number, vfs.NewMem(), t.TempDir()
	written := openArchive(t, chain, files, directory)
	written.archiveThrough(t, lastNumber-1)
	written.close()
	path := filepath.Join(directory, changefile.DirectoryName, "1.change")
	original, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.Truncate(path, 100))

	history, source := membership.NewHistory(chain.Genesis), &chainSource{chain: chain, storedNumber: lastNumber}
	damaged := New(Options{Directory: directory, Genesis: chain.Genesis, Membership: history, Accounts: chain.Accounts, FS: files})
	require.NoError(t, damaged.Open())
	defer func() { require.NoError(t, damaged.Close()) }()
	require.NoError(t, damaged.CatchUp(t.Context(), source))
	require.ErrorContains(t, damaged.RestoreDirectory(t.Context(), chain.GetOptions(storagetest.NewFormattedFiles(t))), path)

	require.NoError(t, history.AppendChange(chain.Membership.GetChange(1), func(*membership.Change) error { return nil }))
	require.NoError(t, damaged.CatchUp(t.Context(), source))
	require.Equal(t, lastNumber, damaged.GetHealth().LastCheckpoint)
	repaired, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, original, repaired)
}

func TestUnwritableChangeStopsTheArchiveBeforeItsBoundary(t *testing.T) {
	chain := storagetest.NewChain(t, storagetest.Options{ValidatorCount: 6, WalletCount: 40, PaymentCount: 4}, 2)
	chain.RemoveValidator(t)
	directory := t.TempDir()
	opened, path := openArchive(t, chain, vfs.NewMem(), directory), filepath.Join(directory, changefile.DirectoryName, "1.change")
	require.NoError(t, os.MkdirAll(filepath.Join(path, "child"), 0o700))
	require.ErrorContains(t, opened.CatchUp(t.Context(), &chainSource{chain: chain, storedNumber: chain.State.GetHeader().Number}), path)
	require.Less(t, opened.GetHealth().LastCheckpoint, chain.Membership.GetLatest().FirstEpoch-1)
}

// KB2308. The validator has a change of another history, whose boundary is before or after the archive's end.
func TestArchiveTakesNoChangeThatItsCheckpointsContradict(t *testing.T) {
	options := storagetest.Options{ValidatorCount: 6, WalletCount: 40, PaymentCount: 4}
	changed, unchanged := storagetest.NewChain(t, options, 2), storagetest.NewChain(t, options, 30)
	later := storagetest.NewChain(t, options, 10)
	changed.RemoveValidator(t)
	later.RemoveValidator(t)
	for _, chain := range []*storagetest.Chain{changed, unchanged} {
		lastNumber, files, directory := chain.State.GetHeader().Number, vfs.NewMem(), t.TempDir()
		written := openArchive(t, chain, files, directory)
		written.archiveThrough(t, lastNumber)
		written.close()

		reopened := New(Options{Directory: directory, Genesis: chain.Genesis, Membership: later.Membership, Accounts: chain.Accounts, FS: files})
		require.NoError(t, reopened.Open())
		require.NoError(t, reopened.CatchUp(t.Context(), &chainSource{chain: chain, storedNumber: lastNumber}))
		require.NoError(t, reopened.Close())
		stored := membership.NewHistory(chain.Genesis)
		require.NoError(t, changefile.ExtendHistory(stored, directory, func(*membership.Change) error { return nil }))
		require.Equal(t, chain.Membership.GetLatest().Hash, stored.GetLatest().Hash, "archive through checkpoint %d", lastNumber)
	}
}
