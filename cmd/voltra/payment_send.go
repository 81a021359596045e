package main

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/internal/cli"
	"voltra.dev/voltra/payment"
)

// payerFlags are the flags of the commands that sign a payment.
type payerFlags struct {
	walletFlags
	sale           saleFlags
	lifetime       time.Duration
	outputPath     string
	previousOutput payment.Signed
}

func (f *payerFlags) addFlags(command *cobra.Command) {
	f.walletFlags.addFlags(command)
	f.sale.addFlags(command)
	f.addConfirmationFlag(command)
	command.Flags().DurationVar(&f.lifetime, "expires-in", client.DefaultLifetime, "time until the payment expires, unless a request URI sets it")
	command.Flags().StringVarP(&f.outputPath, "output", "o", "", "write the signed payment to this new file")
}

func (f *payerFlags) runPayer(command *cobra.Command, arguments []string, run func(clientSession, *client.Wallet, payment.Request) error) error {
	if len(arguments) > 0 && f.sale.uri != "" {
		return cli.NewUsageError("the request URI is given both as an argument and as --request")
	} else if len(arguments) > 0 {
		f.sale.uri = arguments[0]
	}
	request, err := f.parseChosenRequest()
	if err == nil && (f.sale.uri == "" || request.IsReusable) {
		request.ExpiresAt, err = computeExpiry(f.lifetime)
	}
	request.ExpiresAt = max(request.ExpiresAt, 1) // For the wallet, 0 is not in the past but selects a default.
	if err != nil {
		return err
	}
	if err := checkOutputPath(f.outputPath); err != nil && (command.Name() != "send" || !f.loadPreviousOutput(request)) {
		return err
	}
	return f.runWallet(command, func(session clientSession, wallet *client.Wallet) error {
		// The wallet can replace a settled or expired payment, and an existing output file could not hold the replacement.
		if previous := f.previousOutput; !slices.Contains(wallet.ListPending(), previous) || previous.ExpiresAt <= uint64(time.Now().Unix()) {
			if err := checkOutputPath(f.outputPath); err != nil {
				return err
			}
		}
		return adviseConfirmation(run(session, wallet, request))
	})
}

// parseChosenRequest takes the amount of a request URI with min_amount from --amount, if that is set.
func (f *payerFlags) parseChosenRequest() (payment.Request, error) {
	request, err := payment.ParseRequest(f.sale.uri)
	if err != nil || request.MinAmount == 0 || f.sale.payee+f.sale.reference != "" {
		return f.sale.parseRequest()
	}
	if f.sale.amount != "" {
		request.Amount, err = payment.ParseAmount(f.sale.amount)
	}
	if err = cmp.Or(err, request.CheckAmount()); err != nil {
		return request, cli.NewUsageError("--amount: %w", err)
	}
	return request, nil
}

// adviseConfirmation names the flag that prevents a decline.
func adviseConfirmation(err error) error {
	switch declined, isDeclined := errors.AsType[*client.DeclinedError](err); {
	case isDeclined && declined.Code == client.CodeConfirmationRequired:
		return addExitCode(fmt.Errorf("%w; if the request is unpaid, repeat the command with --confirm-unpaid", declined))
	case isDeclined && declined.Code == client.CodeSubmissionUnconfirmed:
		return addExitCode(fmt.Errorf("%w; if their shops have accepted those in 'voltra wallet list', repeat the command with --confirm-submitted", declined))
	}
	return err
}

// loadPreviousOutput reports whether the output file holds a payment of request, as when a command is repeated after exit code 4.
func (f *payerFlags) loadPreviousOutput(request payment.Request) bool {
	previous := &f.previousOutput
	return readJSONFile(strings.NewReader(""), f.outputPath, previous) == nil && request.Reference != payment.Reference{} && !request.IsReusable &&
		client.ExpectSale(previous.Payee, previous.Amount, previous.Reference) == client.ExpectSale(request.Payee, request.Amount, request.Reference)
}

