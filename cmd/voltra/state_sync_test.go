package main

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/devnet"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/node"
	"voltra.dev/voltra/internal/replica"
)

const fastNodeCommandName = "run-fast-node"

// newFastNodeCommand runs a validator with short epochs, for tests that need dozens of checkpoints.
func newFastNodeCommand() *cobra.Command {
	return &cobra.Command{Use: fastNodeCommandName, Hidden: true, RunE: func(command *cobra.Command, arguments []string) error {
		configuration, err := config.Load(arguments[0])
		if err != nil {
			return err
		}
		return node.Run(command.Context(), node.Options{Config: configuration, EditTiming: func(timing *replica.Timing) {
			timing.Tick, timing.BatchInterval = 10*time.Millisecond, 10*time.Millisecond
			timing.EpochInterval, timing.ViewTimeout = 100*time.Millisecond, 300*time.Millisecond
		}})
	}}
}

func startFastNetwork(t *testing.T, validatorCount int) *networkFixture {
	t.Helper()
	executable, err := os.Executable()
	require.NoError(t, err)
	f := startNetworkFixture(t, devnet.Options{
		ValidatorCount: validatorCount, WalletCount: 10, Genesis: genesis.Options{ImageInterval: 8},
		GetCommand: func(_ int, configPath string) []string { return []string{executable, fastNodeCommandName, configPath} },
	})
	f.retryTimeout = testTimeout
	return f
}

func TestValidatorFarBehindInstallsASnapshot(t *testing.T) {
	t.Parallel()
	const erased, newWallet = 4, 1000
	f := startFastNetwork(t, 5)
	oldBody, _, _ := f.finalizePayment(0, 0, newTestPayment(0, newWallet, 350))
	waitUntil(t, "an image is the shorter way to catch up", func() bool { return f.getStatus(0).Checkpoint > 45 })
	f.KillValidators(erased)
	validator := f.GetManifest().Validators[erased]
	require.NoError(t, os.RemoveAll(validator.DataDirectory))
	f.restartValidators(erased)

	if log, _ := os.ReadFile(validator.LogPath); !strings.Contains(string(log), "is_installed=true") {
		t.Error("the validator has installed no snapshot")
	}
	f.expectAccount(erased, newWallet, 350, 0)
	// R6: the snapshot shows the coin as spent but not by which payment, which is no ground for a refusal.
	if answer := f.postPayment(erased, oldBody, 1000); answer.Status != "pending" && !answer.isFinal() {
		t.Errorf("the answer for a payment from before the snapshot is %+v", answer)
	}
	_, _, epoch := f.finalizePayment(erased, newWallet, newTestPayment(0, 3, 350))
	f.expectSameSnapshot(epoch)
}

// KB256: four of six validators are a bare quorum, in which no disk passes the stale test without a vouch.
func TestVouchOutlastsAStateSync(t *testing.T) {
	t.Parallel()
	const vouched, imageLag = 3, 48
	f := startFastNetwork(t, 6)
	waitUntil(t, "the disk is past the genesis, at which a start votes at once", func() bool { return f.getStatus(vouched).Checkpoint > 2 })
	f.KillValidators(vouched)
	number := f.getStatus(0).Checkpoint
	waitUntil(t, "an image is the shorter way to catch up", func() bool { return f.getStatus(0).Checkpoint > number+imageLag })
	f.KillValidators(4, 5)
	validator := f.GetManifest().Validators[vouched]
	result := runVoltra(t, "node", "vouch", "--config", validator.ConfigPath, "--disk-is-current")
	require.Zero(t, result.exitCode, result.stderr)
	require.NoError(t, f.StartValidators(vouched))
	require.NoError(t, f.WaitUntilVoting(newTestContext(t), vouched))

	log, err := os.ReadFile(validator.LogPath)
	require.NoError(t, err)
	require.Contains(t, string(log), "is_installed=true")
	f.finalizePayment(0, 0, newTestPayment(0, 1, 350))
}
