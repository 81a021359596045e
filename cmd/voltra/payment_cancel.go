package main

import (
	"cmp"
	"errors"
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
	var cancellation cancelFlags
	command := &cobra.Command{
		Use:   "cancel FILE (--key FILE | --secret FILE)",
		Short: "Cancel a signed payment, and verify whether it is refused or final",
		Long: "Cancel the signed payment in FILE (- for stdin), with the key of its payee or payer, or with the\n" +
			"secret from 'payment request --secret'. A payer with a wallet file uses 'wallet cancel' instead.\n" +
			"The payment must match the sale of --request or --payee, or else the request in the secret file.\n" +
			"For a reusable request, a final payment exits 5 unless it follows the start in --sale-file or of 'payment submit --new-sale'." + cancelExitCodeHelp + saleMismatchHelp,
		Example: "  voltra payment cancel payment.json --devnet DIR --key shop.key --request URI",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if (cancellation.keyPath == "") == (cancellation.secretPath == "") {
				return cli.NewUsageError("exactly one of --key and --secret is required")
			}
			expected, err := sale.parseSale()
			if err != nil {
				return err
			}
			return flags.runPaymentSession(command, arguments[0], func(session clientSession, signed payment.Signed) error {
				return cancellation.cancelPayment(command, session, &signed, expected, flags.locateOpenSale(session, signed.ComputeID(session.network.GetID()), &signed.Payment))
			})
		},
	}
	flags.addFlags(command, client.DefaultTimeout)
	sale.addFlags(command)
	command.Flags().StringVar(&cancellation.keyPath, "key", "", "key file of the payee or the payer")
	command.Flags().StringVar(&cancellation.salePath, "sale-file", "", "file with the start of the sale, from 'payment submit' or 'payment wait'")
	command.Flags().StringVar(&cancellation.secretPath, "secret", "", "file that 'payment request --secret' wrote")
	return command
}

// cancelFlags selects the authority and the sale of 'payment cancel'.
type cancelFlags struct{ keyPath, secretPath, salePath string }

// cancelPayment returns an error for a final payment unless it pays the sale.
func (f *cancelFlags) cancelPayment(command *cobra.Command, session clientSession, signed *payment.Signed, expected client.Sale, open *openSale) error {
	var key payment.Signer
	var secret payment.Secret
	var request *payment.Request
	var err error
	if f.keyPath != "" {
		key, err = client.LoadKey(f.keyPath)
	} else if secret, request, err = readSecretFile(f.secretPath); request != nil && expected == client.ExpectAnySale() {
		expected = client.ExpectRequest(*request)
	}
	if err != nil {
		return err
	}
	isUnchecked := f.secretPath != "" && expected == client.ExpectAnySale()
	if f.salePath != "" || open.isStored {
		if expected, err = resumeSale(command, cmp.Or(f.salePath, open.path), expected); err != nil {
			return err
		}
	}
	start := time.Now()
	var result client.Result
	if f.keyPath != "" {
		result, err = session.CancelWithKey(session.ctx, signed, key, expected)
	} else {
		result, err = session.CancelWithSecret(session.ctx, signed, secret, expected)
	}
	switch {
	case errors.Is(err, client.ErrSaleNotBegun):
		return cli.ExitError{Code: cli.ExitVerificationFailed, Err: fmt.Errorf("%w; pass the --sale-file of this sale", err)}
	case err == nil && isUnchecked:
		return cli.ExitError{Code: cli.ExitVerificationFailed, Err: fmt.Errorf(
			"a payment of %s is final, but %s does not name the sale; pass --request to check it", describePayment(&signed.Payment), f.secretPath)}
	}
	return open.reportOutcome(command, signed, result, err, start)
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
		id, err := parsePaymentID(argument)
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
