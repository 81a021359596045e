package storage_test

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/storage"
	"voltra.dev/voltra/internal/storage/storagetest"
)

// The restarts begin with the genesis, an image with a header of version 1, and images with a settled set.
func TestRestartsAroundTheHeaderUpgradeKeepTheSettledSet(t *testing.T) {
	const lastNumber = 15
	chain := storagetest.NewChain(t, storagetest.Options{ValidatorCount: 4, WalletCount: 200, ImageInterval: 4, PaymentCount: 10, FirstRangedEpoch: 6}, lastNumber)
	require.False(t, chain.Checkpoints[4].Header.IsVersion2())
	synctest.Test(t, func(t *testing.T) {
		options := chain.GetOptions(storagetest.NewFormattedFiles(t))
		for number := uint64(3); number <= lastNumber; number += 4 {
			store, recovery, err := storage.Open(options)
			require.NoError(t, err)
			chain.StoreThrough(t, store, recovery.State, number)
			require.NoError(t, store.Close())
		}
		store, recovery := storagetest.OpenStore(t, options)
		require.Contains(t, store.ListImages(), uint64(12))
		chain.RequireRoot(t, recovery.State, lastNumber)
		for number := uint64(6); number <= lastNumber; number++ {
			ranged := chain.Checkpoints[number].Applied[slices.IndexFunc(chain.Checkpoints[number].Applied, (*lane.Payment).IsRanged)]
			require.Equal(t, ledger.RequestPaid, recovery.State.GetRequestState(ranged.PayerIndex, ranged.GetRequestKey()))
			settlement, _ := store.FindSettlement(ranged.GetRequestKey(), ranged.LastEpoch)
			require.Equal(t, ledger.NewSettlement(ranged, number), settlement)
		}
	})
}
