// Command voltra runs validators and local networks, and makes and verifies payments.
package main

import (
	"os"

	"github.com/spf13/cobra"

	"voltra.dev/voltra/internal/cli"
)

func main() {
	os.Exit(cli.Execute(newRootCommand()))
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "voltra",
		Short: "A payment ledger that finalizes payments by sampled voting",
	}
	root.AddCommand(newDemoCommand())
	root.AddCommand(newDevnetCommand())
	root.AddCommand(newNodeCommand(), newValidatorCommand())
	root.AddCommand(newParamsCommand())
	root.AddCommand(newGenesisCommand())
	root.AddCommand(newKeyCommand(), newAccountCommand(), newPaymentCommand(), newReceiptCommand(), newWalletCommand(), newRefundServiceCommand())
	root.AddCommand(newReserveCommand())
	root.AddCommand(newCheckpointCommand(), newStatementCommand(), newArchiveCommand())
	root.AddCommand(newVersionCommand())
	return root
}
