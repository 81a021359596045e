package accountfile

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOpenSharesOnlyASealedCopy(t *testing.T) {
	g, genesisPath, expected := writeAccounts(t, 2*maxUncachedCount)
	directory := t.TempDir()
	_, err := Open(g, genesisPath, directory, nil)
	require.NoError(t, err)
	path, err := prepareCachePath(g.Accounts, directory)
	require.NoError(t, err)
	require.NoError(t, os.Remove(path))
	require.NoError(t, os.Remove(GetPath(g.Accounts, genesisPath)))
	obsoleteLink := filepath.Join(path+linkDirectorySuffix, "0")
	require.NoError(t, os.Symlink("/proc/self/fd/1", obsoleteLink))

	var output strings.Builder
	accounts, err := Open(g, genesisPath, directory, &output)
	require.NoError(t, err)
	checkAccounts(t, g, accounts, expected)
	require.Empty(t, output.String())
	require.NoFileExists(t, obsoleteLink)
}
