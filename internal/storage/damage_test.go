package storage_test

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/storage"
	"voltra.dev/voltra/internal/storage/storagetest"
)

var subdirectories = []string{storagetest.Directory + "/wal", storagetest.Directory + "/log", storagetest.Directory + "/history", storagetest.Directory + "/images"}

// buildDisk returns the disk of a validator that was killed after checkpoint number.
func buildDisk(t *testing.T, chain *storagetest.Chain, number uint64) (*vfs.MemFS, progress) {
	memory, running := storagetest.NewFormattedFiles(t), &workload{chain: chain}
	store, recovery := storagetest.OpenStore(t, getSmallOptions(chain, memory))
	require.NoError(t, running.runThrough(t, store, recovery.State, number))
	require.NoError(t, store.Close())
	return storagetest.CloneFiles(memory, 100, 0), running.getProgress()
}

// checkDamagedDisk requires that recovery either loses nothing or is durably stale with a logged cause.
func checkDamagedDisk(t *testing.T, chain *storagetest.Chain, files *vfs.MemFS, expected progress) (isStale bool) {
	var output bytes.Buffer
	options := getSmallOptions(chain, files)
	options.Logger = slog.New(slog.NewTextHandler(&output, nil))
	store, recovery, err := storage.Open(options)
	require.NoError(t, err)
	requireConsistent(t, chain, recovery, expected)
	for _, checkpoint := range chain.Checkpoints {
		for _, applied := range checkpoint.Applied {
			if id, epoch, isKnown := store.FindSpend(applied.GetCoin()); isKnown && (id != applied.ID || epoch != checkpoint.Header.Number) {
				t.Fatalf("FindSpend returned payment %s of checkpoint %d, expected %s of checkpoint %d", id, epoch, applied.ID, checkpoint.Header.Number)
			}
		}
	}
	if isStale = recovery.IsStale; !isStale {
		requireNothingLost(t, chain, recovery, expected)
	} else {
		reopened, again := storagetest.OpenStore(t, getSmallOptions(chain, storagetest.CloneFiles(files, 0, 0)))
		require.NoError(t, reopened.Close())
		if !again.IsStale || !strings.Contains(output.String(), "marked stale") {
			t.Fatalf("IsStale is %v after a power loss, expected true with a cause in the log:\n%s", again.IsStale, &output)
		}
	}
	requireUsable(t, chain, options, store, recovery)
	return isStale
}

func TestDamageToAnyFileNeverForgetsVotes(t *testing.T) {
	chain := newSmallChain(t)
	edits := map[string]func(content []byte) []byte{
		"empty":          func([]byte) []byte { return nil },
		"truncate half":  func(content []byte) []byte { return content[:len(content)/2] },
		"truncate byte":  func(content []byte) []byte { return content[:len(content)-1] },
		"zero the tail":  func(content []byte) []byte { clear(content[len(content)*3/4:]); return content },
		"flip in header": func(content []byte) []byte { content[20] ^= 1; return content },
		"flip in frame":  func(content []byte) []byte { content[min(4100, len(content)-1)] ^= 1; return content },
		"flip in middle": func(content []byte) []byte { content[(len(content)+min(4096, len(content)-1))/2] ^= 1; return content },
		"flip last byte": func(content []byte) []byte { content[len(content)-1] ^= 1; return content },
		"remove":         nil,
	}
	for name, edit := range edits {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				intact, expected := buildDisk(t, chain, 15)
				paths, staleCount := []string{storagetest.Directory + "/metadata"}, 0
				for _, directory := range subdirectories {
					paths = append(paths, storagetest.ListFiles(t, intact, directory)...)
				}
				for _, path := range paths {
					t.Log(path)
					files := storagetest.CloneFiles(intact, 100, 0)
					if edit == nil {
						require.NoError(t, files.Remove(path))
					} else {
						storagetest.EditFile(t, files, path, edit)
					}
					isStale := checkDamagedDisk(t, chain, files, expected)
					if isStale {
						staleCount++
					}
					if isStale && (strings.Contains(path, "/history/") || strings.Contains(path, "/images/")) {
						t.Errorf("damage to %s, which other files make redundant, set the stale mark", path)
					}
				}
				if staleCount < 2 {
					t.Errorf("%d of %d damaged files set the stale mark, expected at least 2", staleCount, len(paths))
				}
			})
		})
	}
}

func TestLostOrRolledBackDirectoryIsStale(t *testing.T) {
	chain := newSmallChain(t)
	for _, lost := range [][]string{{"wal"}, {"log"}, {"log", "images"}, {"wal", "metadata"}, {"log", "images", "history", "wal"}} {
		t.Run(fmt.Sprint(lost), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				files, expected := buildDisk(t, chain, 15)
				for _, name := range lost {
					require.NoError(t, files.RemoveAll(storagetest.Directory+"/"+name))
				}
				if !checkDamagedDisk(t, chain, files, expected) {
					t.Fatal("the disk is not stale")
				}
			})
		})
	}
	t.Run("log, before the write-ahead log has reused a slot", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			files, expected := buildDisk(t, chain, 1)
			require.NoError(t, files.RemoveAll(storagetest.Directory+"/log"))
			if !checkDamagedDisk(t, chain, files, expected) {
				t.Fatal("the disk is not stale")
			}
		})
	})
	t.Run("log of an earlier time", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			earlier, _ := buildDisk(t, chain, 14)
			files, expected := buildDisk(t, chain, 15)
			require.NoError(t, files.RemoveAll(storagetest.Directory+"/log"))
			_, err := vfs.Clone(earlier, files, storagetest.Directory+"/log", storagetest.Directory+"/log")
			require.NoError(t, err)
			if !checkDamagedDisk(t, chain, files, expected) {
				t.Fatal("the disk is not stale")
			}
		})
	})
}

