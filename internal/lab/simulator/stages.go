package simulator

import (
	"time"

	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/lab/history"
	"voltra.dev/voltra/internal/lab/monitor"
)

// summarizeStages covers the attested payments of the measured period.
func (s *simulation) summarizeStages() monitor.Stages {
	summarizeStage := func(getDuration func(*gateway.Stages) time.Duration) monitor.StageLatency {
		var values []history.Millis
		var sum history.Millis
		for _, next := range s.shards {
			for index := range next.stages {
				value := history.ConvertToMillis(getDuration(&next.stages[index]))
				values, sum = append(values, value), sum+value
			}
		}
		quantiles := history.ComputeQuantiles(values)
		return monitor.StageLatency{Count: len(values), Mean: sum / history.Millis(max(len(values), 1)), P50: quantiles.P50, P99: quantiles.P99}
	}
	return monitor.Stages{
		Entry:        summarizeStage(func(stages *gateway.Stages) time.Duration { return stages.Entry }),
		Outcome:      summarizeStage(func(stages *gateway.Stages) time.Duration { return stages.Outcome }),
		Attestations: summarizeStage(func(stages *gateway.Stages) time.Duration { return stages.Attestations }),
	}
}
