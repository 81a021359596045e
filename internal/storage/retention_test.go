package storage_test

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/merkle"
	"voltra.dev/voltra/internal/storage"
	"voltra.dev/voltra/internal/storage/storagetest"
)

// requireHistory checks every lookup for the payments of checkpoint number.
func requireHistory(t *testing.T, chain *storagetest.Chain, store *storage.Store, number uint64) {
	t.Helper()
	header, certificate, isKnown := store.GetCertifiedHeader(number)
	if !isKnown || header.ComputeRoot() != chain.Checkpoints[number].Header.ComputeRoot() || !bytes.Equal(certificate, chain.Checkpoints[number+1].Certificate) {
		t.Fatalf("GetCertifiedHeader(%d) is unknown or wrong", number)
	}
	for _, applied := range chain.Checkpoints[number].Applied {
		paymentEpoch, _ := store.FindPayment(applied.ID)
		spender, spendEpoch, _ := store.FindSpend(applied.GetCoin())
		pathEpoch, index, path, _ := store.GetPaymentPath(applied.ID)
		root, _ := merkle.ComputeRoot(merkle.HashLeaf(applied.ID[:]), index, int(header.PaymentCount), path)
		if paymentEpoch != number || spendEpoch != number || pathEpoch != number || spender != applied.ID || root != header.PaymentsRoot {
			t.Fatalf("lookups of payment %s give epochs %d, %d and %d, spender %s and root %x; expected epoch %d and root %x",
				applied.ID, paymentEpoch, spendEpoch, pathEpoch, spender, root, number, header.PaymentsRoot)
		}
	}
}

func TestHistorySurvivesRestart(t *testing.T) {
	chain := newSmallChain(t)
	synctest.Test(t, func(t *testing.T) {
		files, _ := buildDisk(t, chain, 15)
		store, _ := storagetest.OpenStore(t, getSmallOptions(chain, files))
		for number := range uint64(15) {
			requireHistory(t, chain, store, number)
		}
		latest, _ := store.GetLatestCertifiedNumber()
		_, _, isCertified := store.GetCertifiedHeader(15)
		_, isFound := store.FindPayment(chain.Checkpoints[16].Applied[0].ID)
		if latest != 14 || isCertified || isFound {
			t.Fatalf("latest=%d, header 15 certified=%v, later payment found=%v; expected 14, false and false", latest, isCertified, isFound)
		}
	})
}

func measureFiles(t *testing.T, files vfs.FS) (sizeBytes int64) {
	for _, directory := range subdirectories {
		for _, path := range storagetest.ListFiles(t, files, directory) {
			info, err := files.Stat(path)
			require.NoError(t, err)
			sizeBytes += info.Size()
		}
	}
	return sizeBytes
}

func TestPruningHoldsCapAndKeepsRecovery(t *testing.T) {
	const lastNumber = 420 // beyond the history that outlasts the previous image
	chain := storagetest.NewChain(t, storagetest.Options{ValidatorCount: 4, WalletCount: 5000, ImageInterval: 8, PaymentCount: 20}, lastNumber+1)
	for name, capBytes := range map[string]int64{"two images fit": 1100 << 10, "one image fits": 300 << 10, "nothing fits": 1 << 10} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				files, running := storagetest.NewFormattedFiles(t), &workload{chain: chain}
				options := chain.GetOptions(files)
				options.DiskCapBytes = capBytes
				store, recovery := storagetest.OpenStore(t, options)
				for number := uint64(1); number <= lastNumber; number++ {
					require.NoError(t, running.runThrough(t, store, recovery.State, number))
					if usage := measureFiles(t, files); name != "nothing fits" && usage > capBytes {
						t.Fatalf("the files take %d bytes at checkpoint %d, expected at most %d", usage, number, capBytes)
					}
				}
				if reported, measured := store.GetDiskUsage(), measureFiles(t, files); reported != measured {
					t.Errorf("GetDiskUsage is %d, expected %d", reported, measured)
				}
				images := store.ListImages()
				if expected := []uint64{408, 416}; name == "two images fit" && !slices.Equal(images, expected) {
					t.Errorf("the images are %v, expected %v", images, expected)
				}
				for number := images[0] + 1; number <= lastNumber; number++ {
					if bundle, _ := store.ReadCheckpoint(number); !bytes.Equal(bundle, chain.Checkpoints[number].Bundle) {
						t.Fatalf("checkpoint %d after image %d is not served", number, images[0])
					}
				}
				forgotten := chain.Checkpoints[1].Applied[0]
				_, isPaymentKnown := store.FindPayment(forgotten.ID)
				if _, _, isSpendKnown := store.FindSpend(forgotten.GetCoin()); isPaymentKnown || isSpendKnown {
					t.Error("a payment past the retention is still known")
				}
				require.NoError(t, store.Close())
				store, recovery = storagetest.OpenStore(t, options)
				requireNothingLost(t, chain, recovery, running.getProgress())
				requireHistory(t, chain, store, lastNumber-1)
			})
		})
	}
}

func TestImageInterruptedByCrashIsWrittenAfterReplay(t *testing.T) {
	chain := newSmallChain(t)
	synctest.Test(t, func(t *testing.T) {
		files, _ := buildDisk(t, chain, 8)
		store, recovery := storagetest.OpenStore(t, getSmallOptions(chain, files))
		if images := store.ListImages(); !slices.Equal(images, []uint64{4}) {
			t.Fatalf("the images are %v before certificate 9 exists, expected [4]", images)
		}
		chain.StoreThrough(t, store, recovery.State, 9)
		if images := store.ListImages(); !slices.Equal(images, []uint64{4, 8}) {
			t.Fatalf("the images are %v, expected [4 8]", images)
		}
	})
}

func TestLoweredCapRecoversFromFullDisk(t *testing.T) {
	const diskBytes = 300 << 10
	chain := storagetest.NewChain(t, storagetest.Options{ValidatorCount: 4, WalletCount: 200, ImageInterval: 4, PaymentCount: 30}, 80)
	synctest.Test(t, func(t *testing.T) {
		memory, running, hasFilled := storagetest.NewFormattedFiles(t), &workload{chain: chain}, false
		options := getSmallOptions(chain, storagetest.InterceptWrites(memory, func(operation errorfs.Op) error {
			// The disk fills between a bundle and its history, which the next replay must then write.
			if operation.Kind == errorfs.OpFileWriteAt && strings.Contains(operation.Path, "/history/") && operation.Offset > 0 && measureFiles(t, memory) > diskBytes {
				hasFilled = true
				return syscall.ENOSPC
			}
			return nil
		}))
		require.NoError(t, memory.MkdirAll(storagetest.Directory+"/wal", 0o700))
		store, recovery := storagetest.OpenStore(t, options)
		if err := running.runThrough(t, store, recovery.State, 80); !hasFilled || !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("the workload returned %v, expected ENOSPC", err)
		}
		require.NoError(t, store.Close())
		options.DiskCapBytes = diskBytes * 3 / 4
		store, recovery = storagetest.OpenStore(t, options)
		requireNothingLost(t, chain, recovery, running.getProgress())
		require.NoError(t, running.runThrough(t, store, recovery.State, 80))
	})
}
