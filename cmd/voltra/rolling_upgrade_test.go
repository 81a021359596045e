//go:build upgrade

package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/devnet"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/wire"
)

// buildWithVersions returns the path of a voltra binary that differs from this source only in its wire versions.
func buildWithVersions(t *testing.T, versions wire.VersionRange) string {
	directory := t.TempDir()
	sourcePath, err := filepath.Abs("../../internal/wire/version.go")
	require.NoError(t, err)
	source, err := os.ReadFile(sourcePath)
	require.NoError(t, err)
	source = regexp.MustCompile(`\{Min: \d+, Max: \d+\}`).ReplaceAll(source, fmt.Appendf(nil, "{Min: %d, Max: %d}", versions.Min, versions.Max))
	editedPath, overlayPath, binaryPath := filepath.Join(directory, "version.go"), filepath.Join(directory, "overlay.json"), filepath.Join(directory, "voltra")
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{sourcePath: editedPath}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(editedPath, source, 0o600))
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	output, err := exec.CommandContext(t.Context(), "go", "build", "-overlay", overlayPath, "-o", binaryPath, ".").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return binaryPath
}

func TestUpgradeOneValidatorAtATimeDuringPayments(t *testing.T) {
	const validatorCount, last = 5, 4
	version := wire.GetSupportedVersions().Max
	current := buildWithVersions(t, wire.VersionRange{Min: version, Max: version})
	next := buildWithVersions(t, wire.VersionRange{Min: version, Max: version + 1})
	later := buildWithVersions(t, wire.VersionRange{Min: version + 1, Max: version + 1})
	directory := t.TempDir()
	installBinary := func(index int, binaryPath string) string {
		path := filepath.Join(directory, fmt.Sprint(index))
		require.NoError(t, os.RemoveAll(path))
		require.NoError(t, os.Symlink(binaryPath, path))
		return path
	}
	f := startNetworkFixture(t, devnet.Options{ValidatorCount: validatorCount, WalletCount: 10, GetCommand: func(index int, configPath string) []string {
		return []string{installBinary(index, current), "node", "run", "--config", configPath}
	}})
	f.retryTimeout = testTimeout
	upgradeValidator := func(index int, binaryPath string) {
		f.KillValidators(index)
		installBinary(index, binaryPath)
		f.restartValidators(index)
	}

	var paymentCount uint64
	ctx, stopPayments := context.WithCancel(t.Context())
	var payer sync.WaitGroup
	defer func() { stopPayments(); payer.Wait() }()
	upgradeValidator(0, next) // It is the gateway.
	payer.Go(func() {
		for ; ctx.Err() == nil; paymentCount++ {
			body, _ := f.signPayment(0, newTestPayment(paymentCount, 1, 1))
			if answer := f.postPayment(0, body, 30000); !answer.isFinal() {
				t.Errorf("payment %d has the answer %+v", paymentCount, answer)
				return
			}
		}
	})
	for index := 1; index < validatorCount; index++ {
		require.EqualValues(t, version, f.getStatus(0).ActiveWireVersion)
		upgradeValidator(index, next)
	}
	waitUntil(t, "the next version is active", func() bool { return f.getStatus(last).ActiveWireVersion == int(version)+1 })

	f.KillValidators(last)
	output, err := exec.CommandContext(t.Context(), current, "node", "run", "--config", f.GetManifest().Validators[last].ConfigPath).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "install a later release")

	// This binary lacks the version of the genesis, which is all that an erased disk knows.
	require.NoError(t, os.RemoveAll(f.GetManifest().Validators[last].DataDirectory))
	upgradeValidator(last, later)
	stopPayments()
	payer.Wait()
	_, _, epoch := f.finalizePayment(last, 2, newTestPayment(0, 3, 1))
	f.expectAccount(last, 0, genesis.TestWalletBalance-paymentCount, paymentCount)
	f.expectSameSnapshot(epoch)
}
