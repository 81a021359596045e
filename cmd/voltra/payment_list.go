package main

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/internal/amountcsv"
	"voltra.dev/voltra/internal/cli"
	"voltra.dev/voltra/internal/inputfile"
	"voltra.dev/voltra/payment"
)

const (
	maxPaymentListBytes = 256 << 20
	// listConcurrency payments in flight take about a second at the rate of one wallet.
	listConcurrency = 2048
	// maxPrintedFailureCount limits the text, and not the JSON.
	maxPrintedFailureCount = 20
)

const paymentListHelp = "With --csv, it checks a file with the columns payee, amount and reference, and then pays its rows concurrently.\n" +
	"A reference is 32 hex digits, a UUID, an integer or ASCII text. Repeating the command pays only the unpaid rows,\n" +
	"so a later list needs new references. Unless those are UUIDs or hex, it needs --confirm-new-list if it repeats a payee and an amount.\n" +
	"A row is unknown once no row has had an outcome for --timeout. The exit code is the highest of the rows.\n\n"

// paymentListFlags are the flags of 'payment send --csv'.
type paymentListFlags struct{ path, expectedTotal, confirmedDigest string }

func (f *paymentListFlags) addFlags(command *cobra.Command) {
	command.Flags().StringVar(&f.path, "csv", "", "file of payments (- for stdin), instead of a request")
	command.Flags().StringVar(&f.expectedTotal, "expected-total", "", "sum of the amounts in --csv; needed if the file has other columns or title rows")
	command.Flags().StringVar(&f.confirmedDigest, "confirm-new-list", "", "digest that the decline "+codeListUnconfirmed+" prints; states that the rows which resemble earlier payments are further ones")
	for _, name := range []string{"request", "payee", "amount", "reference", "output"} {
		command.MarkFlagsMutuallyExclusive("csv", name)
	}
}

func (f *paymentListFlags) readList(command *cobra.Command) (*amountcsv.PaymentList, error) {
	content, err := inputfile.ReadFileOrStdin(command.InOrStdin(), f.path, maxPaymentListBytes)
	if err != nil {
		return nil, err
	}
	list, err := amountcsv.ReadPayments(bytes.NewReader(content))
	switch {
	case err != nil:
	case f.expectedTotal != "":
		if total, parseError := payment.ParseAmount(f.expectedTotal); parseError != nil {
			return nil, cli.NewUsageError("--expected-total: %w", parseError)
		} else if total != list.Total {
			err = fmt.Errorf("the total is %s, expected %s", payment.FormatAmount(list.Total), payment.FormatAmount(total))
		}
	case list.Ambiguity != "":
		err = fmt.Errorf("%s; pass the sum of the amounts from your records as --expected-total", list.Ambiguity)
	}
	if err != nil {
		return nil, fmt.Errorf("no payment was signed: %s: %w", f.path, err)
	}
	return list, nil
}

// rowReport is the outcome of one row. Its status is not_sent if this command has not tried the row.
type rowReport struct {
	Line      int               `json:"line"`
	Reference payment.Reference `json:"reference"`
	outcomeReport
	Error string `json:"error,omitempty"`
	err   error
}

func (f *paymentListFlags) sendPayments(command *cobra.Command, arguments []string, payer *payerFlags) error {
	if f.path == "" || len(arguments) > 0 {
		return cli.NewUsageError("--expected-total and --confirm-new-list need --csv, which excludes a request URI")
	} else if _, err := computeExpiry(payer.lifetime); err != nil {
		return err
	}
	list, err := f.readList(command)
	if err != nil {
		return err
	}
	return payer.runWallet(command, func(_ clientSession, wallet *client.Wallet) error {
		start := time.Now()
		if err := checkRepeatedRows(wallet, list, f.confirmedDigest); err != nil {
			return printOutcome(command, nil, client.Result{}, err, start)
		}
		sender := rowSender{sendRequest: func(request payment.Request) (client.Result, error) {
			request.ExpiresAt, _ = computeExpiry(payer.lifetime) // The lifetime is checked above.
			_, result, err := wallet.Send(command.Context(), request)
			return result, err
		}}
		return printRows(command, list, sender.sendRows(list.Payments), start)
	})
}

// rowSender pays the rows of a list concurrently.
type rowSender struct {
	// sendRequest pays a request at most once, however often it is called.
	sendRequest  func(payment.Request) (client.Result, error)
	outcomeCount atomic.Int64
	hasFailed    atomic.Bool // Further rows would only wait for the same timeout, or fail in the same way.
}

func (s *rowSender) sendRows(rows []amountcsv.ListedPayment) []rowReport {
	reports, depositIndexes, rowGroups := make([]rowReport, len(rows)), listDepositIndexes(rows), make([]sync.WaitGroup, len(rows))
	for index := range rowGroups {
		rowGroups[index].Add(1)
	}
	var nextIndex atomic.Int64
	var group sync.WaitGroup
	for range min(listConcurrency, len(rows)) {
		group.Go(func() {
			for index := nextIndex.Add(1) - 1; index < int64(len(rows)); index = nextIndex.Add(1) - 1 {
				row, report := rows[index], &reports[index]
				if depositIndex := depositIndexes[index]; depositIndex >= 0 {
					rowGroups[depositIndex].Wait()
				}
				if report.Line, report.Reference, report.Status = row.Line, row.Request.Reference, "not_sent"; !s.hasFailed.Load() {
					s.sendRow(report, row.Request)
				}
				rowGroups[index].Done()
			}
		})
	}
	group.Wait()
	return reports
}

