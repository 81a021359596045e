package storage_test

import (
	"encoding/binary"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/storage"
	"voltra.dev/voltra/internal/storage/segment"
	"voltra.dev/voltra/internal/storage/storagetest"
)

// realDirectory is a formatted data directory on the operating system's file system.
type realDirectory struct {
	t       *testing.T
	chain   *storagetest.Chain
	options storage.Options
}

func newRealDirectory(t *testing.T) *realDirectory {
	d := &realDirectory{t: t, chain: newSmallChain(t)}
	d.options = d.chain.GetOptions(nil)
	d.options.Directory = filepath.Join(t.TempDir(), "data")
	require.NoError(t, storage.Format(nil, d.options.Directory, d.chain.Genesis.Validators[0].PublicKey))
	return d
}

// runShell runs script beside the directory, after the file system's coarse clock has advanced.
func (d *realDirectory) runShell(script string) {
	d.t.Helper()
	time.Sleep(20 * time.Millisecond)
	command := exec.Command("sh", "-ec", script)
	command.Dir = filepath.Dir(d.options.Directory)
	output, err := command.CombinedOutput()
	require.NoError(d.t, err, "%s", output)
}

// runSession stores checkpoint 1, runs script, and stores checkpoint 2.
func (d *realDirectory) runSession(script string) {
	store, recovery := storagetest.OpenStore(d.t, d.options)
	require.False(d.t, recovery.IsStale)
	running := &workload{chain: d.chain}
	require.NoError(d.t, running.runThrough(d.t, store, recovery.State, 1))
	d.runShell(script)
	require.NoError(d.t, running.runThrough(d.t, store, recovery.State, 2))
	require.NoError(d.t, store.Close())
}

func (d *realDirectory) requireStale(expected bool) *storage.Recovery {
	d.t.Helper()
	store, recovery := storagetest.OpenStore(d.t, d.options)
	require.NoError(d.t, store.Close())
	require.Equal(d.t, expected, recovery.IsStale)
	return recovery
}

func (d *realDirectory) hasBirthTimes() bool {
	output, err := exec.Command("stat", "-c", "%W", d.options.Directory).Output()
	return err == nil && string(output) != "0\n"
}

// convertToVersion1 dates the metadata back to before the first checkpoint, because version 1 writes it once.
func (d *realDirectory) convertToVersion1() {
	encoded := append(append([]byte("VLTRDIR\x01"), d.chain.Genesis.NetworkID[:]...), 0, 0, 0)
	encoded = binary.LittleEndian.AppendUint32(encoded, segment.ComputeChecksum(0, encoded))
	path := filepath.Join(d.options.Directory, "metadata")
	require.NoError(d.t, os.WriteFile(path, encoded, 0o600))
	require.NoError(d.t, os.Chtimes(path, time.Time{}, time.Unix(1, 0)))
	d.runShell("rm data/*.seal")
}

func TestRestoredVersion1DirectoryIsStale(t *testing.T) {
	for name, script := range map[string]string{
		"new files with old times":        "rm -r data; cp -Rp backup data",
		"new files with new times":        "rm -r data; cp -R backup data",
		"overwritten with old times":      "cp -Rp backup/. data",
		"overwritten with new times":      "cp -R backup/. data",
		"only changed files, as by rsync": "cp -Rp backup/wal backup/log backup/history data",
		"restored, then chmod":            "rm -r data; cp -Rp backup data; chmod -R g+w data",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := newRealDirectory(t)
			d.runSession("")
			d.convertToVersion1()
			d.runShell("cp -Rp data backup; sleep 0.2; " + script)
			d.requireStale(true)
			require.NoError(t, storage.Vouch(d.options.Directory))
			d.requireStale(false)
		})
	}
}

