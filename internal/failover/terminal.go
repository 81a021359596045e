// Package failover decides which gateways a terminal asks about a payment, and verifies their
// answers. It does no I/O and reads no clock, so the SDK and the simulator run the same logic.
//
// A host drives one Attempt per payment:
//
//	attempt := terminal.Begin(now, deadline)
//	attempt.SetPayer(payer)
//	attempt.SetPaymentID(id)
//	requests, next := attempt.Poll(now) // send these; call again at next and after each answer
//	attempt.HandleAnswer(now, request, answer)
//	attempt.GetVerdict()                // stop polling once it is not VerdictOpen
//
// Answers that arrive after the verdict still go to HandleAnswer, because they rank the gateways.
// A Terminal and its Attempts are not safe for concurrent use. journal/gateway-failover.md has the
// measurements behind the policy.
package failover

import (
	"math/rand/v2"
	"slices"
	"time"

	"voltra.dev/voltra/internal/retrybudget"
	"voltra.dev/voltra/payment"
)

const (
	orderLifetime = time.Hour

	// Until the first p95, the hedge delay is initialHedgeDelay, or 3/2 of the lowest latency if that is longer.
	initialHedgeDelay = 700 * time.Millisecond
	minHedgeDelay     = 50 * time.Millisecond
	maxHedgeDelay     = maxWait
	latencyWindowSize = 128
	// newestLatencyCount latencies give the first p95.
	newestLatencyCount = 16
	// The hedge delay exceeds the p95 by 1/hedgeMarginDivisor. A second gateway needs longer than that to answer,
	// and collects all attestations again.
	hedgeMarginDivisor = 8
	// The hedge delay is at most maxMedianFactor times the median of the last newestLatencyCount
	// latencies, so that it falls soon after an outage.
	maxMedianFactor = 2

	// A hedge at the p95 is too late for a p99 of twice the median, so a terminal must find a bad
	// gateway before it relies on it. It sends to coldFanout gateways at once until one has
	// delivered a verified outcome, and while the first two are overdue. It sends to two after
	// maxIdleTime and while the first is overdue. Every probeInterval-th payment also goes to a
	// random gateway, which exposes leading gateways that are all slow.
	coldFanout    = 3
	probeInterval = 32
	maxIdleTime   = 5 * time.Minute

	// baseRequestBalance is the budget of hedges and retries that a terminal starts with.
	baseRequestBalance = 32
	// A payment is on time within onTimeFactor hedge delays, which include a successful hedge, and within maxHedgeDelay.
	onTimeFactor = 2

	// A gateway is slow if it answers later than another by a third of that one's latency, within these limits.
	minLag = 100 * time.Millisecond
	maxLag = 300 * time.Millisecond
	// maxLateRequestCount bounds Terminal.lateRequests.
	maxLateRequestCount = 64
)

// Config configures a Terminal.
type Config struct {
	GatewayCount   int // at least 1
	ValidatorCount int
	// Random draws the validator order, so outside a simulation it must be cryptographically secure.
	Random *rand.Rand
}

type gatewayState struct {
	isProven  bool // it has delivered a verified outcome since its last demotion
	isOverdue bool // a request to it has needed a hedge since it last answered before one
	// unanswered holds the send times of the requests after the latest one that it has answered, oldest first.
	unanswered []time.Time
	answerTime time.Time // of its latest answer
	promptTime time.Time // of its latest verified outcome within the hedge delay and overloadWindow
}

// lateRequest is a request that was in flight when another gateway delivered the outcome.
type lateRequest struct {
	attempt         *Attempt
	gateway, winner int
	deadline        time.Time
}

// Terminal holds what a client learns across payments.
type Terminal struct {
	config Config

	order       *Order
	orderExpiry time.Time

	ranking      []int32 // gateway indexes, best first; proven gateways precede all others
	gateways     []gatewayState
	lateRequests []lateRequest
	// reserve pays, once budget is empty, for leaving silent gateways. Only payments that are on time refill it.
	budget, reserve retrybudget.Budget
	chargeCounts    map[payment.ID]int // Attempt.chargeCount of payments without a verified outcome
	overload        overloadMeter
	solo            soloLatencies

	// firstFailoverTime is the last success of Attempt.takeFirstFailover.
	firstFailoverTime time.Time

	paymentCount     uint64
	lastVerifiedTime time.Time
	// lastPromptStartTime is the start of the latest payment that finished within the hedge delay.
	lastPromptStartTime time.Time
	latencies           [latencyWindowSize]time.Duration
	latencyCount        int
	hedgeDelay          time.Duration
}

// NewTerminal returns a terminal that starts with the gateways ranked by index.
func NewTerminal(config Config) *Terminal {
	terminal := &Terminal{
		config:       config,
		ranking:      make([]int32, config.GatewayCount),
		gateways:     make([]gatewayState, config.GatewayCount),
		hedgeDelay:   initialHedgeDelay,
		overload:     newOverloadMeter(),
		chargeCounts: map[payment.ID]int{},
		budget:       retrybudget.New(baseRequestBalance),
		reserve:      retrybudget.New(baseRequestBalance),
	}
	for gateway := range terminal.ranking {
		terminal.ranking[gateway] = int32(gateway)
	}
	return terminal
}

// ReplaceValidators discards the order. Call it only for a verified change of the validators.
func (t *Terminal) ReplaceValidators(validatorCount int) {
	t.config.ValidatorCount, t.order = validatorCount, nil
}

