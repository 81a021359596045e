package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"voltra.dev/voltra/internal/cli"
	"voltra.dev/voltra/payment"
)

func newAccountCommand() *cobra.Command {
	command := &cobra.Command{Use: "account", Short: "Read accounts"}
	command.AddCommand(newAccountBalanceCommand())
	return command
}

func newAccountBalanceCommand() *cobra.Command {
	var flags clientFlags
	command := &cobra.Command{
		Use:   "balance ADDRESS",
		Short: "Print the balance and the next sequence number of an account",
		Long: "Print the balance and the next sequence number of an account, from final payments only.\n" +
			"The answer has no proof. With several gateways, the command fails unless a second one confirms it.\nJSON has minor units.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			address, err := payment.ParseAddress(arguments[0])
			if err != nil {
				return cli.ExitError{Code: cli.ExitUsage, Err: err}
			}
			return flags.runSession(command, func(session clientSession) error {
				account, err := session.GetAccount(session.ctx, address)
				if err != nil {
					return err
				}
				return cli.Print(command, struct {
					Address payment.Address `json:"address"`
					payment.Account
				}{address, account}, fmt.Sprintf("balance        %s\nnext sequence  %d", payment.FormatAmount(account.Balance), account.NextSequence))
			})
		},
	}
	flags.addFlags(command, 5*time.Second)
	return command
}
