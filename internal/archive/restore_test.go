package archive

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/statement"
	"voltra.dev/voltra/internal/storage"
	"voltra.dev/voltra/internal/storage/storagetest"
)

// recoverDirectory opens and closes the data directory on files.
func recoverDirectory(t *testing.T, chain *storagetest.Chain, files vfs.FS) *storage.Recovery {
	t.Helper()
	store, recovery := storagetest.OpenStore(t, chain.GetOptions(files))
	require.NoError(t, store.Close())
	return recovery
}

// createDirectory returns an intact data directory at checkpoint number.
func createDirectory(t *testing.T, chain *storagetest.Chain, number uint64) vfs.FS {
	t.Helper()
	files := storagetest.NewFormattedFiles(t)
	store, recovery := storagetest.OpenStore(t, chain.GetOptions(files))
	for range number {
		require.NoError(t, chain.StoreNext(t, store, recovery.State))
	}
	require.NoError(t, store.Close())
	return files
}

func (a *testArchive) countRows(t *testing.T, table byte) (rowCount int) {
	require.NoError(t, a.scanRows([]byte{table}, []byte{table + 1}, func(_, _ []byte) (bool, error) { rowCount++; return true, nil }))
	return rowCount
}

// KB192
func TestRestoreReachesTheLastArchivedCheckpoint(t *testing.T) {
	chain := newSmallChain(t, 10)
	archive := openArchive(t, chain, vfs.NewMem(), "/archive")
	for last := uint64(1); last <= 10; last++ {
		archive.archiveThrough(t, last)
		base := (last - 1) / smallImageInterval * smallImageInterval
		require.EqualValues(t, last-base, archive.countRows(t, tableReplay), "bundles at checkpoint %d", last)
		if base > 0 {
			manifest, _, err := archive.readCertifiedManifest(base)
			require.NoError(t, err)
			require.Positive(t, manifest.GetHeader().SettledCount)
			require.Equal(t, manifest.CountChunks()-manifest.CountTreeChunks(), archive.countRows(t, tableExtraChunks), "extra chunks at checkpoint %d", last)
		}
		for _, files := range []vfs.FS{vfs.NewMem(), createDirectory(t, chain, last/2), createDirectory(t, chain, last-1)} {
			require.NoError(t, archive.RestoreDirectory(t.Context(), chain.GetOptions(files)))
			store, recovery := storagetest.OpenStore(t, chain.GetOptions(files))
			chain.RequireRoot(t, recovery.State, last)
			require.Equal(t, chain.Checkpoints[last].Certificate, recovery.Certificate)
			require.True(t, recovery.IsStale, "a restored directory can lack votes")
			for number := base + 1; number <= last; number++ {
				bundle, _ := store.ReadCheckpoint(number)
				require.Equal(t, chain.Checkpoints[number].Bundle, bundle)
			}
		}
	}
}

func TestRestoreLeavesACurrentDirectoryIntact(t *testing.T) {
	chain := newSmallChain(t, 6)
	archive, files := openArchive(t, chain, vfs.NewMem(), "/archive"), createDirectory(t, chain, 6)
	archive.archiveThrough(t, 6)
	require.NoError(t, archive.RestoreDirectory(t.Context(), chain.GetOptions(files)))
	require.False(t, recoverDirectory(t, chain, files).IsStale)
}

func TestRestoreAfterAGap(t *testing.T) {
	source := newPrunedSource(t)
	archive := openArchive(t, source.chain, vfs.NewMem(), "/archive")
	for source.storedNumber = 8; source.storedNumber <= 9; source.storedNumber++ {
		files := vfs.NewMem()
		require.NoError(t, archive.CatchUp(t.Context(), source))
		require.NoError(t, archive.RestoreDirectory(t.Context(), source.chain.GetOptions(files)))
		source.chain.RequireRoot(t, recoverDirectory(t, source.chain, files).State, source.storedNumber)
	}
	require.NoError(t, archive.FillGaps(t.Context(), peerFunc((&chainSource{chain: source.chain, storedNumber: 9}).ReadCheckpoint)))
	require.Equal(t, 1, archive.countRows(t, tableReplay), "bundles after the gap is filled")
	files := vfs.NewMem()
	require.NoError(t, archive.RestoreDirectory(t.Context(), source.chain.GetOptions(files)))
	source.chain.RequireRoot(t, recoverDirectory(t, source.chain, files).State, 9)
}

