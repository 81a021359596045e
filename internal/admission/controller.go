package admission

import (
	"math"
	"slices"
	"time"

	"voltra.dev/voltra/internal/params"
)

const (
	// The base limit changes at a relative rate per second of gain times the distance from TargetDelay, in units of that, up to maxExcess.
	gain, maxExcess = 0.25, 2
	// The delay of the lanes is the age of the queued payments. While those exceed maxControlledShare times the limit,
	// a lower base would not shorten it, and would only delay the recovery.
	maxControlledShare = 2
	// maxStep is the most time that one call of AdjustLimit counts for.
	maxStep = TargetDelay
	// usageWindow is the time in which a peak of the queued payments is forgotten, and in which a rise of the base limit doubles its rate.
	usageWindow = 5 * TargetDelay

	// minLimit is the least limit. Declines would not relieve processors that other work has saturated, so those always get
	// minProcessorLimit, which is about 150 payments/s, up to minNetworkLimit for all validators together.
	minLimit, minProcessorLimit, minNetworkLimit = 2, 16, 400

	// MinRetryAfter is State.RetryAfter at the start of an overload. It then is half of the overload's duration, up to MaxRetryAfter.
	MinRetryAfter = 100 * time.Millisecond
	// MaxRetryAfter leaves a retry the time to succeed within the promised latency.
	MaxRetryAfter = 16 * MinRetryAfter
)

// LowPriorityShare is the part of a limit that hedges and late retries may fill, so that they never displace a new payment.
const LowPriorityShare = 0.75

// State is the result of a Controller's latest adjustment.
type State struct {
	Delays Delays
	// Limit is the number of payments that may wait for an entry.
	Limit float64
	// IsOverloaded holds from a delay above TargetDelay until RetryAfter has returned to MinRetryAfter.
	IsOverloaded bool
	// IsSaturated tells that this validator's processors are among the causes of the latest overload.
	IsSaturated bool
	// IsNetworkCongested tells the same of the links and of the processors of the sample.
	IsNetworkCongested bool
	// HasDeclined tells that a payment was beyond the limit in the present overload.
	HasDeclined bool
	// RetryAfter is how long a declined client should wait.
	RetryAfter time.Duration
}

// Controller limits the queued payments of a gateway: those that wait for an entry. Unlike a limit on the rate, that
// stops admission as soon as the entries stop. Outcomes arrive in bursts, so a limit on all pending payments would admit in bursts too.
type Controller struct {
	State
	minLimits      [ResourceCount]float64
	maxLimit       float64
	isLargeNetwork bool
	// usage is the recent peak of the queued payments.
	usage float64
	// baseLimit is the limit without an excess delay, and has risen for riseTime.
	baseLimit float64
	riseTime  time.Duration
	// declineTime is how much longer RetryAfter grows.
	declineTime time.Duration
}

// NewController returns the Controller of a gateway that has the load of gatewayCount among validatorCount.
func NewController(maxLimit float64, validatorCount int, gatewayCount float64) Controller {
	least := minLimit * gatewayCount
	leastForProcessors := max(least, min(minNetworkLimit/float64(validatorCount), minProcessorLimit*gatewayCount))
	return Controller{
		State: State{Limit: maxLimit, RetryAfter: MinRetryAfter}, baseLimit: maxLimit, maxLimit: maxLimit, isLargeNetwork: validatorCount > params.MaxFullSampleCount,
		minLimits: [...]float64{ResourceLanes: least, ResourceLinks: least, ResourceSample: leastForProcessors, ResourceProcessors: leastForProcessors},
	}
}

// RecordDecline notes that a payment was beyond the limit.
func (c *Controller) RecordDecline() { c.declineTime, c.HasDeclined = TargetDelay, true }

// getDemand returns the usage, in a large network without the effect of the latest division. That effect would lower
// the base to its least value in the seconds that the delays of such a network need to follow the limit.
func (c *Controller) getDemand() float64 {
	if c.isLargeNetwork {
		return c.usage * c.baseLimit / c.Limit
	}
	return c.usage
}

// AdjustLimit is called in each round, elapsed after the previous one.
func (c *Controller) AdjustLimit(elapsed time.Duration, queuedCount int, delays Delays) {
	elapsed = min(elapsed, maxStep)
	c.usage = max(float64(queuedCount), c.usage*math.Exp(-elapsed.Seconds()/usageWindow.Seconds()))
	delay := slices.Max(delays[:])
	ratio, least := delay.Seconds()/TargetDelay.Seconds(), c.minLimits[slices.Index(delays[:], delay)]
	if ratio > 1 {
		// The base starts at the usage, so the payments of a burst stay admitted.
		decreased := min(c.baseLimit, c.getDemand())
		if delay > delays[ResourceLanes] || float64(queuedCount) <= maxControlledShare*c.Limit {
			decreased *= math.Exp(-gain * min(ratio-1, maxExcess) * elapsed.Seconds())
		}
		c.baseLimit, c.riseTime = min(c.baseLimit, max(decreased, least)), 0
	} else {
		c.riseTime = min(c.riseTime+elapsed, 4*usageWindow)
		speedup := 1 + math.Pow(c.riseTime.Seconds()/usageWindow.Seconds(), 2)
		c.baseLimit = min(c.baseLimit*math.Exp(gain*(1-ratio)*speedup*elapsed.Seconds()), c.maxLimit)
	}
	// The division reacts at once, and ends with the delay. So the base can move slowly, and keeps the capacity across a spike.
	c.Limit = max(c.baseLimit/max(ratio, 1), min(c.baseLimit, least))

	if ratio > 1 {
		c.declineTime = TargetDelay
		c.IsNetworkCongested = c.IsNetworkCongested && c.IsOverloaded || delays.GetNetworkDelay() > TargetDelay
		c.IsSaturated = c.IsSaturated && c.IsOverloaded || delays[ResourceProcessors] > TargetDelay ||
			delays[ResourceProcessors] > TargetDelay/2 && delay > delays[ResourceLanes]
	}
	if c.declineTime -= min(elapsed, c.declineTime); c.declineTime > 0 || ratio > 1 {
		c.RetryAfter = min(c.RetryAfter+elapsed/2, MaxRetryAfter)
	} else {
		c.RetryAfter = max(c.RetryAfter-elapsed, MinRetryAfter)
	}
	c.Delays, c.IsOverloaded = delays, c.RetryAfter > MinRetryAfter
	c.HasDeclined = c.HasDeclined && c.IsOverloaded
}
