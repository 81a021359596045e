package gateway

import (
	"math"
	"time"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/lane"
)

// When the lanes do not take what a gateway forwards, it admits and retries only as fast as its payments get
// entries. journal/fault-testing.md has the measurements.
const (
	// Congestion starts when over 1/overdueDivisor of the pending payments, and more than minOverdueCount, are overdue.
	overdueDivisor  = 4
	minOverdueCount = 8
	// A payment is overdue after overdueTimeouts timeouts without an entry.
	// One timeout suffices while the lanes carry fullLaneShare of the genesis caps, which is above the peak load.
	overdueTimeouts = 3
	fullLaneShare   = 2.0 / 3
	// maxLaneUtilization is the share of their caps up to which avoiding other lanes may fill the remaining ones.
	maxLaneUtilization = 0.85
	// Congestion ends congestionHoldTime after its last sign, so that a lasting overload gets no second burst in.
	congestionHoldTime = 2 * time.Second

	// During congestion, the payments without an entry are limited to as many as get one in a timeout plus
	// queueAllowance at the rate of the last rateWindow, or to minQueueLimit.
	queueAllowance = 200 * time.Millisecond
	rateWindow     = 400 * time.Millisecond
	minQueueLimit  = 4
	// The limit is mildOverloadFactor times higher while the gateway declines fewer payments than get entries.
	// Such a queue absorbs the backlog of a surge, and saves its terminals another backoff.
	mildOverloadFactor = 4
	// congestedRetryInterval exceeds maxQueueTime, so that a payment waits in one lane at a time.
	congestedRetryInterval = maxQueueTime + 200*time.Millisecond
	// retriesPerEntry lets the rate at which a backlog drains grow until the lanes are full.
	retriesPerEntry = 1.5
)

type congestion struct {
	tickedAt, endsAt, lanesFullAt time.Time
	areLanesFull                  bool
	// queuedCount is the number of forwarded payments without an entry.
	queuedCount int
	// These are moving sums over rateWindow: this gateway's payments that got their first entry or a decline, and all entries.
	recentEntryCount, recentDeclineCount, recentLaneEntryCount float64
	// recentFinalCount is that sum of all final payments, which a flooding batcher cannot inflate.
	recentFinalCount float64
}

// RecordEntries notes the payment count of a new batch of any lane.
func (g *Gateway) RecordEntries(count int) { g.congestion.recentLaneEntryCount += float64(count) }

// RecordFinal notes that a payment of any gateway has become final.
func (g *Gateway) RecordFinal() { g.congestion.recentFinalCount++ }

// getLaneCapacity returns the most entries of one lane in rateWindow.
func getLaneCapacity(network *genesis.Genesis) float64 {
	return float64(network.MaxBatchPayments) * float64(rateWindow/lane.BudgetInterval)
}

// countNeededLanes returns how many lanes carry the present load of the network.
func (c *congestion) countNeededLanes(network *genesis.Genesis) int {
	return int(math.Ceil(c.recentFinalCount / (maxLaneUtilization * getLaneCapacity(network))))
}

func (c *congestion) isActive(now time.Time) bool { return now.Before(c.endsAt) }

// isCausedByLoad tells an overload from faulty batchers, which call for several lanes at once and for avoiding theirs.
func (c *congestion) isCausedByLoad(now time.Time) bool {
	return c.isActive(now) && now.Sub(c.lanesFullAt) < congestionHoldTime
}

// getOverdueTime returns the time without an entry after which a payment is overdue.
func (c *congestion) getOverdueTime(timeout time.Duration) time.Duration {
	if c.areLanesFull {
		return timeout
	}
	return overdueTimeouts * timeout
}

// recordTick takes the counts of the admitted payments without an outcome.
func (c *congestion) recordTick(now time.Time, network *genesis.Genesis, pendingCount, queuedCount, overdueCount int) {
	capacity := float64(network.LaneCount) * getLaneCapacity(network)
	if c.areLanesFull = c.recentLaneEntryCount >= fullLaneShare*capacity; c.areLanesFull {
		c.lanesFullAt = now
	}
	decay := 1 - min(1, now.Sub(c.tickedAt).Seconds()/rateWindow.Seconds())
	c.recentEntryCount, c.recentLaneEntryCount = decay*c.recentEntryCount, decay*c.recentLaneEntryCount
	c.recentDeclineCount, c.recentFinalCount = decay*c.recentDeclineCount, decay*c.recentFinalCount
	c.tickedAt, c.queuedCount = now, queuedCount
	if overdueCount > minOverdueCount && overdueCount > pendingCount/overdueDivisor {
		c.endsAt = now.Add(congestionHoldTime)
	}
}

// declinesPayment reports whether a new payment must get DeclineOverloaded, which prolongs the congestion.
func (c *congestion) declinesPayment(now time.Time, timeout time.Duration) bool {
	limit := max(minQueueLimit, c.recentEntryCount*(timeout+queueAllowance).Seconds()/rateWindow.Seconds())
	if c.recentDeclineCount < c.recentEntryCount {
		limit *= mildOverloadFactor
	}
	if !c.isActive(now) || float64(c.queuedCount) < limit {
		return false
	}
	c.recentDeclineCount++
	c.endsAt = now.Add(congestionHoldTime)
	return true
}
