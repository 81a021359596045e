package storage_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/internal/storage"
	"voltra.dev/voltra/internal/storage/segment"
	"voltra.dev/voltra/internal/storage/storagetest"
)

// runVotes stores votes, runs script, stores more votes, and returns the open store.
func (d *realDirectory) runVotes(script string) *storage.Store {
	store, recovery := storagetest.OpenStore(d.t, d.options)
	require.False(d.t, recovery.IsStale)
	running := &workload{chain: d.chain}
	require.NoError(d.t, d.chain.StoreNext(d.t, store, recovery.State))
	require.NoError(d.t, running.runTick(store, store.GetStoredNumber()))
	d.runShell(script)
	require.NoError(d.t, running.runTick(store, store.GetStoredNumber()))
	return store
}

func (d *realDirectory) stopStore(store *storage.Store, isCrash bool) {
	if isCrash {
		require.NoError(d.t, store.CloseAsCrashed())
	}
	require.NoError(d.t, store.Close())
}

// partialRestores replace the write-ahead log. Some skip the seal, as rsync does with unchanged files.
var partialRestores = map[string]string{
	"subdirectories in place":                "cp -R backup/wal backup/log backup/history data",
	"subdirectories with old times":          "cp -Rp backup/wal backup/log backup/history data",
	"lost subdirectories":                    "rm -r data/wal data/log data/history; cp -R backup/wal backup/log backup/history data",
	"one segment by rename":                  "cp backup/wal/slot-0.wal restored; mv restored data/wal/slot-0.wal",
	"all files in place":                     "cp -R backup/. data",
	"all files in place with old times":      "cp -Rp backup/. data",
	"all files with old times, then touch":   "cp -Rp backup/. data; find data -type f -exec touch {} +",
	"all files with old times, then chmod":   "cp -Rp backup/. data; chmod -R g+w data",
	"all files, then the log with new times": "cp -Rp backup/. data; cp -R backup/wal data",
	"all but the seal with new times":        "cp -R backup/wal backup/*.position data",
	"all but the seal with old times":        "cp -Rp backup/wal backup/*.position data; touch data/wal/note",
	"all but the seal with a clock at 1980":  "cp -R backup/wal backup/*.position data; touch -t 198001010000 data/*.position",
	"the position by rename":                 "cp -R backup/wal data; mv backup/*.position data",
	"new files with old times":               "rm -r data; cp -Rp backup data",
}

func TestRestoreOfTheWriteAheadLogIsStale(t *testing.T) {
	for name, script := range partialRestores {
		for _, restoreTime := range []string{"after a crash", "after a clean stop", "before a clean stop"} {
			t.Run(name+"/"+restoreTime, func(t *testing.T) {
				t.Parallel()
				d := newRealDirectory(t)
				store := d.runVotes("cp -Rp data backup; sleep 0.15")
				if restoreTime != "before a clean stop" {
					d.stopStore(store, restoreTime == "after a crash")
				}
				d.runShell(script)
				require.NoError(t, store.Close())
				d.requireStale(true)
			})
		}
	}
}

// The later writes move the stored end of the log beyond the restored content.
func TestRestoreUnderRunningValidatorLosesNoVoteUnnoticed(t *testing.T) {
	countRecords := func(t *testing.T, script string, tickCount int, isCrash bool) (recordCount int, isStale bool) {
		d := newRealDirectory(t)
		store, running := d.runVotes("cp -Rp data backup; sleep 0.15"), &workload{chain: d.chain}
		d.runShell(script)
		for range tickCount {
			require.NoError(t, running.runTick(store, store.GetStoredNumber()))
		}
		d.stopStore(store, isCrash)
		_, recovery := storagetest.OpenStore(t, d.options)
		return len(recovery.Records), recovery.IsStale
	}
	for _, tickCount := range []int{1, 20} {
		for _, isCrash := range []bool{false, true} {
			expectedCount, isStale := countRecords(t, "", tickCount, isCrash)
			require.False(t, isStale)
			for name, script := range partialRestores {
				t.Run(fmt.Sprintf("%s/ticks=%d,crash=%t", name, tickCount, isCrash), func(t *testing.T) {
					t.Parallel()
					recordCount, isStale := countRecords(t, script, tickCount, isCrash)
					require.True(t, isStale, "the directory has %d of %d records", recordCount, expectedCount)
				})
			}
		}
	}
}

