package archive

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/storage/storagetest"
)

func readFiles(t *testing.T, directory string) map[string][]byte {
	paths, err := filepath.Glob(filepath.Join(directory, "*"))
	require.NoError(t, err)
	contents := map[string][]byte{}
	for _, path := range paths {
		contents[path], err = os.ReadFile(path)
		require.NoError(t, err)
	}
	return contents
}

func findNewestFile(t *testing.T, directory, pattern string) string {
	paths, err := filepath.Glob(filepath.Join(directory, pattern))
	require.NoError(t, err)
	require.NotEmpty(t, paths, pattern)
	return paths[len(paths)-1]
}

// archiveWithRestarts opens the archive once for each number. Each start flushes the previous write-ahead log to a table.
func archiveWithRestarts(t *testing.T, chain *storagetest.Chain, directory string, numbers ...uint64) {
	for _, number := range numbers {
		archive := openArchive(t, chain, nil, directory)
		archive.archiveThrough(t, number)
		archive.close()
	}
}

func requireOpenFailsWithoutWrites(t *testing.T, chain *storagetest.Chain, directory, expectedCause string) {
	t.Helper()
	expectedFiles := readFiles(t, directory)
	err := New(Options{Directory: directory, Genesis: chain.Genesis, Accounts: chain.Accounts}).Open()
	require.ErrorContains(t, err, expectedCause)
	require.Equal(t, expectedFiles, readFiles(t, directory))
}

func TestBackupRestoredOverNewerFilesIsRefused(t *testing.T) {
	chain, directory := newSmallChain(t, 90), t.TempDir()
	archive := openArchive(t, chain, nil, directory)
	archive.archiveThrough(t, 3)
	backup, firstLog := readFiles(t, directory), findNewestFile(t, directory, "*.log")
	for number := uint64(4); findNewestFile(t, directory, "*.log") == firstLog; number += 2 {
		archive.archiveThrough(t, number)
	}
	archive.archiveThrough(t, archive.GetHealth().LastCheckpoint+2)
	archive.close()
	for path, content := range backup {
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
	requireOpenFailsWithoutWrites(t, chain, directory, "lacks checkpoint 4")
}

func TestDamagedManifestIsRefused(t *testing.T) {
	for expectedCause, lastNumber := range map[string]uint64{"lacks checkpoint 4": 9, "has checkpoint 4": 6} {
		chain, directory := newSmallChain(t, 9), t.TempDir()
		archiveWithRestarts(t, chain, directory, 3, 6, lastNumber)
		path := findNewestFile(t, directory, "MANIFEST-*")
		content := readFiles(t, directory)[path]
		content[len(content)-10] ^= 1
		require.NoError(t, os.WriteFile(path, content, 0o600))
		requireOpenFailsWithoutWrites(t, chain, directory, expectedCause)
	}
}

func TestDatabaseWithoutManifestMarkerIsRefused(t *testing.T) {
	chain, directory := newSmallChain(t, 6), t.TempDir()
	archiveWithRestarts(t, chain, directory, 3, 6)
	require.NoError(t, os.Remove(findNewestFile(t, directory, "marker.manifest.*")))
	requireOpenFailsWithoutWrites(t, chain, directory, "no current MANIFEST")
}

func TestObsoleteTableIsNoDamage(t *testing.T) {
	chain, directory := newSmallChain(t, 6), t.TempDir()
	archiveWithRestarts(t, chain, directory, 3, 6)
	content := readFiles(t, directory)[findNewestFile(t, directory, "*.sst")]
	require.NoError(t, os.WriteFile(filepath.Join(directory, "000900.sst"), content, 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "000901.sst"), content[:len(content)/2], 0o600))
	archive := openArchive(t, chain, nil, directory)
	archive.archiveThrough(t, 6)
	archive.requireComplete(t, 5)
}

func TestLossOfTheNewestLogIsNotATornTail(t *testing.T) {
	for _, keptPercent := range []int{0, 50} {
		chain, directory := newSmallChain(t, 9), t.TempDir()
		archiveWithRestarts(t, chain, directory, 3, 9)
		path := findNewestFile(t, directory, "*.log")
		content := readFiles(t, directory)[path]
		require.NoError(t, os.WriteFile(path, content[:len(content)*keptPercent/100], 0o600))
		requireOpenFailsWithoutWrites(t, chain, directory, "but had stored 9")

		require.NoError(t, os.Remove(filepath.Join(directory, "checkpoint-count")))
		archiveWithRestarts(t, chain, directory, 9)
	}
}
