package imagefile

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/ledger"
)

// KB1415
func TestChunkOfAReplacedKeyFileIsMappedFromTheNewFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), KeyFileName)
	keys, chunk := NewKeyFile(vfs.Default, path), bytes.Repeat([]byte{7}, ledger.KeyChunkSize)
	require.NoError(t, keys.WriteChunk(0, chunk))
	first, err := keys.MapChunk(0)
	require.NoError(t, err)
	require.NoError(t, os.Remove(path))
	for position := keys.CountStoredChunks(); position < 2; position++ {
		require.NoError(t, keys.WriteChunk(position, chunk))
	}
	second, err := keys.MapChunk(1)
	require.NoError(t, err)
	require.NotSame(t, first.Owner, second.Owner, "the deleted file ends before this chunk")
	require.True(t, bytes.Equal(chunk, first.Content) && bytes.Equal(chunk, second.Content))
}
