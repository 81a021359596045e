package storage_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/storage"
	"voltra.dev/voltra/internal/storage/storagetest"
)

func (d *realDirectory) vouchWith(request storage.VouchRequest) error {
	_, err := storage.VouchForDirectory(d.options.Directory, request)
	return err
}

func (d *realDirectory) computeOriginalChecksum() string {
	checksum, err := storage.ComputeChecksum(filepath.Join(filepath.Dir(d.options.Directory), "original"))
	require.NoError(d.t, err)
	return checksum
}

// KB1419
func TestProvenRollbackIsNeverVouchedAsCurrent(t *testing.T) {
	d := newRealDirectory(t)
	store := d.runVotes("")
	require.NoError(t, store.SetStale(true))
	require.NoError(t, store.Close())
	for range 2 {
		require.ErrorIs(t, storage.Vouch(d.options.Directory), storage.ErrIncomplete)
		d.requireStale(true)
	}
}

// KB1420
func TestVouchRestartsNoChainUnasked(t *testing.T) {
	d := newRealDirectory(t)
	d.runShell("rm -r data")
	d.requireStale(true)
	require.ErrorIs(t, storage.VouchWithLostVotes(d.options.Directory), storage.ErrNoCheckpoint)
	d.requireStale(true)

	store, recovery := storagetest.OpenStore(t, d.options)
	require.NoError(t, (&workload{chain: d.chain}).runThrough(t, store, recovery.State, 2))
	d.stopStore(store, true)
	lastNumber, err := storage.VouchForDirectory(d.options.Directory, storage.VouchRequest{AcceptsLostVotes: true})
	require.NoError(t, err, "the directory has caught up, and then crashed")
	require.EqualValues(t, 2, lastNumber)
}

// KB1: the copy is from before the last votes as a whole, so nothing in it shows their absence.
func TestCopyOfARunningValidatorIsVouchedOnlyIfItEqualsTheOriginal(t *testing.T) {
	for _, startCount := range []int{0, 2} {
		d := newRealDirectory(t)
		d.stopStore(d.runVotes("cp -Rp data early"), true)
		d.runShell("mv data original; mv early data")
		request := storage.VouchRequest{OriginalChecksum: d.computeOriginalChecksum()}
		for _, expected := range []error{storage.ErrUnverifiedCopy, nil} {
			for range startCount {
				d.requireStale(true)
			}
			_, err := storage.ComputeChecksum(d.options.Directory)
			require.ErrorIs(t, err, storage.ErrCopied)
			require.ErrorIs(t, storage.Vouch(d.options.Directory), storage.ErrUnverifiedCopy)
			require.ErrorIs(t, d.vouchWith(request), expected)
			if expected != nil {
				d.runShell("rm -r data; cp -Rp original data")
			}
		}
		d.requireStale(false)
		require.NoError(t, storage.Vouch(d.options.Directory), "the copy is now the original")
	}
}

func TestCopyOfAStoppedValidatorNeedsNoChecksumButMatchesAGivenOne(t *testing.T) {
	d := newRealDirectory(t)
	d.stopStore(d.runVotes(""), false)
	d.runShell(copyScript)
	d.requireStale(true)
	require.ErrorIs(t, d.vouchWith(storage.VouchRequest{OriginalChecksum: "0123"}), storage.ErrUnverifiedCopy)
	require.NoError(t, storage.Vouch(d.options.Directory))
	d.requireStale(false)
}

// KB1774
func TestCopyIsNotVouchedAsCurrentAfterAProofOfItsRollback(t *testing.T) {
	d := newRealDirectory(t)
	d.stopStore(d.runVotes(""), false)
	d.runShell(copyScript)
	store, recovery := storagetest.OpenStore(t, d.options)
	require.True(t, recovery.IsStale)
	require.NoError(t, store.SetStale(true))
	require.NoError(t, store.Close())
	require.ErrorIs(t, storage.Vouch(d.options.Directory), storage.ErrIncomplete)
}

// KB1775: the restore keeps the inode and the birth time of the seal.
func TestBackupOfARunningValidatorOverItsFilesIsAnUnverifiedCopy(t *testing.T) {
	for _, startCount := range []int{0, 2} {
		d := newRealDirectory(t)
		d.stopStore(d.runVotes("cp -Rp data backup"), true)
		d.runShell("cp -Rp backup/. data")
		for range startCount {
			d.requireStale(true)
		}
		_, err := storage.ComputeChecksum(d.options.Directory)
		require.ErrorIs(t, err, storage.ErrCopied)
		require.ErrorIs(t, storage.Vouch(d.options.Directory), storage.ErrUnverifiedCopy)
	}
}

func TestCopyWithoutMetadataIsUnverified(t *testing.T) {
	d := newRealDirectory(t)
	d.stopStore(d.runVotes("cp -Rp data backup"), true)
	d.runShell("rm -r data backup/metadata; mv backup data")
	d.requireStale(true)
	require.Error(t, storage.Vouch(d.options.Directory))
}
