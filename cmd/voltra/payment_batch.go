package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/internal/cli"
	"voltra.dev/voltra/internal/inputfile"
	"voltra.dev/voltra/payment"
)

const maxBatchFileBytes, maxBatchPaymentCount = 128 << 20, 100_000

// batchReport is the result of payment submit-batch.
type batchReport struct {
	// Counts is by status.
	Counts  map[string]int `json:"counts"`
	Results []batchRow     `json:"results"`
}

type batchRow struct {
	outcomeReport
	Error string `json:"error,omitempty"`
}

func newPaymentSubmitBatchCommand() *cobra.Command {
	var flags clientFlags
	command := &cobra.Command{
		Use:   "submit-batch FILE...",
		Short: "Submit many signed payments, in any order, and verify each outcome",
		Long: fmt.Sprintf("Submit up to %d signed payments, and print one result for each, in the order of the input. Each FILE (- for stdin) holds\n", maxBatchPaymentCount) +
			"JSON payments one after another, as in JSON Lines, or an array of them. If one is malformed, nothing is sent.\n" +
			"Repeating the command debits each payer once. --timeout applies to each request of up to 64 payments." + exitCodeHelp +
			"\nWith different results, the exit code is the highest one.",
		Example: "  voltra payment submit-batch fares/*.json --genesis genesis.json --gateway URL --gateway URL",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			return flags.runSession(command, func(session clientSession) error {
				entries, err := readBatchEntries(command.InOrStdin(), paths)
				if err != nil {
					return err
				}
				start := time.Now()
				results := session.SubmitBatch(command.Context(), entries)
				err = printBatchResults(command, entries, results, start)
				openSales := flags.indexOpenSales(session)
				for index, result := range results {
					openSales.locateSale(result.PaymentID, &entries[index].Signed.Payment).recordResult(command, result.Result, result.Err)
				}
				return err
			})
		},
	}
	flags.addFlags(command, client.DefaultTimeout)
	return command
}

func readBatchEntries(stdin io.Reader, paths []string) (entries []client.BatchEntry, err error) {
	for _, path := range paths {
		content, err := inputfile.ReadFileOrStdin(stdin, path, maxBatchFileBytes)
		if err != nil {
			return nil, err
		}
		decoder, earlierCount := json.NewDecoder(bytes.NewReader(content)), len(entries)
		isArray := bytes.HasPrefix(bytes.TrimSpace(content), []byte("["))
		if isArray {
			_, _ = decoder.Token() // It is that bracket.
		}
		for decoder.More() {
			signed := new(payment.Signed)
			if err := decoder.Decode(signed); err != nil {
				return nil, fmt.Errorf("%s: payment %d: %w", path, len(entries)-earlierCount+1, err)
			}
			if entries = append(entries, client.BatchEntry{Signed: signed, Expected: client.ExpectAnySale()}); len(entries) > maxBatchPaymentCount {
				return nil, fmt.Errorf("%s: the input has over %d payments", path, maxBatchPaymentCount)
			}
		}
		if rest := string(bytes.TrimSpace(content[decoder.InputOffset():])); isArray && rest != "]" || !isArray && rest != "" {
			return nil, fmt.Errorf("%s: after payment %d, the text is %.16q, expected a payment or the end", path, len(entries)-earlierCount, rest)
		}
	}
	if len(entries) == 0 {
		return nil, errors.New("the input has no payment")
	}
	return entries, nil
}

// printBatchResults returns the first error with the highest exit code.
func printBatchResults(command *cobra.Command, entries []client.BatchEntry, results []client.BatchResult, start time.Time) error {
	report := batchReport{Counts: map[string]int{}}
	var text strings.Builder
	var worst cli.ExitError
	paidCount := 0
	for index, result := range results {
		outcome, hasOutcome := newOutcomeReport(nil, result.Result, result.Err, start)
		if !hasOutcome {
			outcome.Status = "invalid"
		}
		row, remark := batchRow{outcomeReport: outcome}, ""
		if result.Err != nil {
			row.Error, remark = result.Err.Error(), "  "+result.Err.Error()
			if failure, _ := errors.AsType[cli.ExitError](addExitCode(result.Err)); max(failure.Code, 1) > worst.Code {
				worst = cli.ExitError{Code: max(failure.Code, 1), Err: fmt.Errorf("payment %d: %w", index+1, result.Err)}
			}
		} else if paidCount++; result.IsRepeat {
			remark = "  " + describeRepeat(&result.Result)
		}
		report.Counts[row.Status]++
		report.Results = append(report.Results, row)
		fmt.Fprintf(&text, "%-9s %s  %s%s\n", row.Status, result.PaymentID, describePayment(&entries[index].Signed.Payment), remark)
	}
	fmt.Fprintf(&text, "%d of %d payments are paid, after %d ms", paidCount, len(results), time.Since(start).Milliseconds())
	if printResult(command, report, text.String()); worst.Err != nil {
		return worst
	}
	return nil
}
