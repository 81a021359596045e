package egress

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// Class is the priority of a message.
type Class uint8

// Classes, most urgent first.
const (
	ClassVoting    Class = iota // all that no peer can order, such as statuses, shards and checkpoint votes
	ClassAgreement              // answers that a checkpoint waits for
	ClassRepair                 // answers that keep a voter current
	ClassCatchUp                // answers to a peer that is behind
	ClassStateSync              // images, and checkpoints for archives
	ClassRelay                  // packets of other validators whose direct link has failed
	ClassCount
)

// String returns the name of the class in metrics.
func (c Class) String() string {
	return [...]string{"voting", "agreement", "repair", "catch_up", "state_sync", "relay"}[c]
}

type classPolicy struct {
	// The rate falls while the queue delay of the link exceeds maxQueueDelay.
	maxQueueDelay time.Duration
	// The least rate, and the rate after an idle period, are these multiples of the base rate.
	minFactor, initialFactor float64
}

var classPolicies = [ClassCount]classPolicy{
	ClassAgreement: {maxQueueDelay: 400 * time.Millisecond, minFactor: 16, initialFactor: 256},
	ClassRepair:    {maxQueueDelay: 100 * time.Millisecond, minFactor: 1, initialFactor: 16},
	ClassCatchUp:   {maxQueueDelay: 50 * time.Millisecond, minFactor: 1, initialFactor: 4},
	// An archive fills a gap from one peer at a time, and must outpace the pruning of the logs.
	ClassStateSync: {maxQueueDelay: 50 * time.Millisecond, minFactor: 8, initialFactor: 8},
	// A relay cannot tell votes from a flood, so they get a high least rate and the lowest priority.
	ClassRelay: {maxQueueDelay: 50 * time.Millisecond, minFactor: 16, initialFactor: 64},
}

const (
	// A rate doubles in one LinkState.ResponseTime, and falls twice as fast. Above half of the rate that has caused
	// a congestion, it grows slowGrowthDivisor times slower, for congestionMemory. An unused rate changes that slowly too.
	slowGrowthDivisor = 8
	congestionMemory  = 10 * time.Second
	sentRateWindow    = 500 * time.Millisecond
	// Noise reaches ambientFactor times its least value. That much of the delay is ignored, up to maxIgnoredDelay, so that a full queue still counts.
	ambientFactor, maxIgnoredDelay = 3, 250 * time.Millisecond
)

type classState struct {
	classPolicy
	flows          []*Flow
	bytesPerSecond float64
	sentRate       movingRate
	// isLimited means that a Flow has been in debt since the last adjustRate, and isCongested that the delay was too high then.
	isLimited, isCongested bool
	// safeRate is half of what the class sent at congestedAt, the start of the last congestion to which it has contributed.
	safeRate    float64
	congestedAt time.Time
}

func newClassState(policy classPolicy, baseRate float64) classState {
	return classState{classPolicy: policy, bytesPerSecond: policy.getInitialRate(baseRate), sentRate: movingRate{window: sentRateWindow}}
}

func (p classPolicy) getMinRate(baseRate float64) float64 {
	return min(p.minFactor*baseRate, MaxBytesPerSecond)
}

func (p classPolicy) getInitialRate(baseRate float64) float64 {
	return min(p.initialFactor*baseRate, MaxBytesPerSecond)
}

func (c *classState) getBurstBytes() float64 {
	return min(c.bytesPerSecond*burstDuration.Seconds(), MaxBurstBytes)
}

// adjustRate raises the rate beyond the initial one only while it is in use, so the link has carried about half of any such rate.
func (c *classState) adjustRate(now time.Time, elapsed time.Duration, link LinkState, baseRate float64) {
	rate, minRate, initialRate := c.bytesPerSecond, c.getMinRate(baseRate), c.getInitialRate(baseRate)
	doublings := float64(elapsed) / float64(link.ResponseTime)
	excessDelay := max(link.QueueDelay-min(ambientFactor*link.AmbientDelay, maxIgnoredDelay), 0)
	headroom := 1 - float64(excessDelay)/float64(c.maxQueueDelay)
	switch {
	case headroom < 0 && !c.isCongested && c.sentRate.bytesPerSecond > minRate:
		rate = min(rate, c.sentRate.bytesPerSecond) / 2
		c.safeRate, c.congestedAt = rate, now
	case headroom < 0:
		rate /= math.Exp2(2 * doublings)
	case !c.isLimited:
		factor := math.Exp2(doublings / slowGrowthDivisor)
		rate = min(max(initialRate, rate/factor), rate*factor)
	case rate >= c.safeRate && now.Sub(c.congestedAt).Abs() < congestionMemory:
		rate *= math.Exp2(headroom * doublings / slowGrowthDivisor)
	default:
		rate *= math.Exp2(headroom * doublings)
	}
	c.bytesPerSecond, c.isCongested, c.isLimited = min(max(rate, minRate), MaxBytesPerSecond), headroom < 0, false
	for _, flow := range c.flows {
		flow.creditBytes = min(flow.creditBytes, c.getBurstBytes())
		c.isLimited = c.isLimited || flow.creditBytes < 0
	}
}

// grantBytes divides up to availableBytes equally among the flows, and returns how many they have taken.
func (c *classState) grantBytes(availableBytes float64) (grantedBytes float64) {
	// The flows that need the least go first, and leave the rest of their parts to the others.
	slices.SortStableFunc(c.flows, func(first, second *Flow) int { return cmp.Compare(second.creditBytes, first.creditBytes) })
	for index, flow := range c.flows {
		part := max(0, min(c.getBurstBytes()-flow.creditBytes, (availableBytes-grantedBytes)/float64(len(c.flows)-index)))
		flow.creditBytes += part
		grantedBytes += part
	}
	return grantedBytes
}

// movingRate is an exponential moving average whose time constant is window.
type movingRate struct {
	window         time.Duration
	bytesPerSecond float64
}

func (r *movingRate) addBytes(byteCount int) {
	r.bytesPerSecond += float64(byteCount) / r.window.Seconds()
}

func (r *movingRate) advanceTime(elapsed time.Duration) {
	r.bytesPerSecond *= math.Exp(-float64(elapsed) / float64(r.window))
}
