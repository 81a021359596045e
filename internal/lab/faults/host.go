package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/lab/epochs"
	"voltra.dev/voltra/internal/lab/history"
	"voltra.dev/voltra/internal/lab/monitor"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/replica"
)

const (
	probeInterval = 100 * time.Millisecond
	probeTimeout  = 2 * time.Second
)

// Processes controls the validator processes of a host, by validator index.
type Processes interface {
	// KillValidators sends SIGKILL to all of them, and then waits until they have exited.
	KillValidators(indexes ...int)
	StartValidators(indexes ...int) error
}

// Validator is a validator on this host.
type Validator struct {
	monitor.Target
	DataDirectory string
}

// Observation is what one host saw of its honest validators in one run.
type Observation struct {
	Usage       monitor.Usage        `json:"usage"`
	Checkpoints []history.Checkpoint `json:"checkpoints"`
	Epochs      []epochs.Epoch       `json:"epochs"`
	// TimesToVote has, for each restart, the time from the start of the process until it voted again.
	TimesToVote []history.Millis `json:"times_to_vote_ms,omitempty"`
	// TimesToReplace has, for each replaced key, the time from the operator's request until its successor voted.
	TimesToReplace []history.Millis `json:"times_to_replace_ms,omitempty"`
	// Problems names the validators that were not voting at the end.
	Problems []string `json:"problems,omitempty"`
}

// Host applies states to the local validators and observes them. It is not safe for concurrent use.
type Host struct {
	processes      Processes
	validators     []Validator
	conditionsPath string
	httpClient     *http.Client
	collector      *monitor.CheckpointCollector
	isDown         map[int]bool

	// The probes measure the times to vote.
	probes       sync.WaitGroup
	probeContext context.Context
	cancelProbes context.CancelFunc
	timesToVote  []*history.Millis
}

// NewHost returns a host whose validators all run. The caller must call Close.
func NewHost(processes Processes, validators []Validator, conditionsPath string) *Host {
	httpClient := monitor.NewHTTPClient()
	host := &Host{
		processes: processes, validators: validators, conditionsPath: conditionsPath, httpClient: httpClient,
		collector: monitor.NewCheckpointCollector(httpClient), isDown: map[int]bool{},
	}
	host.probeContext, host.cancelProbes = context.WithCancel(context.Background())
	return host
}

// Close ends the probes and the connections. It stops no validator.
func (h *Host) Close() {
	h.cancelProbes()
	h.probes.Wait()
	h.httpClient.CloseIdleConnections()
}

// ListHonestTargets returns the local validators that the plan neither makes faulty nor replaces.
func (h *Host) ListHonestTargets(plan *Plan) []monitor.Target {
	var targets []monitor.Target
	for _, validator := range h.validators {
		targets = append(targets, validator.Target)
	}
	return plan.FilterHonest(targets)
}

// RunPlan applies the states of a plan at their times and measures the honest validators, until ctx ends.
func (h *Host) RunPlan(ctx context.Context, plan *Plan) (usage monitor.Usage, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	targets := h.ListHonestTargets(plan)
	var observers sync.WaitGroup
	observers.Go(func() { h.collector.CollectPeriodically(ctx, targets) })
	observers.Go(func() { usage = monitor.MeasureUsage(ctx, h.httpClient, targets, plan.Start, plan.Duration) })
	for _, offset := range plan.listOffsets() {
		if monitor.SleepUntil(ctx, plan.Start.Add(offset)) != nil {
			break
		}
		if err = h.ApplyState(plan.getState(offset)); err != nil {
			cancel()
		}
	}
	observers.Wait()
	return usage, err
}

