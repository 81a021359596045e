// Package faults injects the timed faults of a run into the validator processes of one host.
// Every host derives the same faults from the seed and the wall clock.
package faults

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/spf13/pflag"

	"voltra.dev/voltra/internal/lab/labnode"
	"voltra.dev/voltra/internal/lab/monitor"
	"voltra.dev/voltra/internal/lab/scenario"
	"voltra.dev/voltra/internal/protocol"
)

// Events are the faults besides the faulty mode. Times are seconds into the measured period.
type Events struct {
	PartitionPercent float64 `json:"partition_percent,omitempty"`
	PartitionAt      float64 `json:"partition_at_s"`
	PartitionSeconds float64 `json:"partition_seconds"`
	RestartCount     int     `json:"restart_count,omitempty"`
	RestartAt        float64 `json:"restart_at_s"`
	DowntimeSeconds  float64 `json:"downtime_seconds"`
	ShouldErase      bool    `json:"erase,omitempty"`
	// RestartMegabits is the inbound rate per second of the restarted validators, or 0 for no limit.
	RestartMegabits float64 `json:"restart_mbit_s,omitempty"`
	// KillAt, unless it is 0, restarts one further validator, which keeps its disk and its rate.
	KillAt float64 `json:"kill_at_s,omitempty"`
}

// GetDefaultEvents returns no faults, with the default of each time.
func GetDefaultEvents() Events {
	return Events{PartitionAt: 5, PartitionSeconds: 20, RestartAt: 5, DowntimeSeconds: 1}
}

// AddFlags registers the flags, with the current values as their defaults.
func (e *Events) AddFlags(flags *pflag.FlagSet) {
	flags.Float64Var(&e.PartitionPercent, "partition-percent", e.PartitionPercent, "share of the validators to cut off from the others")
	flags.Float64Var(&e.PartitionAt, "partition-at", e.PartitionAt, "seconds into the run at which the partition starts")
	flags.Float64Var(&e.PartitionSeconds, "partition-seconds", e.PartitionSeconds, "length of the partition")
	flags.IntVar(&e.RestartCount, "restart-count", e.RestartCount, "number of validators to SIGKILL and restart, honest ones first")
	flags.Float64Var(&e.RestartAt, "restart-at", e.RestartAt, "seconds into the run at which they are killed")
	flags.Float64Var(&e.DowntimeSeconds, "downtime-seconds", e.DowntimeSeconds, "time until they are started again")
	flags.BoolVar(&e.ShouldErase, "erase", e.ShouldErase, "delete their data directories before the restart")
	flags.Float64Var(&e.RestartMegabits, "restart-mbit", e.RestartMegabits, "Mbit/s that they receive from other validators after the restart (default: no limit)")
	flags.Float64Var(&e.KillAt, "kill-at", e.KillAt, "seconds into the run at which one further validator is killed, and restarted with its disk")
}

// Validate checks the events against the size and the length of a run.
func (e *Events) Validate(validatorCount int, duration time.Duration) error {
	const maxSeconds = 24 * 60 * 60
	isInRun := func(at, length float64) bool {
		return at >= 0 && at < duration.Seconds() && length > 0 && length <= maxSeconds
	}
	switch {
	case !(e.PartitionPercent >= 0 && e.PartitionPercent <= 50):
		return fmt.Errorf("the partition cuts off %g%% of the validators; expected 0 to 50", e.PartitionPercent)
	case e.PartitionPercent > 0 && !isInRun(e.PartitionAt, e.PartitionSeconds):
		return fmt.Errorf("the partition starts at %g s and lasts %g s; expected a start within the %v run and a positive length", e.PartitionAt, e.PartitionSeconds, duration)
	case e.RestartCount < 0 || e.RestartCount > validatorCount:
		return fmt.Errorf("the restart count is %d; expected 0 to %d", e.RestartCount, validatorCount)
	case e.RestartCount > 0 && !isInRun(e.RestartAt, e.DowntimeSeconds):
		return fmt.Errorf("the restart is at %g s with a downtime of %g s; expected a time within the %v run and a positive downtime", e.RestartAt, e.DowntimeSeconds, duration)
	case !(e.RestartMegabits >= 0) || e.RestartMegabits > 0 && e.RestartCount == 0:
		return fmt.Errorf("the link of the %d restarted validators has %g Mbit/s; expected a positive count and rate", e.RestartCount, e.RestartMegabits)
	case e.KillAt != 0 && (!isInRun(e.KillAt, e.DowntimeSeconds) || e.RestartCount == validatorCount):
		return fmt.Errorf("the kill is at %g s; expected a time within the %v run, and a validator that is not restarted otherwise", e.KillAt, duration)
	case e.ShouldErase && (e.RestartCount == 0 || e.RestartCount > (validatorCount+4)/5):
		return fmt.Errorf("erase needs a restart count of 1 to %d, a fifth of the validators; it is %d", (validatorCount+4)/5, e.RestartCount)
	}
	return nil
}

