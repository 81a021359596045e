package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/config"
)

// KB125: step 4 of "Conflicting checkpoints" in docs/reference/recovery.md. A single validator would never resume if the step made its disk stale.
func TestValidatorResumesOnceItsConflictFileIsMovedAway(t *testing.T) {
	t.Parallel()
	files := initializeNode(t)
	saveTestGenesis(t, files.GenesisPath, 1, files.Descriptor)
	configuration, err := config.Load(files.ConfigPath)
	require.NoError(t, err)
	runNodeUntil(t, files.ConfigPath, "healthy", func() {})
	conflictPath := filepath.Join(configuration.Storage.DataDirectory, "conflict.json")
	require.NoError(t, os.WriteFile(conflictPath, []byte(`{"version": 1}`), 0o600))
	runNodeUntil(t, files.ConfigPath, "conflicting_checkpoint", func() {})
	require.NoError(t, os.Rename(conflictPath, filepath.Join(t.TempDir(), "conflict.json")))
	runNodeUntil(t, files.ConfigPath, "healthy", func() {})
}
