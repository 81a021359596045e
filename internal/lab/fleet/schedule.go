package fleet

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"regexp"
	"slices"
	"sync"
	"time"

	"voltra.dev/voltra/internal/lab/faults"
	"voltra.dev/voltra/internal/lab/geography"
	"voltra.dev/voltra/internal/lab/labnode"
	"voltra.dev/voltra/internal/lab/monitor"
	"voltra.dev/voltra/internal/lab/scenario"
	"voltra.dev/voltra/internal/lab/workload"
)

const (
	maxPhaseCount   = 1000
	maxPhaseSeconds = 3600
	// minRecoverySeconds leaves time to read the last checkpoints and write the record.
	minRecoverySeconds = 3
)

var phaseNamePattern = regexp.MustCompile(`^[A-Za-z0-9_-]{1,64}$`)

// Phase is one scenario of a schedule. It has four consecutive periods: warm-up, measured, drain
// (no new payments, while the faults continue) and recovery (no faults).
type Phase struct {
	Name            string  `json:"name"`
	WarmUpSeconds   float64 `json:"warm_up_seconds"`
	Seconds         float64 `json:"seconds"`
	DrainSeconds    float64 `json:"drain_seconds"`
	RecoverySeconds float64 `json:"recovery_seconds"`

	// Rate is the sum over the load hosts. 0 means no load.
	Rate               float64 `json:"rate"`
	EndRate            float64 `json:"ramp_to,omitempty"`
	DoubleSpendPercent float64 `json:"double_spend_percent,omitempty"`
	BusyPayerRate      float64 `json:"busy_payer_rate,omitempty"`
	BusyPayeePercent   float64 `json:"busy_payee_percent,omitempty"`
	IsCheckout         bool    `json:"checkout,omitempty"`
	TillPercent        float64 `json:"till_percent,omitempty"`
	TillStartMillis    float64 `json:"till_start_ms,omitempty"`
	TimeoutSeconds     float64 `json:"timeout_seconds"`

	Geography           string              `json:"geography"`
	Faulty              scenario.FaultyMode `json:"faulty"`
	Split               scenario.Split      `json:"split"`
	TickMillis          float64             `json:"tick_ms,omitempty"`
	BatchIntervalMillis float64             `json:"batch_interval_ms,omitempty"`
	// ReplacedKeyCount honest seats request new keys at the start of the measured period.
	ReplacedKeyCount int `json:"replaced_key_count,omitempty"`
	faults.Events
}

// ScheduledPhase is a phase with its time and the content of its geography.
type ScheduledPhase struct {
	Phase
	// Begin is the start of the warm-up.
	Begin time.Time            `json:"begin"`
	Links *geography.Geography `json:"links"`
}

type schedule struct {
	Version int              `json:"version"`
	Phases  []ScheduledPhase `json:"phases"`
}

// ParsePhases decodes a JSON array of phases. An absent key has its default, and an unknown key is an error.
func ParsePhases(content []byte) ([]Phase, error) {
	var elements []json.RawMessage
	if err := json.Unmarshal(content, &elements); err != nil {
		return nil, fmt.Errorf("expected a JSON array of phases: %w", err)
	}
	if len(elements) > maxPhaseCount {
		return nil, fmt.Errorf("%d phases; expected at most %d", len(elements), maxPhaseCount)
	}
	phases := make([]Phase, len(elements))
	for index, element := range elements {
		phases[index] = Phase{
			Name: fmt.Sprintf("phase-%d", index), WarmUpSeconds: 10, Seconds: 60, DrainSeconds: 3, RecoverySeconds: 12, Rate: 15_000, TimeoutSeconds: 15,
			Geography: geography.DefaultName, Faulty: scenario.FaultyNone, Split: scenario.SplitEven, Events: faults.GetDefaultEvents(),
		}
		decoder := json.NewDecoder(bytes.NewReader(element))
		decoder.DisallowUnknownFields()
		if err := decoder.Decode(&phases[index]); err != nil {
			return nil, fmt.Errorf("phase %d: %w", index, err)
		}
	}
	return phases, nil
}

