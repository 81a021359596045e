package main

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOverlappingExportsDoNotOverwriteTheOutput(t *testing.T) {
	spoolPath, outputPath := filepath.Join(t.TempDir(), "spool.csv"), filepath.Join(t.TempDir(), "statement.csv")
	require.NoError(t, os.WriteFile(spoolPath, []byte("first"), 0o600))
	require.NoError(t, publishStatement(spoolPath, outputPath))
	require.NoError(t, os.WriteFile(spoolPath, []byte("second"), 0o600))
	require.ErrorIs(t, publishStatement(spoolPath, outputPath), fs.ErrExist)
	content, err := os.ReadFile(outputPath)
	require.NoError(t, err)
	require.Equal(t, "first", string(content))
}
