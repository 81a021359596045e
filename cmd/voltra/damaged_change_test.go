package main

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/cli"
	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/devnet"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/storage/changefile"
)

// startAfterDeparture returns six validators, of which validator 0 is an archive and validator 5 has left.
func startAfterDeparture(t *testing.T, imageInterval int) *membershipFixture {
	executable, err := os.Executable()
	require.NoError(t, err)
	f := newMembershipFixture(startNetworkFixture(t, devnet.Options{
		ValidatorCount: 6, WalletCount: 10, Genesis: genesis.Options{ImageInterval: imageInterval}, EditConfig: enableDevnetArchive,
		GetCommand: func(_ int, configPath string) []string { return []string{executable, fastNodeCommandName, configPath} },
	}))
	f.retryTimeout = testTimeout
	f.applyOperation(f.keyPaths[5], "leave")
	f.waitUntilUnseated(5, 1)
	f.waitUntilArchived(f.getStatus(5).Checkpoint)
	return f
}

func getFirstChangePath(parent string) string {
	return filepath.Join(parent, changefile.DirectoryName, "1.change")
}

// KB1409.
func TestDamagedChangeFilesAreRepairedDuringARun(t *testing.T) {
	t.Parallel()
	f := startAfterDeparture(t, 0)
	configuration, err := config.Load(f.GetManifest().Validators[0].ConfigPath)
	require.NoError(t, err)
	for _, parent := range []string{configuration.Storage.ArchiveDirectory, configuration.Storage.DataDirectory} {
		path := getFirstChangePath(parent)
		original, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.Truncate(path, 40))
		waitUntil(t, path+" is repaired", func() bool {
			content, _ := os.ReadFile(path)
			return bytes.Equal(content, original)
		})
	}
}

// KB1408.
func TestSaleIsFoundAfterAStartWithADamagedChangeFile(t *testing.T) {
	t.Parallel()
	const damaged = 1
	f, sale := startAfterDeparture(t, 1<<20), newTestPayment(0, 1, 350)
	sale.Reference[0] = 1
	_, _, epoch := f.finalizePayment(damaged, 0, sale)
	f.waitUntilCertified(damaged, epoch)
	f.KillValidators(damaged)
	validator := f.GetManifest().Validators[damaged]
	require.NoError(t, os.Truncate(getFirstChangePath(validator.DataDirectory), 40))
	f.restartValidators(damaged)
	waitUntil(t, "the sale is found", func() bool {
		var answer struct{ Payments []any }
		url := fmt.Sprintf("%s/v1/sales/%s/%s?amount=%d&wait_ms=0", f.urls[damaged], sale.Payee, sale.Reference, sale.Amount)
		return sendRequest("GET", url, nil, &answer) == http.StatusOK && len(answer.Payments) == 1
	})
	log, err := os.ReadFile(validator.LogPath)
	require.NoError(t, err)
	require.Contains(t, string(log), getFirstChangePath(validator.DataDirectory))
}

// KB1414: the copy is that of "Verifying a snapshot" in docs/reference/storage.md.
func TestCopyOfAnImageVerifiesAfterAChange(t *testing.T) {
	t.Parallel()
	const imageInterval = 8
	f := startAfterDeparture(t, imageInterval)
	dataDirectory, copyDirectory := f.GetManifest().Validators[1].DataDirectory, t.TempDir()
	verify := func(path string) commandResult {
		return runVoltra(t, "checkpoint", "verify", path, "--genesis", f.GetManifest().GenesisPath, "--json")
	}
	minNumber := f.getStatus(5).Checkpoint
	waitUntil(t, "an image follows the change", func() bool {
		result := verify(dataDirectory)
		return result.exitCode == 0 && decodeOutput[verifiedSnapshot](t, result).Number >= minNumber
	})
	f.KillValidators(1)
	require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(filepath.Join(dataDirectory, "images"))))
	imagePath := filepath.Join(copyDirectory, filepath.Base(decodeOutput[verifiedSnapshot](t, verify(dataDirectory)).Path))
	expectFailure(t, verify(imagePath), cli.ExitFailure, getFirstChangePath(copyDirectory))
	require.NoError(t, os.CopyFS(filepath.Join(copyDirectory, changefile.DirectoryName), os.DirFS(filepath.Join(dataDirectory, changefile.DirectoryName))))
	require.Zero(t, verify(imagePath).exitCode)
}