// The repairs remove the evidence of damage, so a crash at any point of them must leave the mark or the evidence.
func TestCrashDuringRepairStaysStale(t *testing.T) {
	chain := newSmallChain(t)
	for _, directory := range subdirectories[:2] {
		synctest.Test(t, func(t *testing.T) {
			files, expected := buildDisk(t, chain, 15)
			for _, path := range storagetest.ListFiles(t, files, directory) {
				storagetest.EditFile(t, files, path, func(content []byte) []byte { return content[:min(len(content), 5000)] })
			}
			var crashes []crashedDisk
			store, _ := storagetest.OpenStore(t, getSmallOptions(chain, recordCrashes(files, 50, func() progress { return expected }, &crashes)))
			require.NoError(t, store.Close())
			for index, crash := range crashes {
				store, recovery := storagetest.OpenStore(t, getSmallOptions(chain, crash.files))
				require.NoError(t, store.Close())
				if requireConsistent(t, chain, recovery, expected); !recovery.IsStale {
					t.Fatalf("a crash before write %d of the repair of %s leaves the disk not stale", index, directory)
				}
			}
		})
	}
}

func TestRootMismatchInReplayIsStale(t *testing.T) {
	chain := newSmallChain(t)
	synctest.Test(t, func(t *testing.T) {
		files, expected := buildDisk(t, chain, 14)
		store, recovery := storagetest.OpenStore(t, getSmallOptions(chain, files))
		next := chain.Checkpoints[15]
		wrong := recovery.State.Prepare(ledger.Input{TimeMillis: next.Header.TimeMillis})
		require.NoError(t, store.AppendCheckpoint(next.Bundle, next.Certificate, wrong))
		require.NoError(t, store.Close())
		_, recovery = storagetest.OpenStore(t, getSmallOptions(chain, files))
		requireConsistent(t, chain, recovery, expected)
		if chain.RequireRoot(t, recovery.State, 14); !recovery.IsStale {
			t.Fatal("the disk is not stale")
		}
	})
}

func TestDirectoryIsBoundToNetworkAndValidator(t *testing.T) {
	chain := newSmallChain(t)
	synctest.Test(t, func(t *testing.T) {
		files, expected := buildDisk(t, chain, 3)
		otherValidator, otherNetwork := getSmallOptions(chain, files), getSmallOptions(chain, files)
		otherGenesis := *chain.Genesis
		otherGenesis.NetworkID[0] ^= 1
		otherValidator.Self, otherNetwork.Genesis = 1, &otherGenesis
		for _, options := range []storage.Options{otherValidator, otherNetwork} {
			if _, _, err := storage.Open(options); !errors.Is(err, storage.ErrWrongIdentity) {
				t.Fatalf("Open returned %v, expected ErrWrongIdentity", err)
			}
		}
		_, recovery := storagetest.OpenStore(t, getSmallOptions(chain, files))
		requireNothingLost(t, chain, recovery, expected)
	})
}

func TestLockAndVouchOnRealDisk(t *testing.T) {
	options := newSmallChain(t).GetOptions(nil)
	options.Directory = t.TempDir() + "/new/data"
	if storage.Vouch(options.Directory) == nil {
		t.Fatal("Vouch accepted a missing directory")
	}
	store, _ := storagetest.OpenStore(t, options)
	_, _, err := storage.Open(options)
	if vouchErr := storage.Vouch(options.Directory); !errors.Is(err, storage.ErrLocked) || !errors.Is(vouchErr, storage.ErrLocked) {
		t.Fatalf("Open returned %v and Vouch returned %v, expected ErrLocked", err, vouchErr)
	}
	require.NoError(t, store.SetStale(false)) // The empty directory has caught up.
	require.NoError(t, store.SetStale(true))
	require.NoError(t, store.Close())
	requireMarks := func(isStale, isVouched bool) {
		t.Helper()
		store, recovery := storagetest.OpenStore(t, options)
		require.NoError(t, store.Close())
		if recovery.IsStale != isStale || recovery.IsVouched != isVouched {
			t.Fatalf("IsStale=%v IsVouched=%v, expected %v and %v", recovery.IsStale, recovery.IsVouched, isStale, isVouched)
		}
	}
	requireMarks(true, false)
	_, err = storage.VouchForDirectory(options.Directory, storage.VouchRequest{AcceptsLostVotes: true, RestartsChain: true})
	require.NoError(t, err)
	requireMarks(false, true)
	requireMarks(false, false)
	require.NoError(t, storage.Vouch(options.Directory))
	require.NoError(t, vfs.Default.RemoveAll(options.Directory+"/wal"))
	requireMarks(true, false)
}
