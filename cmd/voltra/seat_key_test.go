package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/cli"
	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/operator"
	"voltra.dev/voltra/payment"
)

// KB1443
func TestVotingKeyDoesNotControlItsSeatByDefault(t *testing.T) {
	t.Parallel()
	files := initializeNode(t)
	saveTestGenesis(t, files.GenesisPath, 1, files.Descriptor)
	configuration, err := config.Load(files.ConfigPath)
	require.NoError(t, err)
	runValidatorCommand := func(arguments ...string) commandResult {
		return runVoltra(t, append(append([]string{"validator"}, arguments...), "--genesis", files.GenesisPath, "--gateway", configuration.API.GetLocalURL())...)
	}
	runNodeUntil(t, files.ConfigPath, "healthy", func() {
		waitUntil(t, "the seat has its own operator key", func() bool {
			var listing operator.Listing
			return json.Unmarshal([]byte(runValidatorCommand("list", "--json").stdout), &listing) == nil && len(listing.Seats) == 1 &&
				listing.Seats[0].OperatorKey != payment.Address(files.Descriptor.PublicKey)
		})
		signOperation := func(keyPath string) commandResult {
			return runValidatorCommand("set-address", "127.0.0.1:1", "--key", keyPath, "--output", filepath.Join(t.TempDir(), "move.json"))
		}
		result := signOperation(files.KeyPath)
		require.Equal(t, cli.ExitSuccess, result.exitCode, "%+v", result)
		require.Contains(t, result.stderr, files.SeatKeyPath)

		offlinePath := filepath.Join(t.TempDir(), "offline.key")
		require.NoError(t, os.Rename(files.SeatKeyPath, offlinePath))
		expectFailure(t, signOperation(files.KeyPath), cli.ExitRefused, "is the operator key of no seat")
		require.Equal(t, cli.ExitSuccess, signOperation(offlinePath).exitCode)

		// KB2242
		require.NoError(t, os.Rename(initializeNode(t).SeatKeyPath, files.SeatKeyPath))
		expectFailure(t, signOperation(files.KeyPath), cli.ExitRefused, files.SeatKeyPath+" controls no seat")

		// KB2103
		result = runValidatorCommand("set-operator-key", payment.Address(files.Descriptor.PublicKey).String(), "--key", offlinePath)
		expectFailure(t, result, cli.ExitRefused, "is the voting key of seat 0")
	})
}

// KB2242: "node init" runs again on a rebuilt host, and the operator restores the voting key.
func TestSeatKeyOfASecondInitControlsNoExistingSeat(t *testing.T) {
	t.Parallel()
	original, rebuilt := initializeNode(t), initializeNode(t)
	require.NoError(t, os.Rename(original.KeyPath, rebuilt.KeyPath))
	saveTestGenesis(t, rebuilt.GenesisPath, 1, original.Descriptor)
	configuration, err := config.Load(rebuilt.ConfigPath)
	require.NoError(t, err)
	require.NoError(t, os.RemoveAll(configuration.Storage.DataDirectory))
	require.Equal(t, cli.ExitSuccess, runVoltra(t, "node", "format", "--new-network", "--config", rebuilt.ConfigPath).exitCode)
	runNodeUntil(t, rebuilt.ConfigPath, "healthy", func() {
		// The command first waits for any change of the operator key.
		result := runVoltra(t, "validator", "set-address", "127.0.0.1:1", "--key", rebuilt.KeyPath, "--output", filepath.Join(t.TempDir(), "move.json"),
			"--genesis", rebuilt.GenesisPath, "--gateway", configuration.API.GetLocalURL())
		require.Equal(t, cli.ExitSuccess, result.exitCode, "%+v", result)
		require.NotContains(t, result.stderr, rebuilt.SeatKeyPath, "the new seat key has taken the seat")
	})
}

// KB2242
func TestInitClaimsNoControlOfAnExistingSeat(t *testing.T) {
	t.Parallel()
	result := runVoltra(t, "node", "init", "--dir", t.TempDir(), "--address", "127.0.0.1:7401")
	require.Contains(t, result.stdout, "It controls no existing seat")

	directory := t.TempDir()
	saveTestGenesis(t, filepath.Join(directory, config.GetDefault().GenesisPath), 1, initializeNode(t).Descriptor)
	result = runVoltra(t, "node", "init", "--dir", directory, "--address", "127.0.0.1:7401")
	require.Equal(t, cli.ExitSuccess, result.exitCode, "%+v", result)
	require.NoFileExists(t, filepath.Join(directory, seatKeyFileName), "an existing genesis cannot have the new key")
}
