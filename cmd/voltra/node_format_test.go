package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAFormattedDirectoryStartsANetwork(t *testing.T) {
	t.Parallel()
	own := initializeNode(t)
	saveTestGenesis(t, own.GenesisPath, 1, own.Descriptor)
	dataDirectory := filepath.Join(filepath.Dir(own.ConfigPath), "data")
	formatArguments := []string{"node", "format", "--config", own.ConfigPath, "--new-network"}
	runNodeUntil(t, own.ConfigPath, "healthy", func() {})
	expectFailure(t, runVoltra(t, formatArguments...), 1, "a validator has used it")

	require.NoError(t, os.RemoveAll(dataDirectory))
	runNodeUntil(t, own.ConfigPath, "joining", func() {
		require.Contains(t, runVoltra(t, "node", "status", "--config", own.ConfigPath).stdout, "erased, damaged, copied or restored")
	})

	require.NoError(t, os.RemoveAll(dataDirectory))
	expectFailure(t, runVoltra(t, formatArguments[:4]...), 2, "--new-network is required")
	require.Zero(t, runVoltra(t, formatArguments...).exitCode)
	runNodeUntil(t, own.ConfigPath, "healthy", func() {})
}

func TestNodeInitKeepsTheKeyOutsideTheDataDirectory(t *testing.T) {
	t.Parallel()
	for _, dataDirectory := range []string{".", ".."} {
		directory := filepath.Join(t.TempDir(), "node")
		expectFailure(t, runVoltra(t, "node", "init", "--dir", directory, "--data-dir", dataDirectory, "--address", "127.0.0.1:7401"), 2, "would contain the key")
		require.NoDirExists(t, directory)
	}
}
