package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/internal/atomicfile"
	"voltra.dev/voltra/internal/cli"
	"voltra.dev/voltra/payment"
)

// repeatStatus is the status of a payment that precedes the start of its sale.
const repeatStatus = "repeat"

// outcomeReport is the result of a command that submits or looks up a payment.
type outcomeReport struct {
	client.Result
	PaymentID  payment.ID `json:"payment_id,omitzero"`
	Status     string     `json:"status"` // final, duplicate, repeat, refused, unknown, or declined if no payment was signed
	Code       string     `json:"code,omitempty"`
	IsVerified bool       `json:"verified"`
	// UnverifiedFields names the fields of a verified outcome that its evidence does not cover.
	UnverifiedFields []string        `json:"unverified_fields,omitempty"`
	LatencyMillis    int64           `json:"latency_ms"`
	Payment          *payment.Signed `json:"payment,omitempty"`
}

// newOutcomeReport returns false if err is not about the outcome of a payment.
func newOutcomeReport(signed *payment.Signed, result client.Result, err error, start time.Time) (outcomeReport, bool) {
	report := outcomeReport{
		Result: result, PaymentID: result.PaymentID, Status: result.Status.String(), Payment: signed, LatencyMillis: time.Since(start).Milliseconds(),
		IsVerified: result.Evidence != "" && result.Evidence != client.EvidenceTrust,
	}
	if unknown, isUnknown := errors.AsType[*client.OutcomeUnknownError](err); isUnknown {
		report.Status, report.PaymentID = "unknown", unknown.PaymentID
	} else if declined, isDeclined := errors.AsType[*client.DeclinedError](err); isDeclined {
		report.Status, report.Code = "declined", declined.Code
	} else if refused, isRefused := errors.AsType[*client.RefusedError](err); isRefused {
		report.Code = refused.Code
	} else if errors.Is(err, client.ErrRepeat) {
		report.Status = repeatStatus
	}
	report.UnverifiedFields = report.listUnverifiedFields()
	return report, report.Status != payment.StatusPending.String()
}

func (r *outcomeReport) listUnverifiedFields() (names []string) {
	for name, isSet := range map[string]bool{
		"reason": r.Reason != payment.ReasonNone, "code": r.Code != "", "contested_at": !r.ContestedAt.IsZero(), "first_payment_id": r.FirstPaymentID != payment.ID{},
		"repeat": r.IsRepeat && !r.IsRepeatVerified, "paid_at": !r.PaidAt.IsZero() && r.Status != repeatStatus,
	} {
		if isSet && r.IsVerified {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

func (r *outcomeReport) formatText() string {
	text := r.Status
	if cause := cmp.Or(r.Code, r.Reason.String()); cause != "" {
		text += " (" + cause + ")"
	} else if r.IsRepeat && r.Status != repeatStatus {
		text += " (repeat)"
	}
	if r.Payment != nil {
		text += ": " + describePayment(&r.Payment.Payment)
	}
	if r.IsRepeat {
		text += "\n  repeat      " + describeRepeat(&r.Result)
	}
	if r.PaymentID != (payment.ID{}) {
		text += "\n  payment ID  " + r.PaymentID.String()
	}
	if r.IsVerified {
		text += fmt.Sprintf("\n  verified    by %s in %d ms, epoch %d", r.Evidence, r.LatencyMillis, r.Epoch)
	} else if r.Evidence != "" {
		text += fmt.Sprintf("\n  unverified  reported by %s in %d ms, epoch %d", r.Gateway, r.LatencyMillis, r.Epoch)
	}
	if r.IsVerified && r.Result.Status == payment.StatusRefused {
		text += "; the cause is a gateway's claim"
	}
	return text
}

func describeRepeat(result *client.Result) string {
	text := "paid earlier"
	if !result.PaidAt.IsZero() {
		text += ", at " + result.PaidAt.UTC().Format(time.RFC3339)
	}
	if result.FirstPaymentID != (payment.ID{}) {
		text += ", by payment " + result.FirstPaymentID.String()
	}
	if !result.IsRepeatVerified {
		text += " (unverified)"
	}
	return text + "; no further money has moved"
}

// printNotice writes a gateway's unverified claim to stderr, so that stdout holds only the outcome.
func printNotice(command *cobra.Command, id payment.ID, claim string) {
	if isJSON, _ := command.Flags().GetBool("json"); isJSON {
		command.PrintErrf(`{"payment_id":"%s","provisional":"%s"}`+"\n", id, claim)
	} else {
		command.PrintErrf("provisional (%s): waiting for the verified outcome of payment %s\n", claim, id)
	}
}

func describePayment(fields *payment.Payment) string {
	return fmt.Sprintf("%s to %s", payment.FormatAmount(fields.Amount), fields.Payee)
}

// printOutcome prints the result of the SDK and returns its error with the matching exit code.
func printOutcome(command *cobra.Command, signed *payment.Signed, result client.Result, err error, start time.Time) error {
	if report, hasOutcome := newOutcomeReport(signed, result, err, start); hasOutcome {
		printResult(command, report, report.formatText())
	}
	return addExitCode(err)
}

// printResult reports a broken stdout only on stderr, because the exit code must state the outcome.
func printResult(command *cobra.Command, value any, text string) {
	if err := cli.Print(command, value, text); err != nil {
		command.PrintErrln(err)
	}
}

func addExitCode(err error) error {
	_, isRefused := errors.AsType[*client.RefusedError](err)
	_, isDeclined := errors.AsType[*client.DeclinedError](err)
	_, isUnknown := errors.AsType[*client.OutcomeUnknownError](err)
	switch {
	case errors.Is(err, client.ErrUnproven), errors.Is(err, client.ErrSaleMismatch), errors.Is(err, client.ErrRepeat), errors.Is(err, payment.ErrInvalidSignature):
		return cli.ExitError{Code: cli.ExitVerificationFailed, Err: err}
	case errors.Is(err, client.ErrSaleNotBegun):
		return cli.NewUsageError("%w; pass --new-sale or --sale-file to 'payment wait' or 'payment submit'", err)
	case isUnknown:
		return cli.ExitError{Code: cli.ExitUnknown, Err: err}
	case isRefused, isDeclined, errors.Is(err, client.ErrRecoveryIgnored):
		return cli.ExitError{Code: cli.ExitRefused, Err: err}
	default:
		return err
	}
}

// checkOutputPath fails early if createOutputFile would find the file. An empty path passes.
func checkOutputPath(path string) error {
	if _, err := os.Lstat(path); err == nil {
		return fmt.Errorf("output file %s is never overwritten: %w", path, fs.ErrExist)
	}
	return nil
}

// createOutputFile never overwrites, because a mistyped path could name a key file.
func createOutputFile(path string, content []byte) error {
	if err := checkOutputPath(path); err != nil {
		return err
	}
	return atomicfile.Create(path, 0o644, content)
}

func writeJSONFile(path string, value any) error {
	encoded, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return createOutputFile(path, append(encoded, '\n'))
}

// writeDocument writes value, which is about the payment with these fields, as JSON to stdout, or to path if that is set.
func writeDocument(command *cobra.Command, path string, value any, fields *payment.Payment) error {
	return writeDescribedDocument(command, path, value, describePayment(fields))
}

func writeDescribedDocument(command *cobra.Command, path string, value any, description string) error {
	if path != "" {
		if err := writeJSONFile(path, value); err != nil {
			return err
		}
		return cli.Print(command, value, "wrote "+path+": "+description)
	}
	encoded, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return cli.Print(command, value, string(encoded))
}