func TestRestoredDirectoryIsStale(t *testing.T) {
	for name, script := range map[string]string{
		"renamed copy":                    "rm -r data; mv backup data",
		"new copy":                        "rm -r data; cp -R backup data",
		"overwritten with old times":      "cp -Rp backup/. data",
		"overwritten with new times":      "cp -R backup/. data",
		"only changed files, as by rsync": "sleep 0.2; cp -Rp backup/wal backup/log backup/history data",
		"erased":                          "rm -r data",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := newRealDirectory(t)
			d.runSession("cp -Rp data backup")
			d.runShell(script)
			d.requireStale(true)
			d.requireStale(true)
			err := storage.Vouch(d.options.Directory)
			if strings.Contains(name, "rsync") || name == "erased" { // After rsync, the metadata is newer than the log.
				require.ErrorIs(t, err, storage.ErrIncomplete)
			} else {
				require.ErrorIs(t, err, storage.ErrUnverifiedCopy, "the backup is of a running validator")
			}
			require.NoError(t, d.vouchWith(storage.VouchRequest{AcceptsLostVotes: true, RestartsChain: name == "erased"}))
			d.requireStale(false)
		})
	}
}

// A change of the owner or mode moves the change times as a restore does, and must not hide one.
func TestRestoreFollowedByChmodIsStale(t *testing.T) {
	for name, restore := range map[string]string{"new files": "rm -r data; cp -Rp backup data", "overwritten files": "cp -Rp backup/. data"} {
		for _, backupTime := range []string{"formatted", "running", "stopped", "running before a crash"} {
			t.Run(name+"/"+backupTime, func(t *testing.T) {
				t.Parallel()
				const backup = "cp -Rp data backup"
				d := newRealDirectory(t)
				switch backupTime {
				case "formatted":
					if !d.hasBirthTimes() {
						t.Skip("the file system reports no birth times")
					}
					d.runShell(backup)
					d.runSession("")
				case "running":
					d.runSession(backup)
				case "stopped":
					d.runSession("")
					d.runShell(backup)
					d.requireStale(false)
				default: // The hard link keeps the seal that a crash would leave.
					d.runSession(backup + "; mkdir kept; ln data/*.seal kept")
					d.runShell("rm data/*.seal; mv kept/*.seal data")
				}
				d.runShell(restore + "; chmod -R g+w data")
				d.requireStale(true)
			})
		}
	}
}

func TestRestoredCopyOfFormattedDirectoryIsStale(t *testing.T) {
	for _, script := range []string{"rm -r data; mv backup data", "cp -Rp backup/. data", "rm -r data/wal data/log data/history; cp -p backup/metadata data"} {
		d := newRealDirectory(t)
		d.runShell("cp -Rp data backup")
		d.runSession("")
		d.runShell(script)
		d.requireStale(true)
	}
}

func TestIntactDirectoryIsNotStale(t *testing.T) {
	d := newRealDirectory(t)
	d.runShell("chmod -R g+w data")
	d.runSession("cp -Rp data backup")
	for _, script := range []string{"", "mv data moved; mv moved data", "sleep 0.2; chmod -R go-rwx data", ""} {
		if strings.Contains(script, "chmod") && !d.hasBirthTimes() {
			continue
		}
		d.runShell(script)
		d.requireStale(false)
	}
	require.ErrorContains(t, storage.Format(nil, d.options.Directory, [32]byte{}), "a validator has used it")
}

func TestVersion1DirectoryIsMigrated(t *testing.T) {
	d := newRealDirectory(t)
	d.runSession("")
	d.convertToVersion1()
	d.runShell("sleep 0.2; cp -Rp data unused; mv data moved; mv moved data")
	recovery := d.requireStale(false)
	d.chain.RequireRoot(t, recovery.State, 2)
	require.NotEmpty(t, recovery.Records)
	require.EqualValues(t, 2, recovery.RecoveredNumber)
	require.EqualValues(t, 2, d.requireStale(false).RecoveredNumber)
	d.runShell("cp -Rp data backup; rm -r data; mv backup data")
	d.requireStale(true)
}

func TestRootLeavesFilesToTheDirectoryOwner(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can create files for another user")
	}
	const userID = 4321
	d := newRealDirectory(t)
	d.runShell("chown -R 4321 data")
	d.runSession("")
	require.NoError(t, storage.Vouch(d.options.Directory))
	require.NoError(t, filepath.Walk(d.options.Directory, func(path string, info fs.FileInfo, err error) error {
		if err == nil {
			require.EqualValues(t, userID, info.Sys().(*syscall.Stat_t).Uid, path)
		}
		return err
	}))
	d.requireStale(false)
}
