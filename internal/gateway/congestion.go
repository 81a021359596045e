package gateway

import (
	"math"
	"slices"
	"time"

	"voltra.dev/voltra/internal/admission"
	"voltra.dev/voltra/internal/batcher"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/membership"
)

// Congestion is a queue delay in front of the lanes or on the links. It lowers the admission limit, and paces the retries.
const (
	// Congestion starts when 1/overdueDivisor of the pending payments are overdue, and minOverdueCount more.
	// That margin covers chance at a gateway of a large network, which has about ten.
	overdueDivisor  = 4
	minOverdueCount = 3
	// While the lanes are full, a payment is overdue after overdueTime without an entry: a limit that followed the measured delays would
	// rise with the queue. Otherwise it has overdueTimeouts timeouts, because a decline also blocks the payer's later payments.
	overdueTime     = 400 * time.Millisecond
	overdueTimeouts = 3
	// The lanes are full while they carry fullLaneShare of the genesis caps, which is above the peak load.
	fullLaneShare = 2.0 / 3
	// Below minCongestingRate entries per second, the statuses cause most of the work, so declines would not relieve the network.
	minCongestingRate = 100
	// maxLaneUtilization is the share of their caps up to which avoiding other lanes may fill the remaining ones.
	maxLaneUtilization = 0.85
	// Congestion ends congestionHoldTime after its last sign.
	congestionHoldTime = 2 * time.Second
	rateWindow         = 400 * time.Millisecond
	// A delay of the lanes counts once it has lasted for standingTickCount ticks.
	standingTickCount = 4
	// congestedRetryInterval exceeds batcher.MaxQueueTime, so that a payment waits in one lane at a time.
	congestedRetryInterval = batcher.MaxQueueTime + 200*time.Millisecond
	// retriesPerEntry lets the rate at which a backlog drains grow until the lanes are full.
	retriesPerEntry = 1.5
)

type congestion struct {
	endsAt, lanesFullAt time.Time
	areLanesFull        bool
	// areWindowsFull is the latest argument of SetWindowsFull.
	areWindowsFull bool
	// queuedTimes holds, during a tick, how long the payments that are half overdue have waited for an entry.
	queuedTimes []time.Duration
	// laneDelays holds the latest ticks. The least one counts, because a pause of this process inflates the first ticks after it.
	laneDelays [standingTickCount]time.Duration
	tickCount  int
	// These are moving sums over rateWindow: all entries, and all final payments, which a flooding batcher cannot inflate.
	recentLaneEntryCount, recentFinalCount float64
}

// RecordEntries notes the payments of a new batch of any lane.
func (g *Gateway) RecordEntries(now time.Time, payments []lane.Payment) {
	g.congestion.recentLaneEntryCount += float64(len(payments))
	for index := range payments {
		g.config.Activity.RecordEntry(now, &payments[index])
		g.recordNewEntry(&payments[index])
	}
}

// RecordFinal notes that a payment of any gateway has become final.
func (g *Gateway) RecordFinal() { g.congestion.recentFinalCount++ }

// SetWindowsFull tells whether most batchers wait for the settlement of their entries.
func (g *Gateway) SetWindowsFull(areFull bool) { g.congestion.areWindowsFull = areFull }

// getLaneCapacity returns the most entries of one lane in rateWindow.
func getLaneCapacity(members *membership.Configuration) float64 {
	return float64(members.MaxBatchPayments) * float64(rateWindow/lane.BudgetInterval)
}

// countNeededLanes returns how many lanes carry the present load of the network.
func (c *congestion) countNeededLanes(members *membership.Configuration) int {
	return int(math.Ceil(c.recentFinalCount / (maxLaneUtilization * getLaneCapacity(members))))
}

func (c *congestion) isActive(now time.Time) bool { return now.Before(c.endsAt) }

// isCausedByLoad tells an overload from faulty batchers, which call for several lanes at once and for avoiding theirs.
func (c *congestion) isCausedByLoad(now time.Time) bool {
	return c.isActive(now) && c.wereLanesFull(now)
}

// wereLanesFull needs no payment of this gateway, which in a large network has too few to see a congestion.
func (c *congestion) wereLanesFull(now time.Time) bool {
	return now.Sub(c.lanesFullAt) < congestionHoldTime
}

// getOverdueTime returns the time without an entry after which a payment is overdue.
func (c *congestion) getOverdueTime(now time.Time, timeout time.Duration) time.Duration {
	if c.wereLanesFull(now) {
		return overdueTime
	}
	return overdueTimeouts * timeout
}

// recordTick returns delays with that of the lanes. pendingCount excludes the blocked payments.
func (c *congestion) recordTick(now time.Time, elapsed time.Duration, members *membership.Configuration, delays admission.Delays, pendingCount int, maxQueuedTime time.Duration) admission.Delays {
	// The sums now cover rateWindow and elapsed, so the entries of a pause, which arrive together, fill no lane.
	decay := rateWindow.Seconds() / (rateWindow + elapsed).Seconds()
	c.recentLaneEntryCount, c.recentFinalCount = decay*c.recentLaneEntryCount, decay*c.recentFinalCount
	if c.recentLaneEntryCount < minCongestingRate*rateWindow.Seconds() && !c.wereLanesFull(now) {
		delays[admission.ResourceLinks], delays[admission.ResourceSample] = 0, 0
	}
	// A second entry would wait in the same queues of the links and the processors.
	c.areLanesFull = c.areWindowsFull || c.recentLaneEntryCount >= fullLaneShare*float64(members.LaneCount)*getLaneCapacity(members) ||
		delays.GetNetworkDelay() > admission.TargetDelay
	if c.areLanesFull {
		c.lanesFullAt = now
	}
	if c.areWindowsFull { // The payments in the windows would hide the queue in front of them.
		pendingCount = len(c.queuedTimes)
	}
	var laneDelay time.Duration
	if index := len(c.queuedTimes) - 1 - int(minOverdueCount*members.CountRepresentedGateways()) - pendingCount/overdueDivisor; index >= 0 {
		slices.Sort(c.queuedTimes)
		laneDelay = time.Duration(float64(admission.TargetDelay) * c.queuedTimes[index].Seconds() / maxQueuedTime.Seconds())
	}
	c.laneDelays[c.tickCount%standingTickCount], c.queuedTimes = laneDelay, c.queuedTimes[:0]
	c.tickCount++
	delays[admission.ResourceLanes] = slices.Min(c.laneDelays[:])
	if slices.Max(delays[:admission.ResourceProcessors]) > admission.TargetDelay {
		c.endsAt = now.Add(congestionHoldTime)
	}
	return delays
}
