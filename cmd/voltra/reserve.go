package main

import (
	"cmp"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/internal/cli"
	"voltra.dev/voltra/payment"
)

func newReserveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "reserve",
		Short: "Set money aside for one operator, and pay it without a connection",
		Long: "A rider runs open, sign and release. The operator runs endorse, verify and capture.\n" +
			"sign and verify need no connection. A voucher is not final; only its capture is.",
	}
	command.AddCommand(newReserveOpenCommand(), newReserveEndorseCommand(), newReserveSignCommand(), newReserveVerifyCommand(), newReserveCaptureCommand(), newReserveReleaseCommand(),
		newReserveConfirmMoveCommand())
	return command
}

func requireFlags(command *cobra.Command, names ...string) *cobra.Command {
	for _, name := range names {
		_ = command.MarkFlagRequired(name) // Each flag exists.
	}
	return command
}

// parseDeadline accepts a time or a duration from now.
func parseDeadline(text string) (time.Time, error) {
	if duration, err := time.ParseDuration(text); err == nil {
		return time.Now().Add(duration), nil
	}
	seconds, err := payment.ParseTime(text)
	if err != nil {
		return time.Time{}, cli.NewUsageError("--deadline %w, or a duration such as 720h", err)
	}
	return time.Unix(int64(seconds), 0), nil
}

func parseAmountFlag(name, text string) (uint64, error) {
	amount, err := payment.ParseAmount(text)
	if err != nil {
		return 0, cli.NewUsageError("--%s: %w", name, err)
	}
	return amount, nil
}

func newReserveOpenCommand() *cobra.Command {
	var flags walletFlags
	var operator addressFlag
	var reservePath, amountText, deadlineText string
	command := &cobra.Command{
		Use:   "open --key FILE --reserve FILE --operator ADDRESS --amount AMOUNT",
		Short: "Set an amount aside for an operator until a deadline; also tops up and extends",
		Long: "Pay into the reserve until --amount is available, and lock it until --deadline. The same command tops it up,\n" +
			"extends it, and continues after exit code 4. Each time, the operator then runs 'voltra reserve endorse'.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			amount, err := parseAmountFlag("amount", amountText)
			if err != nil {
				return err
			}
			deadline, err := parseDeadline(deadlineText)
			if err != nil {
				return err
			}
			return flags.runWallet(command, func(session clientSession, wallet *client.Wallet) error {
				key, err := client.LoadKey(flags.keyPath)
				if err != nil {
					return err
				}
				status, err := client.ReserveFile{Path: reservePath, Key: key}.Open(session.ctx, wallet, operator.Address, amount, deadline)
				if err != nil {
					return addExitCode(err)
				}
				endorseFlags := "--owner " + status.Owner.String()
				if status.VoucherKey != status.Owner {
					endorseFlags += " --voucher-key " + status.VoucherKey.String()
				}
				return cli.Print(command, status, fmt.Sprintf("reserve    %s\navailable  %s\ndeadline   %s\nthe operator now runs: voltra reserve endorse %s",
					status.Address, payment.FormatAmount(status.Available), status.Deadline.Format(time.RFC3339), endorseFlags))
			})
		},
	}
	flags.addCertifiedFlags(command, "key file of the owner")
	command.Flags().StringVar(&reservePath, "reserve", "", "file that records the reserve and its vouchers; never copy or restore it")
	command.Flags().Var(&operator, "operator", "address that can capture from the reserve")
	command.Flags().StringVar(&amountText, "amount", "", "amount to have available, such as 20.00")
	command.Flags().StringVar(&deadlineText, "deadline", "720h", "RFC 3339 time, or duration from now, before which the reserve cannot be released")
	return requireFlags(command, "key", "reserve", "operator", "amount")
}

func newReserveEndorseCommand() *cobra.Command {
	var flags clientFlags
	var keyPath string
	var owner, operator, voucherKey addressFlag
	command := &cobra.Command{
		Use:   "endorse --key FILE --owner ADDRESS",
		Short: "Verify that a reserve is funded and locked, and print the endorsement that its vouchers carry",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			key, err := client.LoadKey(keyPath)
			if err != nil {
				return err
			}
			reserve := payment.Reserve{Owner: owner.Address, Operator: cmp.Or(operator.Address, key.GetAddress()), VoucherKey: cmp.Or(voucherKey.Address, owner.Address)}
			return flags.runSession(command, func(session clientSession) error {
				endorsement, err := session.EndorseReserve(session.ctx, key, reserve)
				if err != nil {
					return addExitCode(fmt.Errorf("reserve %s: %w", reserve.ComputeAddress(), err))
				}
				text, _ := endorsement.MarshalText() // No field of it can fail to encode.
				return cli.Print(command, map[string]any{
					"endorsement": endorsement, "reserve": reserve.ComputeAddress(), "amount": fmt.Sprint(endorsement.Amount), "deadline": payment.FormatTime(endorsement.Deadline),
				}, string(text))
			})
		},
	}
	flags.addFlags(command, certifiedTimeout)
	command.Flags().StringVar(&keyPath, "key", "", "key file of the operator, or of an endorsement key that its readers trust")
	command.Flags().Var(&owner, "owner", "address of the reserve's owner")
	command.Flags().Var(&operator, "operator", "address of the operator (default: that of --key)")
	command.Flags().Var(&voucherKey, "voucher-key", "voucher key that 'reserve open' has printed (default: --owner)")
	return requireFlags(command, "key", "owner")
}

