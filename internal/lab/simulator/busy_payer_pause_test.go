package simulator

import (
	"testing"
	"time"

	"voltra.dev/voltra/internal/knownbug"
)

// getBusyPayerConfig returns 16 s in which one payer sends 2,000 ranged payments/s.
func getBusyPayerConfig(validatorCount int) Config {
	config := getOverloadConfig(validatorCount)
	config.WalletCount, config.PeakRate, config.Geography, config.Timeout = 20_000, 0, "worldwide", 5*time.Second
	config.Rate, config.BusyPayerRate, config.RangedPercent, config.Seconds = 2200, 2000, 100, 16
	return config
}

// KB1904. The time of the pause within the epoch decides whether the payer's backlog changes its sequencer, so the test needs several seeds.
func TestBusyRangedPayerRecoversFromAPauseOfTheQuorum(t *testing.T) {
	t.Parallel()
	config := getBusyPayerConfig(5)
	config.Faults = parseFaults(t, "pause,at=0s,for=3s,targets=3-4")
	for config.Seed = 1; config.Seed <= 6; config.Seed++ {
		requireLatencyFrom(t, runSafely(t, config), 3*time.Second+promisedRecoveryTime)
	}
}

// A single seed can pass after any change of the timing, so the test needs all of them.
func TestBusyRangedPayerRecoversFromAnEvenPartition(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "KB1904", latencyFailure) {
		return
	}
	config := getBusyPayerConfig(10)
	config.Faults = parseFaults(t, "partition,at=0s,for=5s,targets=50%")
	for config.Seed = 21; config.Seed <= 32; config.Seed++ {
		requireLatencyFrom(t, runSafely(t, config), 5*time.Second+promisedRecoveryTime)
	}
}
