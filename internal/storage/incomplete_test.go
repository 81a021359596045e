package storage_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/storage"
	"voltra.dev/voltra/internal/storage/storagetest"
)

const copyScript = "rm -rf original; mv data original; cp -Rp original data"

// KB212: the last pass of a copy has skipped the write-ahead log.
func TestCopyWithAnOldLogIsNeverVouchedAsCurrent(t *testing.T) {
	for _, isCrash := range []bool{false, true} {
		for _, vouchesFirst := range []bool{false, true} {
			t.Run(fmt.Sprintf("crash %t, vouch before the start %t", isCrash, vouchesFirst), func(t *testing.T) {
				t.Parallel()
				d := newRealDirectory(t)
				d.stopStore(d.runVotes("cp -Rp data/wal wal"), isCrash)
				d.runShell(copyScript + "; cp -Rp wal data")
				if vouchesFirst && isCrash {
					require.ErrorIs(t, storage.Vouch(d.options.Directory), storage.ErrUnverifiedCopy)
				} else if vouchesFirst {
					require.NoError(t, storage.Vouch(d.options.Directory))
				}
				for range 2 {
					d.requireStale(true)
					require.ErrorIs(t, storage.Vouch(d.options.Directory), storage.ErrIncomplete)
				}
				if vouchesFirst {
					require.NoError(t, storage.VouchWithLostVotes(d.options.Directory))
					require.True(t, d.requireStale(false).HasLostVotes)
				} else {
					store, _ := storagetest.OpenStore(t, d.options)
					require.NoError(t, store.SetStale(false))
					require.NoError(t, store.Close())
				}
				d.requireCurrentCopy(copyScript)
			})
		}
	}
}

// KB220: the copy has put the files into a subdirectory, or has not run.
func TestEmptyDirectoryIsNeverVouchedAsCurrent(t *testing.T) {
	for _, isFormatted := range []bool{false, true} {
		t.Run(fmt.Sprintf("formatted for another key %t", isFormatted), func(t *testing.T) {
			t.Parallel()
			d := newRealDirectory(t)
			d.stopStore(d.runVotes(""), false)
			d.runShell("mv data original; mkdir data")
			if isFormatted {
				require.NoError(t, storage.Format(nil, d.options.Directory, [32]byte{1}))
			}
			d.runShell("cp -Rp original data")
			d.requireIncomplete()
		})
	}
}

// KB273: a backup from before the first start says nothing about later votes.
func TestCopyOfAnUnusedDirectoryIsNeverVouchedAsCurrent(t *testing.T) {
	for name, script := range map[string]string{
		"alone":                               "mv data original; cp -Rp backup data",
		"over a used directory without votes": "rm -r data/wal; cp -Rp backup/. data",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := newRealDirectory(t)
			d.runShell("cp -Rp data backup")
			d.stopStore(d.runVotes(""), false)
			d.runShell(script)
			d.requireIncomplete()
		})
	}
}

func (d *realDirectory) requireIncomplete() {
	d.t.Helper()
	require.Error(d.t, storage.Vouch(d.options.Directory))
	for range 2 {
		d.requireStale(true)
		require.ErrorIs(d.t, storage.Vouch(d.options.Directory), storage.ErrIncomplete)
	}
	require.NoError(d.t, d.vouchWith(storage.VouchRequest{AcceptsLostVotes: true, RestartsChain: true}))
	require.True(d.t, d.requireStale(false).HasLostVotes)
}

func TestCompleteCopyIsVouchedAsCurrent(t *testing.T) {
	for _, isCrash := range []bool{false, true} {
		for _, script := range []string{copyScript, "mv data original; cp -R original data"} {
			d := newRealDirectory(t)
			d.stopStore(d.runVotes(""), isCrash)
			d.requireCurrentCopy(script)
		}
	}
}

func (d *realDirectory) requireCurrentCopy(script string) {
	d.t.Helper()
	d.runShell(script)
	d.requireStale(true)
	require.NoError(d.t, d.vouchWith(storage.VouchRequest{OriginalChecksum: d.computeOriginalChecksum()}))
	d.requireStale(false)
}
