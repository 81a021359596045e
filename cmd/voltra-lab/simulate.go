package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"voltra.dev/voltra/internal/cli"
	"voltra.dev/voltra/internal/lab/labnode"
	"voltra.dev/voltra/internal/lab/simulator"
)

// progressValidatorCount is the validator count from which a run is slow enough to report progress.
const progressValidatorCount = 200

type simulateOptions struct {
	config           simulator.Config
	faults           []string
	randomFaultCount int
	seedCount        int
	logsEvents       bool
	isReduced        bool
	costsPath        string
	profile          labnode.Profile
}

func newSimulateCommand() *cobra.Command {
	options := simulateOptions{config: simulator.GetDefaultConfig()}
	command := &cobra.Command{
		Use:   "simulate",
		Short: "Run the validators' logic in virtual time, under faults, and check the promises",
		Long: `Run the validators' logic in virtual time, under faults, and check the promises.

The same flags always give the same result. After the faults end, every honest validator must vote
again and a new payment must become final. The exit code is 1 after a safety violation or without convergence.

A fault is KIND[,at=D][,for=D][,targets=T][,every=D,repeat=N][,amount=X][,delay=D].
  KIND     ` + strings.Trim(fmt.Sprint(simulator.FaultKinds), "[]") + `
  targets  indexes, ranges, a random share, batchers, leader or all (the default), joined by +
  amount   the percentage of loss and duplicate, or the factor of slow-disk
  delay    the clock offset of skew, or the largest extra delay of reorder`,
		Example: `  voltra-lab simulate --validators 2000 --wallets 1000000 --rate 15000 --seconds 30 --faulty silent
  voltra-lab simulate --reduced --faulty mixed --double-spend-percent 1
  voltra-lab simulate --fault partition,at=2s,for=5s,targets=30% --fault loss,amount=5
  voltra-lab simulate --validators 7 --wallets 64 --rate 10 --random-faults 5 --seeds 1000`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return options.runCommand(command) },
	}
	flags, config := command.Flags(), &options.config
	config.AddFlags(flags)
	flags.StringArrayVar(&options.faults, "fault", nil, "add a `FAULT`; repeatable")
	flags.IntVar(&options.randomFaultCount, "random-faults", 0, "add this many faults, drawn from the seed; ranged payments and repeats are then on by default")
	flags.IntVar(&options.seedCount, "seeds", 1, "run this many consecutive seeds in parallel and list those that fail")
	flags.BoolVar(&config.UsesEd25519, "ed25519", false, "use real validator signatures and VRFs in place of a keyed hash")
	flags.BoolVar(&config.DefersStatuses, "defer-statuses", false, "deliver statuses just before the receiver's next tick: faster, slightly less exact")
	flags.BoolVar(&config.HasSilentCollector, "till-silent-gateway", false, "the first gateway of every wait of a till never answers")
	flags.DurationVar(&config.SyncDuration, "fsync", config.SyncDuration, "mean duration of an fsync")
	flags.Float64Var(&config.UplinkBytesPerSecond, "uplink-bytes", config.UplinkBytesPerSecond, "bytes per second that one validator can send")
	flags.BoolVar(&options.isReduced, "reduced", false, "model 2,000 validators at 15,000 payments/s, 8 to a machine, with few validators; other flags override it")
	flags.IntVar(&config.ModelledValidatorCount, "modelled-validators", 0, "give each validator the sample and the traffic of a network of this size")
	flags.IntVar(&config.ValidatorsPerMachine, "validators-per-machine", 0, "validators that share one machine's queue (default: no such queue)")
	flags.DurationVar(&config.Machine.DatagramCost, "datagram-cost", config.Machine.DatagramCost, "time in a machine's queue per sent or received datagram")
	flags.DurationVar(&config.Machine.KilobyteCost, "kilobyte-cost", config.Machine.KilobyteCost, "time in a machine's queue per 1,000 bytes")
	flags.Float64Var(&config.Machine.IdleCostFactor, "idle-cost-factor", config.Machine.IdleCostFactor, "factor of those costs in an empty queue, which cannot batch")
	flags.DurationVar(&config.Machine.BatchingBacklog, "batching-backlog", config.Machine.BatchingBacklog, "queue delay at which half of that excess remains")
	flags.Float64Var(&config.Machine.SpeedRatio, "speed-ratio", config.Machine.SpeedRatio, "costs of the slowest machine over those of the fastest")
	flags.Float64Var(&config.Machine.StallPercent, "stall-percent", config.Machine.StallPercent, "share of the time in which a machine's queue stops")
	flags.DurationVar(&config.Machine.StallDuration, "stall-duration", config.Machine.StallDuration, "mean length of such a stop")
	flags.DurationVar(&config.Machine.ProcessDelay, "process-delay", config.Machine.ProcessDelay, "time from a machine's queue to the replica")
	flags.StringVar(&config.Processor.Costs, "processor", config.Processor.Costs, "processor costs of the shared machines: none, avx2, ifma, or a `FILE` from --measure-costs")
	flags.Float64Var(&config.Processor.CoreCount, "machine-cores", config.Processor.CoreCount, "cores that the validators of a machine can use")
	flags.Float64Var(&config.Processor.Slowdown, "slowdown", config.Processor.Slowdown, "factor of the processor costs on the median machine")
	flags.Float64Var(&config.Processor.SlowdownSigma, "slowdown-sigma", config.Processor.SlowdownSigma, "standard deviation of the logarithm of that factor over the machines")
	flags.StringVar(&options.costsPath, "measure-costs", "", "time the replicas' code on this machine, and write the costs of --processor with the new values to `FILE`")
	flags.Float64Var(&config.RepeatPercent, "repeat-percent", 0, "share of the ranged payments that their payer repeats, signs on a second device, cancels or replaces")
	flags.BoolVar(&config.TrustsGateways, "trust-gateways", false, "terminals accept the answer of an honest gateway without attestations")
	flags.BoolVar(&config.UsesAttestationsOnly, "attestations-only", false, "terminals accept no batch certificate, as those of earlier releases")
	flags.Float64Var(&config.ReadPercent, "read-percent", 0, "share of the payers that first read their account at three gateways")
	flags.DurationVar(&config.ConvergenceTimeout, "convergence-timeout", config.ConvergenceTimeout, "virtual time allowed for convergence after the faults end")
	flags.Var(&config.MembershipSteps, "membership", "change the validators by steps such as join:3,replace:5,join:1+leave:2; --validators includes the newcomers")
	flags.IntVar(&config.BoundaryFaultCount, "boundary-faults", 0, "random faults at each boundary of --membership")
	flags.DurationVar(&config.VouchAfter, "vouch-after", 0, "vouch for disks that are still stale this long after the faults end (default: never)")
	flags.IntVar(&config.Division.HighPercent, "split-high-percent", 0, "share of the validators that get the rival with the higher ID first; replaces --split, with --split-lag")
	flags.DurationVar(&config.Division.Lag, "split-lag", 0, "time until faulty batchers send both rivals to everyone")
	flags.IntVar(&config.Preference.VotedPercent, "follow-voted-percent", 0, "replace the preference rule: the share of the sample whose votes a validator follows")
	flags.IntVar(&config.Preference.PreferredPercent, "follow-preferred-percent", 0, "the same for preferences")
	flags.BoolVar(&config.Preference.VotesAtFirstSight, "vote-at-first-sight", false, "skip the first round for an entry without a known rival")
	flags.BoolVar(&config.Preference.VotesInHomeLane, "vote-in-home-lane", false, "the same only for a batch in the home lane of its payers, up to 128 validators")
	flags.IntVar(&config.WorkerCount, "workers", 0, "parallel workers; does not change the result (default: the core count)")
	flags.StringVar(&options.profile.Path, "cpu-profile", "", "write a CPU profile of the whole simulation to `FILE`")
	flags.BoolVar(&options.logsEvents, "log-events", false, "log faults, status changes and payment results to stderr")
	flags.BoolVar(&config.LogsMessages, "log-messages", false, "like --log-events, and log every delivered message")
	return command
}

