package storage_test

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/storage/storagetest"
)

// KB176
func TestImageIsKeptWhileAPeerRequestsIt(t *testing.T) {
	chain := storagetest.NewChain(t, storagetest.Options{ValidatorCount: 4, WalletCount: 200, ImageInterval: 4, PaymentCount: 5}, 37)
	for name, test := range map[string]struct {
		capBytes            int64
		requested, expected []uint64
	}{
		"no request":      {1 << 30, nil, []uint64{28, 32}},
		"one download":    {1 << 30, []uint64{4}, []uint64{4, 28, 32}},
		"all images":      {1 << 30, []uint64{4, 8, 12, 16, 20, 24, 28, 32}, []uint64{20, 24, 28, 32}},
		"exceeds the cap": {1 << 10, []uint64{4}, []uint64{32}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				options := chain.GetOptions(storagetest.NewFormattedFiles(t))
				options.DiskCapBytes = test.capBytes
				store, recovery := storagetest.OpenStore(t, options)
				for number := uint64(1); number <= 33; number++ {
					chain.StoreThrough(t, store, recovery.State, number)
					for _, requested := range test.requested {
						store.ReadImageChunk(requested, math.MaxInt32)
					}
					time.Sleep(20 * time.Second)
				}
				require.Equal(t, test.expected, store.ListImages())
				_, isStored := store.ReadCheckpoint(test.expected[0] + 1)
				require.True(t, isStored, "the checkpoint after the oldest image")

				time.Sleep(2 * time.Minute)
				chain.StoreThrough(t, store, recovery.State, 37)
				require.Subset(t, []uint64{32, 36}, store.ListImages())
			})
		})
	}
}
