//go:build root

package main

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/storage/changefile"
)

// KB1416.
func TestRootLeavesTheChangesToTheOwnerOfTheirDirectory(t *testing.T) {
	const ownerID = 65534
	directory := t.TempDir()
	require.NoError(t, os.Chown(directory, ownerID, ownerID))
	require.NoError(t, changefile.WriteFile(filepath.Join(directory, "data"), "peers.json", nil))
	require.NoError(t, filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		require.NoError(t, err)
		require.EqualValues(t, ownerID, info.Sys().(*syscall.Stat_t).Uid, path)
		return nil
	}))
}
