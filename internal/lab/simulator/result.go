package simulator

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"voltra.dev/voltra/internal/admission"
	"voltra.dev/voltra/internal/lab/adversary"
	"voltra.dev/voltra/internal/lab/epochs"
	"voltra.dev/voltra/internal/lab/history"
	"voltra.dev/voltra/internal/lab/monitor"
	"voltra.dev/voltra/internal/lab/scenario"
	"voltra.dev/voltra/internal/lab/workload"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// Peaks holds the highest values of any honest validator, sampled once per virtual second.
type Peaks struct {
	StatusBytes         int `json:"status_bytes"`
	PendingEntryCount   int `json:"pending_entry_count"`
	OpenConflictCount   int `json:"open_conflict_count"`
	TrackedPaymentCount int `json:"tracked_payment_count"`
	View                int `json:"view"`
	// QueueDelays is by admission.Resource.
	QueueDelays [admission.ResourceCount]history.Millis `json:"queue_delays_ms"`
}

// Result is the outcome of a run.
type Result struct {
	scenario.Summary
	// ValidatorSignatures is "keyed-hash" or "ed25519".
	ValidatorSignatures string  `json:"validator_signatures"`
	DefersStatuses      bool    `json:"defers_statuses,omitempty"`
	Faults              []Fault `json:"faults,omitempty"`
	IsConverged         bool    `json:"converged"`
	// ConvergenceDetail says what was missing at the timeout.
	ConvergenceDetail string `json:"convergence_detail,omitempty"`
	// ConvergenceTime runs from the end of the faults until a new payment is final. That payment
	// starts once the workload has ended and every honest validator votes.
	ConvergenceTime history.Millis `json:"convergence_ms"`
	VouchCount      int            `json:"vouch_count"`
	// VoteDelays holds, for each validator of --membership, the time from the operators' request to its first vote.
	VoteDelays []history.Millis `json:"vote_delays_ms,omitempty"`

	// ModelledValidatorCount is set in a reduced run, whose latencies cover only the payments with attestations.
	ModelledValidatorCount int               `json:"modelled_validator_count,omitempty"`
	Stages                 monitor.Stages    `json:"stage_latency_ms"`
	Machines               *MachineSummary   `json:"machines,omitempty"`
	Processors             *ProcessorSummary `json:"processors,omitempty"`

	// Traffic is what one honest validator sends, and Received what is sent to it, lost datagrams included.
	Traffic        TrafficRate            `json:"traffic_per_validator"`
	TrafficByKind  map[string]TrafficRate `json:"traffic_per_validator_by_kind"`
	Received       TrafficRate            `json:"received_per_validator"`
	ReceivedByKind map[string]TrafficRate `json:"received_per_validator_by_kind"`
	Peaks          Peaks                  `json:"peaks"`
	// OverloadDeclineCount counts the requests that the admission limits of honest gateways have declined, warm-up included.
	OverloadDeclineCount int `json:"overload_decline_count"`
	// FaultyBatcherCount is for the first term. It depends on the seed and the genesis, and can be 0.
	FaultyBatcherCount int `json:"faulty_batcher_count"`
	// Conflicts is as the first honest validator saw them, warm-up included.
	Conflicts snow.ConflictCounts `json:"conflicts_at_vote"`

	VirtualSeconds float64 `json:"virtual_seconds"`
	EventCount     uint64  `json:"event_count"`
	// Fingerprint covers the order of all events, the results of all payments and all roots.
	Fingerprint string `json:"fingerprint"`

	History *history.History `json:"-"`
}

// GetError returns an error if the run violated safety or did not converge.
func (r *Result) GetError() error {
	var convergenceError error
	if !r.IsConverged {
		convergenceError = fmt.Errorf("no convergence: %s", r.ConvergenceDetail)
	}
	if err := errors.Join(r.GetViolationError(), convergenceError); err != nil {
		return fmt.Errorf("seed %d: %w", r.Seed, err)
	}
	return nil
}

