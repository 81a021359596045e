package fleet

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"voltra.dev/voltra/internal/lab/bench"
	"voltra.dev/voltra/internal/lab/epochs"
	"voltra.dev/voltra/internal/lab/faults"
	"voltra.dev/voltra/internal/lab/history"
	"voltra.dev/voltra/internal/lab/load"
	"voltra.dev/voltra/internal/lab/monitor"
	"voltra.dev/voltra/internal/lab/scenario"
	"voltra.dev/voltra/internal/lab/workload"
)

// Summary is the result of one phase. Its core count is that of the validator hosts.
type Summary struct {
	Phase string    `json:"phase"`
	Start time.Time `json:"start"`
	// The host counts are those of the records found.
	ValidatorHostCount int  `json:"validator_host_count"`
	LoadHostCount      int  `json:"load_host_count"`
	IsLinkEmulated     bool `json:"link_emulation"`
	// Echo is nil if no probe ran.
	Echo *EchoSummary `json:"echo,omitempty"`
	// LoadHosts tells a slow load host from a slow network.
	LoadHosts []LoadHostSummary `json:"load_hosts,omitempty"`
	*bench.Summary
}

// LoadHostSummary describes the payments of one load host.
type LoadHostSummary struct {
	HostIndex  int            `json:"host_index"`
	LatencyP99 history.Millis `json:"latency_p99_ms"`
	LagP99     history.Millis `json:"lag_p99_ms"`
}

// FormatText returns the summary for a terminal.
func (s *Summary) FormatText() string {
	text := fmt.Sprintf("phase       %s at %s on %d validator hosts and %d load hosts\n", s.Phase, s.Start.Format(time.RFC3339), s.ValidatorHostCount, s.LoadHostCount)
	if echo := s.Echo; echo != nil {
		text += fmt.Sprintf("echo        p50 %d ms, p87 %d ms, p99 %d ms; slowest host p50 %d ms; clock offset p50 %.1f ms, p99 %.1f ms\n",
			echo.P50Millis, echo.P87Millis, echo.P99Millis, echo.SlowestP50Millis, echo.OffsetP50Millis, echo.OffsetP99Millis)
	}
	var hosts []string
	for _, host := range s.LoadHosts {
		hosts = append(hosts, fmt.Sprintf("%d: %v / %v", host.HostIndex, host.LatencyP99, host.LagP99))
	}
	if len(hosts) > 1 {
		text += "load hosts  p99 of latency / lag: " + strings.Join(hosts, ", ") + "\n"
	}
	return text + s.Summary.FormatText()
}

// Merge reads the records in paths and their subdirectories, and returns a checked summary of each phase, in time order.
func Merge(paths []string) ([]Summary, error) {
	phases, echoes, err := readPhases(paths)
	if err != nil {
		return nil, err
	}
	// Hosts can read one checkpoint in different phases, so all versions of it are compared in one.
	var all history.History
	var payerRanges []workload.RetailConfig
	for _, records := range phases {
		for _, current := range records {
			if current.Load != nil {
				payerRanges = append(payerRanges, current.Load.Workload)
			} else {
				all.Merge(&history.History{Checkpoints: current.Observation.Checkpoints})
			}
		}
	}
	if err := checkPayerRanges(payerRanges); err != nil {
		return nil, err
	}
	var lastNumber uint64
	if len(all.Checkpoints) > 0 {
		lastNumber = all.Checkpoints[len(all.Checkpoints)-1].Number
	}
	summaries := make([]Summary, len(phases))
	for index, records := range phases {
		count := len(all.Checkpoints)
		if index+1 < len(phases) {
			count = countCheckpointsBefore(all.Checkpoints, phases[index+1][0].Phase.Begin)
		}
		if summaries[index], err = summarizePhase(records, all.Checkpoints[:count], lastNumber); err != nil {
			return nil, fmt.Errorf("phase %s: %w", records[0].Phase.getKey(), err)
		}
		phase := &records[0].Phase
		summaries[index].Echo = summarizeEchoes(echoes, phase.GetStart(), phase.GetStart().Add(faults.ConvertSeconds(phase.Seconds)))
		all.Checkpoints = all.Checkpoints[count:]
	}
	return summaries, nil
}

