package storage_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/storage"
	"voltra.dev/voltra/internal/storage/disk"
	"voltra.dev/voltra/internal/storage/imagefile"
	"voltra.dev/voltra/internal/storage/storagetest"
)

const (
	imagesDirectory = storagetest.Directory + "/images/"
	keyFilePath     = imagesDirectory + imagefile.KeyFileName
	keyMirrorPath   = imagesDirectory + imagefile.KeyMirrorName
)

// keyFixture has one complete chunk of keys in image 2, and two in image 4.
type keyFixture struct {
	*storagetest.Chain
	// files is the disk at checkpoint 5, and descriptor and chunks are those of image 4.
	files      *vfs.MemFS
	descriptor *imagefile.Descriptor
	chunks     [][]byte
}

func TestKeyFile(t *testing.T) {
	options := storagetest.Options{ValidatorCount: 4, WalletCount: 2000, ImageInterval: 2, PaymentCount: 16500, CreatedCount: 16500}
	f := &keyFixture{Chain: storagetest.NewChain(t, options, 7), files: storagetest.NewFormattedFiles(t)}
	synctest.Test(t, func(t *testing.T) {
		store, recovery := storagetest.OpenStore(t, f.GetOptions(f.files))
		f.StoreThrough(t, store, recovery.State, 5)
		f.descriptor, _ = store.ReadImageDescriptor(4)
		for chunk, isStored := store.ReadImageChunk(4, 0); isStored; chunk, isStored = store.ReadImageChunk(4, len(f.chunks)) {
			f.chunks = append(f.chunks, chunk)
		}
		require.Len(t, f.chunks, 5)
	})
	for name, check := range map[string]func(*testing.T){
		"stores each key once":                    f.checkKeysAreStoredOnce,
		"survives a crash at every write":         f.checkCrashes,
		"is repaired by a download":               f.checkRepair,
		"survives damage to either copy":          f.checkOneDamagedFile,
		"is mirrored again by the next image":     f.checkScrub,
		"refuses a start if both copies are lost": f.checkRefusal,
		"is filled from an earlier image":         f.checkMigration,
	} {
		t.Run(name, func(t *testing.T) { synctest.Test(t, check) })
	}
}

func (f *keyFixture) requireKeys(t *testing.T, recovery *storage.Recovery, number uint64) {
	t.Helper()
	f.RequireRoot(t, recovery.State, number)
	for index := range recovery.State.GetHeader().AccountCount {
		if found, _ := recovery.State.FindIndex(new(f.State.GetKey(index))); found != index {
			t.Fatalf("FindIndex returned %d for the key of account %d", found, index)
		}
	}
}

func (f *keyFixture) checkKeysAreStoredOnce(t *testing.T) {
	options := f.GetOptions(vfs.Default)
	options.Directory = t.TempDir()
	f.requireSmallImage(t, options)
}

// requireSmallImage advances to checkpoint 7, and checks that the key file and not image 6 has its three complete chunks.
func (f *keyFixture) requireSmallImage(t *testing.T, options storage.Options) {
	store, recovery := storagetest.OpenStore(t, options)
	f.StoreThrough(t, store, recovery.State, 7)
	require.NoError(t, store.Close())
	f.requireKeys(t, recovery, 7)
	imagePath := options.Directory + "/images/" + disk.FormatNumberedName(6, ".image")
	info, err := options.FS.Stat(imagePath)
	require.NoError(t, err)
	require.Less(t, info.Size(), int64(ledger.KeyChunkSize/2))
	require.EqualValues(t, 3*ledger.KeyChunkSize, imagefile.NewKeyFile(options.FS, options.Directory+"/images/"+imagefile.KeyFileName).GetSize())
	_, err = imagefile.Verify(options.FS, imagePath, f.Genesis, membership.NewHistory(f.Genesis), f.Accounts)
	require.NoError(t, err)
	_, recovery = storagetest.OpenStore(t, options)
	f.requireKeys(t, recovery, 7)
}

