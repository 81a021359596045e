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

		// KB2103
		result = runValidatorCommand("set-operator-key", payment.Address(files.Descriptor.PublicKey).String(), "--key", offlinePath)
		expectFailure(t, result, cli.ExitRefused, "is the voting key of seat 0")
	})
}
