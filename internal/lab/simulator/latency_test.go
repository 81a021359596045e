package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/internal/lab/history"
	"voltra.dev/voltra/internal/lab/scenario"
	"voltra.dev/voltra/internal/lab/workload"
)

const (
	promisedP99    = history.Millis(2000)
	latencyFailure = "the p99 of a window exceeds 2 s"
)

func getLatencyConfig(validatorCount int, rate, seconds float64) Config {
	config := GetSmallConfig(1, validatorCount)
	config.WalletCount, config.Rate, config.Seconds, config.DoubleSpendPercent, config.Timeout = 20_000, rate, seconds, 0, 8*time.Second
	return config
}

// limitLinks makes five validators share a link that takes kilobyteCost for 1,000 bytes, and caps each batch at maxBatchPayments.
func limitLinks(config *Config, kilobyteCost time.Duration, maxBatchPayments int) {
	config.ValidatorsPerMachine, config.Machine.KilobyteCost, config.Machine.IdleCostFactor = 5, kilobyteCost, 1
	config.EditGenesis = func(network *genesis.Genesis) { network.MaxBatchPayments = maxBatchPayments }
}

func requirePromisedLatency(t *testing.T, config Config) {
	t.Helper()
	require.LessOrEqual(t, runSuccessfully(t, config).Latency.WorstWindowP99, promisedP99, latencyFailure)
}

func TestFloodingFifthKeepsTheLatencyOnLimitedLinks(t *testing.T) {
	t.Parallel()
	config := getLatencyConfig(10, 100, 6)
	limitLinks(&config, 200*time.Microsecond, 16)
	config.Faulty = scenario.FaultySilent
	require.Less(t, runSuccessfully(t, config).Latency.WorstWindowP99, promisedP99/2, "control with a silent fifth")
	config.Faulty = scenario.FaultyFlood
	requirePromisedLatency(t, config)
}

func TestLyingFifthKeepsTheLatencyOnNearlySaturatedProcessors(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "KB23", latencyFailure) {
		return
	}
	config := getLatencyConfig(40, 1000, 5)
	config.Seed, config.LaneCount, config.Tills.IsCheckout = 2, 8, true
	// The costs are fixed, so that a saving in the built-in ones does not end the saturation.
	config.ValidatorsPerMachine, config.Processor.Costs, config.Processor.CoreCount, config.Processor.Slowdown = 4, "testdata/saturating_costs.json", 0.76, 1.6
	require.LessOrEqual(t, runSuccessfully(t, config).Latency.WorstWindowP99, promisedP99, "control without liars")
	config.Faulty = scenario.FaultyMixed
	for _, config.Seed = range []uint64{2, 4, 1} { // Seed 2 alone is near the limit.
		requirePromisedLatency(t, config)
	}
}

func TestOverloadOfLimitedLinksKeepsTheGoodput(t *testing.T) {
	t.Parallel()
	const goodputFailure = "under 80 percent of the capacity is final"
	// The genesis has a peak rate of 200 payments/s, and the control shows that the links carry capacity.
	const capacity, windowSeconds = 300, 10
	config := getLatencyConfig(10, capacity, windowSeconds)
	limitLinks(&config, 300*time.Microsecond, 5)
	requirePromisedLatency(t, config)
	config.Rate = 3 * capacity
	finalCount := countFinal(runSuccessfully(t, config), 0, windowSeconds*time.Second)
	require.GreaterOrEqual(t, finalCount, capacity*windowSeconds*80/100, goodputFailure)
}

func TestCrashOfAllBatchersKeepsTheLatency(t *testing.T) {
	t.Parallel()
	config := getLatencyConfig(40, 50, 10) // The 8 batchers are a fifth.
	config.Faults = parseFaults(t, "crash,at=2s,for=8s,targets=batchers")
	requirePromisedLatency(t, config)
}