// ApplyState writes the conditions file, and kills, erases and starts validators as the state requires.
func (h *Host) ApplyState(state State) error {
	var killed, started []int
	for _, validator := range h.validators {
		shouldBeDown := slices.Contains(state.Down, protocol.ValidatorIndex(validator.Index))
		if shouldBeDown && !h.isDown[validator.Index] {
			killed = append(killed, validator.Index)
		} else if !shouldBeDown && h.isDown[validator.Index] {
			started = append(started, validator.Index)
		}
		h.isDown[validator.Index] = shouldBeDown
	}
	h.processes.KillValidators(killed...)
	failures := []error{state.Conditions.Save(h.conditionsPath)}
	for _, validator := range h.validators {
		if slices.Contains(killed, validator.Index) && slices.Contains(state.Erased, protocol.ValidatorIndex(validator.Index)) {
			failures = append(failures, os.RemoveAll(validator.DataDirectory))
		}
		if slices.Contains(started, validator.Index) {
			h.collector.RewindValidator(validator.Index)
			failures = append(failures, h.processes.StartValidators(validator.Index))
			h.startProbe(validator.Target)
		}
	}
	return errors.Join(failures...)
}

func (h *Host) startProbe(target monitor.Target) {
	ctx, start, elapsed := h.probeContext, time.Now(), new(history.Infinite)
	h.timesToVote = append(h.timesToVote, elapsed)
	h.probes.Go(func() {
		if WaitUntilVoting(ctx, h.httpClient, target) == nil {
			*elapsed = history.ConvertToMillis(time.Since(start))
		}
	})
}

// WaitUntilVoting polls a validator until it votes. If ctx ends first, the error describes its last state.
func WaitUntilVoting(ctx context.Context, httpClient *http.Client, target monitor.Target) (cause error) {
	for monitor.SleepUntil(ctx, time.Now().Add(probeInterval)) == nil {
		if err := checkVoting(ctx, httpClient, target); err == nil {
			return nil
		} else if ctx.Err() == nil {
			cause = err
		}
	}
	return cmp.Or(cause, ctx.Err())
}

func checkVoting(ctx context.Context, httpClient *http.Client, target monitor.Target) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	status, err := api.FetchStatus(ctx, httpClient, target.APIURL)
	if err == nil && (status.State != replica.StateVoting.String() || !status.IsReady) {
		return fmt.Errorf("state is %s at checkpoint %d: %s", status.State, status.Checkpoint, status.Detail)
	}
	return err
}

// ListProblems describes the honest validators that do not vote now.
func (h *Host) ListProblems(ctx context.Context, plan *Plan) []string {
	targets := h.ListHonestTargets(plan)
	problems := make([]string, len(targets))
	monitor.VisitTargets(targets, func(position int, target monitor.Target) {
		if err := checkVoting(ctx, h.httpClient, target); err != nil {
			problems[position] = fmt.Sprintf("validator %d is not voting: %v", target.Index, err)
		}
	})
	return slices.DeleteFunc(problems, func(problem string) bool { return problem == "" })
}

// TakeCheckpoints returns the checkpoints of the honest validators that no earlier call has returned.
func (h *Host) TakeCheckpoints(ctx context.Context, plan *Plan) []history.Checkpoint {
	h.collector.Collect(ctx, h.ListHonestTargets(plan))
	return h.collector.TakeCheckpoints()
}

// TakeObservation reads the remaining checkpoints, and returns them with the times to vote since the previous call.
func (h *Host) TakeObservation(ctx context.Context, plan *Plan) Observation {
	// An erased validator replays earlier epochs, which would count as those of the run.
	erased := plan.getState(ConvertSeconds(plan.RestartAt)).Erased
	witnesses := slices.DeleteFunc(h.ListHonestTargets(plan), func(target monitor.Target) bool {
		return slices.Contains(erased, protocol.ValidatorIndex(target.Index))
	})
	observation := Observation{Checkpoints: h.TakeCheckpoints(ctx, plan), Epochs: monitor.FetchEpochs(ctx, h.httpClient, witnesses, plan.Start)}
	// A validator that votes by now is seen by the next probe.
	time.AfterFunc(2*probeInterval, h.cancelProbes)
	h.probes.Wait()
	h.probeContext, h.cancelProbes = context.WithCancel(context.Background())
	for _, elapsed := range h.timesToVote {
		observation.TimesToVote = append(observation.TimesToVote, *elapsed)
	}
	h.timesToVote = nil
	return observation
}