func (f *keyFixture) checkCrashes(t *testing.T) {
	var crashes []crashedDisk
	memory, running := storagetest.NewFormattedFiles(t), &workload{chain: f.Chain}
	store, recovery := storagetest.OpenStore(t, f.GetOptions(storagetest.InterceptWrites(memory, func(operation errorfs.Op) error {
		if strings.Contains(operation.Path, "/images") {
			for _, unsyncedPercent := range []int{0, 50} {
				crashes = append(crashes, crashedDisk{storagetest.CloneFiles(memory, unsyncedPercent, uint64(len(crashes))), running.getProgress()})
			}
		}
		return nil
	})))
	require.NoError(t, running.runThrough(t, store, recovery.State, 3))
	published := storagetest.CloneFiles(memory, 0, 0)
	_, err := imagefile.Verify(published, imagesDirectory+disk.FormatNumberedName(2, ".image"), f.Genesis, membership.NewHistory(f.Genesis), f.Accounts)
	require.NoError(t, err)
	require.NoError(t, store.Close())
	for _, crash := range crashes {
		store, recovery, err := storage.Open(f.GetOptions(crash.files))
		require.NoError(t, err)
		requireNothingLost(t, f.Chain, recovery, crash.progress)
		f.requireKeys(t, recovery, recovery.State.GetHeader().Number)
		require.NoError(t, store.Close())
	}
}

var keyFileDamages = map[string]struct {
	edit func([]byte) []byte // nil removes the file
	// expectedMissing is what a download needs if both files have the damage.
	expectedMissing []int
}{
	"flipped bit":    {func(content []byte) []byte { content[77] ^= 1; return content }, []int{0, 1, 2, 4}},
	"truncated":      {func(content []byte) []byte { return content[:100] }, []int{0, 1, 2, 3, 4}},
	"swapped chunks": {func(content []byte) []byte { return slices.Concat(content[1<<20:], content[:1<<20]) }, []int{0, 1, 2, 3, 4}},
	"removed":        {nil, []int{0, 1, 2, 3, 4}},
}

func damageFiles(t *testing.T, files vfs.FS, edit func([]byte) []byte, paths ...string) {
	for _, path := range paths {
		if edit == nil {
			require.NoError(t, files.Remove(path))
		} else {
			storagetest.EditFile(t, files, path, edit)
		}
	}
}

func readFiles(t *testing.T, files vfs.FS, paths ...string) (contents [][]byte) {
	for _, path := range paths {
		content, err := disk.ReadFile(files, path, 1<<30)
		require.NoError(t, err)
		contents = append(contents, content)
	}
	return contents
}

// createPrunedFiles returns a disk at checkpoint 5 whose log does not start at the genesis.
func (f *keyFixture) createPrunedFiles(t *testing.T) *vfs.MemFS {
	files := storagetest.NewFormattedFiles(t)
	options := f.GetOptions(files)
	options.DiskCapBytes = 1 << 20
	store, recovery := storagetest.OpenStore(t, options)
	f.StoreThrough(t, store, recovery.State, 5)
	_, hasFirstCheckpoint := store.ReadCheckpoint(1)
	require.False(t, hasFirstCheckpoint)
	require.NoError(t, store.Close())
	return files
}

func (f *keyFixture) checkOneDamagedFile(t *testing.T) {
	pruned := f.createPrunedFiles(t)
	for name, damage := range keyFileDamages {
		for _, path := range []string{keyFilePath, keyMirrorPath} {
			files := storagetest.CloneFiles(pruned, 100, 0)
			damageFiles(t, files, damage.edit, path)
			store, recovery := storagetest.OpenStore(t, f.GetOptions(files))
			require.False(t, recovery.IsStale, name)
			f.requireKeys(t, recovery, 5)
			require.NoError(t, store.Close())
		}
	}
}

// The writer of image 6 verifies the first chunk, and those that a file lacks.
func (f *keyFixture) checkScrub(t *testing.T) {
	for _, name := range []string{"flipped bit", "truncated", "removed"} {
		files := storagetest.CloneFiles(f.files, 100, 0)
		store, recovery := storagetest.OpenStore(t, f.GetOptions(files))
		damageFiles(t, files, keyFileDamages[name].edit, keyMirrorPath)
		f.StoreThrough(t, store, recovery.State, 7)
		contents := readFiles(t, files, keyFilePath, keyMirrorPath)
		require.True(t, bytes.Equal(contents[0], contents[1]), name)
	}
}

