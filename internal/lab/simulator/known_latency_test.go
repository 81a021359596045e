package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/internal/lab/scenario"
	"voltra.dev/voltra/internal/replica"
)

// These tests show the mechanisms of bugs of large networks at a small load. The ticks are as long as the rounds of
// 2,000 validators, without and with the peak load.
const largeNetworkTick, peakLoadTick = 80 * time.Millisecond, 110 * time.Millisecond

// runWithoutConvergence fails the test unless the run is safe. It omits most of the time after the load.
func runWithoutConvergence(t *testing.T, config Config) *Result {
	t.Helper()
	config.ConvergenceTimeout = time.Second
	result, err := Run(t.Context(), config)
	require.NoError(t, err)
	require.NoError(t, result.GetViolationError())
	return result
}

func TestAdmissionKeepsTheLatencyOnBusyLinks(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "KB1442", "the admission doubles the p99") {
		return
	}
	config := getLatencyConfig(11, 300, 35)
	config.Tick, config.SyncDuration = peakLoadTick, 20*time.Millisecond
	limitLinks(&config, 400*time.Microsecond, 8)
	controlP99 := runSuccessfully(t, config).Latency.P99
	require.NoError(t, config.MembershipSteps.Set("join:1"))
	require.Less(t, runSuccessfully(t, config).Latency.WorstWindowP99, 2*controlP99, "the admission doubles the p99")
}

func TestRestartOfAnEighthAmongLiarsKeepsTheLatency(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "KB25", latencyFailure) {
		return
	}
	config := getLatencyConfig(130, 10, 3)
	config.Seed, config.Tick, config.Faulty = 3, largeNetworkTick, scenario.FaultyMixed
	config.EditGenesis = func(network *genesis.Genesis) { network.MaxBatchPayments = 16 }
	config.Faults = parseFaults(t, "kill,at=500ms,for=1s,targets="+joinTargets(listHonest(config)[:16]))
	require.LessOrEqual(t, runWithoutConvergence(t, config).Latency.WorstWindowP99, promisedP99, latencyFailure)
}

func TestModelledNetworkKeepsTheLatencyWith38PercentCutOff(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "KB25", latencyFailure) {
		return
	}
	config := GetReducedConfig()
	config.WalletCount, config.Rate, config.PeakRate, config.Tills.IsCheckout = 20_000, 300, 15_000, true
	config.WarmUp, config.Seconds, config.Timeout = 2*time.Second, 1.5, 4*time.Second
	config.Faults = parseFaults(t, "partition,at=500ms,for=4s,targets=38%")
	for _, config.ValidatorCount = range []int{208, 256} {
		require.LessOrEqual(t, runWithoutConvergence(t, config).Latency.WorstWindowP99, promisedP99, latencyFailure)
	}
}

// EpochInterval is 5 s, so a double spend that waits for a checkpoint is late.
func TestRoundsSettleDoubleSpendsThatLiarsSplit(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "KB25", "the p99 of double spends exceeds 2 s") {
		return
	}
	config := getLatencyConfig(130, 60, 1.5)
	config.Tick, config.LaneCount, config.DoubleSpendPercent = largeNetworkTick, 16, 60
	config.Faulty, config.Split = scenario.FaultyLosingSide, scenario.SplitWorst
	config.EditTiming = func(timing *replica.Timing) { timing.EpochInterval = 5 * time.Second }
	result := runWithoutConvergence(t, config)
	require.LessOrEqual(t, result.Latency.P50, promisedP99/2, "control of the payments without a rival")
	require.LessOrEqual(t, result.ConflictLatency.P99, promisedP99, "the p99 of double spends exceeds 2 s")
}

func TestFrequentRangedPayersAreNoSlowerThanOthersWhileRoundsStall(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "KB650", `p99 of \d+ frequent payers`) {
		return
	}
	config := getLatencyConfig(130, 60, 4)
	config.Tick, config.RangedPercent = peakLoadTick, 100
	config.Faults = parseFaults(t, "partition,at=500ms,for=8s,targets=30%")
	controlP99 := runWithoutConvergence(t, config).Latency.P99
	for _, config.WalletCount = range []int{4, 8, 16} {
		require.LessOrEqual(t, runWithoutConvergence(t, config).Latency.P99, controlP99*11/10, "p99 of %d frequent payers", config.WalletCount)
	}
}

// The limit is that of TestCheckoutsGetBatchCertificatesAmongLiars.
func TestCheckoutsGetBatchCertificatesWhileRoundsStall(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "KB900", "attestations per validator and second") {
		return
	}
	config := getLatencyConfig(130, 100, 1.5)
	config.WarmUp, config.Tick, config.Tills.IsCheckout, config.RangedPercent = 4*time.Second, largeNetworkTick, true, 100
	config.Faults = parseFaults(t, "partition,at=0s,for=3s,targets=30%")
	attestationRate := 2 * config.Rate * 28 / float64(config.ValidatorCount)
	require.Less(t, runWithoutConvergence(t, config).TrafficByKind["attestations"].MessagesPerSecond, attestationRate/10, "attestations per validator and second")
}

// Some hosts of a large network are saturated at peak load, as these are.
func TestDoubleSpendsKeepTheLatencyOnSaturatedHostsAmongLiars(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "KB920", "slowest double spend") {
		return
	}
	config := getSlowHostsConfig(3, 6*time.Second)
	config.Faulty, config.DoubleSpendPercent = scenario.FaultyMixed, 5
	for _, config.Processor.CoreCount = range []float64{0.3, 0.25} {
		require.LessOrEqual(t, runWithoutConvergence(t, config).ConflictLatency.Max, promisedP99, "slowest double spend")
	}
}
