package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/internal/cli"
	"voltra.dev/voltra/payment"
)

const cancelExitCodeHelp = "\n\nExit codes: 3 cancelled for ever, 0 final before the cancellation (the payee has the money),\n" +
	"4 or 5 outcome unknown: repeat the command."

func newPaymentCancelCommand() *cobra.Command {
	var flags clientFlags
	var sale saleFlags
	var keyPath, secretPath string
	command := &cobra.Command{
		Use:   "cancel FILE (--key FILE | --secret FILE)",
		Short: "Cancel a signed payment, and verify whether it is refused or final",
		Long: "Cancel the signed payment in FILE (- for stdin), with the key of its payee or payer, or with the\n" +
			"secret from 'payment request --secret'. A payer with a wallet file uses 'wallet cancel' instead.\n" +
			"The payment must match the sale of --request or --payee, or else the request in the secret file." + cancelExitCodeHelp + saleMismatchHelp,
		Example: "  voltra payment cancel payment.json --devnet DIR --key shop.key --request URI",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if (keyPath == "") == (secretPath == "") {
				return cli.NewUsageError("exactly one of --key and --secret is required")
			}
			expected, err := sale.parseSale()
			if err != nil {
				return err
			}
			return flags.runPaymentSession(command, arguments[0], func(session clientSession, signed payment.Signed) error {
				start := time.Now()
				result, err := session.cancelPayment(&signed, expected, keyPath, secretPath)
				return printOutcome(command, &signed, result, err, start)
			})
		},
	}
	flags.addFlags(command, client.DefaultTimeout)
	sale.addFlags(command)
	command.Flags().StringVar(&keyPath, "key", "", "key file of the payee or the payer")
	command.Flags().StringVar(&secretPath, "secret", "", "file that 'payment request --secret' wrote")
	return command
}

func (s clientSession) cancelPayment(signed *payment.Signed, expected client.Sale, keyPath, secretPath string) (client.Result, error) {
	if keyPath != "" {
		key, err := client.LoadKey(keyPath)
		if err != nil {
			return client.Result{}, err
		}
		return s.CancelWithKey(s.ctx, signed, key, expected)
	}
	secret, request, err := readSecretFile(secretPath)
	if err != nil {
		return client.Result{}, err
	}
	if request != nil && expected == client.ExpectAnySale() {
		expected = client.ExpectRequest(*request)
	}
	result, err := s.CancelWithSecret(s.ctx, signed, secret, expected)
	if err == nil && expected == client.ExpectAnySale() {
		return client.Result{}, cli.ExitError{Code: cli.ExitVerificationFailed, Err: fmt.Errorf(
			"a payment of %s is final, but %s does not name the sale; pass --request to check it", describePayment(&signed.Payment), secretPath)}
	}
	return result, err
}

func newWalletCancelCommand() *cobra.Command {
	command := newWalletSubcommand("cancel [PAYMENT_ID...]", "Cancel these, or all of them; exits with the highest exit code of these", cobra.ArbitraryArgs, cancelPayments)
	command.Long = "Cancel the pending payments with these IDs, or all pending payments. The exit code is the highest of theirs,\n" +
		"and 0 without any. The wallet never signs the request of a cancelled payment again." + cancelExitCodeHelp
	return command
}

func cancelPayments(command *cobra.Command, session clientSession, wallet *client.Wallet) error {
	var ids []payment.ID
	for _, argument := range command.Flags().Args() {
		id, err := payment.ParseID(argument)
		if err != nil {
			return cli.ExitError{Code: cli.ExitUsage, Err: err}
		}
		ids = append(ids, id)
	}
	if len(ids) == 0 {
		for _, signed := range wallet.ListPending() {
			ids = append(ids, signed.ComputeID(session.network.GetID()))
		}
	}
	start := time.Now()
	settlements, err := wallet.Cancel(session.ctx, ids...)
	if err != nil {
		return err
	}
	return printSettlements(command, settlements, start)
}