// A rebuilt log starts again at its first segment, so the backup ends beyond it and has a higher generation.
func TestRestoreFromBeforeARecoveryIsStale(t *testing.T) {
	for _, restored := range []string{"wal", "reservations"} {
		for _, isCrash := range []bool{false, true} {
			d := newRealDirectory(t)
			if restored == "reservations" {
				d.saveReservations("first")
			}
			d.stopStore(d.runVotes(""), false)
			d.runShell("mv data backup")
			store, recovery := storagetest.OpenStore(t, d.options)
			require.NoError(t, d.chain.StoreNext(t, store, recovery.State))
			require.NoError(t, store.SetStale(false))
			d.stopStore(store, isCrash)
			d.runShell("cp -R backup/" + restored + " data")
			d.requireStale(true)
		}
	}
}

func TestMetadataNamesTheCheckpointOfACleanStop(t *testing.T) {
	t.Parallel()
	d := newRealDirectory(t)
	store, recovery := storagetest.OpenStore(t, d.options)
	require.NoError(t, d.chain.StoreNext(t, store, recovery.State))
	require.NoError(t, store.Close())
	d.runShell("rm -r data/log data/history")
	d.requireStale(true)
}

// A log replay of Btrfs moves the change time of a file that was renamed.
func TestSealIsCreatedWithoutARename(t *testing.T) {
	var renamedPaths []string
	storagetest.OpenStore(t, newSmallChain(t).GetOptions(storagetest.InterceptWrites(storagetest.NewFormattedFiles(t), func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpRename {
			renamedPaths = append(renamedPaths, operation.Path)
		}
		return nil
	})))
	require.NotEmpty(t, renamedPaths)
	require.NotContains(t, fmt.Sprint(renamedPaths), ".seal")
}

func TestRestoreOfTheLogIsStaleWithoutALaterVote(t *testing.T) {
	t.Parallel()
	d := newRealDirectory(t)
	d.stopStore(d.runVotes("cp -Rp data backup"), false)
	store, recovery := storagetest.OpenStore(t, d.options)
	require.NoError(t, d.chain.StoreNext(t, store, recovery.State))
	require.NoError(t, store.DropRecordsThrough(store.GetStoredNumber()))
	d.stopStore(store, true)
	d.runShell("cp -R backup/log backup/history data")
	d.requireStale(true)
}

func TestCrashedDirectoryIsNotStale(t *testing.T) {
	t.Parallel()
	d := newRealDirectory(t)
	// A log replay of Btrfs moves the change time of a file that was renamed, as chmod does here.
	// touch removes the duration of the last fsync from the test.
	for _, script := range []string{"", "mv data moved; mv moved data", "touch data/wal/slot-0.wal; sleep 0.15; chmod u+w data/wal/*", "sleep 0.15; chmod u+w data/metadata"} {
		d.stopStore(d.runVotes("cp -Rp data backup"), true)
		d.runShell(script)
	}
	d.requireStale(false)
}

func TestAttributeChangeAfterACleanStopIsNotStale(t *testing.T) {
	for _, script := range []string{"chmod -R u+w data", "chown -R $(id -u) data", "find data -type f -exec touch {} +", "cp -Rl data linked"} {
		for _, isRunning := range []bool{false, true} {
			t.Run(fmt.Sprint(script, isRunning), func(t *testing.T) {
				t.Parallel()
				d := newRealDirectory(t)
				if isRunning {
					d.stopStore(d.runVotes("sleep 0.15; "+script), false)
				} else {
					d.stopStore(d.runVotes(""), false)
					d.runShell("sleep 0.15; " + script)
				}
				d.requireStale(!isRunning && !d.hasBirthTimes())
			})
		}
	}
}

func TestAttributeChangeAfterACrashIsNotStale(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB16", "the intact directory is stale") {
		return
	}
	d := newRealDirectory(t)
	d.stopStore(d.runVotes(""), true)
	d.runShell("sleep 0.15; chmod -R g+w data")
	_, recovery := storagetest.OpenStore(t, d.options)
	require.False(t, recovery.IsStale, "the intact directory is stale")
}

// KB16
func TestAttributeChangeDuringARunThatCrashesIsNotStale(t *testing.T) {
	for _, script := range []string{"chmod -R g+w data", "chown -R $(id -u) data", "find data -type f -exec touch {} +", "cp -Rl data linked", "chmod g+w data/wal/*"} {
		t.Run(script, func(t *testing.T) {
			t.Parallel()
			d := newRealDirectory(t)
			d.stopStore(d.runVotes("sleep 0.15; "+script), true)
			d.runShell("sleep 0.15; chmod u+w data/*.position") // A slow last sync leaves the same change time.
			_, recovery := storagetest.OpenStore(t, d.options)
			require.False(t, recovery.IsStale, "the intact directory is stale")
		})
	}
}

