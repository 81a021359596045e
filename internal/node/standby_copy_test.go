package node

import (
	"crypto/rand"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/fencing"
	"voltra.dev/voltra/internal/storage"
	"voltra.dev/voltra/internal/storage/storagetest"
)

// The copy has the registered stamp, but its seal makes it stale, so the standby never votes.
func TestStaleStandbyLeavesTheFirstDiskCurrent(t *testing.T) {
	chain := storagetest.NewChain(t, storagetest.Options{ValidatorCount: 5, WalletCount: 10, ImageInterval: 8}, 0)
	register, configuration := &memoryRegister{}, config.GetDefault()
	n := &node{options: Options{Config: configuration}, logger: slog.New(slog.DiscardHandler), health: &health{}}
	n.metrics = newNodeMetrics(n)
	isStaleAtStart := func(directory string) bool {
		options := chain.GetOptions(nil)
		options.Directory, configuration.Storage.DataDirectory = directory, directory
		store, recovery := storagetest.OpenStore(t, options)
		n.guard = fencing.NewGuard(fencing.Config{Register: register, Owner: rand.Text(), ObserveRequest: n.observeRegisterRequest})
		_, err := (&session{node: n, store: store}).acquireRegister(recovery)
		require.NoError(t, err)
		require.NoError(t, store.Close())
		return recovery.IsStale
	}
	original, standby := filepath.Join(t.TempDir(), "data"), t.TempDir()
	require.NoError(t, storage.Format(nil, original, chain.Genesis.Validators[0].PublicKey))
	require.NoError(t, storage.ReplaceRegister(original, register.resetValue))
	require.False(t, isStaleAtStart(original))
	require.NoError(t, os.CopyFS(standby, os.DirFS(original)))
	require.True(t, isStaleAtStart(standby))
	require.False(t, isStaleAtStart(original), "the first disk is behind its register")
}
