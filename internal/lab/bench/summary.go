package bench

import (
	"fmt"
	"strings"

	"voltra.dev/voltra/internal/lab/adversary"
	"voltra.dev/voltra/internal/lab/epochs"
	"voltra.dev/voltra/internal/lab/faults"
	"voltra.dev/voltra/internal/lab/history"
	"voltra.dev/voltra/internal/lab/load"
	"voltra.dev/voltra/internal/lab/monitor"
	"voltra.dev/voltra/internal/lab/scenario"
)

const maxListedProblems = 20

// Summary is the result of a run on real processes.
type Summary struct {
	scenario.Summary
	monitor.Resources
	Generator load.Report    `json:"generator"`
	Events    *faults.Events `json:"events,omitempty"`
	// TimeToReplace runs from an operator's request for a new key until that key votes.
	TimeToReplace *history.Quantiles `json:"time_to_replace_ms,omitempty"`
	// TimeToVote runs from the restart of a process until it votes again.
	TimeToVote         *history.Quantiles `json:"time_to_vote_ms,omitempty"`
	CreatedWalletCount int                `json:"created_wallet_count,omitempty"`
	NewAccountPercent  float64            `json:"new_account_percent,omitempty"`
	// Timeline has one sample for each window.
	Timeline []Sample `json:"timeline,omitempty"`
	// Problems make the run incomplete, but are not safety violations.
	ProblemCount int      `json:"problem_count"`
	Problems     []string `json:"problems,omitempty"`
}

// NewSummary combines the checked history with what the validators' hosts and the generator observed.
func NewSummary(checked scenario.Summary, plan *faults.Plan, observation faults.Observation, generator load.Report) *Summary {
	plot := adversary.Plot{Mode: plan.Conditions.Faulty, FaultyValidators: plan.Conditions.FaultyValidators}
	checked.Epochs = epochs.Summarize(observation.Epochs, plan.Start, plan.Duration, plot.FormatRole)
	summary := &Summary{
		Summary: checked, Resources: observation.Usage.ComputeResources(), Generator: generator,
		ProblemCount: len(observation.Problems), Problems: observation.Problems[:min(len(observation.Problems), maxListedProblems)],
	}
	if events := plan.Events; events.PartitionPercent > 0 || events.RestartCount > 0 || events.KillAt > 0 {
		summary.Events = &events
	}
	if len(observation.TimesToReplace) > 0 {
		summary.TimeToReplace = new(history.ComputeQuantiles(observation.TimesToReplace))
	}
	if len(observation.TimesToVote) > 0 {
		summary.TimeToVote = new(history.ComputeQuantiles(observation.TimesToVote))
	}
	return summary
}

// GetError returns an error for a safety violation or an incomplete run.
func (s *Summary) GetError() error {
	if err := s.GetViolationError(); err != nil || s.ProblemCount == 0 {
		return err
	}
	return fmt.Errorf("the run is incomplete: %s", s.Problems[0])
}

// FormatText returns the summary for a terminal, one line per topic.
func (s *Summary) FormatText() string {
	var text strings.Builder
	text.WriteString(formatTimeline(s.Timeline, s.Windows))
	text.WriteString(s.Summary.FormatText() + s.Resources.FormatText() + s.Generator.FormatText())
	if s.CreatedWalletCount > 0 || s.NewAccountPercent > 0 {
		fmt.Fprintf(&text, "accounts    %d created before the run, and one by %g%% of its payments\n", s.CreatedWalletCount, s.NewAccountPercent)
	}
	if s.TimeToReplace != nil {
		fmt.Fprintf(&text, "new keys    %d voted after p50 %v, max %v\n", s.TimeToReplace.Count, s.TimeToReplace.P50, s.TimeToReplace.Max)
	}
	if s.TimeToVote != nil {
		fmt.Fprintf(&text, "restarts    %d validators voted again after p50 %v, max %v\n", s.TimeToVote.Count, s.TimeToVote.P50, s.TimeToVote.Max)
	}
	for _, problem := range s.Problems {
		fmt.Fprintf(&text, "problem     %s\n", problem)
	}
	return text.String()
}
