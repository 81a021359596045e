package node

import (
	"crypto/sha256"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/keyfile"
	"voltra.dev/voltra/internal/storage/changefile"
	"voltra.dev/voltra/internal/trust/trusttest"
)

// After the loss of all data directories, only the archive shows that a key which the genesis lacks has a seat.
func TestArchiveAdmitsItsValidatorOnAnEmptyDataDirectory(t *testing.T) {
	network, directory, configuration := trusttest.NewNetwork(5, 0), t.TempDir(), config.GetDefault()
	network.AppendValidChange([]int{0, 1, 2, 3, 5}, time.Now())
	configuration.GenesisPath, configuration.KeyPath = filepath.Join(directory, "genesis.json"), filepath.Join(directory, "validator.key")
	configuration.Storage.DataDirectory, configuration.Storage.ArchiveDirectory = filepath.Join(directory, "data"), filepath.Join(directory, "archive")
	seed := sha256.Sum256([]byte("validator 5"))
	require.NoError(t, network.Genesis.Save(configuration.GenesisPath))
	require.NoError(t, keyfile.Write(configuration.KeyPath, seed))
	require.NoError(t, changefile.SaveChange(configuration.Storage.ArchiveDirectory, network.Changes[1]))

	identity, err := WaitUntilAdmitted(t.Context(), configuration, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	require.Equal(t, network.GetLatest().Validators[4].PeerID, identity.Self)
	require.Zero(t, identity.Membership.GetLatest().Number, "KB1411: the archive can lack the boundary of that change")
	require.NoDirExists(t, filepath.Join(configuration.Storage.DataDirectory, changefile.DirectoryName))
}

// The others hear each other, but not that validator, until they have its changes.
func TestStaleValidatorsWithoutCheckpointsAskTheJoinURLs(t *testing.T) {
	stalledMillis := maxCheckpointAge.Milliseconds() + 1
	require.True(t, mayLackChanges(&api.Status{HeardPeerCount: 3, IsStale: true, CheckpointAgeMillis: stalledMillis}, 1))
	require.True(t, mayLackChanges(&api.Status{HeardPeerCount: 1}, 1))
	require.False(t, mayLackChanges(&api.Status{HeardPeerCount: 3, IsStale: true}, 1))
	require.False(t, mayLackChanges(&api.Status{HeardPeerCount: 3, CheckpointAgeMillis: stalledMillis}, 1))
}
