package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
