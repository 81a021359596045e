// Package gateway serves terminals: it admits payments, routes them to lanes, retries them, and
// collects attestations. It does no I/O and reads no clock.
package gateway

import (
	"runtime"
	"slices"
	"time"

	"voltra.dev/voltra/internal/admission"
	"voltra.dev/voltra/internal/attestation"
	"voltra.dev/voltra/internal/certifier"
	"voltra.dev/voltra/internal/finality"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/payerchain"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/payment"
)

const (
	// maxTrackedPayments bounds the pending payments. Any other is tracked only while a request waits, and the caller bounds those.
	maxTrackedPayments = 1 << 16
	// maxRequestsPerPayment requests choose their own attestors. Further ones are sharedRequests.
	maxRequestsPerPayment = 16
	// maxTrackingTime ends the retries of a payment that nobody has submitted again.
	maxTrackingTime = 10 * time.Minute
	// maxBlockedTime ends the tracking of a payment that has had payerchain.PriorityBlocked for that long, without a submission. A follow-up is none.
	maxBlockedTime = 30 * time.Second
	// maxPrefetchedPayments fit into a second-level cache.
	maxPrefetchedPayments = 256
)

// Config holds the dependencies of a Gateway.
type Config struct {
	Members   *membership.Configuration
	Self      protocol.ValidatorIndex
	Keyring   protocol.Keyring
	Actions   *protocol.Actions
	Ledger    ledger.Ledger
	Voter     *snow.Voter
	Tracker   *finality.Tracker
	Watcher   *finality.Watcher
	Activity  *payerchain.Activity
	Certifier *certifier.Certifier
	// IsAccountCurrent reports whether the Tracker has every payment of an account that was final well before requestedAt.
	IsAccountCurrent func(requestedAt time.Time, address payment.Address) bool
	// ReadClockMillis returns the Unix time of the network clock (R11).
	ReadClockMillis func(now time.Time) uint64
}

// Gateway tracks the payments that terminals have submitted to this validator.
type Gateway struct {
	isOutage         bool
	areRoundsStalled bool
	// stalledAt is the time of the latest tick with areRoundsStalled, without a quorum, or after a pause of this validator.
	stalledAt time.Time
	// quorumAge is the latest age of SetQuorumAge, up to its suspicionTimeout. Until quorumMissingUntil, a suspicion can result from the loss of the quorum.
	quorumAge          time.Duration
	quorumMissingUntil time.Time

	unconfirmedVoids []unconfirmedVoid

	config    Config
	onReply   func(Reply)
	router    router
	tickCount int
	tickedAt  time.Time

	byID       map[payment.ID]*trackedPayment
	tracked    []*trackedPayment // in order of submission
	payers     map[payment.Address]pendingPayer
	exemptions map[exemption]bool
	// The following hold the payments of admissionController.queuedCounts. exemptByRank has the blocked ones with an exemption.
	blockedByRank, exemptByRank, queuedByRank rankedPayments
	// pendingCount is the number of payments with isCounted.
	pendingCount int
	chains       payerchain.Cache // reset at each tick
	controller   admissionController
	congestion   congestion
	lateness     latenessMeter
	collector    *attestation.Collector
	// entered holds the payments for FollowNewEntries, if followsEntries is set.
	entered        []*trackedPayment
	followsEntries bool
	// The following fields are empty between ticks.
	unasked, early []unaskedCollection
	areRequestsDue bool
	// The following fields are scratch space.
	entries    []snow.Entry
	prefetched []*lane.Payment
}

// New returns a Gateway that passes each Reply to onReply. A reply must wait for the write-ahead log (R4).
func New(config Config, onReply func(Reply)) *Gateway {
	return &Gateway{
		config: config, onReply: onReply, router: newRouter(config.Members.LaneCount, config.Members.CountRepresentedGateways()),
		byID: map[payment.ID]*trackedPayment{}, payers: map[payment.Address]pendingPayer{}, exemptions: map[exemption]bool{},
		chains: payerchain.NewCache(config.Ledger, config.Tracker, config.Voter, config.Members.LaneCount), controller: admissionController{
			Controller: admission.NewController(maxTrackedPayments, len(config.Members.Validators), config.Members.CountRepresentedGateways()),
		},
		collector: attestation.NewCollector(attestation.CollectorConfig{
			Members: config.Members, Self: config.Self, Keyring: config.Keyring, Actions: config.Actions, GetHeader: config.Ledger.GetHeader,
		}),
	}
}