// FormatText returns the result for a terminal, one line per topic.
func (r *Result) FormatText() string {
	var text strings.Builder
	text.WriteString(r.Summary.FormatText())
	if r.ModelledValidatorCount > 0 {
		fmt.Fprintf(&text, "reduced     each validator has the load of one in %d; %d payments were attested and timed\n", r.ModelledValidatorCount, r.Latency.Count)
	}
	text.WriteString(r.Stages.FormatText() + r.Processors.formatText() + r.Machines.formatText())
	text.WriteString(scenario.FormatConflicts(r.Conflicts))
	for _, fault := range r.Faults {
		fmt.Fprintf(&text, "fault       %v\n", fault)
	}
	if count := len(r.VoteDelays); count > 0 {
		fmt.Fprintf(&text, "membership  %d new keys voted %v to %v after their request\n", count, slices.Min(r.VoteDelays), slices.Max(r.VoteDelays))
	}
	if r.IsConverged {
		fmt.Fprintf(&text, "convergence a new payment was final %v after the faults ended; %d disks vouched for\n", r.ConvergenceTime, r.VouchCount)
	} else {
		fmt.Fprintf(&text, "convergence failed: %s\n", r.ConvergenceDetail)
	}
	text.WriteString(formatTraffic("traffic", "sent", r.Traffic, r.TrafficByKind))
	text.WriteString(formatTraffic("", "received", r.Received, r.ReceivedByKind))
	fmt.Fprintf(&text, "peaks       status of %d bytes, %d pending entries, %d open conflicts, %d tracked payments, view %d\n",
		r.Peaks.StatusBytes, r.Peaks.PendingEntryCount, r.Peaks.OpenConflictCount, r.Peaks.TrackedPaymentCount, r.Peaks.View)
	fmt.Fprintf(&text, "admission   %d requests declined; peak queue delays of the lanes, links, sample and processors %v\n", r.OverloadDeclineCount, r.Peaks.QueueDelays)
	fmt.Fprintf(&text, "simulation  %d events in %g virtual s; validator signatures: %s; fingerprint %s\n",
		r.EventCount, r.VirtualSeconds, r.ValidatorSignatures, r.Fingerprint)
	return text.String()
}

func formatKind(kind wire.Kind) string {
	if name, isNamed := kind.FindName(); isNamed {
		return name
	}
	if kind.IsCheckpoint() {
		return fmt.Sprintf("checkpoint_%d", kind)
	}
	return fmt.Sprintf("kind_%d", kind)
}

type measurements struct {
	traffic         honestTraffic
	peaks           Peaks
	machines        *MachineSummary
	processors      *ProcessorSummary
	convergenceTime time.Duration
}

func (s *simulation) scheduleMeasurements() {
	s.scheduleAction(0, func() error {
		for _, next := range s.shards {
			next.traffic = honestTraffic{}
		}
		s.resetProcessorUse()
		for _, next := range s.machines {
			next.load = machineLoad{}
			next.shard.scheduleCall(0, next.sendEchoes)
		}
		return nil
	})
	s.scheduleAction(s.plan.Duration, func() error {
		for _, next := range s.shards {
			s.measured.traffic.sent.addCounts(&next.traffic.sent)
			s.measured.traffic.received.addCounts(&next.traffic.received)
		}
		s.measured.machines, s.measured.processors = s.summarizeMachines(), s.summarizeProcessors()
		return nil
	})
}

func (s *simulation) sampleValidators() {
	peaks, readyCount := &s.measured.peaks, 0
	for _, next := range s.validators {
		if next.process == nil || next.isByzantine {
			continue
		}
		status := next.process.unwrapped.GetStatus()
		*peaks = Peaks{max(peaks.StatusBytes, status.StatusBytes), max(peaks.PendingEntryCount, status.PendingEntryCount),
			max(peaks.OpenConflictCount, status.OpenConflictCount), max(peaks.TrackedPaymentCount, status.TrackedPaymentCount), max(peaks.View, int(status.View)), peaks.QueueDelays}
		for resource, delay := range status.Admission.Delays {
			peaks.QueueDelays[resource] = max(peaks.QueueDelays[resource], history.ConvertToMillis(delay))
		}
		if status.IsReady {
			readyCount++
		}
	}
	if s.config.Progress != nil {
		_, _ = fmt.Fprintf(s.config.Progress, "virtual time %v: %d honest validators ready, checkpoint %d, %d payments submitted, %d open\n",
			s.now.getDuration(), readyCount, len(s.checker.roots), len(s.history.Payments), s.openCount)
	}
}

