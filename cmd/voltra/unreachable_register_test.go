package main

import (
	"net"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/recovery"
)

// Validator 0 has no archive, and the only surviving disk. Its process runs, but its register does not answer.
func TestVouchReplacesNoCheckpointOfASurvivorWithAnUnreachableRegister(t *testing.T) {
	t.Parallel()
	f, all := startArchiveFixture(t), []int{0, 1, 2, 3, 4}
	f.waitUntilArchived(3)
	f.KillValidators(all...)
	validators := f.GetManifest().Validators
	for _, validator := range validators[1:] {
		require.NoError(t, os.RemoveAll(validator.DataDirectory))
	}
	silentRegister, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer silentRegister.Close()
	editConfigFile(t, validators[0].ConfigPath, func(configuration *config.Config) {
		configuration.Storage.ArchiveDirectory, configuration.Fencing.Endpoints = "", []string{"http://" + silentRegister.Addr().String()}
	})
	require.NoError(t, f.StartValidators(all...))

	expectBlockedVouch(t, f)
}

// expectBlockedVouch vouches for the empty directories of all validators but the first.
func expectBlockedVouch(t *testing.T, f *networkFixture) {
	f.vouchAtCheckpoint(0, []int{1, 2, 3, 4})
	t.Logf("the survivor's status has checkpoint %d", f.getStatus(0).Checkpoint)
	for end := time.Now().Add(4 * recovery.StalledNetworkTimeout); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		if status, err := api.FetchStatus(t.Context(), http.DefaultClient, f.urls[1]); err == nil {
			require.Zero(t, status.Checkpoint, "a checkpoint of the running survivor is replaced")
		}
	}
}