// CountTracked returns the number of payments that the gateway tracks.
func (g *Gateway) CountTracked() int { return len(g.byID) }

// Submit handles a terminal's request. Submitting one payment again is idempotent.
func (g *Gateway) Submit(now time.Time, submission Submission) {
	if submission.IsObservation || submission.IsFollowUp {
		g.observePayment(now, &submission)
		return
	}
	if !g.hasKnownSigner(&submission) {
		g.onReply(Reply{RequestID: submission.RequestID, Outcome: payment.Outcome{ID: submission.Payment.ID}, Decline: DeclineWrongSigner})
	} else if submission.Void == nil {
		if !g.shedSubmission(&submission) {
			g.trackSubmission(now, submission)
		}
	} else if void := (unconfirmedVoid{submission, now}); !g.submitVoid(now, void) {
		g.unconfirmedVoids = append(g.unconfirmedVoids, void)
	}
}

func (g *Gateway) trackSubmission(now time.Time, submission Submission) {
	candidate := submission.Payment
	tracked := g.byID[candidate.ID]
	isNew := tracked == nil
	if isNew {
		tracked = &trackedPayment{times: stageTimes{startedAt: now}}
		tracked.becomeUnadmitted()
		g.startTracking(tracked, candidate)
	}
	wasObserved := tracked.state == stateObserved
	if tracked.submittedAt, tracked.isHedge = now, submission.IsLowPriority; wasObserved {
		g.adoptObserved(now, tracked, candidate)
	}
	g.addRequest(now, tracked, &submission)
	if !tracked.hasOutcome() && tracked.state != stateObserved {
		g.adoptAuthority(tracked, &submission)
	}
	switch {
	case tracked.hasOutcome(), tracked.state == stateObserved:
	case g.isVoiding(now, tracked):
		g.admitVoid(now, tracked, isNew || wasObserved)
	case isNew, wasObserved:
		g.admitPayment(now, tracked, true)
	}
	g.answerRequests(now, tracked)
}

