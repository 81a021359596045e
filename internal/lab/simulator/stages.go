package simulator

import (
	"time"

	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/lab/history"
	"voltra.dev/voltra/internal/lab/monitor"
)

func summarizeLatencies(values []history.Millis) monitor.StageLatency {
	var sum history.Millis
	for _, value := range values {
		sum += value
	}
	quantiles := history.ComputeQuantiles(values)
	return monitor.StageLatency{Count: len(values), Mean: sum / history.Millis(max(len(values), 1)), P50: quantiles.P50, P99: quantiles.P99}
}

// summarizeStages covers the attested payments of the measured period.
func (s *simulation) summarizeStages() monitor.Stages {
	summarizeStage := func(getDuration func(*gateway.Stages) time.Duration) monitor.StageLatency {
		var values []history.Millis
		for _, next := range s.shards {
			for index := range next.stages {
				values = append(values, history.ConvertToMillis(getDuration(&next.stages[index])))
			}
		}
		return summarizeLatencies(values)
	}
	return monitor.Stages{
		Entry:        summarizeStage(func(stages *gateway.Stages) time.Duration { return stages.Entry }),
		Outcome:      summarizeStage(func(stages *gateway.Stages) time.Duration { return stages.Outcome }),
		Attestations: summarizeStage(func(stages *gateway.Stages) time.Duration { return stages.Attestations }),
	}
}