// KB16: a validator without a quorum seldom syncs its log.
func TestAttributeChangeAfterTheLastSyncIsNotStale(t *testing.T) {
	t.Parallel()
	d := newRealDirectory(t)
	store, metadataPath := d.runVotes(""), filepath.Join(d.options.Directory, "metadata")
	previous, err := os.ReadFile(metadataPath)
	require.NoError(t, err)
	d.runShell("chmod g+w data/*.seal")
	require.Eventually(t, func() bool {
		renewed, err := os.ReadFile(metadataPath)
		return err == nil && !bytes.Equal(renewed, previous)
	}, time.Minute, 50*time.Millisecond, "the renewal of the seal")
	d.stopStore(store, true)
	d.requireStale(false)
}

func TestRenewedSealHidesNoRestore(t *testing.T) {
	for name, script := range partialRestores {
		for _, isRunning := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/running=%t", name, isRunning), func(t *testing.T) {
				t.Parallel()
				d := newRealDirectory(t)
				store, running := d.runVotes("sleep 0.15; chmod -R g+w data"), &workload{chain: d.chain}
				d.runShell("cp -Rp data backup; sleep 0.15")
				require.NoError(t, running.runTick(store, store.GetStoredNumber()))
				if isRunning {
					d.runShell(script + "; sleep 0.15")
					require.NoError(t, store.SyncRecords())
				}
				if d.stopStore(store, true); !isRunning {
					d.runShell(script)
				}
				d.requireStale(true)
			})
		}
	}
}

// The second copy sets the position file back. It skips the seal, and the times of the log are new.
func TestRenewalStoresTheEndOfTheLog(t *testing.T) {
	t.Parallel()
	d := newRealDirectory(t)
	store := d.runVotes("cp -Rp data backup")
	d.runShell("cp -p backup/*.seal data; sleep 0.15")
	require.NoError(t, store.SyncRecords())
	d.stopStore(store, true)
	d.runShell("cp -p backup/*.position data; cp -R backup/wal data")
	d.requireStale(true)
}

func TestAttributeChangeDuringARunThatStopsCleanlyIsNotStale(t *testing.T) {
	t.Parallel()
	d := newRealDirectory(t)
	d.stopStore(d.runVotes("sleep 0.15; chmod -R g+w data"), false)
	d.requireStale(false)
}

func TestHardLinkDoesNotPreserveAClosedSeal(t *testing.T) {
	t.Parallel()
	d := newRealDirectory(t)
	d.stopStore(d.runVotes(""), false)
	d.runShell("cp -Rp data backup; ln -f data/*.seal backup")
	d.stopStore(d.runVotes(""), false)
	d.runShell("rm -r data; mv backup data")
	d.requireStale(true)
}

func TestRestoredMetadataDoesNotClearTheStaleMark(t *testing.T) {
	t.Parallel()
	d := newRealDirectory(t)
	store := d.runVotes("cp -p data/metadata metadata")
	require.NoError(t, store.SetStale(true))
	d.stopStore(store, true)
	d.runShell("cp metadata data")
	d.requireStale(true)
}

func TestRestoredOrRemovedReservationsAreStale(t *testing.T) {
	for _, script := range []string{"cp reservations data", "rm data/reservations"} {
		for _, isCrash := range []bool{false, true} {
			d := newRealDirectory(t)
			d.saveReservations("first")
			store := d.runVotes("cp data/reservations reservations")
			require.NoError(t, store.SaveReservations([]byte("second")))
			d.stopStore(store, isCrash)
			d.runShell(script)
			require.False(t, d.requireStale(true).HasStoppedCleanly)
			require.NoError(t, storage.Vouch(d.options.Directory))
			d.requireStale(false)
		}
	}
}

func TestDirectoryFormattedForAnotherKeyIsStale(t *testing.T) {
	t.Parallel()
	d := newRealDirectory(t)
	d.options.Self = 1
	d.requireStale(true)
	d.requireStale(true)
}

