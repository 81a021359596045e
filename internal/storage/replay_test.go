package storage_test

import (
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/storage/storagetest"
)

func TestReplayVerifiesTheRootsThatItTakesFromTheHistory(t *testing.T) {
	const number, historyPath = 10, storagetest.Directory + "/history"
	options := storagetest.Options{ValidatorCount: 4, WalletCount: 200, PaymentCount: 30}
	chain, fork := storagetest.NewChain(t, options, number), storagetest.NewChain(t, options, 3)
	for fork.Reseed(9); len(fork.Checkpoints) <= number; {
		fork.AppendCheckpoint(t)
	}
	synctest.Test(t, func(t *testing.T) {
		storeChain := func(stored *storagetest.Chain) *vfs.MemFS {
			files := storagetest.NewFormattedFiles(t)
			store, recovery := storagetest.OpenStore(t, stored.GetOptions(files))
			stored.StoreThrough(t, store, recovery.State, number)
			require.NoError(t, store.Close())
			return files
		}
		for _, historySource := range []*storagetest.Chain{chain, fork} {
			files := storeChain(chain)
			require.NoError(t, files.RemoveAll(historyPath))
			_, err := vfs.Clone(storeChain(historySource), files, historyPath, historyPath)
			require.NoError(t, err)
			_, recovery := storagetest.OpenStore(t, chain.GetOptions(files))
			chain.RequireRoot(t, recovery.State, number)
			for proven := uint64(number - ledger.UndoCount); proven <= number; proven++ {
				key := chain.Checkpoints[5].Applied[0].Payer
				_, proof := recovery.State.ProveAccount(&key, proven)
				_, _, err := ledger.VerifyAccountProof(chain.Checkpoints[proven].Header, &key, proof)
				require.NoError(t, err)
			}
		}
	})
}
