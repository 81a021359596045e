package gateway

import (
	"cmp"
	"encoding/binary"
	"time"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/payerchain"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/retrybudget"
)

const (
	// The timeout from forwarding a payment to seeing its entry is twice the median delay, within these
	// limits. A slow batcher could inflate a mean or a deviation.
	initialTimeout = 400 * time.Millisecond
	minTimeout     = 250 * time.Millisecond
	maxTimeout     = 2 * time.Second

	// An entry that travels inside statuses takes about half of minTimeoutRounds.
	minTimeoutRounds = 8

	// A lane that misses a deadline is avoided for suspectTime. If the retry then finishes first,
	// it is avoided for avoidTime, which is about a term, or until its batcher changes.
	suspectTime = 2 * time.Second
	avoidTime   = time.Minute
	// impairedTime spans two epochs, because the rivals of a lane can come in one burst per epoch.
	impairedTime = 5 * time.Second

	// A batcher seals an empty batch once the other lanes have had idleRounds batches each.
	// So a lane without a batch in silentRounds such rounds has an unresponsive batcher.
	idleRounds   = 2
	silentRounds = 5

	// All retries draw on a budget, which paces a backlog.
	retriesPerPayment = 0.5
	retriesPerSecond  = 32
	maxRetryBudget    = 4096
	// A retry that can give a payment a second entry also draws on a budget that starts at baseDuplicateBalance.
	// It is small, because every gateway of the network spends it when all lanes become slow.
	baseDuplicateBalance = 16
)

// router chooses lanes, and learns which batchers to avoid.
type router struct {
	lanes       []laneHealth
	batchCount  int
	medianDelay time.Duration
	// arrivalCount counts the calls of RecordArrival.
	arrivalCount int
	// gatewayCount is how many gateways this one stands for. It learns as slowly as each of them.
	gatewayCount float64
	// roundInterval is the latest argument of SetRoundInterval.
	roundInterval time.Duration
	// verificationDelay is the latest argument of SetVerificationDelay.
	verificationDelay time.Duration
	// neededLaneCount is the number of lanes that carry the present load of the network.
	neededLaneCount int
	// slowTickCount is the number of further ticks with a doubled timeout.
	slowTickCount   int
	retryBudget     float64
	duplicateBudget retrybudget.Budget
}

type laneHealth struct {
	batcher      protocol.ValidatorIndex
	avoidedUntil time.Time
	// pausedAt and impairedAt are the latest times of the marks that all gateways set together.
	pausedAt, impairedAt time.Time
	// suspectedUntil is the latest time for which AvoidBatchers has named the batcher.
	suspectedUntil time.Time
	lastBatch      int // router.batchCount at the lane's latest batch
	batchTick      int // Gateway.tickCount at that batch
	arrival        laneArrival
	// isFull and isLagging are the latest arguments of SetLaneWindow.
	isFull, isLagging bool
}

// compareMarks puts lagging lanes last, and orders the others by the remaining time of their marks. That of a pause only breaks ties, because a slow lane still delivers.
func (h *laneHealth) compareMarks(now time.Time, other *laneHealth) int {
	switch {
	case h.isLagging && !other.isLagging:
		return 1
	case other.isLagging && !h.isLagging:
		return -1
	}
	compareEnds := func(first, second time.Time) int { return cmp.Compare(max(first.Sub(now), 0), max(second.Sub(now), 0)) }
	return cmp.Or(compareEnds(h.avoidedUntil, other.avoidedUntil), compareEnds(h.pausedAt.Add(pausedLaneTime), other.pausedAt.Add(pausedLaneTime)))
}

func newRouter(laneCount int, gatewayCount float64) router {
	return router{
		lanes: make([]laneHealth, laneCount), medianDelay: initialTimeout / 2, gatewayCount: gatewayCount,
		retryBudget: maxRetryBudget, duplicateBudget: retrybudget.New(baseDuplicateBalance * gatewayCount),
	}
}

