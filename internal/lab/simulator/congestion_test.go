package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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

// getSlowHostsConfig returns 20 validators of very different speeds. A fifth is silent, so a quorum needs one with a saturated processor.
func getSlowHostsConfig(seed uint64, duration time.Duration) Config {
	config := GetDefaultConfig()
	config.Seed, config.ValidatorCount, config.Faulty, config.WalletCount = seed, 20, scenario.FaultySilent, 50_000
	config.Rate, config.PeakRate, config.Tills.IsCheckout, config.Seconds = 1000, 15_000, true, duration.Seconds()
	config.WarmUp, config.Timeout, config.ConvergenceTimeout = 4*time.Second, 8*time.Second, time.Second
	config.ValidatorsPerMachine, config.Machine.DatagramCost, config.Machine.KilobyteCost = 1, time.Microsecond, 300*time.Nanosecond
	config.Processor.Costs, config.Processor.CoreCount, config.Processor.SlowdownSigma = "avx2", 0.36, 1
	return config
}

// requireLatencyAfter requires the promised p99 of the payments from start on. It checks no convergence, which the slowest host misses without any fault.
func requireLatencyAfter(t *testing.T, config Config, start time.Duration) *Result {
	t.Helper()
	result, err := Run(t.Context(), config)
	require.NoError(t, err)
	require.NoError(t, result.GetViolationError())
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
	return result
}

// KB23. Seed 2 leaves the quorum less spare capacity, and its recovery takes 8 to 12 s, depending on the timing of the checkpoints.
func TestSlowHostsRecoverFromAPartition(t *testing.T) {
	t.Parallel()
	const faultEnd, window = 22 * time.Second, 10 * time.Second
	for seed, recoveryTime := range map[uint64]time.Duration{1: 10 * time.Second, 2: 16 * time.Second} {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			config := getSlowHostsConfig(seed, faultEnd+recoveryTime+window)
			config.Faults = parseFaults(t, "partition,at=12s,for=10s,targets=30%")
			result := requireLatencyAfter(t, config, faultEnd+recoveryTime)
			require.Less(t, result.Peaks.PendingEntryCount, 8*int(config.Rate))
		})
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
