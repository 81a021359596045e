package failover

import (
	"time"

	"voltra.dev/voltra/internal/retrybudget"
	"voltra.dev/voltra/payment"
)

// A payment without an outcome, as behind a sequence gap, can be repeated for ever. After maxUnrestrictedCharges requests at the cost
// of the budget or the reserve, in all of its Attempts, it leaves protectedBalance of each to the other payments.
const (
	maxUnrestrictedCharges = 8
	protectedBalance       = baseRequestBalance / 2
	// maxChargedPaymentCount bounds Terminal.chargeCounts.
	maxChargedPaymentCount = 1024
	// Any number of such payments can empty both balances. So one new payment per firstFailoverInterval leaves a silent gateway without them.
	firstFailoverInterval = time.Second
)

// SetPaymentID relates the Attempt to earlier ones of the same payment. Call it before the first Poll.
func (a *Attempt) SetPaymentID(id payment.ID) {
	a.paymentID, a.chargeCount = id, a.terminal.chargeCounts[id]
}

// mayCharge reports whether budget covers a request of this payment.
func (a *Attempt) mayCharge(budget *retrybudget.Budget) bool {
	if a.chargeCount >= maxUnrestrictedCharges {
		return budget.HasRequests(protectedBalance + 1)
	}
	return budget.HasRequests(1)
}

// chargeRequest subtracts a request from budget if mayCharge allows it, and reports whether it did.
func (a *Attempt) chargeRequest(budget *retrybudget.Budget) bool {
	if !a.mayCharge(budget) {
		return false
	}
	a.recordCharge()
	return budget.TakeRequests(1)
}

// takeFirstFailover reports whether the payment gets its second request although both balances are empty.
func (a *Attempt) takeFirstFailover(now time.Time) bool {
	if a.chargeCount > 0 || a.requestCount > 1 || now.Sub(a.terminal.firstFailoverTime) < firstFailoverInterval {
		return false
	}
	a.terminal.firstFailoverTime = now
	a.recordCharge()
	return true
}

func (a *Attempt) recordCharge() {
	a.chargeCount++
	if counts := a.terminal.chargeCounts; a.paymentID != (payment.ID{}) {
		if len(counts) == maxChargedPaymentCount {
			clear(counts)
		}
		counts[a.paymentID] = a.chargeCount
	}
}
