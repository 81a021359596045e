package ledger

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// KB1415
func TestTruncatedKeyMappingPanicsWithItsPath(t *testing.T) {
	path, content := filepath.Join(t.TempDir(), "keys"), make([]byte, KeyChunkSize)
	require.NoError(t, os.WriteFile(path, content, 0o600))
	file, err := os.Open(path)
	require.NoError(t, err)
	memory, err := unix.Mmap(int(file.Fd()), 0, KeyChunkSize, unix.PROT_READ, unix.MAP_SHARED)
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = unix.Munmap(memory), file.Close() })
	chunk := newMappedChunk(content, &KeyMapping{Content: memory, Path: path})
	require.Zero(t, chunk.getKey(5))
	require.NoError(t, os.Truncate(path, 0))
	require.PanicsWithValue(t, "ledger: "+path+" was damaged while it was in use; the next start repairs it", func() { chunk.getKey(5) })
}
