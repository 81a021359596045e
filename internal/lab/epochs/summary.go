package epochs

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"voltra.dev/voltra/internal/lab/history"
	"voltra.dev/voltra/internal/protocol"
)

// Merge adds the epochs of other validators to merged. Both are in ascending order, and so is the result.
// The entries of an epoch are those of the validator that saw most.
func Merge(merged, others []Epoch) []Epoch {
	for _, other := range others {
		index, isFound := slices.BinarySearchFunc(merged, other.Number, func(epoch Epoch, number uint64) int { return cmp.Compare(epoch.Number, number) })
		if !isFound {
			merged = slices.Insert(merged, index, Epoch{Number: other.Number, Batchers: other.Batchers})
		}
		epoch := &merged[index]
		if other.countEntries() >= epoch.countEntries() {
			epoch.Batchers, epoch.EntryCounts, epoch.DuplicateCount = other.Batchers, other.EntryCounts, other.DuplicateCount
		}
		epoch.AppliedCount, epoch.VetoCount = max(epoch.AppliedCount, other.AppliedCount), epoch.VetoCount+other.VetoCount
		epoch.ApplyTimesMillis, epoch.Views = append(epoch.ApplyTimesMillis, other.ApplyTimesMillis...), append(epoch.Views, other.Views...)
	}
	return merged
}

// DropBefore omits the epochs of one validator that precede its last checkpoint before start.
func DropBefore(epochs []Epoch, start time.Time) []Epoch {
	for len(epochs) > 1 && len(epochs[1].ApplyTimesMillis) > 0 && epochs[1].ApplyTimesMillis[0] < start.UnixMilli() {
		epochs = epochs[1:]
	}
	return epochs
}

func (e *Epoch) countEntries() (entryCount int) {
	for _, count := range e.EntryCounts {
		entryCount += count
	}
	return entryCount
}

// Checkpoint is an Epoch with quantiles over the validators in place of ApplyTimesMillis and Views.
type Checkpoint struct {
	Epoch
	// ApplyOffset is when the median validator applied it, since the start of the measured period. It is infinite if none did.
	ApplyOffset history.Millis `json:"apply_offset_ms"`
	// Interval runs from the previous ApplyOffset to this one, or to the end of the period if that is infinite.
	Interval history.Millis `json:"interval_ms"`
	// ApplySpread runs from the first validator's application to that of the 90th percentile.
	ApplySpread history.Millis `json:"apply_spread_ms"`
	// FailedViewCount is the highest view of the median validator.
	FailedViewCount int `json:"failed_view_count"`
}

// Summary covers the checkpoints that were being formed in the measured period.
type Summary struct {
	Interval        history.Quantiles `json:"interval_ms"`
	MaxApplySpread  history.Millis    `json:"max_apply_spread_ms"`
	FailedViewCount int               `json:"failed_view_count"`
	// VetoCount counts each validator once for each checkpoint.
	VetoCount      int `json:"veto_count"`
	EntryCount     int `json:"entry_count"`
	DuplicateCount int `json:"duplicate_count"`
	AppliedCount   int `json:"applied_count"`
	// BusiestLaneEntryCount sums the entries of each epoch's busiest lane.
	BusiestLaneEntryCount int `json:"busiest_lane_entry_count"`
	// ReplacementCount is the number of times that a lane got another batcher.
	ReplacementCount int `json:"replacement_count"`
	// FaultyBatchers has the role of each faulty validator that held a lane.
	FaultyBatchers map[protocol.ValidatorIndex]string `json:"faulty_batchers"`
	Checkpoints    []Checkpoint                       `json:"checkpoints"`
}

// Summarize describes a period. getRole returns "" for an honest validator.
func Summarize(merged []Epoch, start time.Time, duration time.Duration, getRole func(protocol.ValidatorIndex) string) Summary {
	summary, end := Summary{FaultyBatchers: map[protocol.ValidatorIndex]string{}}, history.ConvertToMillis(duration)
	var intervals []history.Millis
	var previousOffset history.Millis
	for _, epoch := range merged {
		checkpoint := Checkpoint{Epoch: epoch, ApplyOffset: history.Infinite, Interval: end - previousOffset, FailedViewCount: int(history.FindQuantile(epoch.Views, 50))}
		if times := epoch.ApplyTimesMillis; len(times) > 0 {
			checkpoint.ApplyOffset = history.Millis(history.FindQuantile(times, 50) - start.UnixMilli())
			checkpoint.Interval, checkpoint.ApplySpread = checkpoint.ApplyOffset-previousOffset, history.Millis(history.FindQuantile(times, 90)-slices.Min(times))
		}
		checkpoint.ApplyTimesMillis, checkpoint.Views = nil, nil
		if checkpoint.ApplyOffset >= 0 && previousOffset < end {
			summary.addCheckpoint(checkpoint, getRole)
			intervals = append(intervals, checkpoint.Interval)
		}
		previousOffset = checkpoint.ApplyOffset
	}
	summary.Interval = history.ComputeQuantiles(intervals)
	return summary
}

func (s *Summary) addCheckpoint(added Checkpoint, getRole func(protocol.ValidatorIndex) string) {
	for laneIndex, batcher := range added.Batchers {
		if last := len(s.Checkpoints) - 1; last >= 0 && laneIndex < len(s.Checkpoints[last].Batchers) && s.Checkpoints[last].Batchers[laneIndex] != batcher {
			s.ReplacementCount++
		}
		if role := getRole(batcher); role != "" {
			s.FaultyBatchers[batcher] = role
		}
	}
	s.Checkpoints, s.MaxApplySpread = append(s.Checkpoints, added), max(s.MaxApplySpread, added.ApplySpread)
	s.FailedViewCount += added.FailedViewCount
	s.VetoCount += added.VetoCount
	s.EntryCount += added.countEntries()
	s.DuplicateCount += added.DuplicateCount
	s.AppliedCount += added.AppliedCount
	s.BusiestLaneEntryCount += slices.Max(added.EntryCounts)
}

// FormatText returns the summary for a terminal, or nothing if no validator has reported.
func (s *Summary) FormatText() string {
	if len(s.Checkpoints) == 0 {
		return ""
	}
	var faulty []string
	for _, batcher := range slices.Sorted(maps.Keys(s.FaultyBatchers)) {
		faulty = append(faulty, fmt.Sprintf("%d (%s)", batcher, s.FaultyBatchers[batcher]))
	}
	percentPerEntry := 100 / float64(max(s.EntryCount, 1))
	return fmt.Sprintf("checkpoints %d, at intervals of p50 %v, max %v; 90%% of the validators applied each within %v; %d failed views, %d vetoes\n",
		len(s.Checkpoints), s.Interval.P50, s.Interval.Max, s.MaxApplySpread, s.FailedViewCount, s.VetoCount) +
		fmt.Sprintf("entries     %d in their epochs: %.1f%% duplicates, %.1f%% applied, %.0f%% in the busiest lane\n",
			s.EntryCount, percentPerEntry*float64(s.DuplicateCount), percentPerEntry*float64(s.AppliedCount), percentPerEntry*float64(s.BusiestLaneEntryCount)) +
		fmt.Sprintf("batchers    %v at first, %d replacements; faulty: %s\n", s.Checkpoints[0].Batchers, s.ReplacementCount, cmp.Or(strings.Join(faulty, ", "), "none"))
}