// completeHistory adds what the snapshots say about each payment and, after convergence, each wallet that took part.
func (s *simulation) completeHistory(isConverged bool) {
	state := s.findLatestVersion().state
	isListed := map[uint32]bool{}
	for index := range s.history.Payments {
		record, facts := &s.history.Payments[index], s.checker.payments[s.paymentIDs[index]]
		record.AppliedEpoch = facts.appliedEpoch
		switch {
		case facts.appliedEpoch != 0:
			record.Audit = history.AuditFinal
		case record.Result == workload.ResultFinal && int(record.Epoch) <= len(s.checker.roots):
			record.Audit, record.AppliedEpoch = history.AuditNotFinal, history.NotInSnapshot
		case facts.hasStatus[payment.StatusRefused]:
			record.Audit = history.AuditRefused
		}
		for _, wallet := range [...]uint32{record.Payer, record.Payee} {
			if isConverged && !isListed[wallet] {
				isListed[wallet] = true
				account := state.GetAccount(wallet)
				s.history.Accounts = append(s.history.Accounts, history.Account{Wallet: wallet, Balance: account.Balance, NextSequence: account.NextSequence})
			}
		}
	}
}

func (s *simulation) summarizeEpochs() epochs.Summary {
	var merged []epochs.Epoch
	for _, next := range s.validators {
		for _, recorder := range next.recorders {
			merged = epochs.Merge(merged, recorder.ListEpochs())
		}
	}
	plot := adversary.Plot{Mode: s.plan.Faulty, FaultyValidators: s.plan.FaultyValidators}
	return epochs.Summarize(merged, s.history.Start, s.plan.Duration, plot.FormatRole)
}

func (s *simulation) buildResult(obstacle string) *Result {
	s.completeHistory(obstacle == "")
	record := s.history // a copy, so that the Result does not retain the simulation
	result := &Result{
		Summary: s.plan.Summarize(scenario.RunnerSimulator, &record), ValidatorSignatures: "keyed-hash", DefersStatuses: s.config.DefersStatuses, Faults: s.config.Faults,
		IsConverged: obstacle == "", ConvergenceDetail: obstacle, ConvergenceTime: history.ConvertToMillis(s.measured.convergenceTime), VouchCount: s.vouchCount, VoteDelays: s.changes.voteDelays,
		Peaks: s.measured.peaks, VirtualSeconds: s.now.getDuration().Seconds(), History: &record,
		ModelledValidatorCount: s.config.ModelledValidatorCount, Stages: s.summarizeStages(), Machines: s.measured.machines, Processors: s.measured.processors,
	}
	if result.Epochs = s.summarizeEpochs(); s.regression != nil && result.Processors != nil {
		result.Processors.Measurement = s.regression.FitCosts(s.costs)
	}
	for _, next := range s.shards {
		result.OverloadDeclineCount += next.overloadDeclineCount
	}
	s.replaceLatencies(&result.Statistics)
	for _, batcher := range s.genesisVersion.state.GetHeader().Schedule.Batchers[1] {
		if s.plan.IsFaulty(batcher) {
			result.FaultyBatcherCount++
		}
	}
	for _, next := range slices.Backward(s.validators) {
		if next.process != nil && !s.plan.IsFaulty(next.index) {
			result.Conflicts = next.process.unwrapped.GetStatus().Conflicts
		}
	}
	if s.config.UsesEd25519 {
		result.ValidatorSignatures = "ed25519"
	}
	result.ViolationCount += s.verdict.ViolationCount
	result.Violations = append(s.verdict.Violations, result.Violations...)

	validatorSeconds := float64(s.plan.ValidatorCount-len(s.plan.FaultyValidators)) * s.plan.Duration.Seconds()
	result.Traffic, result.TrafficByKind = s.measured.traffic.sent.computeRates(validatorSeconds)
	result.Received, result.ReceivedByKind = s.measured.traffic.received.computeRates(validatorSeconds)

	var summary []byte
	for _, next := range s.shards {
		result.EventCount += next.eventCount
		summary = binary.AppendUvarint(summary, next.eventHash)
	}
	for index := range record.Payments {
		summary = append(binary.AppendVarint(summary, int64(record.Payments[index].Latency)), byte(record.Payments[index].Result))
	}
	for _, root := range s.checker.roots {
		summary = append(summary, root[:]...)
	}
	fingerprint := sha256.Sum256(summary)
	result.Fingerprint = hex.EncodeToString(fingerprint[:8])
	return result
}
