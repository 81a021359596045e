package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOversizedInputFilesAreRefused(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	getPath := func(name string) string { return filepath.Join(directory, name) }
	address := runVoltra(t, "key", "create", getPath("payer.key")).stdout
	require.Zero(t, runVoltra(t, "node", "init", "--dir", directory, "--address", "127.0.0.1:7401").exitCode)
	require.NoError(t, os.WriteFile(getPath("balances.csv"), []byte("balance,address\n1,"+address), 0o600))
	require.Zero(t, runVoltra(t, "genesis", "create", getPath("descriptor.json"), "--balances", getPath("balances.csv"), "--output", getPath("genesis.json")).exitCode)
	large, network := getPath("large"), []string{"--genesis", getPath("genesis.json"), "--gateway", "http://gateway.invalid"}
	require.NoError(t, os.WriteFile(large, nil, 0o600))
	require.NoError(t, os.Truncate(large, maxBalancesFileBytes+1)) // It is sparse.
	for _, arguments := range [][]string{
		{"key", "show", large},
		{"node", "run", "--config", large},
		{"genesis", "create", large, "--balances", getPath("balances.csv"), "--output", getPath("other.json")},
		{"genesis", "create", getPath("descriptor.json"), "--balances", large, "--output", getPath("other.json")},
		{"receipt", "verify", getPath("receipt.json"), "--genesis", large},
		{"receipt", "verify", large, "--genesis", getPath("genesis.json")},
		append([]string{"payment", "submit", large}, network...),
	} {
		result := runVoltra(t, arguments...)
		require.NotZero(t, result.exitCode, arguments)
		require.Contains(t, result.stderr, large+" exceeds its size limit", arguments)
	}
}
