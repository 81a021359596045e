package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/internal/cli"
	"voltra.dev/voltra/payment"
)

const exitCodeHelp = "\n\nExit codes: 0 paid, 3 this payment is refused for ever, 4 outcome unknown, 5 verification failed.\n" +
	"After 4 or 5 the payment can still be final: repeat it, and do not sign another."

const repeatHelp = "\nExit code 5 with \"does not pay this sale\" means that the payment is that of an earlier sale: ask for a new one."

const saleMismatchHelp = "\nExit code 5 with \"does not match the sale\" means that nothing was sent: reject the payment."

func newPaymentCommand() *cobra.Command {
	command := &cobra.Command{Use: "payment", Short: "Request, wait for, send, submit, cancel, refund and look up payments"}
	command.AddCommand(newPaymentRequestCommand(), newPaymentWaitCommand(), newPaymentSendCommand(), newPaymentSignCommand(), newPaymentSubmitCommand(), newPaymentSubmitBatchCommand(), newPaymentCancelCommand(), newPaymentRefundCommand(), newPaymentLookupCommand())
	return command
}

// computeExpiry converts the flag --expires-in to Unix seconds, rounding up.
func computeExpiry(lifetime time.Duration) (uint64, error) {
	if lifetime < time.Second {
		return 0, cli.NewUsageError("--expires-in is %v, expected at least 1s", lifetime)
	}
	return uint64(time.Now().Add(lifetime).Unix()) + 1, nil
}

func newPaymentSubmitCommand() *cobra.Command {
	var flags clientFlags
	var sale saleFlags
	var saleStart saleStartFlags
	command := &cobra.Command{
		Use:   "submit FILE",
		Short: "Submit a signed payment and verify its outcome",
		Long: "Submit the signed payment in FILE (- for stdin) and verify its outcome. Repeating the command\n" +
			"debits the payer once. With --request or --payee, the payment must also match that sale.\n" +
			"With --new-sale, a repetition after an unknown outcome resumes the same sale.\n" +
			"A rival or a gateway's decline is reported on stderr at once; an unfunded payment is then refused." + exitCodeHelp + saleMismatchHelp + repeatHelp,
		Example: "  voltra payment submit payment.json --genesis genesis.json --gateway URL --gateway URL --request URI",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			expected, err := sale.parseSale()
			if err != nil {
				return err
			}
			return flags.runPaymentSession(command, arguments[0], func(session clientSession, signed payment.Signed) error {
				open, beginSale := flags.locateOpenSale(session, signed.ComputeID(session.network.GetID()), &signed.Payment), saleStart.beginSale
				if saleStart.isNew && saleStart.path == "" {
					beginSale = open.resumeOrBegin
				}
				if expected, err = beginSale(command, session, expected); err != nil {
					return err
				}
				start := time.Now()
				result, err := open.submitPayment(command, session, &signed, expected, saleStart.isNew)
				return open.reportOutcome(command, &signed, result, err, start)
			})
		},
	}
	flags.addFlags(command, 5*time.Second)
	saleStart.addFlags(command)
	sale.addFlags(command)
	return command
}

func newPaymentLookupCommand() *cobra.Command {
	var flags clientFlags
	var sale saleFlags
	command := &cobra.Command{
		Use:     "lookup PAYMENT_ID",
		Aliases: []string{"status", "get"},
		Short:   "Look up a payment by its ID",
		Long: "Look up a payment by its ID. A final payment is verified by its receipt, which exists a few seconds\n" +
			"after finality. An ID cannot verify a refusal, so that counts as unknown; 'payment submit' verifies it.\n" +
			"An ID does not show the payee or the amount. With --request or --payee, the payment must be\n" +
			"among those that 'payment wait' finds for that sale, which needs a reference, and is printed as there.\n\n" +
			"Exit codes: 0 final, 4 pending, refused or not found, 5 verification failed. Only with --trust-gateway, 3 refused.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			id, err := parsePaymentID(arguments[0])
			if err != nil {
				return cli.ExitError{Code: cli.ExitUsage, Err: err}
			}
			expected, err := sale.parseSale()
			if err != nil {
				return err
			}
			if request, err := sale.parseRequest(); err == nil && request.IsReusable { // The ID names one of its payments.
				request.IsReusable = false
				expected = client.ExpectRequest(request)
			} else if err == nil && request.Reference == (payment.Reference{}) {
				return cli.NewUsageError("a lookup can check only a sale with a reference; pass --reference, or check the signed payment with 'receipt fetch FILE --payee ADDRESS --amount AMOUNT'")
			}
			return flags.runSession(command, func(session clientSession) error {
				if expected != client.ExpectAnySale() {
					return lookUpInSale(command, &flags, session, id, expected)
				}
				start := time.Now()
				result, err := session.LookUp(session.ctx, id)
				return flags.locateOpenSale(session, id, nil).reportOutcome(command, nil, result, err, start)
			})
		},
	}
	flags.addFlags(command, receiptTimeout)
	sale.addFlags(command)
	return command
}

// lookUpInSale succeeds only if id is a verified final payment of the sale.
func lookUpInSale(command *cobra.Command, flags *clientFlags, session clientSession, id payment.ID, sale client.Sale) error {
	start := time.Now()
	received, err := findInSale(session, id, sale)
	if err != nil {
		return printOutcome(command, nil, client.Result{}, err, start)
	}
	received.IsRepeat, received.PaidAt = false, time.Time{} // Every payment precedes its lookup.
	(&waitPrinter{command: command, flags: flags, startTime: start}).printReceived(session, received)
	return nil
}

// findInSale returns an *OutcomeUnknownError unless id is a verified final payment of the sale.
func findInSale(session clientSession, id payment.ID, sale client.Sale) (found client.ReceivedPayment, err error) {
	ctx, cancel := context.WithCancel(session.ctx)
	defer cancel()
	err = session.WatchPayments(ctx, sale, func(received client.ReceivedPayment) {
		if received.PaymentID == id {
			found = received
			cancel()
		}
	})
	if found.Payment.Amount != 0 {
		return found, nil
	} else if err == nil {
		err = fmt.Errorf("the sale has only other payments than %s", id)
	}
	return found, &client.OutcomeUnknownError{PaymentID: id, Cause: err}
}
