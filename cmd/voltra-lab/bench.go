package main

import (
	"log/slog"
	"os"

	"github.com/spf13/cobra"

	"voltra.dev/voltra/internal/cli"
	"voltra.dev/voltra/internal/lab/bench"
)

func newBenchCommand() *cobra.Command {
	options := bench.GetDefaultOptions()
	command := &cobra.Command{
		Use:   "bench",
		Short: "Measure and check validator processes on this machine under open-loop load",
		Long: "Starts validator processes, sends payments through the SDK, audits the outcomes and prints a summary.\n" +
			"Exits 5 on a safety violation, and 1 if the run is incomplete. A missed latency is only reported.",
		Example: "  voltra-lab bench --validators 20 --rate 2000 --seconds 30 --faulty silent --double-spend-percent 1",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			benchmark, err := bench.New(options, newProgressLogger(command))
			if err != nil {
				return cli.ExitError{Code: cli.ExitUsage, Err: err}
			}
			executable, err := os.Executable()
			if err != nil {
				return err
			}
			summary, err := benchmark.Run(command.Context(), executable)
			if err != nil {
				return err
			}
			if err := cli.Print(command, summary, summary.FormatText()); err != nil {
				return err
			}
			return convertSummaryError(summary)
		},
	}
	options.AddFlags(command.Flags())
	return command
}

func newProgressLogger(command *cobra.Command) *slog.Logger {
	return slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
}

func convertSummaryError(summary *bench.Summary) error {
	if err := summary.GetViolationError(); err != nil {
		return cli.ExitError{Code: cli.ExitVerificationFailed, Err: err}
	}
	return summary.GetError()
}
