package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/internal/lab/scenario"
)

const lateAfterRestartFailure = "latency of a payment that starts over 10 s after the restart"

// requireLatencyAfterShortRestart restarts targets for 100 ms in a network of 10 with two liars.
func requireLatencyAfterShortRestart(t *testing.T, targets string) {
	const restartOffset = 7500 * time.Millisecond
	config := getLatencyConfig(10, 10, 19)
	config.WalletCount, config.Faulty = 1000, scenario.FaultyMixed
	config.Faults = parseFaults(t, "kill,at=7400ms,for=100ms,targets="+targets)
	// Under 100 payments remain, so their p99 is their maximum.
	for _, record := range runSuccessfully(t, config).History.Payments {
		if record.Offset >= restartOffset+10*time.Second {
			require.LessOrEqual(t, record.Latency, 2*time.Second, lateAfterRestartFailure)
		}
	}
}

// KB1020: two honest validators restart while two others lie, so the quorum of 7 needs one of them.
func TestLatencyReturnsWithin10SecondsOfAShortRestartAmongLiars(t *testing.T) {
	t.Parallel()
	requireLatencyAfterShortRestart(t, "0-1")
}

// The honest quorum needs two of the restarted validators, so none of them can cosign without a liar.
func TestLatencyReturnsWithin10SecondsOfThreeRestartsAmongLiars(t *testing.T) {
	t.Parallel()
	if !knownbug.ExpectFailure(t, "KB1020", lateAfterRestartFailure) {
		requireLatencyAfterShortRestart(t, "0-2")
	}
}
