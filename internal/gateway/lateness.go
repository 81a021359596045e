package gateway

import (
	"time"

	"voltra.dev/voltra/internal/payerchain"
)

const (
	// PromisedLatency is the time within which 99% of the valid payments are final.
	PromisedLatency = 2 * time.Second
	// LatenessWindow is how long a payment counts toward Lateness after its end.
	LatenessWindow = 10 * time.Second
)

// Lateness counts a gateway's own payments that are overdue now, or have ended in the last LatenessWindow.
// It leaves out those that their payers have delayed, by a rival, a void, a sequence gap or a lack of funds.
type Lateness struct{ PaymentCount, LateCount int }

// latenessMeter has one bucket for each second of the window.
type latenessMeter struct {
	buckets [LatenessWindow / time.Second]struct {
		Lateness
		second int64
	}
	overdueCount int // at the last tick
}

// measureLateness runs at each tick, after the payment's route is updated.
func (g *Gateway) measureLateness(now time.Time, tracked *trackedPayment) {
	times := &tracked.times
	if tracked.isContested || tracked.void != nil || tracked.isCounted && tracked.priority == payerchain.PriorityBlocked {
		times.isLatenessDone = true
	}
	if times.isLatenessDone || !tracked.hasOutcome() && !tracked.isReserved {
		return
	}
	isLate := now.Sub(times.startedAt) > PromisedLatency
	if !tracked.hasOutcome() {
		if times.isLatenessOpen = true; isLate {
			g.lateness.overdueCount++
		}
		return
	}
	// A repeated submission of a settled payment has its outcome at the first tick.
	if times.isLatenessDone = true; times.isLatenessOpen {
		bucket := &g.lateness.buckets[uint64(now.Unix())%uint64(len(g.lateness.buckets))]
		if bucket.second != now.Unix() {
			bucket.Lateness, bucket.second = Lateness{}, now.Unix()
		}
		if bucket.PaymentCount++; isLate {
			bucket.LateCount++
		}
	}
}

// GetLateness returns the counts as of the last tick.
func (g *Gateway) GetLateness() Lateness {
	sum := Lateness{PaymentCount: g.lateness.overdueCount, LateCount: g.lateness.overdueCount}
	for _, bucket := range g.lateness.buckets {
		if age := g.tickedAt.Unix() - bucket.second; age >= 0 && age < int64(len(g.lateness.buckets)) {
			sum.PaymentCount, sum.LateCount = sum.PaymentCount+bucket.PaymentCount, sum.LateCount+bucket.LateCount
		}
	}
	return sum
}
