package main

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"voltra.dev/voltra/internal/cli"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/inputfile"
	"voltra.dev/voltra/internal/lab/promises"
)

func newRecordCommand() *cobra.Command {
	var config promises.Config
	var genesisPath, urlsPath, outputPath string
	var seconds int
	command := &cobra.Command{
		Use:     "record",
		Short:   "Send load to a running network of test wallets, and write what the clients saw",
		Example: "  voltra-lab promises record --genesis genesis.json --urls urls.txt --rate 1000 --seconds 120 --output run.record",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if genesisPath == "" || urlsPath == "" || outputPath == "" || seconds < 1 {
				return cli.NewUsageError("--genesis, --urls, --output and a positive --seconds are required")
			}
			network, genesisError := genesis.Load(genesisPath)
			urls, urlsError := inputfile.ReadFile(urlsPath, maxInputBytes)
			if err := errors.Join(genesisError, urlsError); err != nil {
				return err
			}
			config.Genesis = network
			for url := range strings.FieldsSeq(string(urls)) {
				config.APIURLs = append(config.APIURLs, strings.TrimSuffix(url, "/"))
			}
			if config.WalletCount == 0 {
				config.WalletCount = network.Accounts.Count - config.FirstWallet
			}
			recorder, err := promises.Start(command.Context(), config)
			if err != nil {
				return err
			}
			logger := newProgressLogger(command)
			logger.Info("recording", "unix_time", time.Now().Unix(), "validator_count", len(config.APIURLs))
			promises.SleepFor(command.Context(), time.Duration(seconds)*time.Second)
			logger.Info("auditing")
			record, err := recorder.Finish(command.Context())
			if err != nil {
				return err
			}
			if err := record.Save(outputPath); err != nil {
				return err
			}
			return cli.Print(command, map[string]any{"path": outputPath, "payment_count": len(record.Payments)},
				fmt.Sprintf("%d payments in %s", len(record.Payments), outputPath))
		},
	}
	flags := command.Flags()
	flags.StringVar(&genesisPath, "genesis", "", "the network's genesis `FILE`")
	flags.StringVar(&urlsPath, "urls", "", "a `FILE` with one API URL per line")
	flags.StringVar(&outputPath, "output", "", "the `FILE` for the record")
	flags.IntVar(&seconds, "seconds", 60, "duration of the load")
	flags.Float64Var(&config.Rate, "rate", longRate, "payments per second")
	flags.Uint64Var(&config.Seed, "seed", 1, "seeds the workload")
	flags.IntSliceVar(&config.Faulty, "faulty", nil, "`LINES` of --urls, from 0, whose validators may lie")
	flags.IntVar(&config.FirstWallet, "first-wallet", 0, "the first of the unused test wallets; a run needs about one per payment")
	flags.IntVar(&config.WalletCount, "wallet-count", 0, "the number of unused test wallets; 0 for all from --first-wallet on")
	flags.DurationVar(&config.DrainTimeout, "drain-timeout", time.Minute, "limits the wait for outcomes after the load, and then the wait for the validators")
	return command
}

// checkFlags holds Unix times, which each record converts to its own.
type checkFlags struct {
	exemptions     []string
	restarts       []int64
	clockTolerance time.Duration
	maxResidentMiB int64
}

func newCheckCommand() *cobra.Command {
	var flags checkFlags
	command := &cobra.Command{
		Use:     "check RECORD...",
		Short:   "Check records against every promise",
		Example: "  voltra-lab promises check run.record --exempt 1800000030-1800000075 --restart-at 1800000045",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) (err error) {
			records := make([]*promises.Record, len(paths))
			for index, path := range paths {
				if records[index], err = promises.LoadRecord(path); err != nil {
					return err
				}
			}
			reports := map[string]*promises.Report{}
			for index, record := range records {
				expectations, err := flags.buildExpectations(record.Start)
				if err != nil {
					return err
				}
				reports[paths[index]] = promises.Check(record, expectations, records[:index]...)
			}
			return printReports(command, reports)
		},
	}
	command.Flags().StringSliceVar(&flags.exemptions, "exempt", nil, "periods `FROM-TO` in Unix seconds whose faults exceed the latency promise")
	command.Flags().Int64SliceVar(&flags.restarts, "restart-at", nil, "Unix `SECONDS` at which all validators were started again; payments must be final within 30 s")
	command.Flags().DurationVar(&flags.clockTolerance, "clock-tolerance", 0, "the most that the validators' clocks were ahead of the recorder's")
	command.Flags().Int64Var(&flags.maxResidentMiB, "max-resident-mib", 0, "limits the resident memory of a validator; 0 for no limit")
	return command
}

func (f *checkFlags) buildExpectations(start time.Time) (promises.Expectations, error) {
	expectations := promises.Expectations{ClockTolerance: promises.ConvertToMillis(f.clockTolerance), MaxResidentBytes: f.maxResidentMiB << 20}
	convertTime := func(unixSeconds int64) promises.Millis {
		return promises.ConvertToMillis(time.Unix(unixSeconds, 0).Sub(start))
	}
	for _, text := range f.exemptions {
		var from, to int64
		if _, err := fmt.Sscanf(text, "%d-%d", &from, &to); err != nil || from >= to {
			return expectations, cli.NewUsageError("--exempt is %q, expected FROM-TO in Unix seconds with FROM below TO", text)
		}
		expectations.Exemptions = append(expectations.Exemptions, promises.Period{From: convertTime(from), To: convertTime(to)})
	}
	for _, unixSeconds := range f.restarts {
		expectations.Restarts = append(expectations.Restarts, convertTime(unixSeconds))
	}
	return expectations, nil
}
