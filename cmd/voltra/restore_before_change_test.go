package main

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/devnet"
	"voltra.dev/voltra/internal/storage/changefile"
)

// KB1411: validator 0 has the only archive, and knew of a change whose checkpoints it lacked.
func TestNetworkResumesFromBeforeALostChange(t *testing.T) {
	t.Parallel()
	const leaving, changeName = 5, "1.change"
	all := []int{0, 1, 2, 3, 4, 5}
	for name, keepsDataDirectory := range map[string]bool{"from the archive": false, "from a data directory": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			executable, err := os.Executable()
			require.NoError(t, err)
			f := newMembershipFixture(startNetworkFixture(t, devnet.Options{
				ValidatorCount: len(all), WalletCount: 10, EditConfig: enableDevnetArchive,
				GetCommand: func(_ int, configPath string) []string { return []string{executable, fastNodeCommandName, configPath} },
			}))
			f.retryTimeout = testTimeout
			validators, archiveURL := f.GetManifest().Validators, f.urls[0]
			_, _, epoch := f.finalizePayment(1, 0, newTestPayment(0, 1, 1))
			f.waitUntilArchived(epoch)
			f.KillValidators(0)
			f.urls[0] = f.urls[1]
			f.applyOperation(f.keyPaths[leaving], "leave")
			f.waitUntilUnseated(leaving, 1)
			f.KillValidators(all...)
			f.urls[0] = archiveURL

			archivedNumber := f.readArchivedNumber()
			configuration, err := config.Load(validators[0].ConfigPath)
			require.NoError(t, err)
			change, err := os.ReadFile(filepath.Join(validators[leaving].DataDirectory, changefile.DirectoryName, changeName))
			require.NoError(t, err)
			require.NoError(t, changefile.WriteFile(configuration.Storage.ArchiveDirectory, changeName, change))
			require.NoError(t, changefile.WriteFile(validators[0].DataDirectory, changeName, change))
			for _, index := range all {
				if index > 0 || !keepsDataDirectory {
					require.NoError(t, os.RemoveAll(validators[index].DataDirectory))
				}
			}

			require.NoError(t, f.StartValidators(all...))
			if keepsDataDirectory { // "A recovery that does not finish" in docs/reference/recovery.md
				for _, index := range all {
					waitUntil(t, fmt.Sprintf("validator %d has checkpoint %d", index, archivedNumber), func() bool {
						status, err := api.FetchStatus(t.Context(), http.DefaultClient, f.urls[index])
						return err == nil && status.Checkpoint >= archivedNumber
					})
				}
				f.KillValidators(all...)
				for _, validator := range validators {
					require.NoError(t, os.Remove(filepath.Join(validator.DataDirectory, changefile.DirectoryName, changeName)))
				}
				require.NoError(t, f.StartValidators(all...))
			}
			f.vouchAtCheckpoint(archivedNumber, all[len(all)-f.Genesis.Parameters.Quorum:])
			require.NoError(t, f.WaitUntilVoting(newTestContext(t), all...))
			f.finalizePayment(leaving, 0, newTestPayment(1, 1, 1))

			f.directory = t.TempDir() // The network state can have the lost change.
			f.applyOperation(f.keyPaths[leaving-1], "leave")
			f.waitUntilUnseated(leaving-1, 1)
			f.KillValidators(0)
			f.restartValidators(0)
		})
	}
}
