//go:build root

package main

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/config"
)

// KB195
func TestRootLeavesTheArchiveToTheOwnerOfItsDirectory(t *testing.T) {
	const ownerID = 65534
	files, directory := initializeNode(t), t.TempDir()
	require.NoError(t, os.Chown(directory, ownerID, ownerID))
	saveTestGenesis(t, files.GenesisPath, 1, files.Descriptor)
	editConfigFile(t, files.ConfigPath, func(edited *config.Config) { edited.Storage.ArchiveDirectory = filepath.Join(directory, "archive") })
	runNodeUntil(t, files.ConfigPath, "healthy", func() {
		waitUntil(t, "a checkpoint is archived", func() bool {
			_, err := os.Stat(filepath.Join(directory, "archive", "checkpoint-count"))
			return err == nil
		})
	})
	require.NoError(t, filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		require.NoError(t, err)
		require.EqualValues(t, ownerID, info.Sys().(*syscall.Stat_t).Uid, path)
		return nil
	}))
}
