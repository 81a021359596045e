package promises

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Promise names one row of the table in docs/reference/promises.md.
type Promise string

// Safety promises.
const (
	PromiseDurability     Promise = "durability"
	PromiseOneSpend       Promise = "one-spend"
	PromiseOneOutcome     Promise = "one-outcome"
	PromiseSameSnapshot   Promise = "same-snapshot"
	PromiseConstantSupply Promise = "constant-supply"
	PromiseCutoff         Promise = "cutoff"
	PromiseBalances       Promise = "balances"
	PromiseFreshness      Promise = "freshness"
	PromiseArchive        Promise = "archive"
	PromisePrivacy        Promise = "privacy"
	PromiseNotPaid        Promise = "not-paid"
	PromiseReserves       Promise = "reserves"
	PromiseRefunds        Promise = "refunds"
	PromiseReplacedKey    Promise = "replaced-key"
	PromisePayOnce        Promise = "pay-once"
)

// Liveness promises. PromiseEvidence fails if the record is too incomplete to check the others.
const (
	PromiseLatency  Promise = "latency"
	PromiseProgress Promise = "progress"
	// PromiseRivalProgress is the part of PromiseProgress that concerns the outcomes of double spends.
	PromiseRivalProgress Promise = "progress-of-rivals"
	PromiseRecovery      Promise = "recovery"
	PromiseOverload      Promise = "overload"
	PromiseNextPurchase  Promise = "next-purchase"
	PromiseEvidence      Promise = "evidence"
)

// maxExampleCount limits the examples of each promise.
const maxExampleCount = 3

// IsSafety reports whether a violation is a wrong answer, rather than a late one.
func (p Promise) IsSafety() bool {
	return !slices.Contains([]Promise{PromiseLatency, PromiseProgress, PromiseRivalProgress, PromiseRecovery, PromiseOverload, PromiseNextPurchase, PromiseEvidence}, p)
}

// Violation summarizes the failures of one promise.
type Violation struct {
	Count    int      `json:"count"`
	Examples []string `json:"examples"`
}

// Window is the latency of the valid payments that were scheduled in one period. A nil quantile is infinite.
type Window struct {
	From         Millis  `json:"from_ms"`
	To           Millis  `json:"to_ms"`
	PaymentCount int     `json:"payment_count"`
	P50          *Millis `json:"p50_ms"`
	P99          *Millis `json:"p99_ms"`
	IsExempt     bool    `json:"exempt,omitempty"`
}

// Surge summarizes the KindSurge payments.
type Surge struct {
	PaymentCount int `json:"payment_count"`
	// AttestedCount payments were final in the answer to their one request, and UnansweredCount got no answer or status 503.
	AttestedCount   int `json:"attested_count"`
	UnansweredCount int `json:"unanswered_count"`
	// OverloadedP99 covers every status 429 of the record. nil is infinite.
	OverloadedP99 *Millis `json:"overloaded_p99_ms"`
}

// Boundary is a Change with the number of double spends whose payments were first submitted on different sides of it.
type Boundary struct {
	Change
	RivalCount int `json:"rival_count"`
}

// Report is the verdict on a record, and the amount of evidence behind it.
type Report struct {
	Violations map[Promise]*Violation `json:"violations"`
	// OpenBugs names the open bug for each promise that the scenario expects to fail.
	OpenBugs map[Promise]string `json:"open_bugs,omitempty"`

	PaymentCount        int `json:"payment_count"`
	FinalCount          int `json:"final_count"`
	RefusedCount        int `json:"refused_count"`
	DuplicateCount      int `json:"duplicate_count"`
	AnswerCount         int `json:"answer_count"`
	AccountReadCount    int `json:"account_read_count"`
	CheckpointReadCount int `json:"checkpoint_read_count"`
	ReceiptCount        int `json:"receipt_count"`
	OverloadedCount     int `json:"overloaded_count"`

	Surge      *Surge     `json:"surge,omitempty"`
	Windows    []Window   `json:"windows"`
	Boundaries []Boundary `json:"boundaries,omitempty"`
	// LongestGap is the longest time during the load in which no payment became final.
	LongestGap Millis `json:"longest_gap_ms"`
	// RecoveryTimes has, for each of Expectations.Restarts, the time until a new payment was final.
	RecoveryTimes    []Millis `json:"recovery_times_ms,omitempty"`
	MaxResidentBytes int64    `json:"max_resident_bytes"`
}

// AddViolation records one failure of a promise.
func (r *Report) AddViolation(promise Promise, format string, arguments ...any) {
	if r.Violations[promise] == nil {
		r.Violations[promise] = &Violation{}
	}
	violation := r.Violations[promise]
	if violation.Count++; violation.Count <= maxExampleCount {
		violation.Examples = append(violation.Examples, fmt.Sprintf(format, arguments...))
	}
}

// HasSafetyViolation reports whether a safety promise failed.
func (r *Report) HasSafetyViolation() bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(r.Violations)), Promise.IsSafety)
}

// HasUnexpectedViolation reports whether a promise failed that is not in OpenBugs.
func (r *Report) HasUnexpectedViolation() bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(r.Violations)), func(promise Promise) bool { return r.OpenBugs[promise] == "" })
}

// FormatText returns the report under a title.
func (r *Report) FormatText(title string) string {
	verdict := "PASS"
	if r.HasUnexpectedViolation() {
		verdict = "FAIL"
	} else if len(r.Violations) > 0 {
		verdict = fmt.Sprint("EXPECTED FAILURE ", slices.Sorted(maps.Values(r.OpenBugs)))
	}
	var windows []string
	for _, window := range r.Windows {
		text := formatQuantile(window.P99)
		if window.IsExempt {
			text = "(" + text + ")"
		}
		windows = append(windows, text)
	}
	lines := []string{
		fmt.Sprintf("%s %s: %d payments, %d final, %d duplicate, %d refused; %d answers (%d overloaded), %d account reads, %d checkpoint reads, %d receipts",
			verdict, title, r.PaymentCount, r.FinalCount, r.DuplicateCount, r.RefusedCount, r.AnswerCount, r.OverloadedCount, r.AccountReadCount, r.CheckpointReadCount, r.ReceiptCount),
		"  p99 by window (exempt in parentheses): " + strings.Join(windows, " "),
		fmt.Sprintf("  longest gap %s, recovery times %v, resident memory up to %d MiB", r.LongestGap, r.RecoveryTimes, r.MaxResidentBytes>>20),
	}
	for index, boundary := range r.Boundaries {
		lines = append(lines, fmt.Sprintf("  configuration %d at %s: %d validators from epoch %d, after %d double spends across the boundary",
			index+1, boundary.ReceivedAt, boundary.ValidatorCount, boundary.FirstEpoch, boundary.RivalCount))
	}
	if surge := r.Surge; surge != nil {
		lines = append(lines, fmt.Sprintf("  surge of %d payments: %d final in their answer, %d unanswered; p99 of status 429 %s",
			surge.PaymentCount, surge.AttestedCount, surge.UnansweredCount, formatQuantile(surge.OverloadedP99)))
	}
	for _, promise := range slices.Sorted(maps.Keys(r.Violations)) {
		violation := r.Violations[promise]
		lines = append(lines, fmt.Sprintf("  %s, count %d:", promise, violation.Count))
		for _, example := range violation.Examples {
			lines = append(lines, "    "+example)
		}
	}
	return strings.Join(lines, "\n")
}

func formatQuantile(quantile *Millis) string {
	if quantile == nil {
		return "infinite"
	}
	return quantile.String()
}