func (o *simulateOptions) runCommand(command *cobra.Command) error {
	if o.isReduced {
		o.applyReducedDefaults(command.Flags())
	}
	if flags := command.Flags(); o.randomFaultCount > 0 && !flags.Changed("ranged-percent") {
		o.config.RangedPercent = simulator.MixedRangedPercent
		applyDefault(flags, "repeat-percent", &o.config.RepeatPercent, simulator.MixedRepeatPercent)
	}
	for _, text := range o.faults {
		fault, err := simulator.ParseFault(text)
		if err != nil {
			return cli.NewUsageError("%v", err)
		}
		o.config.Faults = append(o.config.Faults, fault)
	}
	o.config.Processor.MeasuresCosts = o.costsPath != ""
	o.logsEvents = o.logsEvents || o.config.LogsMessages
	switch {
	case o.seedCount < 1 || o.randomFaultCount < 0:
		return cli.NewUsageError("--seeds is %d and --random-faults is %d; expected at least 1 and 0", o.seedCount, o.randomFaultCount)
	case o.seedCount > 1 && o.logsEvents:
		return cli.NewUsageError("--seeds is %d; expected 1 with --log-events or --log-messages", o.seedCount)
	}
	if err := o.config.Validate(); err != nil {
		return cli.NewUsageError("%v", err)
	}
	if o.seedCount > 1 {
		return o.runSeeds(command)
	}
	config, eventLog := o.createConfig(0), bufio.NewWriter(command.ErrOrStderr())
	if o.logsEvents {
		config.EventLog = eventLog
	} else if config.ValidatorCount >= progressValidatorCount {
		config.Progress = command.ErrOrStderr()
	}
	if err := o.profile.SetActive(true); err != nil {
		return err
	}
	result, err := simulator.Run(command.Context(), config)
	if err = errors.Join(err, eventLog.Flush(), o.profile.SetActive(false)); err != nil {
		return err
	}
	return errors.Join(cli.Print(command, result, result.FormatText()), o.saveCosts(result), result.GetError())
}

