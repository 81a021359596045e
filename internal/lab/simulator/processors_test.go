package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func newProcessorConfig(seed uint64, costs string, slowdown float64) Config {
	config := GetSmallConfig(seed, 10)
	config.ValidatorsPerMachine, config.Processor.Costs, config.Processor.CoreCount, config.Processor.Slowdown = 2, costs, 1, slowdown
	return config
}

func TestSaturatedProcessorsDelayPaymentsReproducibly(t *testing.T) {
	t.Parallel()
	runLoad := func(costs string, slowdown float64, workerCount int) *Result {
		config := newProcessorConfig(1, costs, slowdown)
		config.WalletCount, config.Rate, config.Seconds, config.WarmUp, config.DoubleSpendPercent = 4000, 500, 3, time.Second, 0
		config.WorkerCount, config.Processor.MeasuresCosts = workerCount, workerCount > 1
		return runSuccessfully(t, config)
	}
	fast, slow, parallel := runLoad("ifma", 2, 1), runLoad("avx2", 15, 1), runLoad("avx2", 15, 3)
	require.InDelta(t, 0.5, slow.Processors.Cores, 0.05, "two validators share one saturated core")
	require.Greater(t, slow.Processors.Delays["verify"].Mean, 2*fast.Processors.Delays["verify"].Mean)
	require.Greater(t, slow.Latency.P50, fast.Latency.P50+50)
	require.Equal(t, slow.Fingerprint, parallel.Fingerprint, "neither workers nor the measurement may change a run")
	require.InEpsilon(t, parallel.Processors.Measurement.RealSeconds, parallel.Processors.Measurement.FittedSeconds, 0.5)
}

func TestRandomFaultsWithBusyProcessors(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		config := newProcessorConfig(seed, "avx2", 5)
		config.VouchAfter = 15 * time.Second
		config.Faults = GenerateFaults(config, 4)
		runSuccessfully(t, config)
	}
}
