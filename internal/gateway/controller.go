package gateway

import (
	"math"
	"time"
)

// journal/admission.md has the measurements behind these values.
const (
	// Each tick with a backlog adds its duration to admissionController.backlogTime, and each other tick takes off half
	// of its own. A tick counts for at most maxTickWeight, so that one pause is no overload.
	maxTickWeight       = 100 * time.Millisecond
	standingBacklogTime = 200 * time.Millisecond
	// The limit changes by a factor of e in decreaseTime with a queue delay, and in increaseTime without one.
	decreaseTime = time.Second
	increaseTime = 2 * time.Second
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
var minLimits = [...]float64{OverloadLanes: 4, OverloadProcessors: 64}

// admissionController limits the pending payments of a gateway. The limit falls while they queue for the lanes or for the
// processors, and otherwise rises. Slow rounds alone, as in a partition, are no queue delay.
type admissionController struct {
	limit float64
	// overload is the cause of the last decrease.
	overload Overload
	// pendingCounts are the admitted payments without an outcome, by priority.
	pendingCounts [priorityCount]int
	// hasBacklog is Submission.HasBacklog of the latest submission since the last tick.
	hasBacklog  bool
	backlogTime time.Duration
}

// countPending returns the pending payments of at least the given priority, except the blocked ones.
func (c *admissionController) countPending(lowest Priority) (count int) {
	for _, pendingCount := range c.pendingCounts[max(lowest, priorityBlocked+1):] {
		count += pendingCount
	}
	return count
}

// checkLimit returns OverloadNone if a payment is within the limit. Payments of a lower priority do not count against it.
func (c *admissionController) checkLimit(priority Priority) Overload {
	if float64(c.countPending(priority)) < c.limit {
		return OverloadNone
	}
	return c.overload
}

// adjustLimit is called at each tick, elapsed after the previous one.
func (c *admissionController) adjustLimit(elapsed time.Duration, hasLaneDelay bool) {
	if c.hasBacklog {
		c.backlogTime = min(c.backlogTime+min(elapsed, maxTickWeight), standingBacklogTime)
	} else {
		c.backlogTime = max(c.backlogTime-elapsed/2, 0)
	}
	c.hasBacklog = false
	switch {
	case c.backlogTime == standingBacklogTime:
		c.decreaseLimit(elapsed, OverloadProcessors)
	case hasLaneDelay:
		c.decreaseLimit(elapsed, OverloadLanes)
	default:
		c.limit = min(c.limit*math.Exp(elapsed.Seconds()/increaseTime.Seconds()), maxTrackedPayments)
	}
}

// decreaseLimit stops at half of the pending payments. A lower limit would not drain them sooner, and would outlast an outage.
func (c *admissionController) decreaseLimit(elapsed time.Duration, overload Overload) {
	pendingCount := float64(c.countPending(priorityBlocked))
	decreased := min(c.limit, pendingCount) * math.Exp(-elapsed.Seconds()/decreaseTime.Seconds())
	c.limit, c.overload = min(c.limit, max(decreased, pendingCount/2, minLimits[overload])), overload
}