// readPhases returns the records of each phase, and those of the probes. A record that was copied twice counts once.
func readPhases(paths []string) (_ [][]*record, echoes []*echoRecord, _ error) {
	byPhase := map[string][]*record{}
	var first *record
	addRecord := func(path string, entry fs.DirEntry, err error) error {
		if err == nil && strings.HasSuffix(path, echoSuffix) {
			echo := &echoRecord{}
			echoes = append(echoes, echo)
			return readVersionedJSON(path, echo, &echo.Version)
		}
		if err != nil || entry.IsDir() || !strings.HasSuffix(path, recordSuffix) {
			return err
		}
		compressed, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		current, err := decodeRecord(compressed)
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		if first = cmp.Or(first, current); current.NetworkID != first.NetworkID {
			return fmt.Errorf("%s is of network %s, and other records are of %s; merge one fleet at a time", path, current.NetworkID, first.NetworkID)
		}
		key := current.Phase.getKey()
		if len(byPhase[key]) > 0 && byPhase[key][0].Phase.Phase != current.Phase.Phase {
			return fmt.Errorf("%s: hosts ran different versions of phase %s", path, key)
		}
		if !slices.ContainsFunc(byPhase[key], func(other *record) bool { return other.HostIndex == current.HostIndex }) {
			byPhase[key] = append(byPhase[key], current)
		}
		return nil
	}
	for _, path := range paths {
		if err := filepath.WalkDir(path, addRecord); err != nil {
			return nil, nil, err
		}
	}
	if first == nil {
		return nil, nil, fmt.Errorf("no file named *%s in %s", recordSuffix, strings.Join(paths, ", "))
	}
	return slices.SortedFunc(maps.Values(byPhase), func(a, b []*record) int { return a[0].Phase.Begin.Compare(b[0].Phase.Begin) }), echoes, nil
}

// checkPayerRanges verifies that no two workloads share a payer. That makes each phase checkable by itself.
func checkPayerRanges(workloads []workload.RetailConfig) error {
	slices.SortFunc(workloads, func(a, b workload.RetailConfig) int { return cmp.Compare(a.FirstPayer, b.FirstPayer) })
	for index := 1; index < len(workloads); index++ {
		if previous := workloads[index-1]; previous.FirstPayer+previous.PayerCount > workloads[index].FirstPayer {
			return errors.New("two records use the same payers; they are of different starts of a fleet, or a load host lost its directory")
		}
	}
	return nil
}

// countCheckpointsBefore never separates two versions of one number.
func countCheckpointsBefore(checkpoints []history.Checkpoint, end time.Time) int {
	for index, checkpoint := range checkpoints {
		if (index == 0 || checkpoints[index-1].Number != checkpoint.Number) && int64(checkpoint.CutoffMillis) >= end.UnixMilli() {
			return index
		}
	}
	return len(checkpoints)
}

