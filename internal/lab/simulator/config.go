// Package simulator runs unchanged replicas, terminals and their network in virtual time.
//
//	config := simulator.GetSmallConfig(seed, 7)
//	config.Faults = []simulator.Fault{{Kind: simulator.FaultCrash, Targets: "0-1", Offset: time.Second, Duration: 3 * time.Second}}
//	result, err := simulator.Run(ctx, config) // then result.GetError()
//
// A run starts the validators, applies the load and the faults, ends all faults, and requires
// convergence. The Config determines the Result, whatever the core count. docs/reference/simulator.md describes the model.
package simulator

import (
	"io"
	"time"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/lab/adversary"
	"voltra.dev/voltra/internal/lab/scenario"
	"voltra.dev/voltra/internal/replica"
	"voltra.dev/voltra/internal/snow"
)

// Config describes one run. Start from GetDefaultConfig or GetSmallConfig.
type Config struct {
	scenario.Options
	Faults []Fault
	// MembershipSteps run one after another from the start of the load. ValidatorCount includes their newcomers.
	MembershipSteps MembershipSteps
	// BoundaryFaults occur at each boundary, with offsets from the checkpoint before it. BoundaryFaultCount adds that many random ones.
	BoundaryFaults     []Fault
	BoundaryFaultCount int
	// UsesEd25519 selects real validator signatures and VRFs in place of a keyed hash.
	// Payments always have real signatures.
	UsesEd25519 bool
	// DefersStatuses delivers each status just before the receiver's next tick, which makes a run with 2,000
	// validators faster (journal/simulator.md). It is off because it hides the order of a status and a batch within
	// one tick, and would mismeasure a replica that acts on statuses between ticks. Turn it on for large sweeps.
	DefersStatuses bool
	// HasSilentCollector makes the gateway that each wait of a till asks for attestations ignore that request.
	HasSilentCollector bool
	// TrustsGateways makes terminals accept the answer of an honest gateway without attestations.
	TrustsGateways bool
	// UsesAttestationsOnly makes terminals accept no batch certificate, as those of earlier releases.
	UsesAttestationsOnly bool
	// ReadPercent of the valid payments follow a read of the payer's account.
	ReadPercent float64
	// SyncDuration is the mean time of an fsync. One in a hundred takes ten times as long.
	SyncDuration time.Duration
	// UplinkBytesPerSecond limits what one validator sends.
	UplinkBytesPerSecond float64
	// ValidatorsPerMachine, if positive, puts validator i on machine i modulo the machine count, with the queue of Machine.
	// It predicts the latency of a loaded fleet (journal/simulator.md). It is off because it triples the events,
	// and a small network does not load its machines. Turn it on to measure a change to the traffic.
	ValidatorsPerMachine int
	Machine              MachineModel
	Processor            ProcessorModel
	// ModelledValidatorCount, if positive, gives each validator the parameters and the traffic of a network of that size.
	ModelledValidatorCount int
	// ConvergenceTimeout bounds the start of the network, and its convergence after the faults end.
	ConvergenceTimeout time.Duration
	// VouchAfter, if positive, is how long after the end of the faults the operators vouch for disks that are still stale (R13).
	VouchAfter time.Duration
	// RetainedCheckpointCount, if positive, is the number of recent checkpoints whose spenders a validator can look up.
	RetainedCheckpointCount uint64

	// EditGenesis and EditTiming are optional. The genesis is sealed after the edit.
	EditGenesis func(*genesis.Genesis)
	EditTiming  func(*replica.Timing)
	// Adversary, if set, replaces package adversary in the lying modes.
	Adversary Adversary
	// Division, if not zero, replaces the division of rivals that Split names.
	Division adversary.Split
	// Preference, if not zero, replaces the default rule for rivals.
	Preference snow.PreferenceRule

	// WorkerCount limits the goroutines that run validators. Zero selects GOMAXPROCS.
	WorkerCount int
	// EventLog receives a line per fault, change of a validator's status, checkpoint and payment result.
	// LogsMessages adds a line per delivered message.
	EventLog     io.Writer
	LogsMessages bool
	// Progress receives a line per virtual second.
	Progress io.Writer
}

// Adversary controls the faulty validators.
type Adversary interface {
	// WrapMachine is called for every start of every validator, between steps, and within a step at each boundary. For a faulty validator
	// it can return any Machine, which also controls the replies to terminals. For an honest one it
	// returns machine, or a wrapper that only records. Machines run concurrently, so they can share
	// only data that is written in Observe.
	WrapMachine(machine replica.Machine, config replica.Config, isFaulty bool) replica.Machine
	// Observe is called before every step, while no Machine runs.
	Observe(view View)
}

// GetDefaultConfig returns the defaults of `voltra-lab simulate`.
func GetDefaultConfig() Config {
	return Config{
		Options: scenario.GetDefaultOptions(), SyncDuration: 2 * time.Millisecond,
		UplinkBytesPerSecond: 125e6, ConvergenceTimeout: 90 * time.Second, Machine: GetDefaultMachineModel(), Processor: GetDefaultProcessorModel(),
	}
}

// GetSmallConfig returns a light load for tests that run many seeds.
func GetSmallConfig(seed uint64, validatorCount int) Config {
	config := GetDefaultConfig()
	config.Seed, config.ValidatorCount = seed, validatorCount
	config.WalletCount, config.Rate, config.Seconds, config.WarmUp, config.DoubleSpendPercent = 64, 10, 10, 0, 10
	return config
}
