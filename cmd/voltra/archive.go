package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"voltra.dev/voltra/internal/accountfile"
	"voltra.dev/voltra/internal/archive"
	"voltra.dev/voltra/internal/atomicfile"
	"voltra.dev/voltra/internal/cli"
	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/statement"
)

func newArchiveCommand() *cobra.Command {
	command := &cobra.Command{Use: "archive", Short: "Maintain the archive of a stopped validator"}
	command.AddCommand(newArchiveDiscardCommand())
	return command
}

func newArchiveDiscardCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "discard-unproven --output FILE",
		Short: "Remove the last checkpoint of an earlier release's archive, so that the others can be restored",
		Long: `Remove the last checkpoint of an earlier release's archive, so that the others can be restored.

An archive of format version 1 or 2 has no proof of the payments of its last checkpoint.
Run this command only if the validator's diagnosis names it, and no other data directory
or archive has that checkpoint. Its payments are then reversed. The command first writes
them to --output, as JSON, so that you can settle them with their payers and payees.

The command refuses to remove a checkpoint that the archive can prove.`,
		Args: cobra.NoArgs,
	}
	configPath := addConfigFlag(command)
	outputPath := command.Flags().StringP("output", "o", "", "path of the new `file` for the removed payments")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *outputPath == "" {
			return cli.NewUsageError("--output is required, because the archive holds the only record of the removed payments")
		}
		opened, err := openConfiguredArchive(command, *configPath)
		if err != nil {
			return err
		}
		var paymentCount int
		number, err := opened.DiscardUnproven(func(entries []statement.Entry) error {
			encoded, err := json.MarshalIndent(entries, "", "  ")
			if err != nil {
				return err
			}
			paymentCount = len(entries)
			return atomicfile.Create(*outputPath, 0o600, encoded, []byte("\n"))
		})
		if err = errors.Join(err, opened.Close()); err != nil {
			return err
		}
		return cli.Print(command, map[string]any{"discarded_checkpoint": number, "payment_count": paymentCount, "output": *outputPath},
			fmt.Sprintf("Removed checkpoint %d, and wrote its %d payments to %s.", number, paymentCount, *outputPath))
	}
	return command
}

func openConfiguredArchive(command *cobra.Command, configPath string) (*archive.Archive, error) {
	configuration, err := config.Load(configPath)
	if err != nil {
		return nil, err
	}
	directory := configuration.Storage.ArchiveDirectory
	if _, err := os.Stat(directory); err != nil {
		return nil, fmt.Errorf("storage.archive_directory of %s is %q, expected an existing archive: %w", configPath, directory, err)
	}
	network, err := genesis.Load(configuration.GenesisPath)
	if err != nil {
		return nil, err
	}
	accounts, err := accountfile.Open(network, configuration.GenesisPath, configuration.Storage.CacheDirectory, command.ErrOrStderr())
	if err != nil {
		return nil, err
	}
	opened := archive.New(archive.Options{Directory: directory, Genesis: network, Accounts: accounts})
	if err := opened.Open(); err != nil {
		return nil, fmt.Errorf("open the archive (stop the validator first): %w", err)
	}
	return opened, nil
}