// SetBatchers tells the gateway the batchers of the open epoch.
func (g *Gateway) SetBatchers(batchers []protocol.ValidatorIndex) {
	for index, batcher := range batchers {
		if health := &g.router.lanes[index]; health.batcher != batcher {
			*health = laneHealth{batcher: batcher, lastBatch: g.router.batchCount}
		}
	}
}

// ResetLane forgets the faults of a lane. The caller invokes it when a batcher has left the live epochs, because its last batches
// can impair the lane of its successor.
func (g *Gateway) ResetLane(laneIndex int) { g.router.lanes[laneIndex].avoidedUntil = time.Time{} }

// RecordBatch notes that a chain of the lane has grown. The batches of interim steps count once a tick, so that silence keeps its length.
func (g *Gateway) RecordBatch(laneIndex int) {
	health := &g.router.lanes[laneIndex]
	if !g.followsEntries || health.batchTick != g.tickCount {
		g.router.batchCount++
	}
	health.lastBatch, health.batchTick = g.router.batchCount, g.tickCount
}

// RecordImpairment avoids a lane whose batches do not rise with the others. All gateways see that in the
// same round, so none has to learn it from a slow payment of its own.
func (g *Gateway) RecordImpairment(now time.Time, laneIndex int) {
	g.router.avoidLane(laneIndex, now.Add(impairedTime))
	g.router.lanes[laneIndex].impairedAt = now
}

// SetLaneWindow tells whether a lane has few credits left, and whether its unsettled entries are far more or far older than those of the others.
func (g *Gateway) SetLaneWindow(laneIndex int, isFull, isLagging bool) {
	g.router.lanes[laneIndex].isFull, g.router.lanes[laneIndex].isLagging = isFull, isLagging
}

// areCreditsScarce reports whether over a third of the lanes are full. A second entry then takes the credit of another payment.
func (r *router) areCreditsScarce() bool {
	fullCount := 0
	for index := range r.lanes {
		if r.lanes[index].isFull {
			fullCount++
		}
	}
	return 3*fullCount > len(r.lanes)
}

// SetVerificationDelay tells the gateway for how long the oldest received batch has waited for its verification,
// plus the time for which all batchers have paused.
// The gateway sees every entry that much later, which is no fault of a lane.
func (g *Gateway) SetVerificationDelay(delay time.Duration) { g.router.verificationDelay = delay }

// SetRoundInterval tells the gateway the usual time between rounds, if batches travel inside statuses. A gateway of a large
// network has a few payments a second, so its own delays follow a change of the load only after seconds.
func (g *Gateway) SetRoundInterval(interval time.Duration) { g.router.roundInterval = interval }

// AvoidBatchers avoids each lane whose batcher isSilent until the given time.
func (g *Gateway) AvoidBatchers(until time.Time, isSilent func(protocol.ValidatorIndex) bool) {
	for laneIndex, health := range g.router.lanes {
		if isSilent(health.batcher) {
			g.router.lanes[laneIndex].suspectedUntil = until
		}
	}
}

// HasQueuedPayments reports whether a payment that is not blocked waits for an entry.
func (g *Gateway) HasQueuedPayments() bool {
	return g.controller.countQueued(payerchain.PriorityBlocked+1) > 0
}

// RecordRoundTimeout notes that a round has not got its answers. All lanes are then late, and retries would add to the backlog.
// So the timeouts double until the payments that are in flight can have an outcome.
func (g *Gateway) RecordRoundTimeout() { g.router.slowTickCount = g.config.Members.Parameters.Beta + 3 }

// IsLaneIdle reports whether the lane's batcher must seal a batch to show that it is running.
func (g *Gateway) IsLaneIdle(laneIndex int) bool {
	return g.router.countMissedRounds(laneIndex) >= idleRounds
}

// hasLargeNetworkRounds reports whether batches travel inside statuses, and the rounds decide them.
func (r *router) hasLargeNetworkRounds() bool { return r.roundInterval > 0 }