func TestRestoreStoresNothingThatIsNotCertified(t *testing.T) {
	chain := newSmallChain(t, 7)
	alterEnd := func(value []byte) []byte { value[len(value)-1] ^= 1; return value }
	for name, test := range map[string]struct {
		key            []byte
		editValue      func([]byte) []byte
		expectedNumber uint64
	}{
		"account":          {newChunkKey(0, 4), alterEnd, 0},
		"created key":      {appendIndexPrefix(nil, tableCreatedKeys, chain.Accounts.CountAccounts()), alterEnd, 0},
		"settled record":   {newExtraChunkKey(4, 2), alterEnd, 0},
		"certificate":      {newNumberKey(tableSnapshots, 4), alterEnd, 0},
		"next certificate": {newNumberKey(tableSnapshots, 5), alterEnd, 0},
		"truncated batch":  {newNumberKey(tableReplay, 7), func(value []byte) []byte { return value[:len(value)-1] }, 6},
		"bundle without a quorum": {newNumberKey(tableReplay, 7), func(value []byte) []byte {
			bundle, err := checkpoint.DecodeBundle(New(Options{Genesis: chain.Genesis}).membership.GetConfiguration(7), nil, value[1:])
			require.NoError(t, err)
			bundle.Certificate.Signers, bundle.Certificate.Signatures = bundle.Certificate.Signers[1:], bundle.Certificate.Signatures[1:]
			return append(value[:1], bundle.Encode()...)
		}, 6},
	} {
		t.Run(name, func(t *testing.T) {
			archive, files := openArchive(t, chain, vfs.NewMem(), "/archive"), vfs.NewMem()
			archive.archiveThrough(t, 7)
			value, err := archive.readValue(test.key)
			require.NoError(t, err)
			require.NoError(t, archive.database.Set(test.key, test.editValue(value), pebble.Sync))
			expectedError := "snapshot 4"
			if test.expectedNumber > 0 {
				expectedError = "verify checkpoint 7"
			}
			require.ErrorContains(t, archive.RestoreDirectory(t.Context(), chain.GetOptions(files)), expectedError)
			chain.RequireRoot(t, recoverDirectory(t, chain, files).State, test.expectedNumber)
		})
	}
}

func TestRestoreDoesNotReplaceAnotherHistory(t *testing.T) {
	kept := newSmallChain(t, 2)
	kept.Reseed(7)
	kept.AppendCheckpoint(t)
	archive, files := openArchive(t, newSmallChain(t, 9), vfs.NewMem(), "/archive"), createDirectory(t, kept, 3)
	archive.archiveThrough(t, 9)
	require.ErrorIs(t, archive.RestoreDirectory(t.Context(), kept.GetOptions(files)), errOtherHistory)
	kept.RequireRoot(t, recoverDirectory(t, kept, files).State, 3)
}

func TestCrashAtEveryWriteOfRestoreResumes(t *testing.T) {
	chain, memory := newSmallChain(t, 6), storagetest.NewFormattedFiles(t)
	archive := openArchive(t, chain, vfs.NewMem(), "/archive")
	archive.archiveThrough(t, 6)
	var crashes []*vfs.MemFS
	require.NoError(t, archive.RestoreDirectory(t.Context(), chain.GetOptions(storagetest.InterceptWrites(memory, func(errorfs.Op) error {
		crashes = append(crashes, storagetest.CloneFiles(memory, 0, 0))
		return nil
	}))))
	for _, files := range crashes {
		require.NoError(t, archive.RestoreDirectory(t.Context(), chain.GetOptions(files)))
		recovery := recoverDirectory(t, chain, files)
		chain.RequireRoot(t, recovery.State, 6)
		require.True(t, recovery.IsStale)
	}
}

func TestEarlierFormatRestoresAllButItsLastCheckpoint(t *testing.T) {
	for _, version := range []byte{1, 2} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			lost, files := newVersion1Chain(t, 5), vfs.NewMem()
			writeEarlierVersion(t, lost, files, version)
			archive := openArchive(t, lost, files, "/archive")
			require.ErrorIs(t, archive.RestoreDirectory(t.Context(), lost.GetOptions(files)), ErrUnproven)
			_, err := archive.DiscardUnproven(func([]statement.Entry) error { return errorfs.ErrInjected })
			require.ErrorIs(t, err, errorfs.ErrInjected)
			var saved []statement.Entry
			savePayments := func(entries []statement.Entry) error { saved = slices.Concat(saved, entries); return nil }
			number, err := archive.DiscardUnproven(savePayments)
			require.NoError(t, err)
			require.EqualValues(t, 5, number)
			_, err = archive.DiscardUnproven(savePayments)
			require.ErrorContains(t, err, "nothing is discarded")
			require.Len(t, saved, len(lost.Checkpoints[5].Applied))
			archive.close()

			continued := newVersion1Chain(t, 4)
			for continued.Reseed(7); continued.State.GetHeader().Number < 7; {
				continued.AppendCheckpoint(t)
			}
			archive = openArchive(t, continued, files, "/archive")
			require.NoError(t, archive.RestoreDirectory(t.Context(), continued.GetOptions(files)))
			continued.RequireRoot(t, recoverDirectory(t, continued, files).State, 4)
			archive.archiveThrough(t, 7)
			archive.migrateAll(t)
			archive.requireComplete(t, 6)
			for index, entry := range saved {
				require.Equal(t, lost.Checkpoints[5].Applied[index].ID, entry.PaymentID)
				_, isFinal := archive.FindPayment(entry.PaymentID)
				require.False(t, isFinal)
			}
		})
	}
}
