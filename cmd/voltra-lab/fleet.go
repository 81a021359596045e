package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"voltra.dev/voltra/internal/cli"
	"voltra.dev/voltra/internal/inputfile"
	"voltra.dev/voltra/internal/lab/fleet"
	"voltra.dev/voltra/internal/lab/geography"
	"voltra.dev/voltra/internal/lab/labnode"
	"voltra.dev/voltra/internal/lab/load"
)

const maxInputBytes = 16 << 20

func newFleetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "fleet",
		Short: "Run validators and load on many hosts",
		Long: "On every host: prepare, start, schedule. On the load hosts: load. Then copy the records to one machine and merge.\n" +
			"The commands can reach the hosts by any means. The hosts need synchronized clocks and no shared file system.",
	}
	command.AddCommand(newFleetCheckCommand(), newFleetProbeCommand(), newFleetClockCommand(), newFleetBarrierCommand(),
		newFleetPrepareCommand(), newFleetStartCommand(), newFleetScheduleCommand(), newFleetLoadCommand(),
		newFleetStatusCommand(), newFleetStopCommand(), newFleetMergeCommand())
	return command
}

func addDirectoryFlag(command *cobra.Command) *string {
	return command.Flags().String("dir", "voltra-fleet", "this host's `DIR` for the genesis, keys, data and logs")
}

// runOnHost makes command open the prepared directory and call run.
func runOnHost(command *cobra.Command, run func(host *fleet.Fleet, arguments []string) error) *cobra.Command {
	directory := addDirectoryFlag(command)
	if command.Args == nil {
		command.Args = cobra.NoArgs
	}
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		host, err := fleet.Open(*directory)
		if err != nil {
			return err
		}
		return run(host, arguments)
	}
	return command
}

// readInput reads a file, or stdin for the path "-".
func readInput(command *cobra.Command, path string) ([]byte, error) {
	return inputfile.ReadFileOrStdin(command.InOrStdin(), path, maxInputBytes)
}

// addHostsFlag returns a function that reads the host list.
func addHostsFlag(command *cobra.Command) func() ([]fleet.Host, error) {
	path := command.Flags().String("hosts", "", "`FILE` (- for stdin) with one line per host: its name, its site, and validator or load")
	return func() (hosts []fleet.Host, err error) {
		content, err := readInput(command, *path)
		if err == nil {
			hosts, err = fleet.ParseHosts(string(content))
		}
		if err != nil {
			return nil, cli.NewUsageError("--hosts %q: %w", *path, err)
		}
		return hosts, nil
	}
}

func newFleetCheckCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "check --hosts FILE SCHEDULE...",
		Short: "Check the host list, the flags of prepare and the schedules, without starting or writing anything",
		Args:  cobra.MinimumNArgs(1),
	}
	var settings fleet.Settings
	settings.AddFlags(command.Flags())
	readHosts := addHostsFlag(command)
	command.RunE = func(_ *cobra.Command, paths []string) (err error) {
		if settings.Hosts, err = readHosts(); err != nil {
			return err
		}
		settings.HostIndex = max(settings.HostIndex, 0)
		host, err := fleet.New(".", settings)
		if err != nil {
			return cli.ExitError{Code: cli.ExitUsage, Err: err}
		}
		var phaseCount int
		var duration time.Duration
		for _, path := range paths {
			scheduled, err := planPhases(command, host, path, time.Now())
			if err != nil {
				return cli.NewUsageError("%s: %w", path, err)
			}
			for _, phase := range scheduled {
				phaseCount, duration = phaseCount+1, duration+phase.GetEnd().Sub(phase.Begin)
			}
		}
		return cli.Print(command, map[string]any{"host_count": len(host.Hosts), "phase_count": phaseCount, "seconds": duration.Seconds()},
			fmt.Sprintf("%d hosts, and %d phases that take %.0f s", len(host.Hosts), phaseCount, duration.Seconds()))
	}
	return command
}

func newFleetPrepareCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "prepare --hosts FILE --host-index I",
		Short: "Derive the genesis and this host's validator keys, and build the key cache",
		Args:  cobra.NoArgs,
	}
	var settings fleet.Settings
	settings.AddFlags(command.Flags())
	directory := addDirectoryFlag(command)
	readHosts := addHostsFlag(command)
	command.RunE = func(*cobra.Command, []string) (err error) {
		if settings.Hosts, err = readHosts(); err != nil {
			return err
		}
		host, err := fleet.New(*directory, settings)
		if err != nil {
			return cli.ExitError{Code: cli.ExitUsage, Err: err}
		}
		if err := host.Prepare(command.ErrOrStderr()); err != nil {
			return err
		}
		count := len(host.ListLocalValidators())
		return cli.Print(command, map[string]any{"host_index": host.HostIndex, "role": host.GetRole(), "network_id": host.Genesis.NetworkID, "validator_count": count},
			fmt.Sprintf("host %d: %s host of network %.12s with %d validators", host.HostIndex, host.GetRole(), host.Genesis.NetworkID, count))
	}
	return command
}

func newFleetStartCommand() *cobra.Command {
	command := &cobra.Command{Use: "start", Short: "Start this host's validators in the background; does nothing on a load host"}
	isForeground := command.Flags().Bool("foreground", false, "supervise the validators in this process")
	profilePath := command.Flags().String("cpu-profile", "", "write a CPU profile of the first local validator in the last measured period to `FILE`")
	timeout := command.Flags().Duration("wait", 0, "wait this long for the local validators to vote, and exit 1 if they do not")
	geographyName := command.Flags().String("geography", "none", "delays until the first phase; validators remember a near sample")
	return runOnHost(command, func(host *fleet.Fleet, _ []string) error {
		links, err := geography.Load(*geographyName)
		if err != nil {
			return cli.NewUsageError("--geography: %w", err)
		}
		executable, err := os.Executable()
		switch {
		case err != nil || len(host.ListLocalValidators()) == 0:
		case *isForeground:
			return host.Supervise(command.Context(), executable, *profilePath, links, newProgressLogger(command))
		default:
			arguments := []string{executable, "fleet", "start", "--foreground"}
			for _, name := range []string{"dir", "cpu-profile", "geography"} {
				if value := command.Flag(name).Value.String(); value != "" {
					arguments = append(arguments, "--"+name, value)
				}
			}
			err = host.Start(command.Context(), arguments)
		}
		if err != nil {
			return err
		}
		return printFleetStatus(command, host, *timeout)
	})
}

func newFleetStatusCommand() *cobra.Command {
	command := &cobra.Command{Use: "status", Short: "Print this host's voting validators, checkpoint, CPU use and UDP drops in one line"}
	timeout := command.Flags().Duration("wait", 0, "wait this long for the local validators to vote, and exit 1 if they do not")
	return runOnHost(command, func(host *fleet.Fleet, _ []string) error { return printFleetStatus(command, host, *timeout) })
}

func printFleetStatus(command *cobra.Command, host *fleet.Fleet, timeout time.Duration) error {
	status := host.WaitUntilVoting(command.Context(), timeout)
	if err := cli.Print(command, status, status.FormatText()); err != nil || timeout == 0 || status.VotingCount == status.ValidatorCount {
		return err
	}
	return cli.ExitError{Code: cli.ExitFailure}
}

func newFleetScheduleCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "schedule --start TIME FILE",
		Short: "Replace this host's schedule from TIME on with the JSON array of phases in FILE (- for stdin)",
		Args:  cobra.ExactArgs(1),
	}
	startText := command.Flags().String("start", "", "`TIME` of the first phase, equal on all hosts: Unix seconds or RFC 3339")
	return runOnHost(command, func(host *fleet.Fleet, arguments []string) error {
		start, err := time.Parse(time.RFC3339, *startText)
		if seconds, parseErr := strconv.ParseInt(*startText, 10, 64); parseErr == nil {
			start, err = time.Unix(seconds, 0), nil
		}
		if err != nil || start.Before(time.Now()) {
			return cli.NewUsageError("--start is %q; expected Unix seconds or an RFC 3339 time after now, which is %d", *startText, time.Now().Unix())
		}
		scheduled, err := planPhases(command, host, arguments[0], start)
		if err != nil {
			return cli.NewUsageError("%s: %w", arguments[0], err)
		}
		if err := host.SaveSchedule(scheduled, start); err != nil {
			return err
		}
		end := start
		if len(scheduled) > 0 {
			end = scheduled[len(scheduled)-1].GetEnd()
		}
		return cli.Print(command, map[string]any{"phase_count": len(scheduled), "start": start.UTC(), "end": end.UTC()},
			fmt.Sprintf("%d phases begin in %.0f s and end at %d, after %.0f s", len(scheduled), time.Until(start).Seconds(), end.Unix(), end.Sub(start).Seconds()))
	})
}

func planPhases(command *cobra.Command, host *fleet.Fleet, path string, start time.Time) ([]fleet.ScheduledPhase, error) {
	content, err := readInput(command, path)
	if err != nil {
		return nil, err
	}
	phases, err := fleet.ParsePhases(content)
	if err != nil {
		return nil, err
	}
	return host.PlanPhases(phases, start)
}

func newFleetLoadCommand() *cobra.Command {
	command := &cobra.Command{Use: "load", Short: "Send this host's share of the scheduled phases and audit it; does nothing on a validator host"}
	auditLimit := command.Flags().Int("audit-limit", load.DefaultAuditLimit, "ordinary final payments to look up after each phase; more are sampled")
	var profile labnode.Profile
	command.Flags().StringVar(&profile.Path, "cpu-profile", "", "`FILE` for a CPU profile of the load generator over all phases")
	return runOnHost(command, func(host *fleet.Fleet, _ []string) error {
		if host.GetRole() != fleet.RoleLoad {
			return cli.Print(command, []fleet.PhaseResult{}, "not a load host")
		}
		if err := profile.SetActive(true); err != nil {
			return err
		}
		results, err := host.RunLoad(command.Context(), *auditLimit, newProgressLogger(command))
		err = errors.Join(err, profile.SetActive(false))
		if len(results) == 0 {
			return err
		}
		var lines []string
		for _, result := range results {
			lines = append(lines, result.FormatText())
		}
		return cmp.Or(err, cli.Print(command, results, strings.Join(lines, "\n")))
	})
}

func newFleetStopCommand() *cobra.Command {
	command := &cobra.Command{Use: "stop", Short: "Stop this host's validators or load generator"}
	return runOnHost(command, func(host *fleet.Fleet, _ []string) error {
		wasRunning, err := host.Stop(command.Context())
		if err != nil {
			return err
		}
		return cli.Print(command, map[string]bool{"was_running": wasRunning}, fmt.Sprintf("host %d: stopped", host.HostIndex))
	})
}

func newFleetMergeCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "merge PATH...",
		Short: "Check the records under the paths against the promises, and print one summary per phase",
		Long:  "Exits 5 on a safety violation, and 1 if a phase is incomplete. With --json, it prints an array.",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			summaries, err := fleet.Merge(paths)
			if err != nil {
				return err
			}
			var texts []string
			var failure error
			for _, summary := range summaries {
				texts = append(texts, summary.FormatText())
				if err := convertSummaryError(summary.Summary); err != nil && (failure == nil || summary.ViolationCount > 0) {
					failure = fmt.Errorf("phase %s: %w", summary.Phase, err)
				}
			}
			return cmp.Or(cli.Print(command, summaries, strings.Join(texts, "\n")), failure)
		},
	}
}