func (r *router) countMissedRounds(laneIndex int) int {
	return (r.batchCount - r.lanes[laneIndex].lastBatch) / len(r.lanes)
}

func (r *router) isSilent(laneIndex int) bool { return r.countMissedRounds(laneIndex) >= silentRounds }

func (r *router) hasFailed(now time.Time, laneIndex int) bool {
	return r.isSilent(laneIndex) || now.Before(r.lanes[laneIndex].suspectedUntil)
}

// isAvoided reports whether a lane has failed, or has a worse record than half of the running lanes and than enough for the load.
// A slow network marks every lane, and the lane of a new batcher would otherwise get all payments.
func (r *router) isAvoided(now time.Time, laneIndex int) bool {
	health := &r.lanes[laneIndex]
	if hasFailed := r.hasFailed(now, laneIndex); hasFailed || health.compareMarks(now, &laneHealth{}) == 0 {
		return hasFailed
	}
	runningCount, betterCount := 0, 0
	for index := range r.lanes {
		if r.hasFailed(now, index) {
			continue
		}
		if runningCount++; r.lanes[index].compareMarks(now, health) < 0 {
			betterCount++
		}
	}
	return betterCount >= max((runningCount+1)/2, r.neededLaneCount)
}

func (r *router) avoidLane(laneIndex int, until time.Time) {
	if health := &r.lanes[laneIndex]; health.avoidedUntil.Before(until) {
		health.avoidedUntil = until
	}
}

// chooseLane is router.chooseLane, unless the payment has a sequencer. All gateways must then agree, so it returns
// the first untried lane from the sequencer on, and skips only the unresponsive lanes, which they all see.
// With a late quorum, a silent sequencer can be behind a partition.
func (g *Gateway) chooseLane(now time.Time, candidate *lane.Payment, triedLanes uint64) int {
	sequencer := g.chains.FindSequencer(candidate)
	if sequencer == payerchain.NoLane {
		return g.router.chooseLane(now, candidate, triedLanes)
	}
	for step := range g.router.lanes {
		laneIndex := (sequencer + step) % len(g.router.lanes)
		if triedLanes&(1<<laneIndex) == 0 && (!g.router.isSilent(laneIndex) || step == 0 && (g.quorumAge > minTimeout || g.mustKeepSequencer(now, candidate))) {
			return laneIndex
		}
	}
	return sequencer
}

// chooseLane returns the payer's first lane that is neither in the bit set triedLanes nor avoided.
// Every gateway has the same order for one payer, and the orders spread an avoided lane's load evenly.
func (r *router) chooseLane(now time.Time, candidate *lane.Payment, triedLanes uint64) int {
	count, payerBits := uint64(len(r.lanes)), binary.LittleEndian.Uint64(candidate.Payer[:])
	home := uint64(candidate.GetHomeLane(len(r.lanes)))
	fallback := -1
	for step := range count {
		candidate := home
		if step > 0 {
			candidate = (home + 1 + (payerBits/count+step)%(count-1)) % count
		}
		if triedLanes&(1<<candidate) != 0 {
			continue
		}
		if !r.isAvoided(now, int(candidate)) {
			return int(candidate)
		}
		if fallback < 0 {
			fallback = int(candidate)
		}
	}
	if fallback < 0 {
		return int(home)
	}
	return fallback
}

func (r *router) getTimeout() time.Duration {
	return min(max(max(2*r.medianDelay, minTimeout)<<min(r.slowTickCount, 1), minTimeoutRounds*r.roundInterval), maxTimeout)
}

// recordDelay moves the estimate of the median one step toward delay.
func (r *router) recordDelay(delay time.Duration) {
	const stepDivisor = 16
	step := time.Duration(float64(r.medianDelay) / stepDivisor / r.gatewayCount)
	r.medianDelay = min(max(r.medianDelay+min(max(delay-r.medianDelay, -step), step), minTimeout/2), maxTimeout/2)
}

func (r *router) addRetryBudget(count float64) {
	r.retryBudget = min(r.retryBudget+count, maxRetryBudget)
}
