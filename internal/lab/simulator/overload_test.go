package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/internal/lab/scenario"
)

// The simulator has no HTTP server, which rejects a part of an excess unread. So real processors keep more of their goodput.

const overloadFailure = "at three times the capacity, under 90 percent of it is final"

// getOverloadConfig returns 20 s of load, on a network whose genesis caps are far above it.
func getOverloadConfig(validatorCount int) Config {
	config := GetDefaultConfig()
	config.Seed, config.ValidatorCount, config.WalletCount, config.PeakRate, config.DoubleSpendPercent = 1, validatorCount, 200_000, 15_000, 0
	config.Seconds, config.WarmUp, config.Timeout, config.ConvergenceTimeout = 20, 2*time.Second, 8*time.Second, time.Second
	return config
}

// getSharedCoreConfig returns five validators on one core.
func getSharedCoreConfig() Config {
	config := getOverloadConfig(5)
	config.ValidatorsPerMachine, config.Machine.DatagramCost, config.Machine.KilobyteCost = 5, time.Microsecond, 300*time.Nanosecond
	config.Processor.Costs, config.Processor.CoreCount, config.Processor.SlowdownSigma = "avx2", 1, 0
	return config
}

// runSafely does not require convergence, which an overloaded network can miss.
func runSafely(t *testing.T, config Config) *Result {
	t.Helper()
	result, err := Run(t.Context(), config)
	require.NoError(t, err)
	require.NoError(t, result.GetViolationError())
	return result
}

// requireGoodputInOverload requires 90% of capacity in the second window of config, at that rate and at three times that rate.
func requireGoodputInOverload(t *testing.T, config Config, capacity float64) {
	t.Helper()
	const window = 10 * time.Second
	measureGoodput := func(rate float64) float64 {
		config.Rate = rate
		return float64(countFinal(runSafely(t, config), window, 2*window)) / window.Seconds()
	}
	require.GreaterOrEqual(t, measureGoodput(capacity), 0.9*capacity, "control at the capacity")
	require.GreaterOrEqual(t, measureGoodput(3*capacity), 0.9*capacity, overloadFailure)
}

func TestOverloadOfCheckoutsKeepsTheGoodputOnSharedLinks(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "KB24", overloadFailure) {
		return
	}
	config := getOverloadConfig(10)
	config.Tills.IsCheckout, config.ValidatorsPerMachine, config.Machine.KilobyteCost, config.Machine.IdleCostFactor = true, 5, 300*time.Microsecond, 1
	requireGoodputInOverload(t, config, 220)
}

func TestOverloadOfCheckoutsKeepsTheGoodputOfTheProcessors(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "KB24", overloadFailure) {
		return
	}
	config := getSharedCoreConfig()
	config.Tills.IsCheckout = true
	requireGoodputInOverload(t, config, 900)
}

func TestOverloadOfSubmissionsKeepsTheGoodputOfTheProcessors(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "KB24", overloadFailure) {
		return
	}
	requireGoodputInOverload(t, getSharedCoreConfig(), 1150)
}

func requireSlowHostsGoodput(t *testing.T, seed uint64) {
	t.Helper()
	config := getSlowHostsConfig(seed, 20*time.Second)
	config.Faulty, config.WalletCount = scenario.FaultySilent, 200_000
	requireGoodputInOverload(t, config, 1800)
}

// KB23.
func TestOverloadOfCheckoutsKeepsTheGoodputOfSlowHosts(t *testing.T) {
	t.Parallel()
	requireSlowHostsGoodput(t, 2)
}

func TestOverloadOfCheckoutsAlwaysKeepsTheGoodputOfSlowHosts(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "KB23", overloadFailure) {
		return
	}
	requireSlowHostsGoodput(t, 3)
}

// The cores have a quarter of the usual speed, so the load stands for 60,000 payments/s. Only the event loop lacks a further core.
func TestSpareCoresKeepTheLatencyAtFourTimesThePeakRate(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "KB941", latencyFailure) {
		return
	}
	config := getSharedCoreConfig()
	config.ValidatorsPerMachine, config.Processor.CoreCount, config.Processor.Slowdown = 1, 64, 4
	config.PeakRate, config.Rate, config.Seconds = 30_000, 4000, 4
	require.LessOrEqual(t, runSafely(t, config).Latency.WorstWindowP99, promisedP99, "control")
	config.Rate = 15_000
	require.LessOrEqual(t, runSafely(t, config).Latency.WorstWindowP99, promisedP99, latencyFailure)
}

// The uplinks buffer 2 s. Unlike those of a router, they let the statuses pass their queue.
func TestUplinksWith70PercentOfTheUsualTrafficKeepTheLatency(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "KB25", latencyFailure) {
		return
	}
	config := getOverloadConfig(40)
	config.Rate = 100
	control := runSafely(t, config)
	require.LessOrEqual(t, control.Latency.WorstWindowP99, promisedP99, "control")
	config.UplinkBytesPerSecond = 0.7 * control.Traffic.BytesPerSecond
	require.LessOrEqual(t, runSafely(t, config).Latency.WorstWindowP99, promisedP99, latencyFailure)
}