// summarizePhase takes the checkpoints of the phase, and the highest checkpoint number of all phases.
func summarizePhase(records []*record, checkpoints []history.Checkpoint, lastNumber uint64) (Summary, error) {
	first := records[0]
	phase, network := first.Phase, first.Network
	faultPlan := phase.buildFaultPlan(network)
	summary := Summary{Phase: phase.Name, Start: phase.GetStart(), IsLinkEmulated: network.IsLinkEmulated}
	merged := &history.History{
		Start: phase.GetStart(), Duration: faultPlan.Duration, IsCheckout: phase.IsCheckout,
		TotalSupply: uint64(network.WalletCount) * workload.WalletBalance, Checkpoints: checkpoints,
	}
	var observation faults.Observation
	var reports []load.Report
	var terminalCount, coreCount int
	for _, current := range records {
		if current.IsInterrupted {
			observation.Problems = append(observation.Problems, fmt.Sprintf("host %d was interrupted", current.HostIndex))
		}
		if current.Observation != nil {
			summary.ValidatorHostCount++
			coreCount += current.CoreCount
			observation.Usage.Add(current.Observation.Usage)
			observation.Epochs = epochs.Merge(observation.Epochs, current.Observation.Epochs)
			observation.TimesToVote = append(observation.TimesToVote, current.Observation.TimesToVote...)
			observation.TimesToReplace = append(observation.TimesToReplace, current.Observation.TimesToReplace...)
			observation.Problems = append(observation.Problems, current.Observation.Problems...)
			continue
		}
		payments, err := current.Load.decodePayments()
		if err != nil {
			return summary, fmt.Errorf("host %d: %w", current.HostIndex, err)
		}
		merged.Merge(&history.History{Start: merged.Start, Payments: payments})
		summary.LoadHostCount++
		statistics := (&history.History{Duration: merged.Duration, IsCheckout: merged.IsCheckout, Payments: payments}).ComputeStatistics()
		summary.LoadHosts = append(summary.LoadHosts, LoadHostSummary{HostIndex: current.HostIndex, LatencyP99: statistics.Latency.P99, LagP99: current.Load.Report.Lag.P99})
		terminalCount += current.Load.Workload.TerminalCount
		reports = append(reports, current.Load.Report)
		observation.Problems = append(observation.Problems, current.Load.Problems...)
	}
	if summary.ValidatorHostCount != first.ValidatorHostCount || summary.LoadHostCount != first.LoadHostCount && phase.Rate > 0 {
		observation.Problems = slices.Insert(observation.Problems, 0, fmt.Sprintf("records of %d of %d validator hosts and %d of %d load hosts",
			summary.ValidatorHostCount, first.ValidatorHostCount, summary.LoadHostCount, first.LoadHostCount))
	}
	if lastEpoch := history.FindLastEpoch(merged.Payments); lastEpoch > lastNumber && summary.ValidatorHostCount > 0 {
		observation.Problems = append(observation.Problems,
			fmt.Sprintf("outcomes name checkpoint %d, but the recorded roots end at %d; copy the records again later", lastEpoch, lastNumber))
	}
	plan := scenario.Plan{
		Links: phase.Links, TerminalCount: terminalCount, FaultyValidators: faultPlan.Conditions.FaultyValidators,
		Options: scenario.Options{
			ValidatorCount: network.ValidatorCount, WalletCount: network.WalletCount, Seed: network.Seed, LaneCount: network.LaneCount,
			MaxDatagramBytes: network.MaxDatagramBytes, Rate: phase.Rate, EndRate: phase.EndRate, Seconds: phase.Seconds,
			DoubleSpendPercent: phase.DoubleSpendPercent, BusyPayerRate: phase.BusyPayerRate, BusyPayeePercent: phase.BusyPayeePercent, RangedPercent: phase.getRangedPercent(),
			Tills: phase.getTills(), Faulty: phase.Faulty, Split: phase.Split, Tick: faultPlan.Conditions.Tick, BatchInterval: faultPlan.Conditions.BatchInterval,
		},
	}
	checked := plan.Summarize(scenario.RunnerProcesses, merged)
	checked.CoreCount = coreCount
	summary.Summary = bench.NewSummary(checked, faultPlan, observation, mergeReports(reports))
	return summary, nil
}

// mergeReports returns the lag and the page faults of the host with the highest p99, and the CPU use of all.
func mergeReports(reports []load.Report) load.Report {
	merged := load.Report{ErrorCounts: map[string]int{}}
	for _, report := range reports {
		if report.Lag.P99 >= merged.Lag.P99 {
			merged.Lag, merged.PageFaultCount = report.Lag, report.PageFaultCount
		}
		merged.CPUCores = monitor.RoundFigure(merged.CPUCores + report.CPUCores)
		merged.RequestsPerPayment = monitor.RoundFigure(merged.RequestsPerPayment + report.RequestsPerPayment/float64(len(reports)))
		merged.CPUMicrosPerPayment = max(merged.CPUMicrosPerPayment, report.CPUMicrosPerPayment)
		merged.FirstError = cmp.Or(merged.FirstError, report.FirstError)
		for code, count := range report.ErrorCounts {
			merged.ErrorCounts[code] += count
		}
	}
	return merged
}
