package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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

// KB1904. A single seed can pass after any change of the timing, so the test needs all of them.
func TestBusyRangedPayerRecoversFromAnEvenPartition(t *testing.T) {
	t.Parallel()
	for seed := uint64(21); seed <= 32; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			config := getBusyPayerConfig(10)
			config.Seed, config.Faults = seed, parseFaults(t, "partition,at=0s,for=5s,targets=50%")
			requireLatencyFrom(t, runSafely(t, config), 5*time.Second+promisedRecoveryTime)
		})
	}
}

// About a third of the seeds fail, and any change of the timing changes which. The first failure ends the test.
func TestBusyRangedPayerRecoversFromThePartitionOfAMinority(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "KB1904", latencyFailure) {
		return
	}
	config := getBusyPayerConfig(10)
	config.Faults = parseFaults(t, "partition,at=0s,for=5s,targets=30%")
	for config.Seed = 304; config.Seed <= 323; config.Seed++ {
		requireLatencyFrom(t, runSafely(t, config), 5*time.Second+promisedRecoveryTime)
	}
}

// Validator 9 is the sequencer of the only payer. The time of the kill within the epoch decides the latency, so the test needs several offsets.
// The first failure ends the test.
func TestKillOfTheOnlyPayersSequencerKeepsTheLatency(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "KB2590", latencyFailure) {
		return
	}
	config := getBusyPayerConfig(10)
	config.WalletCount, config.Rate, config.BusyPayerRate, config.Seconds, config.Timeout = 64, 100, 100, 6, 20*time.Second
	for offsetMillis := 720; offsetMillis <= 840; offsetMillis += 20 {
		config.Faults = parseFaults(t, fmt.Sprintf("kill,at=%dms,targets=9", offsetMillis))
		require.LessOrEqual(t, runSafely(t, config).Latency.WorstWindowP99, promisedP99, latencyFailure)
	}
}
