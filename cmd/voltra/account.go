package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/internal/cli"
	"voltra.dev/voltra/payment"
)

func newAccountCommand() *cobra.Command {
	command := &cobra.Command{Use: "account", Short: "Read accounts, and replace their keys"}
	command.AddCommand(newAccountBalanceCommand(), newSetRecoveryKeyCommand(), newRotateKeyCommand())
	return command
}

func newAccountBalanceCommand() *cobra.Command {
	var flags clientFlags
	var minCheckpoint uint64
	command := &cobra.Command{
		Use:   "balance ADDRESS",
		Short: "Print the balance and the next sequence number of an account",
		Long: "Print the balance and the next sequence number of an account, proven in a certified checkpoint.\n" +
			"After a recent payment of the account, the command waits up to about 6 s for the checkpoint that holds it.\n" +
			"The zero balance of an address without an account has no proof, and is marked as unverified.\nJSON has minor units.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			address, err := payment.ParseAddress(arguments[0])
			if err != nil {
				return cli.ExitError{Code: cli.ExitUsage, Err: err}
			}
			return flags.runSession(command, func(session clientSession) error {
				var account client.Account
				if command.Flags().Changed("min-checkpoint") {
					account, err = session.GetCertifiedAccount(session.ctx, address, minCheckpoint)
				} else {
					account, err = session.GetAccount(session.ctx, address)
				}
				if err != nil {
					return addExitCode(err)
				}
				return cli.Print(command, struct {
					Address payment.Address `json:"address"`
					client.Account
				}{address, account}, formatAccount(&account))
			})
		},
	}
	flags.addFlags(command, client.DefaultTimeout)
	command.Flags().Uint64Var(&minCheckpoint, "min-checkpoint", 0, "wait only until this checkpoint is certified, such as the epoch of a payment; 0 answers at once")
	return command
}

func formatAccount(account *client.Account) string {
	text := fmt.Sprintf("balance        %s\nnext sequence  %d\n", payment.FormatAmount(account.Balance), account.NextSequence)
	if account.IsVerified {
		text += fmt.Sprintf("verified       in checkpoint %d, which holds every payment before %s", account.Checkpoint.Number, account.Checkpoint.Cutoff.Format(time.RFC3339))
	} else {
		text += "unverified     a gateway reports these values without a proof"
	}
	if account.IsOutdated {
		text += "\noutdated       later payments can be missing: a gateway reports some, or the checkpoint is old by this device's clock"
	}
	return text
}
