package main

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/devnet"
)

// KB1421. Each case lists, by sender, the validators to which its packets are lost.
func TestPaymentsAndCheckpointsContinueOverRelays(t *testing.T) {
	t.Parallel()
	executable, err := os.Executable()
	require.NoError(t, err)
	for name, test := range map[string]struct {
		cutPeers     [5][]string
		runningCount int
	}{
		"three one-way links":    {[5][]string{{"1"}, {"2"}, {"3"}}, 5},
		"ring of one-way links":  {[5][]string{{"1"}, {"2"}, {"3"}, {"4"}, {"0"}}, 5},
		"bare quorum in a chain": {[5][]string{{"2", "3"}, {"3"}, {"0"}, {"0", "1"}}, 4},
	} {
		t.Run(name, func(t *testing.T) {
			markerPath := filepath.Join(t.TempDir(), "cut")
			f := startNetworkFixture(t, devnet.Options{ValidatorCount: 5, WalletCount: 5, GetCommand: func(index int, configPath string) []string {
				return append([]string{executable, cutNodeCommandName, configPath, markerPath}, test.cutPeers[index]...)
			}})
			f.retryTimeout = 30 * time.Second
			if test.runningCount < 5 {
				f.KillValidators(4)
			}
			require.NoError(t, os.WriteFile(markerPath, nil, 0o600))
			// A reservation covers three epochs, so later ones need a round trip with a quorum.
			number := f.getStatus(1).Checkpoint + 5
			waitUntil(t, "validator 1 applies 5 checkpoints", func() bool { return f.getStatus(1).Checkpoint >= number })
			for index := range test.runningCount {
				f.finalizePayment(index, index, newTestPayment(0, (index+1)%5, 350))
			}
			waitUntil(t, "validator 1 reports a relayed peer and a quorum", func() bool {
				connectivity := f.getStatus(1).Connectivity
				return connectivity.Relayed.Count > 0 && connectivity.FaultMargin == 0
			})
		})
	}
}