func (o *simulateOptions) saveCosts(result *simulator.Result) error {
	if o.costsPath == "" || result.Processors == nil {
		return nil
	}
	encoded, err := json.MarshalIndent(result.Processors.Measurement.Costs, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(o.costsPath, append(encoded, '\n'), 0o644)
}

// applyReducedDefaults takes the values of simulator.GetReducedConfig for the flags that were not given.
func (o *simulateOptions) applyReducedDefaults(flags *pflag.FlagSet) {
	config, reduced := &o.config, simulator.GetReducedConfig()
	applyDefault(flags, "validators", &config.ValidatorCount, reduced.ValidatorCount)
	applyDefault(flags, "modelled-validators", &config.ModelledValidatorCount, reduced.ModelledValidatorCount)
	applyDefault(flags, "validators-per-machine", &config.ValidatorsPerMachine, reduced.ValidatorsPerMachine)
	applyDefault(flags, "processor", &config.Processor.Costs, reduced.Processor.Costs)
	applyDefault(flags, "wallets", &config.WalletCount, reduced.WalletCount)
	applyDefault(flags, "rate", &config.Rate, reduced.Rate)
	applyDefault(flags, "seconds", &config.Seconds, reduced.Seconds)
	applyDefault(flags, "warm-up", &config.WarmUp, reduced.WarmUp)
}

func applyDefault[T any](flags *pflag.FlagSet, name string, target *T, value T) {
	if !flags.Changed(name) {
		*target = value
	}
}

func (o *simulateOptions) createConfig(seedOffset int) simulator.Config {
	config := o.config
	config.Seed += uint64(seedOffset)
	config.Faults = slices.Concat(config.Faults, simulator.GenerateFaults(config, o.randomFaultCount))
	return config
}

func (o *simulateOptions) runSeeds(command *cobra.Command) error {
	failures := make([]string, o.seedCount)
	var group errgroup.Group
	if o.config.WorkerCount > 0 {
		group.SetLimit(o.config.WorkerCount)
	} else {
		group.SetLimit(runtime.GOMAXPROCS(0))
	}
	for offset := 0; offset < o.seedCount && command.Context().Err() == nil; offset++ {
		group.Go(func() error {
			config := o.createConfig(offset)
			config.WorkerCount = 1
			result, err := simulator.Run(command.Context(), config)
			if err == nil {
				err = result.GetError()
			}
			if err != nil {
				failures[offset], _, _ = strings.Cut(err.Error(), "\n")
			}
			return nil
		})
	}
	if err := errors.Join(group.Wait(), command.Context().Err()); err != nil {
		return err
	}
	failures = slices.DeleteFunc(failures, func(failure string) bool { return failure == "" })
	summary := fmt.Sprintf("%d of %d seeds failed", len(failures), o.seedCount)
	report := struct {
		SeedCount int      `json:"seed_count"`
		Failures  []string `json:"failures"`
	}{o.seedCount, failures}
	if err := cli.Print(command, report, strings.Join(append(slices.Clone(failures), summary), "\n")); err != nil || len(failures) == 0 {
		return err
	}
	return errors.New(summary)
}
