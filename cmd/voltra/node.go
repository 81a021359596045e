package main

import (
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"voltra.dev/voltra/internal/cli"
	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/keyfile"
	"voltra.dev/voltra/internal/keyring"
	"voltra.dev/voltra/internal/node"
	"voltra.dev/voltra/internal/storage"
)

func newNodeCommand() *cobra.Command {
	command := &cobra.Command{Use: "node", Short: "Set up, run and inspect a validator"}
	command.AddCommand(newNodeInitCommand())
	command.AddCommand(newNodeFormatCommand())
	command.AddCommand(newNodeRegisterCommand())
	command.AddCommand(newNodeRunCommand())
	command.AddCommand(newNodeStatusCommand())
	command.AddCommand(newNodeVouchCommand())
	command.AddCommand(newNodeChecksumCommand())
	return command
}

// addConfigFlag adds --config to command and returns the address of its value.
func addConfigFlag(command *cobra.Command) *string {
	return command.Flags().String("config", config.FileName, "the validator's configuration `file`")
}

func newNodeRunCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "run",
		Short: "Run a validator until SIGINT or SIGTERM",
		Long:  "Run a validator until SIGINT or SIGTERM. The log goes to stderr, as JSON with --json.",
		Args:  cobra.NoArgs,
	}
	configPath := addConfigFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP) // Reading the configuration can wait for a disk.
		configuration, err := config.Load(*configPath)
		if err != nil {
			return err
		}
		if cli.IsJSON(command) {
			configuration.Log.Format = "json"
		}
		return node.Run(command.Context(), node.Options{Config: configuration})
	}
	return command
}

func newNodeFormatCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "format",
		Short: "Prepare an empty data directory for the start of a new network",
		Long: `Prepare an empty data directory for the start of a new network.

'voltra node init' does this too, for the key that it creates. Use this command if that
directory was removed or copied before the network started, or if a key is reused with a
new genesis. The directory is formatted for the key of the configuration only.
If the validator has run on the directory since, first set storage.data_directory to a new path.

Never run it to replace a lost disk: start the validator on an empty directory, which
recovers from the others. Formatted directories can start the chain a second time.`,
		Args: cobra.NoArgs,
	}
	configPath := addConfigFlag(command)
	isConfirmed := command.Flags().Bool("new-network", false, "confirm that this key has never voted in the network of the genesis")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if !*isConfirmed {
			return cli.NewUsageError("--new-network is required, because formatting is unsafe for a validator that has voted")
		}
		configuration, err := config.Load(*configPath)
		if err != nil {
			return err
		}
		directory := configuration.Storage.DataDirectory
		seed, err := keyfile.Load(configuration.KeyPath)
		if err != nil {
			return fmt.Errorf("key_path: %w", err)
		}
		if err := storage.Format(nil, directory, keyring.DerivePublicKey(seed)); err != nil {
			return err
		}
		return cli.Print(command, map[string]any{"data_directory": directory, "formatted": true}, fmt.Sprintf("Formatted %s.", directory))
	}
	return command
}
