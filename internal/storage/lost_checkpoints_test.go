package storage_test

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/storage/disk"
	"voltra.dev/voltra/internal/storage/storagetest"
	"voltra.dev/voltra/internal/wire"
)

// KB205. The network can form other checkpoints with the lost numbers.
func TestHistoryOfLostCheckpointsIsDiscarded(t *testing.T) {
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
			_, _, hasHeader := store.GetCertifiedHeader(1)
			require.False(t, hasHeader, "a lost header is known after a crash before write %d", index)
			require.NoError(t, (&workload{chain: chain}).runThrough(t, store, recovery.State, storedNumber))
			_, isKnown := store.FindPayment(applied.ID)
			require.True(t, isKnown, "the payment is not known after the catch-up")
			require.NoError(t, store.Close())
		}
	})
}

// The votes can be the only record of a final payment, if peers still have the lost checkpoints.
func TestVotesAfterLostCheckpointsLastUntilAnEarlierEpochIsFrozen(t *testing.T) {
	chain := newSmallChain(t)
	synctest.Test(t, func(t *testing.T) {
		files, expected := buildDisk(t, chain, 2)
		require.NoError(t, files.RemoveAll(storagetest.Directory+"/log"))
		store, _ := storagetest.OpenStore(t, getSmallOptions(chain, files))
		followed := protocol.Record{Epoch: 1, Kind: wire.RecordBatch, Payload: []byte{0}}
		require.NoError(t, store.AppendRecords([]protocol.Record{followed}))
		require.NoError(t, store.SyncRecords())
		require.NoError(t, store.Close())
		store, recovery := storagetest.OpenStore(t, getSmallOptions(chain, files))
		require.Equal(t, append(slices.Clone(expected.records), followed), recovery.Records)
		reservation := protocol.Record{Epoch: 4, Kind: wire.RecordReservation, Payload: []byte{0}}
		require.NoError(t, store.AppendRecords([]protocol.Record{reservation, {Epoch: 1, Kind: wire.RecordFreeze}}))
		require.NoError(t, store.SyncRecords())
		require.NoError(t, store.Close())
		store, recovery = storagetest.OpenStore(t, getSmallOptions(chain, files))
		for _, record := range expected.records {
			require.Equal(t, record.Epoch <= 2, slices.ContainsFunc(recovery.Records, func(found protocol.Record) bool { return found.Kind == record.Kind && found.Epoch == record.Epoch }),
				"a vote of epoch %d is kept", record.Epoch)
		}
		for range 2 {
			require.NoError(t, chain.StoreNext(t, store, recovery.State))
		}
		require.NoError(t, store.Close())
		store, recovery = storagetest.OpenStore(t, getSmallOptions(chain, files))
		require.Equal(t, []protocol.Record{reservation}, recovery.Records)
		require.NoError(t, store.Close())
	})
}

// A stale validator freezes no epoch while it follows the chain that replaces its lost checkpoints.
func TestVotesAfterLostCheckpointsDoNotApplyToAnotherChain(t *testing.T) {
	const storedNumber = 2
	lostChain, newChain := newSmallChain(t), storagetest.NewChain(t, smallChainOptions, 0)
	newChain.Reseed(1)
	for range storedNumber {
		newChain.AppendCheckpoint(t)
	}
	require.NotEqual(t, lostChain.Checkpoints[storedNumber].Header, newChain.State.GetHeader())
	synctest.Test(t, func(t *testing.T) {
		files, _ := buildDisk(t, lostChain, storedNumber)
		require.NoError(t, files.RemoveAll(storagetest.Directory+"/log"))
		store, recovery := storagetest.OpenStore(t, getSmallOptions(newChain, files))
		newChain.StoreThrough(t, store, recovery.State, storedNumber)
		require.NoError(t, store.Close())
		store, recovery = storagetest.OpenStore(t, getSmallOptions(newChain, files))
		require.NoError(t, store.Close())
		require.Zero(t, len(recovery.Records), "votes of the lost chain")
	})
}

// A peer has returned the lost checkpoints, so the votes after them still bind the validator.
func TestVotesAfterLostCheckpointsApplyToTheSameChain(t *testing.T) {
	const storedNumber = 2
	chain := newSmallChain(t)
	synctest.Test(t, func(t *testing.T) {
		files, expected := buildDisk(t, chain, storedNumber)
		require.NoError(t, files.RemoveAll(storagetest.Directory+"/log"))
		for number := range uint64(storedNumber + 2) {
			store, recovery := storagetest.OpenStore(t, getSmallOptions(chain, files))
			require.Equal(t, selectRecordsAbove(expected.records, number), recovery.Records, "records at checkpoint %d", number)
			require.NoError(t, chain.StoreNext(t, store, recovery.State))
			require.NoError(t, store.Close())
		}
	})
}
