package gateway

import (
	"math"
	"time"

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
	// The genesis caps are twice the peak load.
	peakLaneShare = 1.0 / 2
	// The lanes are also full if the statuses of too many members wait in queues. Above the peak rate of final payments, maxLateShare protects
	// the slowest validators. Up to it, the limit is maxFaultyLateShare, which the faulty ones cannot reach. Below half
	// of it, the cause is a fault that declines would not relieve, such as slow disks.
	maxLateShare, maxFaultyLateShare = 1.0 / 10, 1.0 / 3
	// maxLaneUtilization is the share of their caps up to which avoiding other lanes may fill the remaining ones.
	maxLaneUtilization = 0.85
	// Congestion ends congestionHoldTime after its last sign.
	congestionHoldTime = 2 * time.Second
	rateWindow         = 400 * time.Millisecond
	// minPauseDuration between two ticks is a pause, unless the previous interval was as long. With pending payments
	// the replica skips no tick, and minBusyPauseDuration applies, which exceeds the timeout of a round.
	minPauseDuration, minBusyPauseDuration = 700 * time.Millisecond, 450 * time.Millisecond
	// congestedRetryInterval exceeds batcher.MaxQueueTime, so that a payment waits in one lane at a time.
	congestedRetryInterval = batcher.MaxQueueTime + 200*time.Millisecond
	// retriesPerEntry lets the rate at which a backlog drains grow until the lanes are full.
	retriesPerEntry = 1.5
)

type congestion struct {
	endsAt, lanesFullAt time.Time
	areLanesFull        bool
	// resumedAt is the end of the latest pause, and tickInterval the time before the latest tick.
	resumedAt    time.Time
	tickInterval time.Duration
	hadPending   bool      // at the latest tick
	pacedAt      time.Time // of the latest RecordPacedTick
	// These are moving sums over rateWindow: all entries, and all final payments, which a flooding batcher cannot inflate.
	recentLaneEntryCount, recentFinalCount float64
}

// RecordEntries notes the payments of a new batch of any lane.
func (g *Gateway) RecordEntries(now time.Time, payments []lane.Payment) {
	g.congestion.recentLaneEntryCount += float64(len(payments))
	for index := range payments {
		g.config.Activity.RecordEntry(now, &payments[index])
	}
}

// RecordFinal notes that a payment of any gateway has become final.
func (g *Gateway) RecordFinal() { g.congestion.recentFinalCount++ }

// RecordPacedTick notes a tick of the replica in which pacing permits no round, and so no Tick. The process was not paused at now.
func (g *Gateway) RecordPacedTick(now time.Time) {
	g.congestion.pacedAt = now
	g.RecordRoundTimeout()
}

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

// recordTick takes the counts of the pending payments that are not blocked, and reports whether they have a queue delay.
func (c *congestion) recordTick(now time.Time, elapsed time.Duration, config *Config, pendingCount, overdueCount int) (hasLaneDelay bool) {
	// After a late tick, the sums cover more than rateWindow.
	windowCount := 1.0
	if c.tickInterval > 0 && elapsed > c.tickInterval+maxTickWeight {
		windowCount += (elapsed - c.tickInterval).Seconds() / rateWindow.Seconds()
	}
	capacity := windowCount * float64(config.Members.LaneCount) * getLaneCapacity(config.Members)
	laneShare, maxShare := c.recentLaneEntryCount/capacity, maxFaultyLateShare
	if c.recentFinalCount >= peakLaneShare*capacity {
		maxShare = maxLateShare
	}
	areLinksFull := laneShare >= peakLaneShare/2 && config.MeasureLateShare(now) > maxShare
	wasPaused := c.detectPause(now, elapsed, pendingCount > 0)
	// The entries of a pause arrive together, and fill no lane.
	if c.areLanesFull = (areLinksFull || laneShare >= fullLaneShare) && (c.areLanesFull || !wasPaused); c.areLanesFull {
		c.lanesFullAt = now
	}
	decay := 1 - min(1, elapsed.Seconds()/rateWindow.Seconds())
	c.recentLaneEntryCount, c.recentFinalCount = decay*c.recentLaneEntryCount, decay*c.recentFinalCount
	if wasPaused {
		return false
	}
	if hasLaneDelay = areLinksFull || overdueCount > int(minOverdueCount*config.Members.CountRepresentedGateways())+pendingCount/overdueDivisor; hasLaneDelay {
		c.endsAt = now.Add(congestionHoldTime)
	}
	return hasLaneDelay
}

// detectPause reports whether this process was paused within congestionHoldTime. Its payments and the statuses are then late without any queue.
func (c *congestion) detectPause(now time.Time, elapsed time.Duration, hasPending bool) bool {
	gap := min(elapsed, now.Sub(c.pacedAt).Abs())
	isFirstGap := func(minDuration time.Duration) bool {
		return gap >= minDuration && c.tickInterval > 0 && c.tickInterval < minDuration
	}
	if isFirstGap(minPauseDuration) || c.hadPending && isFirstGap(minBusyPauseDuration) {
		c.resumedAt = now
	}
	c.tickInterval, c.hadPending = elapsed, hasPending
	return now.Sub(c.resumedAt).Abs() < congestionHoldTime
}