// convertToSealedVersion replaces the seal and the metadata with those of version 2 or 3.
func (d *realDirectory) convertToSealedVersion(version byte, network [32]byte, isCrash bool) {
	d.runShell("rm data/*.seal")
	path, content := filepath.Join(d.options.Directory, "00000000000000000001.seal"), "VLTRDIR\x01"
	if isCrash {
		content = "VLTRDIR"
	}
	require.NoError(d.t, os.WriteFile(path, []byte(content), 0o600))
	var status unix.Stat_t
	require.NoError(d.t, unix.Stat(path, &status))
	encoded := append(append(append([]byte("VLTRDIR"), version), network[:]...), 0, 0, 0, 0, 1)
	for _, field := range []uint64{status.Ino, uint64(status.Ctim.Nano()), uint64(status.Mtim.Nano()), uint64(status.Uid), uint64(status.Gid), uint64(status.Mode)} {
		encoded = binary.AppendUvarint(encoded, field)
	}
	encoded = binary.LittleEndian.AppendUint32(encoded, segment.ComputeChecksum(0, encoded))
	require.NoError(d.t, os.WriteFile(filepath.Join(d.options.Directory, "metadata"), encoded, 0o600))
}

func TestSealsOfVersions2And3AreMigrated(t *testing.T) {
	for _, version := range []byte{2, 3} {
		for _, testCase := range []struct {
			script           string
			isCrash, isStale bool
		}{
			{"", false, false}, {"", true, false}, {"cp -R backup/wal data", false, true}, {"sleep 0.15; cp -Rp backup/wal data", true, true},
			{"chmod g+w data/*.seal", true, true}, {"touch data/*.seal", false, true}, {"rm data/*.seal", false, true},
		} {
			t.Run(fmt.Sprint(version, testCase), func(t *testing.T) {
				t.Parallel()
				d := newRealDirectory(t)
				d.stopStore(d.runVotes("cp -Rp data backup"), testCase.isCrash)
				d.convertToSealedVersion(version, d.chain.Genesis.NetworkID, testCase.isCrash)
				d.runShell(testCase.script)
				for range 2 {
					require.NotEmpty(t, d.requireStale(testCase.isStale).Records)
				}
			})
		}
	}
}

func TestInterruptedMigrationLeavesTheDirectoryIntact(t *testing.T) {
	t.Parallel()
	for _, isCrash := range []bool{false, true} {
		d := newRealDirectory(t)
		d.stopStore(d.runVotes(""), isCrash)
		for allowedCount, hasOpened := 0, false; !hasOpened; allowedCount++ {
			d.convertToSealedVersion(3, d.chain.Genesis.NetworkID, isCrash)
			d.runShell("")
			options := d.options
			var writeCount atomic.Int64
			options.FS = storagetest.InterceptWrites(vfs.Default, func(errorfs.Op) error {
				if writeCount.Add(1) > int64(allowedCount) {
					return unix.ENOSPC
				}
				return nil
			})
			store, _, err := storage.Open(options)
			if hasOpened = err == nil; hasOpened {
				_ = store.CloseAsCrashed() // Its file system can fail.
			}
			d.requireStale(false)
		}
	}
}

func TestDirectoryFormattedWithoutAKeyIsRefused(t *testing.T) {
	t.Parallel()
	d := newRealDirectory(t)
	d.convertToSealedVersion(3, [32]byte{}, false)
	_, _, err := storage.Open(d.options)
	require.ErrorContains(t, err, "voltra node format --new-network")
	require.NoError(t, storage.Format(nil, d.options.Directory, d.chain.Genesis.Validators[0].PublicKey))
	d.requireStale(false)
}

func TestUpdateOfThePositionFileIsAnObservedWrite(t *testing.T) {
	t.Parallel()
	d, lastPath := newRealDirectory(t), ""
	d.options.ObserveWrite = func(path string) func() { return func() { lastPath = path } }
	store, _ := storagetest.OpenStore(t, d.options)
	require.NoError(t, store.SyncRecords())
	require.Equal(t, ".position", filepath.Ext(lastPath))
}

func TestVouchKeepsTheClaimOfAMigrationAndAddsNone(t *testing.T) {
	t.Parallel()
	d := newRealDirectory(t)
	d.stopStore(d.runVotes(""), false)
	d.convertToVersion1()
	for range 2 {
		require.NoError(t, storage.Vouch(d.options.Directory))
		require.EqualValues(t, 1, d.requireStale(false).RecoveredNumber)
		d.stopStore(d.runVotes(""), false)
	}
}
