package main

import (
	"context"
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
	Sequence      *uint64         `json:"sequence,string,omitempty"` // nil for a ranged payment
	Amount        uint64          `json:"amount,string"`
}

func newPaymentWaitCommand() *cobra.Command {
	var flags clientFlags
	var start saleStartFlags
	var shouldFollow bool
	command := &cobra.Command{
		Use:   "wait REQUEST",
		Short: "Wait for the payments of a request, whoever submits them",
		Long: "Wait until a payment with the payee, amount and reference of the request URI is final, verify it, and print it.\n" +
			"Nothing proves that there is no second payment; --follow reports each one. A payment with the reference\n" +
			"and another amount is reported as unmatched unless min_amount allows it. The wait can start late:\n" +
			"a validator finds about the last 4 million payments, as far as its checkpoint log reaches.\n\n" +
			"For a request that is used repeatedly, such as a printed code, pass --new-sale or --sale-file.\n" +
			"An earlier payment is then reported as an unmatched repeat.\n\n" +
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
			if request.IsReusable && !command.Flags().Changed("timeout") {
				flags.timeout = defaultRequestLifetime
			} else if !command.Flags().Changed("timeout") {
				flags.timeout = min(max(time.Until(time.Unix(int64(request.ExpiresAt), 0)), 0), 365*24*time.Hour) + expiryMargin
			}
			printer := waitPrinter{command: command, flags: &flags, startTime: time.Now()}
			flags.onUnmatched = printer.printUnmatched
			return flags.runSession(command, func(session clientSession) error {
				sale, err := start.beginSale(command, session, client.ExpectRequest(request))
				if err != nil {
					return err
				}
				ctx, cancel := context.WithTimeout(command.Context(), flags.timeout)
				defer cancel()
				session.ctx = ctx
				err = printer.waitForSale(session, sale, shouldFollow)
				if errors.Is(err, client.ErrNoPayment) {
					return cli.ExitError{Code: cli.ExitUnknown, Err: err}
				}
				return addExitCode(err)
			})
		},
	}
	flags.addFlags(command, 0)
	start.addFlags(command)
	command.Flags().Lookup("timeout").Usage += fmt.Sprintf(" (default: until %v after the request expires, or %v if it is reusable)", expiryMargin, defaultRequestLifetime)
	command.Flags().BoolVar(&shouldFollow, "follow", false, "print each payment as it becomes final, until the timeout")
	return command
}

// waitPrinter prints the payments that one wait finds.
type waitPrinter struct {
	command   *cobra.Command
	flags     *clientFlags
	startTime time.Time
	unmatched []receivedReport
}

func (p *waitPrinter) waitForSale(session clientSession, sale client.Sale, shouldFollow bool) error {
	if shouldFollow {
		return session.WatchPayments(session.ctx, sale, func(received client.ReceivedPayment) {
			p.printPayments(received)
			p.flags.locateOpenSale(session, received.PaymentID, &received.Payment).markWatched(p.command)
		})
	}
	received, err := session.WaitForPayments(session.ctx, sale)
	if err == nil {
		p.printReceived(session, received...)
	}
	return err
}

func (p *waitPrinter) buildReport(received *client.ReceivedPayment) (report receivedReport, text string) {
	fields := &received.Payment
	outcome, _ := newOutcomeReport(&payment.Signed{Payment: *fields}, received.Result, nil, p.startTime)
	if report = (receivedReport{received.Result, outcome.IsVerified, outcome.LatencyMillis, fields.Payer, nil, fields.Amount}); !fields.IsRanged() {
		report.Sequence = &fields.Sequence
	}
	return report, fmt.Sprintf("%s\n  payer       %s", outcome.formatText(), fields.Payer)
}

// printUnmatched writes to stderr, so that stdout holds only the result.
func (p *waitPrinter) printUnmatched(received client.ReceivedPayment) {
	report, text := p.buildReport(&received)
	p.unmatched = append(p.unmatched, report)
	printRemark(p.command, map[string]receivedReport{"unmatched": report}, "unmatched, so it does not pay this sale: "+text)
}

// printReceived also ends the open sales of the payments.
func (p *waitPrinter) printReceived(session clientSession, payments ...client.ReceivedPayment) {
	p.printPayments(payments...)
	for _, received := range payments {
		p.flags.locateOpenSale(session, received.PaymentID, &received.Payment).removeFile(p.command)
	}
}

func (p *waitPrinter) printPayments(payments ...client.ReceivedPayment) {
	result := struct {
		Payments   []receivedReport `json:"payments"`
		Unmatched  []receivedReport `json:"unmatched,omitempty"`
		IsComplete bool             `json:"complete"` // Only a statement proves that a list is complete.
	}{Unmatched: p.unmatched}
	var texts []string
	for _, received := range payments {
		report, text := p.buildReport(&received)
		result.Payments, texts = append(result.Payments, report), append(texts, text)
	}
	if len(payments) > 1 {
		texts = append(texts, fmt.Sprintf("the request was paid %d times", len(payments)))
	}
	for _, other := range p.unmatched {
		if !other.IsRepeatVerified {
			texts = append(texts, fmt.Sprintf("%s was also paid with its reference, by %s", payment.FormatAmount(other.Amount), other.Payer))
		}
	}
	printResult(p.command, result, strings.Join(append(texts, "not proven complete: the request can have further payments"), "\n"))
}
