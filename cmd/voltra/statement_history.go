package main

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/internal/cli"
	"voltra.dev/voltra/payment"
)

// historyOptions holds the flags that 'statement list' and 'statement follow' share.
type historyOptions struct {
	clientFlags
	accessFlags
}

func (o *historyOptions) runWithAccess(command *cobra.Command, argument string, run func(clientSession, client.ReadAccess) error) error {
	address, err := parseAddressArgument(argument)
	if err != nil {
		return err
	}
	return o.runSession(command, func(session clientSession) error {
		access, err := o.loadAccess(session.network, address)
		if err != nil {
			return err
		}
		return addExitCode(run(session, access))
	})
}

func formatHistoryRows(history *client.History) string {
	var text strings.Builder
	for index := range history.Payments {
		entry := &history.Payments[index]
		direction, counterparty := "from", entry.Payer
		if entry.Payer == history.Address {
			direction, counterparty = "to", entry.Payee
		}
		fmt.Fprintf(&text, "%s  %12s %-4s %s  reference %s  ID %s\n",
			entry.Time.Format(time.RFC3339), payment.FormatAmount(entry.Amount), direction, counterparty, entry.Reference, entry.PaymentID)
	}
	return text.String()
}

func newStatementListCommand() *cobra.Command {
	var options historyOptions
	var lastNumber uint64
	var count int
	command := &cobra.Command{
		Use:   "list ADDRESS --grant FILE",
		Short: "Print an account's newest payments, proven to be complete",
		Long:  "Print the newest payments of an account from a validator in archive mode, the newest first.\nThe list has whole checkpoints, so it can exceed --count. JSON has minor units.",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if count < 1 || count > client.MaxHistoryCount {
				return cli.NewUsageError("--count is %d, expected 1 to %d", count, client.MaxHistoryCount)
			}
			return options.runWithAccess(command, arguments[0], func(session clientSession, access client.ReadAccess) error {
				history, err := session.ListPayments(session.ctx, access, lastNumber, count)
				if err != nil {
					return err
				}
				text := formatHistoryRows(history) + fmt.Sprintf("Verified up to checkpoint %d of %s: balance %s",
					history.Closing.Checkpoint, history.Closing.Time.Format(time.RFC3339), payment.FormatAmount(history.Closing.Balance))
				if history.Opening.Checkpoint > 0 {
					text += fmt.Sprintf("\nEarlier payments need --to %d", history.Opening.Checkpoint)
				}
				return cli.Print(command, history, text)
			})
		},
	}
	options.addFlags(command, client.DefaultTimeout)
	options.addAccessFlags(command)
	command.Flags().Uint64Var(&lastNumber, "to", 0, "last checkpoint (default: the end of the archive)")
	command.Flags().IntVar(&count, "count", 20, "number of payments")
	return command
}

func newStatementFollowCommand() *cobra.Command {
	var options historyOptions
	var firstNumber uint64
	var rootText string
	command := &cobra.Command{
		Use:   "follow ADDRESS --grant FILE",
		Short: "Print an account's payments as they are certified, each once and proven to be complete",
		Long: `Print the payments of an account from the validators in archive mode, until an interrupt.
Each group of payments ends with the --from and the --snapshot-root that resume after it. With the root,
the command fails if a restore of the network has replaced the reported checkpoints. With --json, a group is
one object, whose closing has that root and the checkpoint before --from, and an idle account gets one every 10 s.
While no archive delivers, the cause goes to stderr once a minute.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			var root payment.Hash
			if command.Flags().Changed("snapshot-root") {
				if err := root.UnmarshalText([]byte(rootText)); err != nil {
					return cli.NewUsageError("--snapshot-root: %v", err)
				} else if firstNumber == 0 {
					return cli.NewUsageError("--snapshot-root needs the --from that was printed with it")
				}
			}
			warnings := rate.Sometimes{Interval: time.Minute}
			options.onFollowFailure = func(err error) {
				warnings.Do(func() { command.PrintErrf("warning: no archive delivers, trying again: %v\n", err) })
			}
			return options.runWithAccess(command, arguments[0], func(session clientSession, access client.ReadAccess) error {
				if firstNumber == 0 {
					latest, err := session.GetLatestCheckpoint(session.ctx)
					if err != nil {
						return err
					}
					firstNumber = latest.Number + 1
				}
				command.PrintErrf("following from checkpoint %d\n", firstNumber)
				err := session.ResumePayments(command.Context(), access, firstNumber-1, root, func(history *client.History) error {
					if len(history.Payments) == 0 && !cli.IsJSON(command) {
						return nil
					}
					return cli.Print(command, history, formatHistoryRows(history)+
						fmt.Sprintf("balance %s; resume with --from %d --snapshot-root %s",
							payment.FormatAmount(history.Closing.Balance), history.Closing.Checkpoint+1, history.Closing.SnapshotRoot))
				})
				if command.Context().Err() != nil {
					return nil
				}
				return err
			})
		},
	}
	options.addFlags(command, client.DefaultTimeout)
	options.addAccessFlags(command)
	command.Flags().Uint64Var(&firstNumber, "from", 0, "first checkpoint; 1 lists all payments (default: the next one)")
	command.Flags().StringVar(&rootText, "snapshot-root", "", "expected snapshot root of the checkpoint before --from")
	return command
}
