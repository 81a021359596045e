package gateway

import (
	"time"

	"voltra.dev/voltra/internal/attestation"
	"voltra.dev/voltra/internal/certifier"
	"voltra.dev/voltra/internal/finality"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/payerchain"
	"voltra.dev/voltra/payment"
)

// paymentState is the state of a trackedPayment. Only its methods that start with "become" change it:
//
//	observed   -> unadmitted  A terminal submits the payment.
//	unadmitted -> admitted    The admission check passes.
//	admitted   -> unadmitted  Earlier payments take its funds.
//	unadmitted, admitted -> observed  The gateway declines it.
//	observed, unadmitted, admitted -> settled  The Watcher has a result.
//	any -> dropped            No request waits, and the gateway has stopped forwarding it.
type paymentState uint8

const (
	// In stateObserved the gateway only waits for the outcome. The payment can lack a signature.
	stateObserved paymentState = iota
	// In stateUnadmitted the admission check is open, and no request is answered.
	stateUnadmitted
	// In stateAdmitted the gateway forwards the payment or its void.
	stateAdmitted
	// In stateSettled the outcome is known, or known to be past retention.
	stateSettled
	// In stateDropped the payment is in no index, and the next tick removes it from Gateway.tracked.
	stateDropped
)

// trackedPayment is a payment that a terminal has submitted or asked about.
type trackedPayment struct {
	watch finality.Watch
	// candidate is watch.Payment, or for a ranged payment a copy whose Sequence is the coin that findEntries expects it to spend.
	candidate *lane.Payment
	gateway   *Gateway
	requests  []*request
	// shared is nil unless a request has exceeded the capacity of requests.
	shared *sharedRequests
	// submittedAt is the time of the latest submission.
	submittedAt time.Time
	// confirmBy is the end of the wait of a decline for its accounts.
	confirmBy time.Time

	state paymentState
	// isSigned tells that candidate has a verified signature. Without one, the gateway forwards at most a cancellation.
	isSigned bool
	// isContested tells that the gateway has seen a rival of the payment.
	isContested bool
	// isHedge tells that the latest submission had a low priority, so another gateway has usually forwarded the payment too.
	isHedge bool
	admissionCharge
	// void is nil unless a terminal has asked for one. It is nil in stateObserved.
	void  *trackedVoid
	route route
	times stageTimes
	// outcome is valid in stateSettled.
	outcome attestation.LocalOutcome
	// ticket is nil unless a request waits for a batch certificate.
	ticket *certifier.Ticket

	// Most payments have one request. It is stored here, which saves its allocations and cache misses.
	firstRequest   request
	requestStorage [1]*request
}

// admissionCharge is what a payment holds of the gateway's limits and of its payer's funds.
// It holds nothing outside stateUnadmitted and stateAdmitted.
type admissionCharge struct {
	// isCounted tells that the payment counts as pending, with priority since prioritizedAt.
	isCounted     bool
	priority      payerchain.Priority
	prioritizedAt time.Time
	// rankIndex is the payment's index in its rankedPayments.
	rankIndex int
	// rank is the priority that the payment had at prioritizedAt, or would have had without being blocked.
	rank payerchain.Priority
	// hasEntry tells that the payment's coin has a live entry.
	hasEntry bool
	// isReserved tells that the payment counts in its pendingPayer.
	isReserved bool
	// usesReserve and usesVoidReserve tell which reserve of Gateway.acquireReserve has admitted it.
	usesReserve, usesVoidReserve bool
	// isPaired tells that Gateway.acquireSuccessor has used the payment.
	isPaired bool
	// exemptionKind and exemptSequence describe the exemption that the payment holds.
	exemptionKind  exemptionKind
	exemptSequence uint64
	// earlierCount is the number of its payer's pending payments at the admission of a ranged payment.
	earlierCount uint64
}

// startTracking adds tracked to the indexes and starts its watch, which can settle it at once.
func (g *Gateway) startTracking(tracked *trackedPayment, watched *lane.Payment) {
	tracked.gateway, tracked.watch.Listener = g, tracked
	tracked.setPayment(watched)
	g.byID[watched.ID], g.tracked = tracked, append(g.tracked, tracked)
	g.config.Watcher.Start(&tracked.watch)
}

func (t *trackedPayment) setPayment(watched *lane.Payment) {
	if t.watch.Payment, t.candidate = watched, watched; watched.IsRanged() { // Other goroutines read watched.
		t.candidate = new(*watched)
	}
}

func (t *trackedPayment) hasOutcome() bool { return t.state == stateSettled }

// getAdmissionDeadline returns the end of the admission check.
func (t *trackedPayment) getAdmissionDeadline() time.Time {
	return t.times.startedAt.Add(AdmissionTimeout)
}

// HandleOutcome implements finality.Listener.
func (t *trackedPayment) HandleOutcome(_ *finality.Watch, outcome payment.Outcome) {
	t.becomeSettled(outcome)
}

func (t *trackedPayment) becomeUnadmitted() { t.state = stateUnadmitted }

func (t *trackedPayment) becomeAdmitted() { t.state = stateAdmitted }

func (t *trackedPayment) becomeObserved() {
	t.gateway.releasePayment(t)
	t.state, t.route, t.void, t.isSigned = stateObserved, route{}, nil, false
}

func (t *trackedPayment) becomeSettled(outcome payment.Outcome) {
	for _, waiting := range t.requests {
		waiting.isOutcomeNew = t.state == stateAdmitted
	}
	t.state, t.outcome.Outcome = stateSettled, outcome
	t.gateway.releasePayment(t)
}

func (t *trackedPayment) becomeDropped() {
	if t.state == stateDropped {
		return
	}
	t.gateway.releasePayment(t)
	t.gateway.config.Watcher.Cancel(&t.watch)
	delete(t.gateway.byID, t.candidate.ID)
	t.state = stateDropped
}
