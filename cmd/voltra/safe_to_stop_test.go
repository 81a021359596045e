package main

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/devnet"
	"voltra.dev/voltra/internal/node"
	"voltra.dev/voltra/internal/protocol"
)

const cutNodeCommandName = "test-cut-node"

// cutLink loses the packets to peers, which are decimal indexes, while the file at markerPath exists.
type cutLink struct {
	markerPath string
	peers      []string
}

func (l cutLink) Plan(peer protocol.ValidatorIndex) (delay time.Duration, isLost bool) {
	_, err := os.Stat(l.markerPath)
	return 0, slices.Contains(l.peers, strconv.Itoa(int(peer))) && err == nil
}

func newCutNodeCommand() *cobra.Command {
	return &cobra.Command{Use: cutNodeCommandName, Hidden: true, RunE: func(command *cobra.Command, arguments []string) error {
		configuration, err := config.Load(arguments[0])
		if err != nil {
			return err
		}
		return node.Run(command.Context(), node.Options{Config: configuration, Link: cutLink{arguments[1], arguments[2:]}})
	}}
}

func TestSafeToStopAndFaultMarginCountCutLinksBetweenOthers(t *testing.T) {
	t.Parallel()
	executable, err := os.Executable()
	require.NoError(t, err)
	markerPath := filepath.Join(t.TempDir(), "cut")
	f := startNetworkFixture(t, devnet.Options{ValidatorCount: 5, WalletCount: 2, GetCommand: func(index int, configPath string) []string {
		if index == 0 {
			return []string{executable, cutNodeCommandName, configPath, markerPath, "1"}
		}
		return []string{executable, "node", "run", "--config", configPath}
	}})
	checkStop := func(index int) commandResult {
		return runVoltra(t, "node", "status", "--safe-to-stop", "--api", f.urls[index])
	}
	canStop := func() bool { return checkStop(4).exitCode == 0 && f.getStatus(4).Connectivity.FaultMargin == 1 }
	waitUntil(t, "validator 4 can stop", canStop)

	require.NoError(t, os.WriteFile(markerPath, nil, 0o600))
	waitUntil(t, "a periodic survey lowers the fault margin", func() bool {
		connectivity := f.getStatus(4).Connectivity
		return connectivity.FaultMargin == 0 && connectivity.Disconnected.Count == 1
	})
	waitUntil(t, "the check names an end of the cut link", func() bool {
		result := checkStop(4)
		expectFailure(t, result, 1, "not safe")
		return strings.Contains(result.stdout, "a stop needs 4; links to other validators are cut at peers: 0")
	})

	require.NoError(t, os.Remove(markerPath))
	waitUntil(t, "validator 4 can stop after the repair", canStop)
	f.KillValidators(4)
	expectFailure(t, checkStop(3), 1, "no reply from peers: 4")
	f.finalizePayment(2, 0, newTestPayment(0, 1, 350))
}
