package statement

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTokenIsReadAsAnEditorSavesIt(t *testing.T) {
	path, expected := filepath.Join(t.TempDir(), "operator.token"), strings.Repeat("a", minTokenBytes)
	require.NoError(t, os.WriteFile(path, []byte("\ufeff"+expected+"\r\n"), 0o600))
	token, err := ReadToken(path)
	require.NoError(t, err)
	require.Equal(t, expected, token)
}
