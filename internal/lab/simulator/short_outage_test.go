package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/internal/lab/scenario"
)

// Two honest validators restart while two others lie, so the quorum of 7 needs one of them.
func TestLatencyReturnsWithin10SecondsOfAShortRestartAmongLiars(t *testing.T) {
	t.Parallel()
	const failure = "latency of a payment that starts over 10 s after the restart"
	if knownbug.ExpectFailure(t, "KB1020", failure) {
		return
	}
	const restartOffset = 7500 * time.Millisecond
	config := getLatencyConfig(10, 10, 19)
	config.WalletCount, config.Faulty = 1000, scenario.FaultyMixed
	config.Faults = parseFaults(t, "kill,at=7400ms,for=100ms,targets=0-1")
	// Under 100 payments remain, so their p99 is their maximum.
	for _, record := range runSuccessfully(t, config).History.Payments {
		if record.Offset >= restartOffset+10*time.Second {
			require.LessOrEqual(t, record.Latency, 2*time.Second, failure)
		}
	}
}
