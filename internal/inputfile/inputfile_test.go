package inputfile

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLimitIsInclusive(t *testing.T) {
	path := filepath.Join(t.TempDir(), "input")
	require.NoError(t, os.WriteFile(path, []byte("12345"), 0o600))
	content, err := ReadFile(path, 5)
	require.NoError(t, err)
	require.Equal(t, "12345", string(content))
	_, err = ReadFile(path, 4)
	require.EqualError(t, err, path+" exceeds its size limit of 4 bytes")
}

func TestEndlessStreamIsRefused(t *testing.T) {
	_, err := ReadFileOrStdin(rand.NewChaCha8([32]byte{}), "-", 1000)
	require.ErrorIs(t, err, ErrTooLarge)
}

// KB251
func TestByteOrderMarkIsRemovedFromAFileOrStdin(t *testing.T) {
	path := filepath.Join(t.TempDir(), "input")
	for _, encoded := range []string{"{}", "\xef\xbb\xbf{}", "\xff\xfe{\x00}\x00"} {
		require.NoError(t, os.WriteFile(path, []byte(encoded), 0o600))
		for _, source := range []string{path, "-"} {
			content, err := ReadFileOrStdin(strings.NewReader(encoded), source, 100)
			require.NoError(t, err)
			require.Equal(t, "{}", string(content))
		}
	}
}