func newPaymentSendCommand() *cobra.Command {
	var flags payerFlags
	var list paymentListFlags
	command := &cobra.Command{
		Use:   "send [REQUEST_URI] --key FILE",
		Short: "Sign, record and submit a payment, and verify its outcome",
		Long: "Sign, record and submit a payment, and verify its outcome. A request URI, or a payment with\n" +
			"--reference, is paid once by this wallet file, which remembers it for 31 days after its expiry.\n" +
			"A request with last_epoch is also paid once by all devices with the same key. Without last_epoch,\n" +
			"a file that lacks payments of its account signs only with --confirm-unpaid.\n" +
			"A request that is paid already is printed as a repeat, with the time of its payment. A reusable one is paid\n" +
			"each time. If a request has min_amount, --amount chooses the amount.\n\n" + paymentListHelp +
			"Earlier payments from 'payment sign' that no shop has submitted are cancelled first." + exitCodeHelp +
			"\nExit code 3 with the status declined means that nothing was signed: fix the named cause and repeat.",
		Example: "  voltra payment send --devnet DIR --key customer.key --payee ADDRESS --amount 3.50\n" +
			"  voltra payment send --devnet DIR --key customer.key 'voltra:vlt1...?amount=3.50&...'",
		Args: cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if list != (paymentListFlags{}) {
				return list.sendPayments(command, arguments, &flags)
			}
			return flags.runPayer(command, arguments, func(session clientSession, wallet *client.Wallet, request payment.Request) error {
				if err := checkRepeatedPayment(session.network, wallet, request); err != nil {
					return err
				}
				start := time.Now()
				signed, result, err := wallet.Send(session.ctx, request)
				if signed.Amount == 0 { // No payment was signed.
					return printOutcome(command, nil, result, err, start)
				}
				if flags.outputPath != "" && signed != flags.previousOutput {
					if err := writeJSONFile(flags.outputPath, signed); err != nil {
						command.PrintErrln(err) // The exit code states the outcome of the payment.
					}
				}
				if _, isUnknown := errors.AsType[*client.OutcomeUnknownError](err); isUnknown {
					err = fmt.Errorf("%w; run 'voltra wallet resume' to learn the outcome", err)
				}
				return printOutcome(command, &signed, result, err, start)
			})
		},
	}
	flags.addFlags(command)
	list.addFlags(command)
	return command
}

// checkRepeatedPayment keeps a user who repeats a command after an unknown outcome from paying twice.
// The wallet itself recognizes only requests that have a reference and are not reusable.
func checkRepeatedPayment(network *client.Network, wallet *client.Wallet, request payment.Request) error {
	for _, pending := range wallet.ListSent() {
		if (request.IsReusable || request.Reference == payment.Reference{}) && pending.Reference == request.Reference && pending.Payee == request.Payee && pending.Amount == request.Amount {
			return cli.ExitError{Code: cli.ExitUnknown, Err: fmt.Errorf(
				"no payment was signed, because the identical payment %s has an unknown outcome; run 'voltra wallet resume' or 'voltra wallet cancel' first, and then this command if you mean a further payment", pending.ComputeID(network.GetID()))}
		}
	}
	return nil
}

func newPaymentSignCommand() *cobra.Command {
	var flags payerFlags
	command := &cobra.Command{
		Use:   "sign [REQUEST_URI] --key FILE",
		Short: "Sign and record a payment, and print it for the shop to submit",
		Long: "Sign and record a payment, and print it for the shop to submit. Earlier payments that no shop has\n" +
			"submitted are cancelled, unless --keep-signed is set. Without a connection, the payment of a request\n" +
			"with last_epoch cancels them when it becomes final, and any other one needs --confirm-submitted.",
		Args: cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return flags.runPayer(command, arguments, func(session clientSession, wallet *client.Wallet, request payment.Request) error {
				signed, err := wallet.Sign(session.ctx, request)
				if err != nil {
					return addExitCode(err)
				}
				isAwaited := func(earlier payment.Signed) bool {
					return earlier.Sequence < signed.Sequence && (!earlier.IsRanged() || !signed.IsRanged())
				}
				if paid, isPaid, _ := wallet.FindPaid(request); isPaid { // Sign has just read the same record.
					command.PrintErrln("repeat: " + describeRepeat(&paid.Result))
				} else if slices.ContainsFunc(wallet.ListPending(), isAwaited) {
					command.PrintErrln("this payment becomes final only after the earlier ones in 'voltra wallet list'; 'voltra wallet cancel' cancels them")
				}
				return writeDocument(command, flags.outputPath, signed, &signed.Payment)
			})
		},
	}
	flags.addFlags(command)
	command.Flags().BoolVar(&flags.isConfirmedSubmitted, "confirm-submitted", false, "state that their shops have accepted the earlier payments from 'payment sign'; needed after the decline "+client.CodeSubmissionUnconfirmed)
	return command
}