// listDepositIndexes returns, for each row, the earlier one with the highest amount for its payee, or -1 if none exceeds its own.
// That row can be the first deposit of an account, without which a lower amount is refused.
func listDepositIndexes(rows []amountcsv.ListedPayment) []int {
	depositIndexes, highestIndexes := make([]int, len(rows)), map[payment.Address]int{}
	for index, row := range rows {
		depositIndexes[index] = -1
		switch highestIndex, isFound := highestIndexes[row.Request.Payee]; {
		case !isFound || row.Request.Amount > rows[highestIndex].Request.Amount:
			highestIndexes[row.Request.Payee] = index
		case row.Request.Amount < rows[highestIndex].Request.Amount:
			depositIndexes[index] = highestIndex
		}
	}
	return depositIndexes
}

// sendRow repeats a row without an outcome while other rows get theirs. A payer's payments become final in sequence,
// and each refusal takes several ticks, so a row can wait behind them for longer than any timeout.
func (s *rowSender) sendRow(report *rowReport, request payment.Request) {
	start, earlierOutcomeCount := time.Now(), s.outcomeCount.Load()
	result, err := s.sendRequest(request)
	for isOutcomeUnknown(err) && s.outcomeCount.Load() > earlierOutcomeCount {
		earlierOutcomeCount = s.outcomeCount.Load()
		repeatedResult, repeatedErr := s.sendRequest(request)
		if !hasOutcome(repeatedErr) && !isOutcomeUnknown(repeatedErr) {
			break // A payment is signed, so its outcome stays unknown.
		}
		if result, err = repeatedResult, repeatedErr; result.Status == payment.StatusFinal && result.PaidAt.UnixMilli() >= start.UnixMilli() {
			result.IsRepeat, result.IsRepeatVerified, result.PaidAt = false, false, time.Time{} // This command has paid the row.
		}
	}
	if hasOutcome(err) {
		s.outcomeCount.Add(1)
	} else {
		s.hasFailed.Store(true)
	}
	if outcome, isAboutOutcome := newOutcomeReport(nil, result, err, start); isAboutOutcome {
		report.outcomeReport = outcome
	}
	if declined, isDeclined := errors.AsType[*client.DeclinedError](err); isDeclined && declined.Code == client.CodeConfirmationRequired {
		err = fmt.Errorf("%w; if no other wallet file is paying or has paid any row of this list, under any reference, repeat the command with --confirm-unpaid", err)
	}
	if report.err = addExitCode(err); err != nil {
		report.Error = report.err.Error()
	}
}

func hasOutcome(err error) bool {
	_, isRefused := errors.AsType[*client.RefusedError](err)
	return err == nil || isRefused
}

func isOutcomeUnknown(err error) bool {
	_, isUnknown := errors.AsType[*client.OutcomeUnknownError](err)
	return isUnknown
}

// printRows returns the error with the highest exit code.
func printRows(command *cobra.Command, list *amountcsv.PaymentList, reports []rowReport, start time.Time) error {
	summary := struct {
		PaidCount   int         `json:"paid_count"`
		PaidAmount  uint64      `json:"paid_amount,string"`
		RepeatCount int         `json:"repeat_count"`
		FailedCount int         `json:"failed_count"`
		Rows        []rowReport `json:"rows"`
	}{Rows: reports}
	var text string
	var worst cli.ExitError
	for index := range reports {
		switch report := &reports[index]; {
		case report.Result.Status.IsPaid() && report.IsRepeat:
			summary.RepeatCount++
		case report.Result.Status.IsPaid():
			summary.PaidCount, summary.PaidAmount = summary.PaidCount+1, summary.PaidAmount+list.Payments[index].Request.Amount
		default:
			if summary.FailedCount++; summary.FailedCount <= maxPrintedFailureCount {
				text += fmt.Sprintf("line %d: %s\n", report.Line, cmp.Or(report.Error, report.Status))
			}
			coded, _ := errors.AsType[cli.ExitError](report.err)
			worst.Code = max(worst.Code, coded.Code, cli.ExitFailure)
		}
	}
	printResult(command, summary, text+fmt.Sprintf("%d rows paid with %s in %d ms, %d paid earlier, %d not paid or unknown",
		summary.PaidCount, payment.FormatAmount(summary.PaidAmount), time.Since(start).Milliseconds(), summary.RepeatCount, summary.FailedCount))
	if summary.FailedCount == 0 {
		return nil
	}
	worst.Err = fmt.Errorf("%d of %d rows are not verified as paid; --json lists them all, and repeating the command pays only those", summary.FailedCount, len(reports))
	return worst
}
