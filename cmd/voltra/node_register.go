package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"voltra.dev/voltra/internal/cli"
	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/node"
)

// registerAction describes one subcommand of 'node register'.
type registerAction struct {
	name, summary, details string
	// confirmationFlag, unless it is empty, is required, and confirms the statement in confirmation.
	confirmationFlag, confirmation string
	run                            func(*config.Config) error
	hasRegister                    bool
}

func newNodeRegisterCommand() *cobra.Command {
	command := &cobra.Command{Use: "register", Short: "Manage the fencing register of a stopped validator"}
	command.AddCommand(newRegisterActionCommand(registerAction{
		name: "init", summary: "Create the fencing register in the etcd of fencing.endpoints", run: node.InitializeRegister, hasRegister: true,
		details: `Run it once for each key, on the data directory that the validator last used, and then
start the validator. A standby or a replaced disk needs no command.`,
	}), newRegisterActionCommand(registerAction{
		name: "reset", summary: "Replace the fencing register with one that accepts this data directory", run: node.ResetRegister, hasRegister: true,
		confirmationFlag: "discard-registered-votes", confirmation: "the register may lose its record of this validator's votes",
		details: `Use it if etcd has lost the key or was restored from a backup, or if the network has no
quorum without a validator whose newest disk is lost. First stop every process of this key.
Run it on the newest data directory, and start that one first.

The register then cannot tell whether this directory lacks earlier votes. If it does, the
validator can count as faulty for three checkpoints. A stale directory stays stale.`,
	}), newRegisterActionCommand(registerAction{
		name: "remove", summary: "Let this data directory start without a fencing register", run: node.RemoveRegister,
		confirmationFlag: "no-other-process", confirmation: "no standby or disk image of this validator runs or will start",
		details: `The command also deletes the key in etcd. Afterwards, set fencing.endpoints to [].
If etcd is permanently lost, change that setting first.`,
	}))
	return command
}

func newRegisterActionCommand(action registerAction) *cobra.Command {
	command := &cobra.Command{Use: action.name, Short: action.summary, Long: action.summary + ".\n\n" + action.details, Args: cobra.NoArgs}
	configPath, isConfirmed := addConfigFlag(command), true
	if action.confirmationFlag != "" {
		command.Flags().BoolVar(&isConfirmed, action.confirmationFlag, false, "confirm that "+action.confirmation)
	}
	command.RunE = func(command *cobra.Command, _ []string) error {
		if !isConfirmed {
			return cli.NewUsageError("--%s is required, to confirm that %s", action.confirmationFlag, action.confirmation)
		}
		configuration, err := config.Load(*configPath)
		if err != nil {
			return err
		}
		if err := action.run(configuration); err != nil {
			return err
		}
		directory, format := configuration.Storage.DataDirectory, "%s has no fencing register, and starts if fencing.endpoints is []."
		if action.hasRegister {
			format = "%s has a new fencing register. Start the validator on it before any standby."
		}
		return cli.Print(command, map[string]any{"data_directory": directory, "has_register": action.hasRegister}, fmt.Sprintf(format, directory))
	}
	return command
}
