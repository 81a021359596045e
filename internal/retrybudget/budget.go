// Package retrybudget limits the hedges of a terminal and the duplicate entries of a gateway.
//
// Only payments that finish on time earn a substantial budget. When one peer is faulty, the others pay
// for leaving it. When the whole network is slow, the budget runs out, so that the extra work cannot keep
// it slow. journal/overload.md has the measurements.
package retrybudget

import "time"

const (
	// Each payment earns paymentCredit, and onTimeCredit more if it finishes on time.
	paymentCredit = 0.1
	onTimeCredit  = 0.4
	// An excess over the base balance decays within about decayTime, so it is proportional to the
	// payment rate and covers the payments in flight when a peer fails.
	decayTime = 5 * time.Second
)

// Budget is a balance of extra requests.
type Budget struct {
	baseBalance, balance float64
	updateTime           time.Time
}

// New returns a Budget that starts at baseBalance.
func New(baseBalance float64) Budget { return Budget{baseBalance: baseBalance, balance: baseBalance} }

// RecordPayment notes a new payment.
func (b *Budget) RecordPayment(now time.Time) { b.addCredit(now, paymentCredit) }

// RecordOnTime notes that a payment has finished on time.
func (b *Budget) RecordOnTime(now time.Time) { b.addCredit(now, onTimeCredit) }

// RefundRequests returns the cost of requests that have bypassed a faulty peer.
func (b *Budget) RefundRequests(now time.Time, count int) { b.addCredit(now, float64(count)) }

func (b *Budget) addCredit(now time.Time, credit float64) {
	if b.balance > b.baseBalance {
		b.balance -= (b.balance - b.baseBalance) * min(max(float64(now.Sub(b.updateTime))/float64(decayTime), 0), 1)
	}
	b.balance, b.updateTime = b.balance+credit, now
}

// HasRequests reports whether the balance covers count requests.
func (b *Budget) HasRequests(count int) bool { return b.balance >= float64(count) }

// TakeRequests subtracts count requests if the balance covers them, and reports whether it did.
func (b *Budget) TakeRequests(count int) bool {
	if !b.HasRequests(count) {
		return false
	}
	b.balance -= float64(count)
	return true
}
