package storage_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/storage/disk"
	"voltra.dev/voltra/internal/storage/storagetest"
)

// KB205. The network can form other checkpoints with the lost numbers.
func TestNothingOfLostCheckpointsRemains(t *testing.T) {
	const storedNumber = 2
	chain := newSmallChain(t)
	synctest.Test(t, func(t *testing.T) {
		files, expected := buildDisk(t, chain, storedNumber)
		require.NoError(t, files.RemoveAll(storagetest.Directory+"/log"))
		require.NoError(t, disk.SyncDirectory(files, storagetest.Directory))
		var crashes []crashedDisk
		store, _ := storagetest.OpenStore(t, getSmallOptions(chain, recordCrashes(files, 50, func() progress { return expected }, &crashes)))
		applied := chain.Checkpoints[storedNumber].Applied[0]
		_, isKnown := store.FindPayment(applied.ID)
		assert.False(t, isKnown, "a payment of a lost checkpoint is known")
		require.NoError(t, store.Close())
		for index, crash := range append(crashes, crashedDisk{files: files}) {
			store, recovery := storagetest.OpenStore(t, getSmallOptions(chain, crash.files))
			require.True(t, recovery.IsStale)
			require.Zero(t, recovery.State.GetHeader().Number)
			for _, record := range recovery.Records {
				require.LessOrEqual(t, record.Epoch, uint64(2), "the epoch of a record after a crash before write %d", index)
			}
			_, _, hasHeader := store.GetCertifiedHeader(1)
			require.False(t, hasHeader, "a lost header is known after a crash before write %d", index)
			require.NoError(t, (&workload{chain: chain}).runThrough(t, store, recovery.State, storedNumber))
			_, isKnown := store.FindPayment(applied.ID)
			require.True(t, isKnown, "the payment is not known after the catch-up")
			require.NoError(t, store.Close())
		}
	})
}
