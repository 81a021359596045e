package accountfile

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/ledger"
)

func TestDamageToTheCacheFileDoesNotChangeOpenAccounts(t *testing.T) {
	g, genesisPath, expected := writeAccounts(t, 2*maxUncachedCount)
	directory := t.TempDir()
	accounts, err := Open(g, genesisPath, directory, nil)
	require.NoError(t, err)
	path, err := prepareCachePath(g.Accounts, directory)
	require.NoError(t, err)
	information, err := os.Stat(path)
	require.NoError(t, err)
	for _, size := range []int64{information.Size(), 0} { // A mapping of a truncated file raises SIGBUS, as a read error does.
		require.NoError(t, os.WriteFile(path, make([]byte, size), 0o644))
		checkAccounts(t, g, accounts, expected)
	}
}

// directoryRemover removes directory at each progress message.
type directoryRemover struct {
	directory string
	output    strings.Builder
}

func (r *directoryRemover) Write(message []byte) (int, error) {
	r.output.Write(message)
	return len(message), os.RemoveAll(r.directory)
}

func TestOpenSucceedsIfTheCacheDirectoryIsDeletedDuringTheBuild(t *testing.T) {
	g, err := genesis.NewWithTestWallets(testOptions, maxUncachedCount+1)
	require.NoError(t, err)
	remover := &directoryRemover{directory: t.TempDir()}
	accounts, err := Open(g, "", remover.directory, remover)
	require.NoError(t, err)
	checkAccounts(t, g, accounts, ledger.NewTestWalletAccounts(g.Accounts.Count))
	require.Contains(t, remover.output.String(), "no such file or directory")
}