// ConvertSeconds converts a time of a flag or a schedule.
func ConvertSeconds(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second))
}

// State is the target state of the network.
type State struct {
	Conditions labnode.Conditions
	// Down validators do not run. Erased ones, a subset, also lose their data directories.
	Down, Erased []protocol.ValidatorIndex
}

// Plan is the faults of one run.
type Plan struct {
	Events
	// Conditions holds for the whole run, except for its Minority and IsMeasuring.
	Conditions     labnode.Conditions
	ValidatorCount int
	// Replaced are the validators whose seats get other keys. The caller starts their successors.
	Replaced []protocol.ValidatorIndex
	// Start is the wall-clock time of offset 0.
	Start            time.Time
	WarmUp, Duration time.Duration
}

// FilterHonest removes the faulty and the replaced validators from targets, in place.
func (p *Plan) FilterHonest(targets []monitor.Target) []monitor.Target {
	excluded := slices.Concat(p.Conditions.FaultyValidators, p.Replaced)
	return slices.DeleteFunc(targets, func(target monitor.Target) bool {
		return slices.Contains(excluded, protocol.ValidatorIndex(target.Index))
	})
}

// listOffsets returns the ascending offsets at which the state can change.
func (p *Plan) listOffsets() []time.Duration {
	offsets := []time.Duration{-p.WarmUp, 0, p.Duration / 2, p.Duration}
	if p.PartitionPercent > 0 {
		offsets = append(offsets, ConvertSeconds(p.PartitionAt), ConvertSeconds(p.PartitionAt+p.PartitionSeconds))
	}
	if p.RestartCount > 0 {
		offsets = append(offsets, ConvertSeconds(p.RestartAt), ConvertSeconds(p.RestartAt+p.DowntimeSeconds))
	}
	if p.KillAt > 0 {
		offsets = append(offsets, ConvertSeconds(p.KillAt), ConvertSeconds(p.KillAt+p.DowntimeSeconds))
	}
	slices.Sort(offsets)
	return slices.Compact(offsets)
}

// GetFinalState returns the state after all events, in which only the faulty mode remains.
func (p *Plan) GetFinalState() State { return p.getState(math.MaxInt64) }

// getState takes the restarted validators, and the minority, from opposite ends of the honest ones.
func (p *Plan) getState(offset time.Duration) State {
	isDuring := func(at, length float64) bool {
		return offset >= ConvertSeconds(at) && offset < ConvertSeconds(at+length)
	}
	order := scenario.ShuffleValidators(p.Conditions.Seed, p.ValidatorCount)
	state := State{Conditions: p.Conditions}
	state.Conditions.IsMeasuring = offset >= 0 && offset < p.Duration
	if isDuring(p.PartitionAt, p.PartitionSeconds) {
		state.Conditions.Minority = order[len(order)-int(math.Round(float64(len(order))*p.PartitionPercent/100)):]
	}
	restartOrder := slices.Concat(order[len(order)/5:], order[:len(order)/5])
	if p.RestartMegabits > 0 && offset >= ConvertSeconds(p.RestartAt) {
		state.Conditions.InboundMegabits = map[protocol.ValidatorIndex]float64{}
		for _, validator := range restartOrder[:p.RestartCount] {
			state.Conditions.InboundMegabits[validator] = p.RestartMegabits
		}
	}
	if isDuring(p.RestartAt, p.DowntimeSeconds) {
		state.Down = slices.Clone(restartOrder[:p.RestartCount])
		if p.ShouldErase {
			state.Erased = state.Down
		}
	}
	if p.KillAt > 0 && isDuring(p.KillAt, p.DowntimeSeconds) {
		state.Down = append(state.Down, restartOrder[p.RestartCount])
	}
	if p.Conditions.Faulty == scenario.FaultyCrash && offset >= p.Duration/2 {
		state.Down = slices.Concat(state.Down, p.Conditions.FaultyValidators)
	}
	return state
}
