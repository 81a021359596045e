// Package workload produces the payments of a lab run, either generated from a seed or replayed
// from a trace. It reads no clock: time is an offset from the start of the measured period, and is
// negative during the warm-up.
package workload

import (
	"math"
	"time"
)

// Class says how the summary counts a payment.
type Class uint8

// Payment classes.
const (
	ClassValid    Class = iota // funded and without a rival; counts toward latency_ms
	ClassRival                 // part of a double spend; counts toward conflict_latency_ms
	ClassUnfunded              // a trace row that earlier final payments do not fund
	ClassRepeated              // a ranged payment, or what its payer sends to repeat, cancel, replace or compete with it
)

// Result is what a terminal learned about a payment.
type Result uint8

// Results. ResultFinal, ResultRefused and ResultDuplicate are verified outcomes.
const (
	ResultUnknown Result = iota
	ResultFinal
	ResultRefused
	ResultDeclined
	ResultDuplicate
)

// Item is one scheduled payment between test wallets.
type Item struct {
	Offset   time.Duration // scheduled time
	Sequence uint64        // 0 if IsRanged
	Amount   uint64
	Index    uint32 // dense from 0 within a Source, in the order of TakeDue
	Payer    uint32
	Payee    uint32
	Terminal uint32 // terminal t is at site t modulo the site count
	Group    uint32 // shared by the rivals of one double spend, else 0
	Class    Class

	// IsRanged selects payment version 2, to which the following fields apply. Items with equal Payer, Request and Nonce are the same payment.
	IsRanged bool
	// IsCancellation makes the terminal send the payer's void of the payment.
	IsCancellation bool
	Nonce          uint16
	Request        Request
	// Replaced is nil, or an item whose request this payment replaces.
	Replaced *Item
}

// maxUnfundedTimeout covers the time for which a gateway holds an unfunded payment, plus finality.
const maxUnfundedTimeout = 3 * time.Second

// LimitTimeout returns how long a terminal waits for the item. It waits less for an unfunded one,
// because the payer's later payments can depend on that result.
func (i *Item) LimitTimeout(timeout time.Duration) time.Duration {
	if i.Class == ClassUnfunded {
		return min(timeout, maxUnfundedTimeout)
	}
	return timeout
}

// Source schedules payments. It is not safe for concurrent use.
type Source interface {
	// GetNextOffset returns when TakeDue next has an item. While it returns false, only a
	// ReportResult call can make one due, so a run is over once no payment is in flight either.
	GetNextOffset() (offset time.Duration, hasNext bool)
	// TakeDue appends the items that are due at now. An item that a wallet delayed keeps its earlier Offset.
	TakeDue(now time.Duration, items []Item) []Item
	// ReportResult tells the wallet logic a result, once per item, when the terminal learns it.
	ReportResult(item Item, result Result)
	// NeedsResults reports whether items depend on results. If not, they can be taken ahead of time.
	NeedsResults() bool
}

const (
	paymentsPerTerminal = 10
	minTerminalCount    = 100
)

// CountTerminals returns one terminal per 10 payments/s, and at least 100.
func CountTerminals(rate float64) int {
	return max(minTerminalCount, int(math.Ceil(rate/paymentsPerTerminal)))
}

// getRivalTerminal returns the terminal that is distance sites after terminal, or the nearest lower
// terminal at that site if it is out of range.
func getRivalTerminal(terminal, distance, terminalCount, siteCount int) int {
	rival := terminal + distance%siteCount
	if siteCount == 1 || terminalCount < 2*siteCount {
		return (terminal + distance) % terminalCount
	}
	if rival >= terminalCount {
		rival -= siteCount
	}
	return rival
}