// Tick retries, answers and drops payments. The caller invokes it after each round.
// isStalled tells that the rounds decide nothing at present, so that another lane helps only against a withheld batch.
func (g *Gateway) Tick(now time.Time, isStalled bool) {
	interval := min(max(now.Sub(g.tickedAt), 0), maxTrackingTime)
	elapsed := min(interval, time.Second)
	if isStalled || g.tickCount > 0 && now.Sub(g.tickedAt) > minPauseDuration {
		g.stalledAt = now
	}
	g.tickCount, g.tickedAt, g.areRoundsStalled = g.tickCount+1, now, isStalled
	g.router.addRetryBudget(retriesPerSecond * g.config.Members.CountRepresentedGateways() * elapsed.Seconds())
	g.router.slowTickCount = max(g.router.slowTickCount-1, 0)
	g.router.avoidPausedLanes(now)
	g.chains.ResetChains()
	g.retryUnconfirmedVoids(now)
	g.lateness.overdueCount = 0
	queuedCount, pendingCount := g.controller.countQueued(payerchain.PriorityBlocked+1), 0
	maxQueuedTime := g.congestion.getOverdueTime(now, g.router.getTimeout())
	var stalledLanes uint64
	if isStalled {
		stalledLanes = ^g.config.Voter.FindWithheldLanes()
	}
	visitedCount := 0
	g.tracked = slices.DeleteFunc(g.tracked, func(tracked *trackedPayment) bool {
		if visitedCount++; visitedCount%maxPrefetchedPayments == 1 {
			g.prefetchPending(g.tracked[visitedCount-1:])
		}
		switch {
		case tracked.state == stateDropped:
			return true
		case tracked.hasOutcome():
			g.finishRoute(now, &tracked.route, tracked.candidate)
		case tracked.state == stateObserved:
			g.followObserved(tracked)
		case g.isVoiding(now, tracked):
			g.admitVoid(now, tracked, false)
		case tracked.state == stateUnadmitted:
			g.admitPayment(now, tracked, false)
		case tracked.priority == payerchain.PriorityBlocked && tracked.route.isBehindGap && !tracked.hasEntry &&
			g.config.Activity.CanSkip(now, g.tickCount, tracked.candidate, tracked.prioritizedAt):
		case g.needsDecline(now, tracked): // Its terminals need the decline to ask for a void.
			g.releasePayment(tracked)
			tracked.becomeUnadmitted()
			tracked.route.isBehindGap = true
		default:
			g.followEntries(now, tracked, stalledLanes)
			if tracked.priority != payerchain.PriorityBlocked {
				if pendingCount++; g.isOverdue(now, tracked, maxQueuedTime/2) {
					g.congestion.queuedTimes = append(g.congestion.queuedTimes, now.Sub(tracked.route.startedAt))
				}
			}
		}
		g.measureLateness(now, tracked)
		g.requestAttestations(now, tracked)
		g.answerRequests(now, tracked)
		g.askSharedAttestors(now, tracked)
		g.answerShared(now, tracked)
		if !tracked.hasRequests() && g.isAbandoned(now, tracked) {
			tracked.becomeDropped()
		}
		return tracked.state == stateDropped
	})
	g.sendFirstRequests(now)
	g.config.Certifier.Tick(now)
	g.collector.FinishMeasurements(now)
	delays := g.congestion.recordTick(now, interval, g.config.Members, g.controller.delays, pendingCount, maxQueuedTime)
	g.controller.AdjustLimit(elapsed, queuedCount, delays)
	g.router.neededLaneCount = g.congestion.countNeededLanes(g.config.Members)
}

// prefetchPending loads into the cache what Tick reads about the next payments.
func (g *Gateway) prefetchPending(unvisited []*trackedPayment) {
	var loaded int
	for _, tracked := range unvisited[:min(len(unvisited), maxPrefetchedPayments)] {
		loaded |= tracked.route.retryCount | tracked.route.seenTick | tracked.firstRequest.storage.CountAnswers()
		if !tracked.hasOutcome() {
			g.prefetched = append(g.prefetched, tracked.candidate)
		}
	}
	runtime.KeepAlive(loaded)
	g.config.Voter.PrefetchEntries(g.prefetched)
	clear(g.prefetched)
	g.prefetched = g.prefetched[:0]
}

// AnswerSettled replies, ahead of the next Tick, to the requests that an outcome has completed.
func (g *Gateway) AnswerSettled(now time.Time) {
	for _, tracked := range g.tracked {
		if tracked.hasOutcome() {
			g.answerRequests(now, tracked)
			g.answerShared(now, tracked)
		}
	}
}

// ExpireRequests ends every incomplete request with DeclineNotReady, so that its terminal tries another gateway. The payments stay tracked.
func (g *Gateway) ExpireRequests(now time.Time) {
	for _, tracked := range g.tracked {
		tracked.removeRequests(func(waiting *request) bool {
			if !g.answerRequest(now, tracked, waiting) {
				g.onReply(Reply{RequestID: waiting.id, Outcome: payment.Outcome{ID: tracked.candidate.ID}, Decline: DeclineNotReady})
			}
			return true
		})
	}
}

func (g *Gateway) isAbandoned(now time.Time, tracked *trackedPayment) bool {
	isBlocked := tracked.isCounted && tracked.priority == payerchain.PriorityBlocked
	idleTime := now.Sub(tracked.submittedAt)
	return tracked.hasOutcome() || tracked.state == stateObserved || idleTime > maxTrackingTime || isBlocked && min(idleTime, now.Sub(tracked.prioritizedAt)) > maxBlockedTime
}
