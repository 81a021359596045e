package gateway

import (
	"math"
	"time"

	"voltra.dev/voltra/internal/payerchain"
)

// journal/admission.md has the measurements behind these values.
const (
	// Each tick with a backlog adds its duration to admissionController.backlogTime, and each other tick takes off half
	// of its own. A tick counts for at most maxTickWeight, so that one pause is no overload.
	maxTickWeight       = 100 * time.Millisecond
	standingBacklogTime = 200 * time.Millisecond
	// The limit changes at a relative rate per second that starts at these values. Without a change of direction, it grows with the square
	// of the time, to twice as much after accelerationTime. So the limit moves little near the capacity, and quickly far from it.
	decreaseRate, increaseRate = 0.2, 0.06
	accelerationTime           = 2 * time.Second
	maxTrendTime               = 20 * time.Second
	// unusedSpeedup shortens accelerationTime while less than half of the limit is used, as after an overload.
	unusedSpeedup = 4
	// usageWindow is the time constant of admissionController.usage.
	usageWindow = time.Second
)

// Overload names the queue whose delay has lowered the admission limit.
type Overload uint8

// The values of Overload.
const (
	OverloadNone Overload = iota
	OverloadLanes
	OverloadProcessors
)

// minLimits are the lowest limits. That of the processors is about 150 payments/s, or 3% of a core.
// Declining those would not relieve a validator that other work has saturated.
var minLimits = [...]float64{OverloadLanes: 2, OverloadProcessors: 16}

// admissionController limits the queued payments of a gateway: those that wait for an entry. Entries arrive evenly and
// outcomes in bursts, so a limit on all pending payments would admit in bursts too. The limit falls while there is a queue
// delay in the lanes, on the links or for the processors, and otherwise rises. Slow rounds alone, as in a partition, are none.
type admissionController struct {
	limit float64
	// usage is the moving mean of the queued payments. The count of one tick falls to zero while a backlog holds up the submissions.
	usage float64
	// overload is the cause of the last decrease.
	overload Overload
	// queuedCounts is by priority. It includes blocked payments that have an entry.
	queuedCounts [payerchain.PriorityCount]int
	// reserveCount counts those of them that have trackedPayment.usesReserve.
	reserveCount int
	// voidReserveCount counts those that have trackedPayment.usesVoidReserve.
	voidReserveCount int
	// hasBacklog is Submission.HasBacklog of the latest submission since the last tick.
	hasBacklog  bool
	backlogTime time.Duration
	// trendTime is how long the limit has risen, or if negative how long it has fallen.
	trendTime time.Duration
}

// countQueued returns the queued payments of at least the given priority.
func (c *admissionController) countQueued(lowest payerchain.Priority) (count int) {
	for _, queuedCount := range c.queuedCounts[lowest:] {
		count += queuedCount
	}
	return count
}

// checkLimit returns OverloadNone if a payment is within the limit. Payments of a lower priority do not count against it.
func (c *admissionController) checkLimit(priority payerchain.Priority) Overload {
	if c.overload == OverloadLanes { // Blocked payments take processor time, and no room in the lanes.
		priority = max(priority, payerchain.PriorityBlocked+1)
	}
	if float64(c.countQueued(priority)) < c.limit {
		return OverloadNone
	}
	return c.overload
}

// adjustLimit is called at each tick, elapsed after the previous one. queuedCount excludes the blocked payments.
func (c *admissionController) adjustLimit(elapsed time.Duration, queuedCount int, hasLaneDelay bool) {
	if c.hasBacklog {
		c.backlogTime = min(c.backlogTime+min(elapsed, maxTickWeight), standingBacklogTime)
	} else {
		c.backlogTime = max(c.backlogTime-elapsed/2, 0)
	}
	c.hasBacklog = false
	c.usage += (float64(queuedCount) - c.usage) * min(elapsed.Seconds()/usageWindow.Seconds(), 1)
	switch {
	case c.backlogTime == standingBacklogTime:
		c.decreaseLimit(elapsed, OverloadProcessors)
	case hasLaneDelay:
		c.decreaseLimit(elapsed, OverloadLanes)
	default:
		step := elapsed
		if c.usage < c.limit/2 {
			step *= unusedSpeedup
		}
		c.trendTime = min(max(c.trendTime, 0)+step, maxTrendTime)
		c.limit = min(c.limit*c.computeFactor(elapsed, increaseRate), maxTrackedPayments)
	}
}

// decreaseLimit stops at half of the usage. A lower limit would not drain them sooner, and would outlast an outage.
func (c *admissionController) decreaseLimit(elapsed time.Duration, overload Overload) {
	c.trendTime = max(min(c.trendTime, 0)-elapsed, -maxTrendTime)
	decreased := min(c.limit, c.usage) / c.computeFactor(elapsed, decreaseRate)
	c.limit, c.overload = min(c.limit, max(decreased, c.usage/2, minLimits[overload])), overload
}

func (c *admissionController) computeFactor(elapsed time.Duration, initialRate float64) float64 {
	trend := c.trendTime.Seconds() / accelerationTime.Seconds()
	return math.Exp(elapsed.Seconds() * initialRate * (1 + trend*trend))
}
