package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/internal/cli"
	"voltra.dev/voltra/payment"
)

// idleTimeout limits the wait for the outcomes of earlier payments, after a command has printed its result.
const idleTimeout = 2 * time.Second

var errWalletFile = errors.New("wallet file")

// walletFlags selects a key and its wallet file.
type walletFlags struct {
	clientFlags
	keyPath, walletPath                     string
	keepSigned                              bool
	isConfirmedUnpaid, isConfirmedSubmitted bool
	requiresFile                            bool // a new file would report success for payments that it does not hold
}

func (f *walletFlags) addFlags(command *cobra.Command) {
	f.clientFlags.addFlags(command, client.DefaultTimeout)
	command.Flags().StringVar(&f.keyPath, "key", "", "key file of the payer")
	command.Flags().StringVar(&f.walletPath, "wallet", "", "file that records the signed payments (default: beside the key, one per network)")
}

func (f *walletFlags) addConfirmationFlag(command *cobra.Command) {
	command.Flags().BoolVar(&f.isConfirmedUnpaid, "confirm-unpaid", false, "state that no other device or wallet file has paid this request; needed after the decline "+client.CodeConfirmationRequired)
}

func (f *walletFlags) runWallet(command *cobra.Command, run func(clientSession, *client.Wallet) error) error {
	if f.keyPath == "" {
		return cli.NewUsageError("--key is required")
	}
	return f.runSession(command, func(session clientSession) error {
		key, err := client.LoadKey(f.keyPath)
		if err != nil {
			return err
		}
		// Two links to one key must share one wallet file.
		keyPath, err := filepath.EvalSymlinks(f.keyPath)
		if err != nil {
			return err
		}
		path := cmp.Or(f.walletPath, fmt.Sprintf("%s.%.8s.wallet", keyPath, session.network.GetID()))
		if _, err := os.Stat(path); err != nil && f.requiresFile {
			return fmt.Errorf("%w: %w", errWalletFile, err)
		}
		wallet, err := client.OpenWallet(client.WalletConfig{
			Client: session.Client, Key: key, KeepSigned: f.keepSigned,
			Path: path, ConfirmUnpaid: func(payment.Request) bool { return f.isConfirmedUnpaid },
			ConfirmSubmitted: func([]payment.Signed) bool { return f.isConfirmedSubmitted },
			OnSettle: func(settlement client.Settlement) {
				command.PrintErrf("earlier payment %s (%s) is %s\n", settlement.Result.PaymentID, describePayment(&settlement.Payment.Payment), settlement.Result.Status)
			},
		})
		if err != nil {
			return err
		}
		defer func() {
			ctx, cancel := context.WithTimeout(session.ctx, idleTimeout)
			defer cancel()
			wallet.WaitUntilIdle(ctx)
			// The exit code states the outcome of the payment, which a failure here does not change.
			if err := wallet.Close(); err != nil {
				command.PrintErrln(err)
			}
		}()
		return run(session, wallet)
	})
}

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
	command.Flags().BoolVar(&f.keepSigned, "keep-signed", false, "do not cancel earlier payments from 'payment sign' that no shop has submitted yet")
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

func newWalletCommand() *cobra.Command {
	command := &cobra.Command{Use: "wallet", Short: "Manage the payments of a key whose outcome is unknown"}
	command.AddCommand(
		newWalletListCommand(),
		newWalletSubcommand("resume", "Submit them again, or finish their cancellation, and verify their outcomes; exits with the highest exit code of these", cobra.NoArgs, resumePayments),
		newWalletCancelCommand(),
		newWalletSubcommand("discard PAYMENT_ID", "Stop resubmitting one that cannot apply any more and whose outcome no gateway knows", cobra.ExactArgs(1), discardPayment),
	)
	return command
}

func newWalletSubcommand(use, short string, checkArguments cobra.PositionalArgs, run func(*cobra.Command, clientSession, *client.Wallet) error) *cobra.Command {
	flags := walletFlags{requiresFile: true}
	command := &cobra.Command{
		Use: use + " --key FILE", Short: short, Args: checkArguments,
		RunE: func(command *cobra.Command, _ []string) error {
			return flags.runWallet(command, func(session clientSession, wallet *client.Wallet) error { return run(command, session, wallet) })
		},
	}
	flags.addFlags(command)
	return command
}

// newWalletListCommand creates no wallet file, because the other commands would then accept a mistyped path.
func newWalletListCommand() *cobra.Command {
	command := newWalletSubcommand("list", "List the payments whose outcome is unknown", cobra.NoArgs, listPendingPayments)
	listPayments := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		err := listPayments(command, arguments)
		if !errors.Is(err, errWalletFile) || !errors.Is(err, os.ErrNotExist) {
			return err
		}
		command.PrintErrln(err)
		return cli.Print(command, []any{}, "no pending payments")
	}
	return command
}

func listPendingPayments(command *cobra.Command, session clientSession, wallet *client.Wallet) error {
	rows, lines := []map[string]any{}, []string{}
	for _, signed := range wallet.ListPending() {
		id := signed.ComputeID(session.network.GetID())
		rows = append(rows, map[string]any{"payment_id": id, "payment": signed})
		limit := fmt.Sprintf("sequence %d", signed.Sequence)
		if signed.IsRanged() {
			limit = fmt.Sprintf("last epoch %d", signed.LastEpoch)
		}
		lines = append(lines, fmt.Sprintf("%s  %s  %s", id, limit, describePayment(&signed.Payment)))
	}
	return cli.Print(command, rows, cmp.Or(strings.Join(lines, "\n"), "no pending payments"))
}

func resumePayments(command *cobra.Command, session clientSession, wallet *client.Wallet) error {
	start := time.Now()
	settlements, err := wallet.Resume(session.ctx)
	if err != nil {
		return err
	}
	return printSettlements(command, settlements, start)
}

// printSettlements returns the error with the highest exit code.
func printSettlements(command *cobra.Command, settlements []client.Settlement, start time.Time) error {
	reports, lines, worst := []outcomeReport{}, []string{}, cli.ExitError{}
	for _, settlement := range settlements {
		report, _ := newOutcomeReport(&settlement.Payment, settlement.Result, settlement.Err, start)
		reports, lines = append(reports, report), append(lines, report.formatText())
		if coded, isCoded := errors.AsType[cli.ExitError](addExitCode(settlement.Err)); isCoded && coded.Code > worst.Code {
			worst = coded
		}
	}
	printResult(command, reports, cmp.Or(strings.Join(lines, "\n"), "no pending payments"))
	if worst.Code != cli.ExitSuccess {
		return worst
	}
	return nil
}

func discardPayment(command *cobra.Command, session clientSession, wallet *client.Wallet) error {
	id, err := payment.ParseID(command.Flags().Arg(0))
	if err != nil {
		return cli.ExitError{Code: cli.ExitUsage, Err: err}
	}
	if err := wallet.Discard(session.ctx, id); err != nil {
		return err
	}
	return cli.Print(command, map[string]any{"payment_id": id}, "discarded "+id.String())
}