func newReserveSignCommand() *cobra.Command {
	var keyPath, reservePath, endorsementText string
	command := &cobra.Command{
		Use:   "sign REQUEST_URI --key FILE --reserve FILE",
		Short: "Sign a voucher for a reader's request, without a connection",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			request, err := payment.ParseRequest(arguments[0])
			if err != nil {
				return cli.ExitError{Code: cli.ExitUsage, Err: err}
			}
			file := client.ReserveFile{Path: reservePath}
			if file.Key, err = client.LoadKey(keyPath); err != nil {
				return err
			}
			if endorsementText != "" {
				var endorsement payment.Endorsement
				if err := endorsement.UnmarshalText([]byte(endorsementText)); err != nil {
					return cli.NewUsageError("--endorsement: %w", err)
				}
				if err := file.AddEndorsement(endorsement); err != nil {
					return err
				}
			}
			voucher, status, err := file.SignVoucher(request)
			if err != nil {
				return addExitCode(err)
			}
			text, _ := voucher.MarshalText() // No field of it can fail to encode.
			return cli.Print(command, map[string]any{"voucher": voucher, "status": "signed", "available": fmt.Sprint(status.Available)}, string(text))
		},
	}
	command.Flags().StringVar(&keyPath, "key", "", "key file of the owner")
	command.Flags().StringVar(&reservePath, "reserve", "", "file from 'reserve open'")
	command.Flags().StringVar(&endorsementText, "endorsement", "", "output of 'reserve endorse'; the reserve file keeps it for later vouchers")
	return requireFlags(command, "key", "reserve")
}

func newReserveConfirmMoveCommand() *cobra.Command {
	var file client.ReserveFile
	command := &cobra.Command{
		Use:   "confirm-move --reserve FILE",
		Short: "Let a reserve file sign again after a move to another file system or device",
		Long: "State that --reserve has the latest content, and that no other copy will sign. It needs no connection.\n" +
			"Never run it for a backup: that would sign a voucher number twice, and the operator would deny the owner.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := file.ConfirmMove(); err != nil {
				return err
			}
			status, err := file.GetStatus()
			if err != nil {
				return err
			}
			return cli.Print(command, status, fmt.Sprintf("reserve    %s\navailable  %s\ndeadline   %s", status.Address, payment.FormatAmount(status.Available), status.Deadline.Format(time.RFC3339)))
		},
	}
	command.Flags().StringVar(&file.Path, "reserve", "", "file from 'reserve open', at its new path")
	return requireFlags(command, "reserve")
}

func newReserveReleaseCommand() *cobra.Command {
	var flags clientFlags
	var keyPath, reservePath string
	var operator, voucherKey addressFlag
	command := &cobra.Command{
		Use:   "release --key FILE (--reserve FILE | --operator ADDRESS)",
		Short: "Pay the rest of a reserve back to its owner, after the deadline",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			key, err := client.LoadKey(keyPath)
			if err != nil {
				return err
			}
			status := client.ReserveStatus{Reserve: payment.Reserve{Owner: key.GetAddress(), Operator: operator.Address, VoucherKey: cmp.Or(voucherKey.Address, key.GetPublicKey())}}
			if reservePath != "" {
				if status, err = (client.ReserveFile{Path: reservePath}).GetStatus(); err != nil {
					return err
				} else if status.Owner != key.GetAddress() {
					return fmt.Errorf("the owner of %s is %s, and --key is that of %s", reservePath, status.Owner, key.GetAddress())
				}
			}
			return flags.runSession(command, func(session clientSession) error {
				start := time.Now()
				signed, result, err := session.ReleaseReserve(session.ctx, key, status.Reserve)
				if signed.Amount == 0 {
					return addExitCode(err)
				}
				return printOutcome(command, &signed, result, err, start)
			})
		},
	}
	flags.addFlags(command, certifiedTimeout)
	command.Flags().StringVar(&keyPath, "key", "", "key file of the owner")
	command.Flags().StringVar(&reservePath, "reserve", "", "file from 'reserve open'")
	command.Flags().Var(&operator, "operator", "address of the operator, if the reserve file is lost")
	command.Flags().Var(&voucherKey, "voucher-key", "with --operator: the public key that has opened the reserve, if it was replaced since; an account's first one is its address")
	command.MarkFlagsOneRequired("reserve", "operator")
	command.MarkFlagsMutuallyExclusive("reserve", "operator")
	return requireFlags(command, "key")
}