// Without link delays, a checkpoint takes less time than a new batcher needs for its first batch.
func TestPauseOfTheOnlyBatcherKeepsTheLatencyWithoutLinkDelays(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		config := getLatencyConfig(5, 50, 10)
		config.Seed, config.LaneCount, config.Geography = seed, 1, "none"
		config.Faults = parseFaults(t, "pause,at=2s,for=1500ms,targets=batchers")
		requirePromisedLatency(t, config)
	}
}

// The time of the crash within the epoch decides how many checkpoints the replacement takes.
func TestCrashOfAllBatchersLateInAnEpochKeepsTheLatency(t *testing.T) {
	t.Parallel()
	for seed := uint64(5); seed <= 8; seed++ {
		config := getLatencyConfig(40, 50, 10)
		config.Seed, config.Faults = seed, parseFaults(t, fmt.Sprintf("crash,at=%dms,for=8s,targets=batchers", 1770+230*seed))
		requirePromisedLatency(t, config)
	}
}

func TestLargeNetworkKeepsTheLatencyWith30PercentCutOff(t *testing.T) {
	t.Parallel()
	config := getLatencyConfig(130, 30, 10)
	config.Faults = parseFaults(t, "partition,at=2s,for=8s,targets=30%")
	requirePromisedLatency(t, config)
}

func TestLargeNetworkKeepsTheLatencyWith38PercentCutOff(t *testing.T) {
	t.Parallel()
	for seed := uint64(3); seed <= 10; seed++ {
		config := getLatencyConfig(130, 30, 10)
		config.Seed, config.Faults = seed, parseFaults(t, "partition,at=2s,for=8s,targets=38%")
		requirePromisedLatency(t, config)
	}
}

func TestLatencyReturns10SecondsAfterARestartAmongLiars(t *testing.T) {
	t.Parallel()
	const killedCount, settledOffset = 25, 20 * time.Second
	config := getLatencyConfig(130, 10, 25)
	config.Faulty = scenario.FaultyCensor
	config.Faults = parseFaults(t, "kill,at=2s,for=8s,targets="+joinTargets(listHonest(config)[:killedCount]))
	for _, record := range runSuccessfully(t, config).History.Payments {
		if record.Offset >= settledOffset {
			require.True(t, record.Result == workload.ResultFinal && record.Latency <= 2*time.Second, "the payment at %v is not final within 2 s: %v", record.Offset, record.Latency)
		}
	}
}

// maxSlowSyncDuration limits only the outliers of a slow disk. Here every fsync that starts in the fault takes 100 to 300 s.
func TestNetworkConvergesAfterFsyncsOfSeveralMinutes(t *testing.T) {
	for _, targets := range []string{"9", "all"} {
		t.Run(targets, func(t *testing.T) {
			t.Parallel()
			config := GetSmallConfig(2, 10)
			config.SyncDuration = 20 * time.Millisecond
			// The second fault changes no fsync. It starts ConvergenceTimeout when the longest one has ended.
			config.Faults = parseFaults(t, "slow-disk,amount=10000,at=2s,for=5s,targets="+targets, "slow-disk,amount=1,at=306s,for=1s")
			runSuccessfully(t, config)
		})
	}
}

// The tick and the machines are those of 2,000 validators.
func TestCheckoutKeepsTheLatencyAtTheStartOfAPartition(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "KB25", latencyFailure) {
		return
	}
	config := getLatencyConfig(130, 30, 10)
	config.Tills.IsCheckout, config.ValidatorsPerMachine, config.Tick = true, 8, 80*time.Millisecond
	config.Faults = parseFaults(t, "partition,at=2s,for=8s,targets=38%")
	requirePromisedLatency(t, config)
}

// With these seeds, a liar runs the busy payer's home lane. It gives each forward a coin, also a repeated one.
func TestBusyRangedPayerKeepsTheLatencyInTheLaneOfALiar(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{7, 10} {
		config := getLatencyConfig(10, 12, 40)
		config.Seed, config.WalletCount, config.Faulty = seed, 4000, scenario.FaultyPaddedStatuses
		config.BusyPayerRate, config.RangedPercent = 8, 100
		requirePromisedLatency(t, config)
	}
}