func (f *keyFixture) checkRefusal(t *testing.T) {
	files := f.createPrunedFiles(t)
	intact := readFiles(t, files, keyFilePath)[0]
	damageFiles(t, files, keyFileDamages["flipped bit"].edit, keyFilePath, keyMirrorPath)
	paths := slices.Concat(storagetest.ListFiles(t, files, imagesDirectory), storagetest.ListFiles(t, files, storagetest.Directory+"/log"))
	expected := readFiles(t, files, paths...)
	_, _, err := storage.Open(f.GetOptions(files))
	require.ErrorIs(t, err, storage.ErrKeysLost)
	require.True(t, slices.EqualFunc(expected, readFiles(t, files, paths...), bytes.Equal))

	require.NoError(t, disk.WriteFile(files, keyFilePath, intact))
	_, recovery := storagetest.OpenStore(t, f.GetOptions(files))
	require.False(t, recovery.IsStale)
	f.requireKeys(t, recovery, 5)
}

func (f *keyFixture) checkRepair(t *testing.T) {
	for name, test := range keyFileDamages {
		files := storagetest.CloneFiles(f.files, 100, 0)
		store, _ := storagetest.OpenStore(t, f.GetOptions(files))
		damageFiles(t, files, test.edit, keyFilePath, keyMirrorPath)
		_, isServed := store.ReadImageChunk(4, 2)
		require.False(t, isServed, name)
		require.NoError(t, store.Close())

		_, recovery := storagetest.OpenStore(t, f.GetOptions(storagetest.CloneFiles(files, 100, 0)))
		f.requireKeys(t, recovery, 5) // The log reaches back to the genesis.

		require.NoError(t, files.RemoveAll(storagetest.Directory+"/log"))
		damageFiles(t, files, nil, imagesDirectory+disk.FormatNumberedName(2, ".image"), imagesDirectory+disk.FormatNumberedName(4, ".image"))
		store, recovery = storagetest.OpenStore(t, f.GetOptions(files))
		require.True(t, recovery.IsStale, name)
		download, err := store.BeginDownload(4, f.descriptor)
		require.NoError(t, err)
		var missing []int
		for index, chunk := range f.chunks {
			if !download.HasChunk(index) {
				missing = append(missing, index)
				require.NoError(t, download.AddChunk(index, chunk))
			}
		}
		require.Equal(t, test.expectedMissing, missing, name)
		require.NoError(t, download.Install())
		files = storagetest.CloneFiles(files, 0, 0)
		contents := readFiles(t, files, keyFilePath, keyMirrorPath)
		require.True(t, bytes.Equal(contents[0], contents[1]), name)
		_, recovery = storagetest.OpenStore(t, f.GetOptions(files))
		f.requireKeys(t, recovery, 4)
	}
}

// Every release has written images with all of their chunks, and no key file.
func (f *keyFixture) checkMigration(t *testing.T) {
	files := storagetest.CloneFiles(f.files, 100, 0)
	for _, path := range storagetest.ListFiles(t, files, imagesDirectory) {
		require.NoError(t, files.Remove(path))
	}
	file, err := imagefile.Create(files, imagesDirectory+disk.FormatNumberedName(4, ".image"), f.Genesis.NetworkID)
	require.NoError(t, err)
	for index, chunk := range f.chunks {
		require.NoError(t, file.AppendChunk(index, chunk))
	}
	require.NoError(t, file.AppendDescriptor(f.descriptor))
	require.NoError(t, file.Sync())
	require.NoError(t, file.Close())
	store, recovery := storagetest.OpenStore(t, f.GetOptions(files))
	require.False(t, recovery.IsStale)
	require.Equal(t, []uint64{4}, store.ListImages())
	require.NoError(t, store.Close())
	f.requireSmallImage(t, f.GetOptions(files))
}