func (p *Phase) validate(network Network) error {
	isWithin := func(value, lowest, highest float64) bool { return value >= lowest && value <= highest }
	switch {
	case !phaseNamePattern.MatchString(p.Name):
		return errors.New("expected a name of at most 64 letters, digits, - and _")
	case !isWithin(p.WarmUpSeconds, 0, scenario.MaxWarmUp.Seconds()) || !isWithin(p.Seconds, 1, maxPhaseSeconds):
		return fmt.Errorf("warm_up_seconds is %g and seconds is %g; expected 0 to %g, and 1 to %d", p.WarmUpSeconds, p.Seconds, scenario.MaxWarmUp.Seconds(), maxPhaseSeconds)
	case !isWithin(p.DrainSeconds, 0, maxPhaseSeconds) || !isWithin(p.RecoverySeconds, minRecoverySeconds, maxPhaseSeconds):
		return fmt.Errorf("drain_seconds is %g and recovery_seconds is %g; expected at least 0 and %d, and at most %d", p.DrainSeconds, p.RecoverySeconds, minRecoverySeconds, maxPhaseSeconds)
	case !isWithin(p.Rate, 0, float64(network.PeakRate)) || !isWithin(p.EndRate, 0, 4*float64(network.PeakRate)) || p.Rate == 0 && p.EndRate > 0:
		return fmt.Errorf("rate is %g and ramp_to is %g; expected 0 to the --peak-rate of %d (four times that for ramp_to), and a positive rate for a ramp", p.Rate, p.EndRate, network.PeakRate)
	case !isWithin(p.DoubleSpendPercent, 0, 100) || !isWithin(p.BusyPayeePercent, 0, 100):
		return fmt.Errorf("double_spend_percent is %g and busy_payee_percent is %g; expected 0 to 100", p.DoubleSpendPercent, p.BusyPayeePercent)
	case !isWithin(p.BusyPayerRate, 0, min(p.Rate/2, workload.MaxBusyPayerRate)) || p.BusyPayerRate > 0 && p.EndRate > 0:
		return fmt.Errorf("busy_payer_rate is %g; expected at most half of the rate and %d, without a ramp", p.BusyPayerRate, workload.MaxBusyPayerRate)
	case !isWithin(p.TimeoutSeconds, 1, maxPhaseSeconds) || !isWithin(p.TickMillis, 0, 10_000) || !isWithin(p.BatchIntervalMillis, 0, 10_000):
		return fmt.Errorf("timeout_seconds is %g, tick_ms is %g and batch_interval_ms is %g; expected 1 to %d, and 0 to 10000", p.TimeoutSeconds, p.TickMillis, p.BatchIntervalMillis, maxPhaseSeconds)
	case p.ReplacedKeyCount < 0 || p.ReplacedKeyCount > network.ValidatorCount/5:
		return fmt.Errorf("replaced_key_count is %d; expected 0 to %d, a fifth of the validators", p.ReplacedKeyCount, network.ValidatorCount/5)
	}
	return errors.Join(p.Faulty.Validate(), p.Split.Validate(), p.getTills().Validate(), p.Validate(network.ValidatorCount, faults.ConvertSeconds(p.Seconds)))
}

func (p *Phase) getRangedPercent() float64 {
	if p.IsCheckout {
		return 100
	}
	return 0
}

func (p *Phase) getTills() workload.Tills {
	return workload.Tills{Percent: p.TillPercent, Start: faults.ConvertSeconds(p.TillStartMillis / 1000), IsCheckout: p.IsCheckout}
}

// GetStart returns the start of the measured period.
func (p *ScheduledPhase) GetStart() time.Time {
	return p.Begin.Add(faults.ConvertSeconds(p.WarmUpSeconds))
}

func (p *ScheduledPhase) getRecoveryStart() time.Time {
	return p.GetStart().Add(faults.ConvertSeconds(p.Seconds + p.DrainSeconds))
}

// GetEnd returns the end of the recovery, which is the begin of the next phase.
func (p *ScheduledPhase) GetEnd() time.Time {
	return p.getRecoveryStart().Add(faults.ConvertSeconds(p.RecoverySeconds))
}

// getKey identifies the phase on all hosts.
func (p *ScheduledPhase) getKey() string { return fmt.Sprintf("%d-%s", p.Begin.Unix(), p.Name) }

// buildFaultPlan returns the faults of the phase.
func (p *ScheduledPhase) buildFaultPlan(network Network) *faults.Plan {
	conditions := labnode.Conditions{
		Seed: network.Seed, Geography: p.Links, Faulty: p.Faulty, Split: p.Split,
		Tick: faults.ConvertSeconds(p.TickMillis / 1000), BatchInterval: faults.ConvertSeconds(p.BatchIntervalMillis / 1000),
	}
	if !network.IsLinkEmulated {
		conditions.Geography = geography.NewNone()
	}
	if p.Faulty != scenario.FaultyNone {
		conditions.FaultyValidators = scenario.ChooseFaultyValidators(network.Seed, network.ValidatorCount)
	}
	// The faulty and the restarted validators come from the start of this order.
	replaced := scenario.ShuffleValidators(network.Seed, network.ValidatorCount)[network.ValidatorCount-p.ReplacedKeyCount:]
	return &faults.Plan{
		Events: p.Events, Conditions: conditions, ValidatorCount: network.ValidatorCount, Replaced: replaced,
		Start: p.GetStart(), WarmUp: faults.ConvertSeconds(p.WarmUpSeconds), Duration: faults.ConvertSeconds(p.Seconds),
	}
}

