package scenario

import (
	"cmp"
	"fmt"
	"runtime"
	"strings"

	"voltra.dev/voltra/internal/lab/epochs"
	"voltra.dev/voltra/internal/lab/history"
	"voltra.dev/voltra/internal/lab/workload"
)

// Values of Conditions.Runner.
const (
	RunnerProcesses = "processes"
	RunnerSimulator = "simulator"
)

// Conditions says what a run measured.
type Conditions struct {
	Runner             string         `json:"runner"`
	ValidatorCount     int            `json:"validator_count"`
	WalletCount        int            `json:"wallet_count"`
	Faulty             FaultyMode     `json:"faulty"`
	FaultyCount        int            `json:"faulty_count"`
	Split              Split          `json:"split"`
	Geography          string         `json:"geography"`
	Rate               float64        `json:"rate"`
	EndRate            float64        `json:"ramp_to,omitempty"`
	Seconds            float64        `json:"seconds"`
	Seed               uint64         `json:"seed"`
	DoubleSpendPercent float64        `json:"double_spend_percent"`
	BusyPayerRate      float64        `json:"busy_payer_rate,omitempty"`
	BusyPayeePercent   float64        `json:"busy_payee_percent,omitempty"`
	RangedPercent      float64        `json:"ranged_percent,omitempty"`
	RepeatPercent      float64        `json:"repeat_percent,omitempty"`
	IsCheckout         bool           `json:"checkout,omitempty"`
	TillPercent        float64        `json:"till_percent,omitempty"`
	TillStart          history.Millis `json:"till_start_ms,omitempty"`
	Trace              string         `json:"trace,omitempty"`
	TerminalCount      int            `json:"terminal_count"`
	DatagramBytes      int            `json:"datagram_bytes"`
	CoreCount          int            `json:"core_count"`
	Tick               history.Millis `json:"tick_ms,omitempty"`
	BatchInterval      history.Millis `json:"batch_interval_ms,omitempty"`
	LaneCount          int            `json:"lane_count,omitempty"`
	workload.Surge
}

// Summary is the result of a run. A runner embeds it to add fields of its own.
type Summary struct {
	Conditions
	history.Verdict
	history.Statistics
	// The runner sets Epochs.
	Epochs epochs.Summary `json:"epochs"`
}

// Summarize checks and measures the history of a run of the plan.
func (p *Plan) Summarize(runner string, record *history.History) Summary {
	return Summary{
		Conditions: Conditions{
			Runner: runner, ValidatorCount: p.ValidatorCount, WalletCount: p.WalletCount, Faulty: p.Faulty, FaultyCount: len(p.FaultyValidators),
			Split: p.Split, Geography: p.Links.Name, Rate: p.Rate, EndRate: p.EndRate, Surge: p.Surge, Seconds: p.Seconds, Seed: p.Seed,
			DoubleSpendPercent: p.DoubleSpendPercent, BusyPayerRate: p.BusyPayerRate, BusyPayeePercent: p.BusyPayeePercent, Trace: p.TracePath,
			RangedPercent: p.RangedPercent, RepeatPercent: p.RepeatPercent,
			IsCheckout: p.Tills.IsCheckout, TillPercent: p.Tills.Percent, TillStart: history.ConvertToMillis(p.Tills.Start),
			TerminalCount: p.TerminalCount, DatagramBytes: p.MaxDatagramBytes, CoreCount: runtime.NumCPU(),
			Tick: history.ConvertToMillis(p.Tick), BatchInterval: history.ConvertToMillis(p.BatchInterval), LaneCount: p.LaneCount,
		},
		Verdict:    record.Check(),
		Statistics: record.ComputeStatistics(),
	}
}

// GetViolationError returns an error if the run violated a safety promise.
func (s *Summary) GetViolationError() error {
	if s.ViolationCount == 0 {
		return nil
	}
	return fmt.Errorf("%d safety violations; the first: %s", s.ViolationCount, s.Violations[0].Detail)
}

// FormatText returns the summary for a terminal, one line per topic.
func (s *Summary) FormatText() string {
	var text strings.Builder
	load := fmt.Sprintf("%.0f payments/s", s.Rate)
	if s.EndRate > 0 {
		load = fmt.Sprintf("%.0f to %.0f payments/s", s.Rate, s.EndRate)
	}
	if s.IsCheckout {
		load += " at checkouts"
	}
	fmt.Fprintf(&text, "run         %d validators (%s), %d faulty (%s), %d wallets, %s, %d-byte datagrams, %d cores\n",
		s.ValidatorCount, s.Runner, s.FaultyCount, s.Faulty, s.WalletCount, s.Geography, s.DatagramBytes, s.CoreCount)
	fmt.Fprintf(&text, "load        %s for %g s from %d terminals (%s)\n", load, s.Seconds, s.TerminalCount,
		cmp.Or(s.Trace, fmt.Sprintf("%g%% double spends, seed %d", s.DoubleSpendPercent, s.Seed)))
	fmt.Fprintf(&text, "payments    %d submitted: %d final, %d refused, %d declined, %d unknown; %.0f final/s\n",
		s.SubmittedCount, s.FinalCount, s.RefusedCount, s.DeclinedCount, s.UnknownCount, s.FinalPerSecond)
	fmt.Fprintf(&text, "latency     p50 %v, p90 %v, p99 %v, max %v; p99 of the worst 10 s window %v\n",
		s.Latency.P50, s.Latency.P90, s.Latency.P99, s.Latency.Max, s.Latency.WorstWindowP99)
	if s.SurgeSeconds > 0 {
		fmt.Fprintf(&text, "surge       %.0f payments/s for %d s; goodput by 10 s %v; the last second with a p99 over 2 s ends %d s after it\n",
			s.SurgeRate, s.SurgeSeconds, s.ListGoodputs(s.SurgeSeconds), s.CountRecoverySeconds(s.SurgeSeconds))
	}
	if s.RepeatPercent > 0 {
		fmt.Fprintf(&text, "repeats     %g%% of the requests of %g%% of the payers; %d payments were attested as duplicate\n", s.RepeatPercent, s.RangedPercent, s.DuplicateCount)
	}
	if s.ConflictLatency.Count > 0 {
		fmt.Fprintf(&text, "conflicts   %d double spends settled at p50 %v, p99 %v\n", s.ConflictLatency.Count, s.ConflictLatency.P50, s.ConflictLatency.P99)
	}
	if s.ContestedLatency.Count > 0 {
		fmt.Fprintf(&text, "contested   seen by %d terminals after p50 %v, p99 %v\n", s.ContestedLatency.Count, s.ContestedLatency.P50, s.ContestedLatency.P99)
	}
	if delay := s.TillDelay; delay.Count > 0 {
		fmt.Fprintf(&text, "tills       %d waits, each started %v after its payment, verified p50 %v, p90 %v, p99 %v, max %v after the customer or the start\n",
			delay.Count, s.TillStart, delay.P50, delay.P90, delay.P99, delay.Max)
	}
	fmt.Fprintf(&text, "safety      %d violations; checked %d roots of %d checkpoints, %d outcomes, %d snapshot inclusions, %d accounts\n",
		s.ViolationCount, s.ComparedRootCount, s.CheckpointCount, s.AuditedCount, s.SnapshotCheckedCount, s.AccountCheckedCount)
	for _, violation := range s.Violations {
		fmt.Fprintf(&text, "violation   %s: %s\n", violation.Promise, violation.Detail)
	}
	return text.String() + s.Epochs.FormatText()
}
