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
It is refused if a start has found that the directory is empty, is a copy from before
the first start, or lacks votes or checkpoints.
Update an earlier copy only with rsync --checksum.

--accept-lost-votes: the directory can lack votes, so this validator counts as faulty
for the next three checkpoints; above 128 validators, its replies to the others' stale
tests do so for n/8 + 24. First run every validator until all show the same
checkpoint. Then use this flag on only as many validators as a quorum lacks.
Until those checkpoints have formed, this validator votes only for one that keeps
the final payments of every running validator.

Neither flag overrides a fencing register: a directory that is behind its register
is refused, or is marked stale again by the next start.`,
		Args: cobra.NoArgs,
	}
	configPath := addConfigFlag(command)
	isCurrent := command.Flags().Bool("disk-is-current", false, "confirm that the data directory holds all of this validator's votes")
	acceptsLostVotes := command.Flags().Bool("accept-lost-votes", false, "confirm that this validator may vote although it has lost votes")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *isCurrent == *acceptsLostVotes {
			return cli.NewUsageError("either --disk-is-current or --accept-lost-votes is required, because vouching for an old disk is unsafe")
		}
		configuration, err := config.Load(*configPath)
		if err != nil {
			return err
		}
		directory := configuration.Storage.DataDirectory
		vouchForDirectory := storage.Vouch
		if *acceptsLostVotes {
			vouchForDirectory = storage.VouchWithLostVotes
		}
		if err := vouchForDirectory(directory); err != nil {
			return err
		}
		condition := ""
		if configuration.Fencing.IsEnabled() {
			condition = ", unless it is behind its fencing register"
		}
		return cli.Print(command, map[string]any{"data_directory": directory, "vouched": true},
			fmt.Sprintf("The next start treats %s as current%s.", directory, condition))
	}
	return command
}
