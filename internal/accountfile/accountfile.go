// Package accountfile provides the opening accounts of a genesis in immutable memory that
// all validators on a machine share. docs/formats/genesis.md describes the files.
package accountfile

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/debug"
	"time"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"

	"voltra.dev/voltra/internal/atomicfile"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/parallel"
	"voltra.dev/voltra/payment"
)

const (
	// maxUncachedCount is the account count up to which the tables are built in memory on every start.
	maxUncachedCount = 4096
	keysPerTask      = 1024
	// CacheDirectoryVariable names the environment variable that overrides the default cache directory.
	CacheDirectoryVariable = "VOLTRA_CACHE_DIR"
)

// Open returns the opening accounts of g. Their tables are built on first use and cached in cacheDirectory,
// or in the default directory if that is empty. A corrupt cache file is rebuilt. Concurrent processes build
// once. The mapping lasts as long as the process. Progress goes to progress, which can be nil.
func Open(g *genesis.Genesis, genesisPath, cacheDirectory string, progress io.Writer) (*ledger.GenesisAccounts, error) {
	if progress == nil {
		progress = io.Discard
	}
	if g.Accounts.Count <= maxUncachedCount {
		tables, err := buildTables(g.Accounts, genesisPath, io.Discard)
		if err != nil {
			return nil, err
		}
		return ledger.OpenGenesisTables(tables, nil)
	}
	path, err := prepareCachePath(g.Accounts, cacheDirectory)
	if err != nil {
		return nil, err
	}
	if accounts := findSharedCopy(path, g.Accounts); accounts != nil {
		return accounts, nil
	}
	return loadOrBuildCache(path, g.Accounts, genesisPath, progress)
}

func prepareCachePath(accounts genesis.Accounts, directory string) (string, error) {
	if directory == "" {
		directory = os.Getenv(CacheDirectoryVariable)
	}
	if directory == "" {
		userDirectory, err := os.UserCacheDir()
		if err != nil {
			return "", fmt.Errorf("no cache directory for the genesis accounts: %w; set %s", err, CacheDirectoryVariable)
		}
		directory = filepath.Join(userDirectory, "voltra")
	}
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return "", fmt.Errorf("create the cache directory for the genesis accounts: %w; set %s", err, CacheDirectoryVariable)
	}
	name := fmt.Sprintf("accounts-%x", accounts.FileHash[:8])
	if accounts.AreTestWallets() {
		name = fmt.Sprintf("test-wallets-%d", accounts.Count)
	}
	return filepath.Join(directory, fmt.Sprintf("%s.v%d.cache", name, cacheVersion)), nil
}

func loadOrBuildCache(path string, accounts genesis.Accounts, genesisPath string, progress io.Writer) (*ledger.GenesisAccounts, error) {
	// The lock only avoids duplicate work and memory, so a read-only or deleted directory is no error.
	if lock, err := lockFile(path + ".lock"); err == nil {
		defer func() { _ = lock.Close() }()
	}
	if shared := findSharedCopy(path, accounts); shared != nil { // Another process can have loaded it during the wait for the lock.
		return shared, nil
	}
	mapped, err := loadCache(path, accounts)
	if err == nil {
		return mapped, nil
	}
	if !errors.Is(err, fs.ErrNotExist) {
		_, _ = fmt.Fprintf(progress, "Rebuilding %s: %v\n", path, err)
	}
	tables, err := buildTables(accounts, genesisPath, progress)
	if err != nil {
		return nil, err
	}
	defer debug.FreeOSMemory() // The tables on the heap are then garbage, and as large as their copy.
	parts := encodeCache(accounts, tables)
	removeTemporaryFiles(path)
	if err := atomicfile.Replace(path, 0o644, parts...); err != nil {
		_, _ = fmt.Fprintf(progress, "The cache file is not saved, so the next start builds it again: %v\n", err)
	}
	return copyToMemory(path, accounts, &parts)
}

func buildTables(accounts genesis.Accounts, genesisPath string, progress io.Writer) (ledger.GenesisTables, error) {
	if accounts.AreTestWallets() {
		return ledger.BuildGenesisTables(deriveTestWalletKeys(accounts.Count, progress), nil, parallel.RunTasks)
	}
	keys, balances, err := readAccountsFile(GetPath(accounts, genesisPath), accounts)
	if err != nil {
		return ledger.GenesisTables{}, err
	}
	return ledger.BuildGenesisTables(keys, balances, parallel.RunTasks)
}

func deriveTestWalletKeys(count int, progress io.Writer) []payment.Address {
	if file, isFile := progress.(*os.File); !isFile || !term.IsTerminal(int(file.Fd())) {
		_, _ = fmt.Fprintf(progress, "Deriving %d test wallet keys\n", count)
		progress = io.Discard
	}
	bar := progressbar.NewOptions(count, progressbar.OptionSetWriter(progress), progressbar.OptionShowCount(),
		progressbar.OptionSetDescription("Deriving test wallet keys"), progressbar.OptionThrottle(250*time.Millisecond),
		progressbar.OptionOnCompletion(func() { _, _ = fmt.Fprintln(progress) }))
	keys := make([]payment.Address, count)
	parallel.RunTasks((count+keysPerTask-1)/keysPerTask, func(task int) {
		first, end := task*keysPerTask, min((task+1)*keysPerTask, count)
		ledger.DeriveTestWalletKeys(first, keys[first:end])
		_ = bar.Add(end - first) // A failure to print progress does not affect the keys.
	})
	return keys
}
