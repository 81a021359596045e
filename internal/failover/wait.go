package failover

import "time"

// A wait for a sale keeps a request open at WaitFanout gateways. One collects attestations ahead of the outcome. The others only
// report a final payment, and are asked for its attestations if none have arrived after the proof delay times their rank.
// journal/payment-wait.md has the measurements.
const (
	WaitFanout = 3
	// All of those are faulty with probability 0.8%, and a wait cannot tell that from a late customer. So until a gateway has
	// proven a payment, a wait has FirstWaitFanout, which leaves 0.03%. The further gateways have the proof delays of their ranks.
	FirstWaitFanout = 5
	// Each request waits for WaitSlice, after which an unused gateway replaces a reporting one. WaitSliceTimeout replaces a silent one.
	WaitSlice        = 3 * time.Second
	WaitSliceTimeout = WaitSlice + 2*time.Second
)

const (
	// A further collection costs the network twice as much as the first, so the delay is 3/2 of the time that the collector has needed.
	minProofDelay = 120 * time.Millisecond
	maxProofDelay = 5 * minProofDelay
	// That time falls by 1/proofLagDecayDivisor in each wait with a shorter one.
	proofLagDecayDivisor = 8
	// One wait in proofProbeInterval has the shortest delay, which replaces a collector that is slow on purpose.
	proofProbeInterval = 16
)

// Collector is what a client's waits have learned about the gateway that collects their attestations.
type Collector struct {
	// Gateway was the first to prove a payment in the latest wait, if IsKnown is set.
	Gateway int
	IsKnown bool
	// lag is the recent maximum of the time from a wait's first report to that proof.
	lag time.Duration
}

// ChooseFanout returns the number of requests that a new wait keeps open.
func (c *Collector) ChooseFanout() int {
	if c.IsKnown {
		return WaitFanout
	}
	return FirstWaitFanout
}

// RecordProof takes the gateway of a wait's first proof, and the time since the wait's first report, which is 0 without one.
// initial is the value of c at the start of that wait.
func (c *Collector) RecordProof(initial Collector, gateway int, lag time.Duration) {
	lag = max(min(lag, maxProofDelay), c.lag-c.lag/proofLagDecayDivisor)
	if !initial.IsKnown || initial.Gateway != gateway { // The lag of another gateway includes the proof delay itself.
		lag = 0
	}
	*c = Collector{Gateway: gateway, IsKnown: true, lag: lag}
}

// ChooseProofDelay returns the proof delay of a new wait.
func (t *Terminal) ChooseProofDelay(collector *Collector) time.Duration {
	if delay := collector.lag * 3 / 2; delay > minProofDelay && t.config.Random.IntN(proofProbeInterval) > 0 {
		return min(delay, maxProofDelay)
	}
	return minProofDelay
}
