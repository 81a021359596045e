package main

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/internal/cli"
	"voltra.dev/voltra/payment"
)

// expiryMargin is how long after its expiry a payment can still become final in a healthy network.
const expiryMargin = 10 * time.Second

// receivedReport is one payment in the result of 'payment wait'.
type receivedReport struct {
	client.Result
	IsVerified    bool            `json:"verified"`
	LatencyMillis int64           `json:"latency_ms"`
	Payer         payment.Address `json:"payer"`
	Sequence      uint64          `json:"sequence,string"`
	Amount        uint64          `json:"amount,string"`
}

func newPaymentWaitCommand() *cobra.Command {
	var flags clientFlags
	var shouldFollow bool
	command := &cobra.Command{
		Use:   "wait REQUEST",
		Short: "Wait for the payments of a request, whoever submits them",
		Long: "Wait until a payment with the payee, amount and reference of the request URI is final, verify it, and print\n" +
			"all that are final by then. More than one means that the request was paid repeatedly. The wait can start late:\n" +
			"a validator finds about the last 4 million payments, as far as its checkpoint log reaches.\n\n" +
			"Exit codes: 0 paid, 4 no payment was verified in time, which does not prove that there is none.",
		Example: "  voltra payment wait \"$(voltra payment request --payee $(voltra key show shop.key) --amount 3.50 --png request.png)\"",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			request, err := payment.ParseRequest(arguments[0])
			if err != nil {
				return cli.ExitError{Code: cli.ExitUsage, Err: err}
			}
			if request.Reference == (payment.Reference{}) {
				return cli.NewUsageError("the reference of the request is all zeros, which identifies no sale")
			}
			if !command.Flags().Changed("timeout") {
				flags.timeout = min(max(time.Until(time.Unix(int64(request.ExpiresAt), 0)), 0), 365*24*time.Hour) + expiryMargin
			}
			return flags.runSession(command, func(session clientSession) error {
				err := waitForRequest(command, session, request, shouldFollow)
				if errors.Is(err, client.ErrNoPayment) {
					return cli.ExitError{Code: cli.ExitUnknown, Err: err}
				}
				return err
			})
		},
	}
	flags.addFlags(command, 0)
	command.Flags().Lookup("timeout").Usage += fmt.Sprintf(" (default: until %v after the request expires)", expiryMargin)
	command.Flags().BoolVar(&shouldFollow, "follow", false, "print each payment as it becomes final, until the timeout")
	return command
}

func waitForRequest(command *cobra.Command, session clientSession, request payment.Request, shouldFollow bool) error {
	start, sale := time.Now(), client.ExpectRequest(request)
	if shouldFollow {
		return session.WatchPayments(session.ctx, sale, func(received client.ReceivedPayment) { printReceived(command, start, received) })
	}
	received, err := session.WaitForPayments(session.ctx, sale)
	if err == nil {
		printReceived(command, start, received...)
	}
	return err
}

func printReceived(command *cobra.Command, start time.Time, payments ...client.ReceivedPayment) {
	var reports []receivedReport
	var texts []string
	for _, received := range payments {
		fields := &received.Payment
		outcome, _ := newOutcomeReport(&payment.Signed{Payment: *fields}, received.Result, nil, start)
		reports = append(reports, receivedReport{received.Result, outcome.IsVerified, outcome.LatencyMillis, fields.Payer, fields.Sequence, fields.Amount})
		texts = append(texts, fmt.Sprintf("%s\n  payer       %s", outcome.formatText(), fields.Payer))
	}
	if len(payments) > 1 {
		texts = append(texts, fmt.Sprintf("the request was paid %d times", len(payments)))
	}
	result := struct {
		Payments []receivedReport `json:"payments"`
	}{reports}
	printResult(command, result, strings.Join(texts, "\n"))
}
