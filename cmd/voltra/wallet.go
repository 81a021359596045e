package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/internal/cli"
	"voltra.dev/voltra/internal/walletlog"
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
	confirmRefunded                         func(payment.Refund) (uint64, bool)
	requiresFile                            bool // a new file would report success for payments that it does not hold
}

// addFlags is for a command that signs payments, and so cancels the abandoned ones by default.
func (f *walletFlags) addFlags(command *cobra.Command) {
	f.addFileFlags(command)
	command.Flags().BoolVar(&f.keepSigned, "keep-signed", false, "do not cancel earlier payments from 'payment sign' that no shop has submitted yet")
}

func (f *walletFlags) addFileFlags(command *cobra.Command) {
	f.clientFlags.addFlags(command, client.DefaultTimeout)
	command.Flags().StringVar(&f.keyPath, "key", "", "key file of the payer")
	command.Flags().StringVar(&f.walletPath, "wallet", "", "file that records the signed payments (default: beside the key, one per network; for a replacement key, that of the earlier key there)")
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
		path, err := f.resolveWalletPath(session.network.GetID(), key)
		if err != nil {
			return err
		}
		if _, err := os.Stat(path); err != nil && f.requiresFile {
			return fmt.Errorf("%w: %w", errWalletFile, err)
		}
		wallet, err := client.OpenWallet(client.WalletConfig{
			Client: session.Client, Key: key, KeepSigned: f.keepSigned, ConfirmRefunded: f.confirmRefunded,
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

// resolveWalletPath lets a replacement key that has no file of its own continue the file of its account in the same directory.
func (f *walletFlags) resolveWalletPath(network payment.NetworkID, key *payment.Key) (string, error) {
	if f.walletPath != "" {
		return f.walletPath, nil
	}
	keyPath, err := filepath.EvalSymlinks(f.keyPath) // Two links to one key must share one wallet file.
	if err != nil {
		return "", err
	}
	suffix := fmt.Sprintf(".%.8s.wallet", network)
	if _, err := os.Lstat(keyPath + suffix); !errors.Is(err, os.ErrNotExist) || key.GetPublicKey() == key.GetAddress() {
		return keyPath + suffix, nil
	}
	paths, err := walletlog.FindFiles(filepath.Dir(keyPath), suffix, network, key.GetAddress())
	if len(paths) > 1 {
		return "", cli.NewUsageError("earlier keys of the account have the wallet files %s; pass the latest one as --wallet", strings.Join(paths, ", "))
	}
	return append(paths, keyPath+suffix)[0], err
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
	flags.addFileFlags(command)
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
	id, err := parsePaymentID(command.Flags().Arg(0))
	if err != nil {
		return cli.ExitError{Code: cli.ExitUsage, Err: err}
	}
	if err := wallet.Discard(session.ctx, id); err != nil {
		return err
	}
	return cli.Print(command, map[string]any{"payment_id": id}, "discarded "+id.String())
}