// GetOrder returns the validator order. Only time and ReplaceValidators cause a new draw: if a retry did, a gateway could
// fail requests until a draw favors the faulty validators.
func (t *Terminal) GetOrder(now time.Time) *Order {
	if t.order == nil || !now.Before(t.orderExpiry) {
		t.order, t.orderExpiry = DrawOrder(t.config.ValidatorCount, t.config.Random), now.Add(orderLifetime)
	}
	return t.order
}

// GetBestGateways returns the indexes of up to count gateways, best first.
func (t *Terminal) GetBestGateways(count int) []int {
	gateways := make([]int, min(count, len(t.ranking)))
	for rank := range gateways {
		gateways[rank] = int(t.ranking[rank])
	}
	return gateways
}

// Begin starts the submission of one payment, which ends at deadline at the latest.
func (t *Terminal) Begin(now, deadline time.Time) *Attempt {
	t.demoteLateGateways(now)
	t.budget.RecordPayment(now)
	t.paymentCount++
	fanout, probeRank := 1, 0
	switch first := t.gateways[t.ranking[0]]; {
	case !first.isProven:
		fanout = coldFanout
	case first.isOverdue && len(t.ranking) > 1 && t.gateways[t.ranking[1]].isOverdue:
		fanout = coldFanout
	case first.isOverdue, now.Sub(t.lastVerifiedTime) > maxIdleTime:
		fanout = 2
	case t.paymentCount%probeInterval == 0 && len(t.ranking) > 1:
		fanout, probeRank = 2, 1+t.config.Random.IntN(len(t.ranking)-1)
	}
	return &Attempt{
		terminal: t, order: t.GetOrder(now), startTime: now, deadline: deadline,
		fanout: fanout, probeRank: probeRank, hedgeTime: now.Add(t.hedgeDelay), hedgeInterval: t.hedgeDelay / 2,
	}
}

// demoteGateway moves a gateway to the last rank. Its unanswered requests stay, so that the payments that wait for it still see its silence.
func (t *Terminal) demoteGateway(gateway int) {
	t.gateways[gateway].isProven, t.gateways[gateway].isOverdue = false, false
	t.moveGateway(gateway, len(t.ranking)-1)
}

// deferGateway moves a proven gateway behind the other proven ones.
func (t *Terminal) deferGateway(gateway int) {
	t.gateways[gateway].isProven = false
	t.moveGateway(gateway, len(t.ranking)-1)
	t.promoteGateway(gateway, t.gateways[gateway].isOverdue)
}

func (t *Terminal) moveGateway(gateway, targetRank int) {
	rank := slices.Index(t.ranking, int32(gateway))
	t.ranking = slices.Insert(slices.Delete(t.ranking, rank, rank+1), targetRank, int32(gateway))
}

// promoteGateway ranks a gateway that delivered a verified outcome behind the other proven gateways.
func (t *Terminal) promoteGateway(gateway int, isOverdue bool) {
	if !t.gateways[gateway].isProven {
		t.moveGateway(gateway, slices.IndexFunc(t.ranking, func(other int32) bool { return !t.gateways[other].isProven }))
	}
	t.gateways[gateway].isProven, t.gateways[gateway].isOverdue = true, isOverdue
}

func (t *Terminal) addLateRequest(request lateRequest) {
	if len(t.lateRequests) < maxLateRequestCount {
		t.lateRequests = append(t.lateRequests, request)
	}
}

func (t *Terminal) removeLateRequest(attempt *Attempt, gateway int) {
	t.lateRequests = slices.DeleteFunc(t.lateRequests, func(request lateRequest) bool {
		return request.attempt == attempt && request.gateway == gateway
	})
}

// demoteLateGateways gives the first rank to a gateway that has beaten its holder, because the next ones can be as slow.
func (t *Terminal) demoteLateGateways(now time.Time) {
	t.lateRequests = slices.DeleteFunc(t.lateRequests, func(request lateRequest) bool {
		if now.After(request.deadline) {
			if int(t.ranking[0]) == request.gateway && t.gateways[request.winner].isProven {
				t.moveGateway(request.winner, 0)
			}
			t.demoteGateway(request.gateway)
			return true
		}
		return false
	})
}

func (t *Terminal) recordLatency(now time.Time, latency time.Duration) {
	t.lastVerifiedTime = now
	t.latencies[t.latencyCount%latencyWindowSize] = latency
	t.latencyCount++
	if t.latencyCount < newestLatencyCount {
		t.hedgeDelay = min(max(slices.Min(t.latencies[:t.latencyCount])*3/2, initialHedgeDelay), maxHedgeDelay)
		return
	}
	var newest [newestLatencyCount]time.Duration
	for age := range newest {
		newest[age] = t.latencies[(t.latencyCount-1-age)%latencyWindowSize]
	}
	slices.Sort(newest[:])
	p95 := findP95(t.latencies[:min(t.latencyCount, latencyWindowSize)])
	t.hedgeDelay = min(max(min(p95+p95/hedgeMarginDivisor, maxMedianFactor*newest[len(newest)/2]), minHedgeDelay), maxHedgeDelay)
}

// findP95 keeps only the highest latencies in order, which takes a tenth of the time of sorting all.
func findP95(latencies []time.Duration) time.Duration {
	var storage [latencyWindowSize/20 + 1]time.Duration
	highest := storage[:len(latencies)-len(latencies)*95/100]
	for _, latency := range latencies {
		for index := 0; index < len(highest) && latency > highest[index]; index++ {
			highest[max(index-1, 0)], highest[index] = highest[index], latency
		}
	}
	return highest[0]
}
