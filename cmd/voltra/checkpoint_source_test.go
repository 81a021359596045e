package main

import (
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/devnet"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/storage/changefile"
)

func waitUntilCheckpoint(t *testing.T, url string, number uint64) {
	t.Helper()
	waitUntil(t, fmt.Sprintf("%s has checkpoint %d", url, number), func() bool {
		status, err := api.FetchStatus(t.Context(), http.DefaultClient, url)
		return err == nil && status.Checkpoint >= number
	})
}

// expectCatchUpFromJoinURL erases the disks of the given validators, and starts them with the validator source as their join URL.
func (f *networkFixture) expectCatchUpFromJoinURL(source int, indexes ...int) {
	f.KillValidators(indexes...)
	number := f.getStatus(source).Checkpoint
	for _, index := range indexes {
		validator := f.GetManifest().Validators[index]
		require.NoError(f.t, os.RemoveAll(validator.DataDirectory))
		editConfigFile(f.t, validator.ConfigPath, func(edited *config.Config) { edited.Transport.JoinURLs = []string{f.urls[source]} })
	}
	require.NoError(f.t, f.StartValidators(indexes...))
	for _, index := range indexes {
		waitUntilCheckpoint(f.t, f.urls[index], number)
	}
}

// KB1403. Epochs of the default length leave 16 s before the candidate takes the seat.
func TestMemberCatchesUpFromTheJoinURLOfACandidate(t *testing.T) {
	t.Parallel()
	const candidate = 1
	f := newMembershipFixture(startNetworkFixture(t, devnet.Options{ValidatorCount: 1, WalletCount: 2}))
	operatorKey, operatorAddress := f.createKey("operator.key")
	f.applyOperation(f.keyPaths[0], "set-operator-key", operatorAddress)
	created := f.createNewcomer("", "--operator-key", operatorAddress, "--seat", "0")
	waitUntilCheckpoint(t, f.urls[candidate], f.applyOperation(operatorKey, "rotate-key", created.requestPath).Checkpoint+1)
	f.expectCatchUpFromJoinURL(candidate, 0)
}

// KB1403. The members need an image, which they request before they know the source.
func TestMembersCatchUpFromTheJoinURLOfAValidatorThatLeftTwoChangesAgo(t *testing.T) {
	t.Parallel()
	const source, leaving, changeName = 6, 5, "2.change"
	f := newMembershipFixture(startFastNetwork(t, 7))
	validators := f.GetManifest().Validators
	f.applyOperation(f.keyPaths[source], "leave")
	f.waitUntilUnseated(source, 1)
	waitUntilCheckpoint(t, f.urls[source], 50)
	f.KillValidators(source)
	f.applyOperation(f.keyPaths[leaving], "leave")
	f.waitUntilUnseated(leaving, 2)
	f.KillValidators(0, 1, 2, 3, 4, leaving)

	change, err := os.ReadFile(filepath.Join(validators[leaving].DataDirectory, changefile.DirectoryName, changeName))
	require.NoError(t, err)
	require.NoError(t, changefile.WriteFile(validators[source].DataDirectory, changeName, change))
	require.NoError(t, f.StartValidators(source))
	waitUntilCheckpoint(t, f.urls[source], 50)
	f.expectCatchUpFromJoinURL(source, 0, 1, 2, 3, 4)
}

// KB1403. The candidate's disk is replaced by one that has only an image from before its admission, as early in its catch-up.
func TestMemberCatchesUpFromACandidateWhoseDiskEndsBeforeItsAdmission(t *testing.T) {
	t.Parallel()
	const candidate, imageInterval = 1, 2
	f := newMembershipFixture(startNetworkFixture(t, devnet.Options{ValidatorCount: 1, WalletCount: 2, Genesis: genesis.Options{ImageInterval: imageInterval}}))
	var image []byte
	var imagePath string
	waitUntil(t, "the member has an image", func() bool {
		files := os.DirFS(f.GetManifest().Validators[0].DataDirectory)
		paths, err := fs.Glob(files, "images/*.image")
		if len(paths) > 0 {
			imagePath = paths[0]
			image, err = fs.ReadFile(files, imagePath)
		}
		return len(paths) > 0 && err == nil
	})
	operatorKey, operatorAddress := f.createKey("operator.key")
	f.applyOperation(f.keyPaths[0], "set-operator-key", operatorAddress)
	created := f.createNewcomer("", "--operator-key", operatorAddress, "--seat", "0")
	f.applyOperation(operatorKey, "rotate-key", created.requestPath)
	configuration, err := config.Load(created.configPath)
	require.NoError(t, err)
	directory, kept := configuration.Storage.DataDirectory, map[string][]byte{}
	for _, name := range []string{"admission.json", "peers.json"} {
		waitUntil(t, "the candidate has stored "+name, func() bool {
			kept[name], err = os.ReadFile(filepath.Join(directory, changefile.DirectoryName, name))
			return err == nil
		})
	}
	f.KillValidators(0)
	require.NoError(t, created.Signal(os.Kill))
	created.WaitForExit(t.Context())

	require.NoError(t, errors.Join(os.RemoveAll(directory), os.MkdirAll(filepath.Join(directory, "images"), 0o700), os.WriteFile(filepath.Join(directory, imagePath), image, 0o600)))
	for name, content := range kept {
		require.NoError(t, changefile.WriteFile(directory, name, content))
	}
	f.startNewcomer(created)
	waitUntilCheckpoint(t, f.urls[candidate], imageInterval)
	f.expectCatchUpFromJoinURL(candidate, 0)
}
