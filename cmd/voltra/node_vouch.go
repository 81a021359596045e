package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"voltra.dev/voltra/internal/cli"
	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/storage"
)

func newNodeVouchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "vouch",
		Short: "Let a stopped validator vote again in a network that has no quorum without it",
		Long: `Let a stopped validator vote again in a network that has no quorum without it.

A data directory that was erased, damaged, copied or restored is marked stale. Its
validator votes only after the others have formed new checkpoints. If fewer than a
quorum of disks are intact, no checkpoint can form until operators run this command.

--disk-is-current: the directory holds all that this validator last wrote. That is
true of a complete copy that was made after the validator's last stop, and of an original
that was never rolled back, if too few validators can confirm it in the stale test.
It is refused if the validator has found that the directory is empty, is a copy from
before the first start, or lacks votes or checkpoints. A later proof of that makes it
stale again. A copy of a validator that had not stopped cleanly needs --original-checksum.

--accept-lost-votes: the directory can lack votes, so this validator counts as faulty
for the next three checkpoints; above 128 validators, its replies to the others' stale
tests do so for n/8 + 24. First run every validator until the stale ones show the
highest checkpoint of any. One that votes can stay below it until the quorum is back.
Then use this flag on only as many validators as a quorum lacks.
Until those checkpoints have formed, this validator votes only for one that keeps
the final payments of every other validator, so all must run. --skip-offline goes on
without those that do not answer within 10 s. A directory without any checkpoint
needs --restart-from-genesis.

Neither flag overrides a fencing register: a directory that is behind its register
is refused, or is marked stale again by the next start.`,
		Args: cobra.NoArgs,
	}
	configPath := addConfigFlag(command)
	isCurrent := command.Flags().Bool("disk-is-current", false, "confirm that the data directory holds all of this validator's votes")
	var request storage.VouchRequest
	command.Flags().StringVar(&request.OriginalChecksum, "original-checksum", "", "the `checksum` that 'voltra node checksum' prints for the original of a copy")
	command.Flags().BoolVar(&request.AcceptsLostVotes, "accept-lost-votes", false, "confirm that this validator may vote although it has lost votes")
	command.Flags().BoolVar(&request.RestartsChain, "restart-from-genesis", false, "confirm that every payment since the genesis may be lost")
	command.Flags().BoolVar(&request.SkipsOffline, "skip-offline", false, "confirm that the payments which only offline validators hold may be lost")
	command.RunE = func(command *cobra.Command, _ []string) error {
		switch {
		case *isCurrent == request.AcceptsLostVotes:
			return cli.NewUsageError("either --disk-is-current or --accept-lost-votes is required, because vouching for an old disk is unsafe")
		case *isCurrent && (request.RestartsChain || request.SkipsOffline):
			return cli.NewUsageError("--restart-from-genesis and --skip-offline require --accept-lost-votes")
		case !*isCurrent && request.OriginalChecksum != "":
			return cli.NewUsageError("--original-checksum requires --disk-is-current")
		}
		configuration, err := config.Load(*configPath)
		if err != nil {
			return err
		}
		directory := configuration.Storage.DataDirectory
		lastNumber, err := storage.VouchForDirectory(directory, request)
		if err != nil {
			return err
		}
		condition := ""
		if configuration.Fencing.IsEnabled() {
			condition = ", unless it is behind its fencing register"
		}
		return cli.Print(command, map[string]any{"data_directory": directory, "vouched": true, "checkpoint": lastNumber}, fmt.Sprintf(
			"The next start treats %s as current%s.\nIt ends at checkpoint %d. A later payment is lost unless it is in this directory, or another validator or its archive shows it.",
			directory, condition, lastNumber))
	}
	return command
}

func newNodeChecksumCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "checksum",
		Short: "Print the checksum with which 'vouch' verifies a copy of this stopped validator's data directory",
		Args:  cobra.NoArgs,
	}
	configPath := addConfigFlag(command)
	directory := command.Flags().String("data-directory", "", "the original `directory`, if the configuration names the copy already")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *directory == "" {
			configuration, err := config.Load(*configPath)
			if err != nil {
				return err
			}
			*directory = configuration.Storage.DataDirectory
		}
		checksum, err := storage.ComputeChecksum(*directory)
		if err != nil {
			return err
		}
		return cli.Print(command, map[string]any{"data_directory": *directory, "checksum": checksum}, checksum)
	}
	return command
}
