//go:build root

package main

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/devnet"
)

// KB1777
func TestRootChecksumOfAReadOnlyOriginal(t *testing.T) {
	f := startNetworkFixture(t, devnet.Options{ValidatorCount: 1, WalletCount: 10})
	f.KillValidators(0)
	directory := f.GetManifest().Validators[0].DataDirectory
	expected := runVoltra(t, "node", "checksum", "--data-directory", directory)
	require.Zero(t, expected.exitCode, expected.stderr)
	require.NoError(t, syscall.Mount(directory, directory, "", syscall.MS_BIND, ""))
	t.Cleanup(func() { require.NoError(t, syscall.Unmount(directory, 0)) })
	require.NoError(t, syscall.Mount("", directory, "", syscall.MS_REMOUNT|syscall.MS_BIND|syscall.MS_RDONLY, ""))
	require.Equal(t, expected, runVoltra(t, "node", "checksum", "--data-directory", directory))
}
