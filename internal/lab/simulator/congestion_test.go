package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/internal/lab/history"
	"voltra.dev/voltra/internal/lab/scenario"
	"voltra.dev/voltra/internal/lab/workload"
)

// The machines carry about half of the statuses of one round in each tick.
func TestStatusesDoNotSustainACongestion(t *testing.T) {
	for validatorCount, datagramCost := range map[int]time.Duration{40: 200 * time.Microsecond, 130: 180 * time.Microsecond} {
		t.Run(fmt.Sprint(validatorCount, " validators"), func(t *testing.T) {
			t.Parallel()
			config := getLatencyConfig(validatorCount, 30, 12)
			config.Faulty, config.Timeout = scenario.FaultyCensor, 10*time.Second
			config.ValidatorsPerMachine, config.Machine.DatagramCost = 5, datagramCost
			config.Machine.IdleCostFactor, config.Machine.SpeedRatio, config.Machine.StallPercent = 1, 1, 0
			for _, record := range runSuccessfully(t, config).History.Payments {
				require.Equal(t, workload.ResultFinal, record.Result, "payment at %v", record.Offset)
			}
		})
	}
}

// getSlowHostsConfig returns 20 validators of very different speeds. With a faulty fifth, a quorum needs one with a saturated processor.
func getSlowHostsConfig(seed uint64, duration time.Duration) Config {
	config := GetDefaultConfig()
	config.Seed, config.ValidatorCount, config.WalletCount = seed, 20, 50_000
	config.Rate, config.PeakRate, config.Tills.IsCheckout, config.Seconds = 1000, 15_000, true, duration.Seconds()
	config.WarmUp, config.Timeout, config.ConvergenceTimeout = 4*time.Second, 8*time.Second, time.Second
	config.ValidatorsPerMachine, config.Machine.DatagramCost, config.Machine.KilobyteCost = 1, time.Microsecond, 300*time.Nanosecond
	config.Processor.Costs, config.Processor.CoreCount, config.Processor.SlowdownSigma = "avx2", 0.36, 1
	return config
}

// requireRecovery cuts off 30% of getSlowHostsConfig for 10 s, and requires the promised p99 in the window that starts promisedRecoveryTime later.
// It checks no convergence, which the slowest host misses without any fault.
func requireRecovery(t *testing.T, faulty scenario.FaultyMode, seed uint64, faultStart time.Duration) *Result {
	t.Helper()
	const faultDuration, window = 10 * time.Second, 10 * time.Second
	start := faultStart + faultDuration + promisedRecoveryTime
	config := getSlowHostsConfig(seed, start+window)
	config.Faulty, config.Faults = faulty, []Fault{{Kind: FaultPartition, Offset: faultStart, Duration: faultDuration, Targets: "30%"}}
	result := runSafely(t, config)
	requireLatencyFrom(t, result, start)
	return result
}

// requireLatencyFrom requires the promised p99 of the payments from the offset start on.
func requireLatencyFrom(t *testing.T, result *Result, start time.Duration) {
	t.Helper()
	paymentCount, lateCount := 0, 0
	for _, record := range result.History.Payments {
		if record.Offset < start {
			continue
		}
		if paymentCount++; record.Result != workload.ResultFinal || history.ConvertToMillis(record.Latency) > promisedP99 {
			lateCount++
		}
	}
	require.Less(t, lateCount, paymentCount/100, latencyFailure)
}

// promisedRecoveryTime is the time after a fault from which the latency promise applies again.
const promisedRecoveryTime = 10 * time.Second

// KB23. Without the windows, seeds 2 and 3 stay congested to the end.
func TestSlowHostsRecoverFromAPartition(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 3; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			result := requireRecovery(t, scenario.FaultySilent, seed, 12*time.Second)
			require.Less(t, result.Peaks.PendingEntryCount, 10_000)
		})
	}
}

// Two or three of the eight batchers lie. A single seed can pass after any change of the timing, so the test needs all of them.
func TestSlowHostsAlwaysRecoverInThePromisedTime(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "KB23", latencyFailure) {
		return
	}
	for _, seed := range []uint64{38, 32, 35, 31, 3} {
		requireRecovery(t, scenario.FaultyMixed, seed, 4*time.Second)
	}
}

// Of the seeds 61 to 70, only 68 fails, so it runs first. Any change of the timing can change which seed fails. The first failure ends the test.
func TestSlowHostsAlwaysRecoverBesideASilentFifth(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "KB23", latencyFailure) {
		return
	}
	for _, seed := range []uint64{68, 61, 62, 63, 64, 65, 66, 67, 69, 70} {
		requireRecovery(t, scenario.FaultySilent, seed, 4*time.Second)
	}
}

// The samples are partial. Seed 61 fails and seed 62 passes, and each run takes two core-minutes. The first failure ends the test.
func TestSlowHostsOfALargeNetworkRecoverInThePromisedTime(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "KB23", latencyFailure) {
		return
	}
	const faultStart, faultDuration, window = 2 * time.Second, 8 * time.Second, 10 * time.Second
	const start = faultStart + faultDuration + promisedRecoveryTime
	for _, seed := range []uint64{61, 62} {
		config := getSlowHostsConfig(seed, start+window)
		config.ValidatorCount, config.Processor.CoreCount, config.ConvergenceTimeout = 130, 0.34, 5*time.Second
		config.Faulty, config.Faults = scenario.FaultySilent, []Fault{{Kind: FaultPartition, Offset: faultStart, Duration: faultDuration, Targets: "30%"}}
		result := runSafely(t, config)
		require.NotEmpty(t, result.History.Payments, "the network did not start within ConvergenceTimeout")
		requireLatencyFrom(t, result, start)
	}
}

func requireLatencyWithStoppedValidators(t *testing.T, stoppedCount int) {
	t.Helper()
	for seed := uint64(2); seed <= 5; seed++ {
		config := getLatencyConfig(130, 30, 24)
		config.Seed, config.Faults = seed, parseFaults(t, fmt.Sprintf("kill,at=2s,for=24s,targets=0-%d", stoppedCount-1))
		requirePromisedLatency(t, config)
	}
}

func TestLargeNetworkKeepsTheLatencyWith27PercentStopped(t *testing.T) {
	t.Parallel()
	requireLatencyWithStoppedValidators(t, 35)
}

func TestLargeNetworkKeepsTheLatencyWithAQuarterStopped(t *testing.T) {
	t.Parallel()
	requireLatencyWithStoppedValidators(t, 33)
}
