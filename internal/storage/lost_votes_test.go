package storage_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/storage"
)

func TestLatestVouchDecidesWhetherOfflineValidatorsAreAwaited(t *testing.T) {
	t.Parallel()
	d := newRealDirectory(t)
	d.stopStore(d.runVotes(""), false)
	for _, skipsOffline := range []bool{false, true, false} {
		require.NoError(t, d.vouchWith(storage.VouchRequest{AcceptsLostVotes: true, SkipsOffline: skipsOffline}))
		for range 2 {
			require.Equal(t, !skipsOffline, d.requireStale(false).AwaitsOffline)
		}
	}
}

func TestLostVotesOutlastStartsUntilTheyAreCleared(t *testing.T) {
	t.Parallel()
	d := newRealDirectory(t)
	d.stopStore(d.runVotes(""), false)
	require.NoError(t, storage.Vouch(d.options.Directory))
	require.False(t, d.requireStale(false).HasLostVotes)
	require.NoError(t, storage.VouchWithLostVotes(d.options.Directory))
	for _, isCrash := range []bool{false, true} {
		d.stopStore(d.runVotes(""), isCrash)
		require.True(t, d.requireStale(false).HasLostVotes)
	}
	store := d.runVotes("")
	require.NoError(t, store.ClearLostVotes())
	d.stopStore(store, true)
	require.False(t, d.requireStale(false).HasLostVotes)
}
