package main

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/devnet"
)

// BenchmarkIdleDevnet reports the CPU time and the context switches of an idle validator with the default
// settings, from the kernel's scheduler statistics. One iteration is one second.
func BenchmarkIdleDevnet(b *testing.B) {
	const warmUpDuration = 4 * time.Second
	for _, validatorCount := range []int{5, 20} {
		b.Run(fmt.Sprintf("validators=%d", validatorCount), func(b *testing.B) {
			network := startDevnet(b, devnet.Options{ValidatorCount: validatorCount})
			time.Sleep(warmUpDuration)
			start := sumSchedulerStatistics(b, network)
			for b.Loop() {
				time.Sleep(time.Second)
			}
			end, validatorSeconds := sumSchedulerStatistics(b, network), float64(validatorCount)*b.Elapsed().Seconds()
			b.ReportMetric(100*time.Duration(end.RunningNanoseconds-start.RunningNanoseconds).Seconds()/validatorSeconds, "core-percent")
			b.ReportMetric(float64(end.RunTimeslices-start.RunTimeslices)/validatorSeconds, "switches/s")
		})
	}
}

func sumSchedulerStatistics(b *testing.B, network *devnet.Devnet) (sum procfs.ProcSchedstat) {
	for _, validator := range network.GetManifest().Validators {
		threads, err := procfs.AllThreads(validator.PID)
		require.NoError(b, err)
		for _, thread := range threads {
			statistics, err := thread.Schedstat()
			require.NoError(b, err)
			sum.RunningNanoseconds += statistics.RunningNanoseconds
			sum.RunTimeslices += statistics.RunTimeslices
		}
	}
	return sum
}
