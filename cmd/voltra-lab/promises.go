package main

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"voltra.dev/voltra/internal/cli"
	"voltra.dev/voltra/internal/lab/promises"
	"voltra.dev/voltra/internal/lab/promises/faultrun"
)

const (
	shortValidatorCount, shortRate = 5, 100
	longValidatorCount, longRate   = 10, 300
)

type promisesFlags struct {
	faultrun.Options
	isLong        bool
	names         []string
	parallelCount int
}

func newPromisesCommand() *cobra.Command {
	var flags promisesFlags
	command := &cobra.Command{
		Use:   "promises",
		Short: "Check every promise while validator processes fail under load",
		Long: "Injects faults into validator processes on this machine, records what clients send and receive, and checks the record.\n" +
			"Exits 5 if a safety promise fails, and 1 if another one does. docs/reference/promises.md lists the promises and the scenarios.",
		Example: "  voltra-lab promises\n  voltra-lab promises --long --parallel 4\n  voltra-lab promises --scenario random --seed 7 --dir run-7",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return flags.runScenarios(command) },
	}
	command.Flags().BoolVar(&flags.isLong, "long", false, "run every scenario instead of the short one")
	command.Flags().StringSliceVar(&flags.names, "scenario", nil, "run the scenarios with these `NAMES`")
	command.Flags().IntVar(&flags.ValidatorCount, "validators", longValidatorCount, "validator count; 5 for the short form")
	command.Flags().IntVar(&flags.Rate, "rate", longRate, "payments per second; 100 for the short form")
	command.Flags().DurationVar(&flags.SpamTime, "spam-time", 30*time.Second, "duration of the excess load in the scenarios spam-* and sustained-*")
	command.Flags().Uint64Var(&flags.Seed, "seed", 1, "seeds the workload and the faults")
	command.Flags().IntVar(&flags.parallelCount, "parallel", 1, "scenarios at a time, each with its own network")
	command.Flags().StringVar(&flags.Directory, "dir", "", "keep the logs, disks and records in this new `DIR`; by default only those of failures are kept")
	command.MarkFlagsMutuallyExclusive("long", "scenario")
	command.AddCommand(newRecordCommand(), newCheckCommand())
	return command
}

// selectScenarios also completes and validates the flags.
func (f *promisesFlags) selectScenarios(command *cobra.Command) (selected []faultrun.Scenario, err error) {
	if f.isLong {
		selected = faultrun.ListScenarios()
	} else if len(f.names) == 0 {
		f.names = []string{faultrun.ShortName}
		if !command.Flags().Changed("validators") {
			f.ValidatorCount = shortValidatorCount
		}
		if !command.Flags().Changed("rate") {
			f.Rate = shortRate
		}
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(f.names))) {
		found, err := faultrun.FindScenario(name)
		if err != nil {
			return nil, err
		}
		if err := found.CheckCores(); err != nil {
			return nil, err
		}
		selected = append(selected, found)
	}
	if f.ValidatorCount < shortValidatorCount || f.Rate < 1 || f.parallelCount < 1 {
		return nil, fmt.Errorf("--validators is %d, --rate is %d and --parallel is %d; expected at least %d, 1 and 1", f.ValidatorCount, f.Rate, f.parallelCount, shortValidatorCount)
	}
	if entries, _ := os.ReadDir(f.Directory); len(entries) > 0 {
		return nil, fmt.Errorf("--dir %s is not empty", f.Directory)
	}
	return selected, nil
}

func (f *promisesFlags) runScenarios(command *cobra.Command) error {
	selected, err := f.selectScenarios(command)
	if err != nil {
		return cli.ExitError{Code: cli.ExitUsage, Err: err}
	}
	isTemporary := f.Directory == ""
	if isTemporary {
		if f.Directory, err = os.MkdirTemp("", "voltra-promises-"); err != nil {
			return err
		}
		defer func() { _ = os.Remove(f.Directory) }() // It fails, as intended, if a failure's files remain.
	}
	var executableError error
	f.Executable, executableError = os.Executable()
	if f.Directory, err = filepath.Abs(f.Directory); err != nil || executableError != nil {
		return errors.Join(err, executableError)
	}
	var mutex sync.Mutex
	var runs sync.WaitGroup
	var failures []error
	reports, slots, logger := map[string]*promises.Report{}, make(chan struct{}, f.parallelCount), newProgressLogger(command)
	for _, definition := range selected {
		if err := definition.CheckCores(); err != nil { // selectScenarios has rejected those of --scenario.
			logger.Warn("skipped", "reason", err)
			continue
		}
		if definition.IsExclusive() {
			runs.Wait()
		}
		slots <- struct{}{}
		runs.Go(func() {
			defer func() { <-slots }()
			options := f.Options
			options.Directory, options.Logger = filepath.Join(f.Directory, definition.Name), logger.With("scenario", definition.Name)
			report, err := faultrun.Run(command.Context(), definition, options)
			if err == nil && len(report.Violations) == 0 && isTemporary {
				err = os.RemoveAll(options.Directory)
			}
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				failures = append(failures, fmt.Errorf("scenario %s: %w", definition.Name, err))
				return
			}
			reports[definition.Name] = report
			options.Logger.Info("checked", "failed_promises", slices.Sorted(maps.Keys(report.Violations)), "directory", options.Directory)
		})
		if definition.IsExclusive() {
			runs.Wait()
		}
	}
	runs.Wait()
	return errors.Join(append(failures, printReports(command, reports))...)
}

// printReports returns an error if a promise has failed, other than by an open bug of its scenario.
func printReports(command *cobra.Command, reports map[string]*promises.Report) error {
	var texts, failed []string
	code := cli.ExitFailure
	for _, name := range slices.Sorted(maps.Keys(reports)) {
		texts = append(texts, reports[name].FormatText(name))
		if reports[name].HasUnexpectedViolation() {
			failed = append(failed, name)
		}
		if reports[name].HasSafetyViolation() {
			code = cli.ExitVerificationFailed
		}
	}
	if err := cli.Print(command, reports, strings.Join(texts, "\n")); err != nil || len(failed) == 0 {
		return err
	}
	return cli.ExitError{Code: code, Err: fmt.Errorf("promises failed in %s", strings.Join(failed, ", "))}
}
