package monitor

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"voltra.dev/voltra/internal/lab/history"
)

// These start the names of all series of the histograms of the gateway and of the process.
const (
	stagePrefix = "voltra_stage_seconds_"
	delayPrefix = "voltra_delay_seconds_"
)

func isHistogram(series string) bool {
	return strings.HasPrefix(series, stagePrefix) || strings.HasPrefix(series, delayPrefix)
}

// StageLatency describes one stage. The mean is exact, and the quantiles are interpolated within a bucket.
type StageLatency struct {
	Count int            `json:"count"`
	Mean  history.Millis `json:"mean"`
	P50   history.Millis `json:"p50"`
	P99   history.Millis `json:"p99"`
}

// Stages divides the time that a final payment without a rival spends at an honest gateway. See gateway.Stages.
type Stages struct {
	Entry        StageLatency `json:"admission_to_entry"`
	Outcome      StageLatency `json:"entry_to_outcome"`
	Attestations StageLatency `json:"outcome_to_attestations"`
}

func (u *Usage) computeStages() Stages {
	return Stages{Entry: u.computeStage(stagePrefix, "entry"), Outcome: u.computeStage(stagePrefix, "outcome"), Attestations: u.computeStage(stagePrefix, "attestations")}
}

func (u *Usage) computeStage(prefix, stage string) StageLatency {
	labels := `{stage="` + stage + `"`
	cumulativeCounts := map[float64]float64{}
	for series, count := range u.Counters {
		if suffix, isBucket := strings.CutPrefix(series, prefix+"bucket"+labels+`,le="`); isBucket {
			if upperBound, err := strconv.ParseFloat(strings.TrimSuffix(suffix, `"}`), 64); err == nil {
				cumulativeCounts[upperBound] = count
			}
		}
	}
	count := cumulativeCounts[math.Inf(1)]
	if count == 0 {
		return StageLatency{}
	}
	return StageLatency{
		Count: int(count), Mean: history.Millis(1000 * u.Counters[prefix+"sum"+labels+"}"] / count),
		P50: interpolateRank(cumulativeCounts, 0.5*count), P99: interpolateRank(cumulativeCounts, 0.99*count),
	}
}

// interpolateRank returns the value at a positive rank, given cumulative counts by upper bound in seconds.
// It is infinite beyond the last finite bound.
func interpolateRank(cumulativeCounts map[float64]float64, rank float64) history.Millis {
	var lowerBound, lowerCount float64
	for _, upperBound := range slices.Sorted(maps.Keys(cumulativeCounts)) {
		count := cumulativeCounts[upperBound]
		if count >= rank {
			return history.Millis(1000 * (lowerBound + (upperBound-lowerBound)*(rank-lowerCount)/(count-lowerCount)))
		}
		lowerBound, lowerCount = upperBound, count
	}
	return history.Infinite
}

// FormatText returns one line, or nothing if no payment was measured.
func (s *Stages) FormatText() string {
	if s.Entry.Count == 0 {
		return ""
	}
	return fmt.Sprintf("stages      p50 / p99 at the gateway: to the entry %v / %v, to the outcome %v / %v, to the attestations %v / %v\n",
		s.Entry.P50, s.Entry.P99, s.Outcome.P50, s.Outcome.P99, s.Attestations.P50, s.Attestations.P99)
}

// Delays holds the delays inside the honest validators' processes, by the stages of voltra_delay_seconds.
type Delays map[string]StageLatency

var delayStages = []string{"round", "status", "build", "sync", "send", "receive", "verify", "pack", "agreement", "checkpoint"}

func (u *Usage) computeDelays() Delays {
	delays := Delays{}
	for _, stage := range delayStages {
		delays[stage] = u.computeStage(delayPrefix, stage)
	}
	return delays
}

// FormatText returns one line with the stages that were measured, or nothing if no round was.
func (d Delays) FormatText() string {
	if d["round"].Count == 0 {
		return ""
	}
	var parts []string
	for _, stage := range delayStages {
		if delay, isMeasured := d[stage]; isMeasured {
			parts = append(parts, fmt.Sprintf("%s %.1f / %.1f / %.1f", stage, delay.Mean, delay.P50, delay.P99))
		}
	}
	return "process     mean / p50 / p99 ms: " + strings.Join(parts, ", ") + "\n"
}
