package simulator

import (
	"testing"
	"time"

	"voltra.dev/voltra/internal/knownbug"
)

// The time of the pause within the epoch decides whether the payer's backlog changes its sequencer, so the test needs several seeds.
func TestBusyRangedPayerRecoversFromAPauseOfTheQuorum(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "KB1904", latencyFailure) {
		return
	}
	config := getOverloadConfig(5)
	config.WalletCount, config.PeakRate, config.Geography, config.Timeout = 20_000, 0, "worldwide", 5*time.Second
	config.Rate, config.BusyPayerRate, config.RangedPercent, config.Seconds = 2200, 2000, 100, 16
	config.Faults = parseFaults(t, "pause,at=0s,for=3s,targets=3-4")
	for config.Seed = 1; config.Seed <= 6; config.Seed++ {
		requireLatencyFrom(t, runSafely(t, config), 3*time.Second+promisedRecoveryTime)
	}
}