// PlanPhases validates phases, and places them one after another from start.
func (f *Fleet) PlanPhases(phases []Phase, start time.Time) ([]ScheduledPhase, error) {
	scheduled := make([]ScheduledPhase, len(phases))
	for index, phase := range phases {
		links, err := geography.Load(phase.Geography)
		if phase.ReplacedKeyCount > 0 && index+1 < len(phases) {
			err = errors.Join(err, errors.New("only the last phase can have a replaced_key_count"))
		}
		if err = errors.Join(err, phase.validate(f.Network)); err != nil {
			return nil, fmt.Errorf("phase %d (%s): %w", index, phase.Name, err)
		}
		scheduled[index] = ScheduledPhase{Phase: phase, Begin: start.UTC(), Links: links}
		start = scheduled[index].GetEnd()
	}
	return scheduled, nil
}

// SaveSchedule replaces the schedule from start on. Earlier phases stay if they end by then, and are interrupted if not.
func (f *Fleet) SaveSchedule(phases []ScheduledPhase, start time.Time) error {
	previous, err := f.loadSchedule()
	if err != nil {
		return err
	}
	previous = slices.DeleteFunc(previous, func(phase ScheduledPhase) bool {
		return phase.GetEnd().After(start) || time.Since(phase.GetEnd()) > time.Hour
	})
	return writeJSON(f.getPath(scheduleName), schedule{Version: formatVersion, Phases: append(previous, phases...)})
}

func (f *Fleet) loadSchedule() ([]ScheduledPhase, error) {
	var loaded schedule
	if err := readVersionedJSON(f.getPath(scheduleName), &loaded, &loaded.Version); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	for _, phase := range loaded.Phases {
		if phase.Links == nil {
			return nil, fmt.Errorf("phase %s of %s has no links", phase.Name, scheduleName)
		}
		if err := errors.Join(phase.validate(f.Network), phase.Links.Validate()); err != nil {
			return nil, fmt.Errorf("phase %s of %s: %w", phase.Name, scheduleName, err)
		}
	}
	return loaded.Phases, nil
}

// follower starts each phase of the schedule file at its time, and rereads that file as it goes.
type follower struct {
	fleet  *Fleet
	logger *slog.Logger
	// lead is how long before its begin a phase starts.
	lead time.Duration
	// shouldStopWhenIdle ends followSchedule once no phase runs or waits.
	shouldStopWhenIdle bool
	// runPhase runs in its own goroutine. Its context ends if the phase leaves the schedule.
	runPhase func(ctx context.Context, phase ScheduledPhase, laterCount int)
}

// followSchedule skips phases that began before it was called.
func (w follower) followSchedule(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	callTime := time.Now()
	started := map[string]context.Context{}
	cancels := map[string]context.CancelFunc{}
	var phases []ScheduledPhase
	var lastError string
	for ; ctx.Err() == nil; _ = monitor.SleepUntil(ctx, time.Now().Add(pollInterval)) {
		if loaded, err := w.fleet.loadSchedule(); err == nil {
			phases = loaded
		} else if err.Error() != lastError {
			lastError = err.Error()
			w.logger.Error("keeping the previous schedule", "error", err)
		}
		for key, cancel := range cancels {
			if !slices.ContainsFunc(phases, func(phase ScheduledPhase) bool { return phase.getKey() == key }) {
				cancel()
				delete(cancels, key)
				delete(started, key)
			}
		}
		isIdle := true
		for index, phase := range phases {
			key := phase.getKey()
			if started[key] == nil && phase.Begin.After(callTime) && time.Until(phase.Begin) <= w.lead+pollInterval {
				phaseContext, cancel := context.WithCancel(ctx)
				started[key], cancels[key] = phaseContext, cancel
				laterCount := len(phases) - 1 - index
				running.Go(func() {
					defer cancel()
					w.runPhase(phaseContext, phase, laterCount)
				})
			}
			isIdle = isIdle && (phase.Begin.Before(callTime) || started[key] != nil && started[key].Err() != nil)
		}
		if isIdle && w.shouldStopWhenIdle {
			return
		}
	}
}
