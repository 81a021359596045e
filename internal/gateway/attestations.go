package gateway

import (
	"runtime"
	"slices"
	"time"

	"voltra.dev/voltra/internal/attestation"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/payment"
)

// First requests for attestations wait until one of them is due, and then share one datagram to each attestor.
// Up to maxEarlyCount payments that still wait for an entry join those datagrams, and so need none later. A gateway
// with more of them has a due request in most ticks anyway.
const maxEarlyCount = 8

type unaskedCollection struct {
	tracked  *trackedPayment
	attested *attestation.Collection
}

// requestAttestations asks the attestors ahead of the outcome, and the unresponsive ones again after it.
// A first request ahead of the outcome only joins unasked or early.
func (g *Gateway) requestAttestations(now time.Time, tracked *trackedPayment) {
	// A payment without an entry makes no request due, so that an overload does not multiply the attestors' traffic.
	if !tracked.hasOutcome() && !tracked.route.hasSeenEntry() {
		g.addEarlyRequests(tracked)
		return
	}
	isCertificateExpected := g.awaitCertificate(tracked)
	for _, waiting := range tracked.requests {
		switch attested := waiting.attested; {
		case !waiting.needsAttestations(isCertificateExpected):
		case tracked.hasOutcome() && !attested.IsRequested() && g.sharesLateRequests(now) && g.locateFinalEntry(tracked):
			g.unasked, g.areRequestsDue = append(g.unasked, unaskedCollection{tracked, attested}), true
		case tracked.hasOutcome():
			g.collector.RequestAfterOutcome(now, attested, tracked.getSubject(), g.congestion.isActive(now))
		case !attested.IsRequested():
			g.unasked = append(g.unasked, unaskedCollection{tracked, attested})
			// A request can wait for later ones and share their datagrams, until two rounds remain.
			dueRound := g.config.Members.Parameters.Beta - 2
			g.areRequestsDue = g.areRequestsDue || max(g.tickCount-tracked.route.seenTick, int(tracked.route.confidence)) >= dueRound
		case attested.IsRenewalDue(now) || g.isNamedEntryBehind(tracked, attested.GetNamedEntry()):
			g.collector.RenewRequest(now, attested, tracked.candidate)
		default:
			g.collector.WidenRequest(attested, tracked.candidate)
		}
	}
}

// sharesLateRequests reports whether a first request after the outcome costs the attestors only what one ahead of it does: the name
// of an entry in a message of the next tick. Most waits are late in a congestion, and the attestors can be saturated before this gateway is.
func (g *Gateway) sharesLateRequests(now time.Time) bool {
	return g.controller.IsOverloaded || g.congestion.wereLanesFull(now) || g.router.areCreditsScarce()
}

// locateFinalEntry sets route.location to the entry of a final payment, and reports whether it did. Attestors can have dropped a frozen epoch.
func (g *Gateway) locateFinalEntry(tracked *trackedPayment) (isFound bool) {
	epoch := tracked.outcome.Epoch
	if tracked.outcome.Status != payment.StatusFinal || epoch <= g.config.Ledger.GetHeader().Number {
		return false
	}
	location := attestation.EntryLocation(g.findFinalEntry(tracked))
	if isFound = location.Epoch == epoch && !g.config.Voter.IsFrozen(epoch); isFound {
		tracked.route.location = location
	}
	return isFound
}

// RecordOutage tells whether an outage stalls the rounds.
func (g *Gateway) RecordOutage(isOutage bool) {
	g.isOutage = isOutage
	g.collector.RecordOutage(isOutage)
}

// RecordCheckpoint takes the reporters and the signers of each applied checkpoint.
func (g *Gateway) RecordCheckpoint(reporters, signers []protocol.ValidatorIndex) {
	g.collector.RecordCheckpoint(reporters, signers)
}

func (t *trackedPayment) getSubject() attestation.Subject {
	return attestation.Subject{Payment: t.candidate, Location: t.route.location, IsContested: t.isContested, Outcome: &t.outcome}
}

// addEarlyRequests does nothing if the sample is the whole network, because every request then shares the datagram of a status.
func (g *Gateway) addEarlyRequests(tracked *trackedPayment) {
	parameters, forwarded := &g.config.Members.Parameters, &tracked.route
	if parameters.IsSampleComplete() || len(g.early) > maxEarlyCount || !forwarded.isQueued() || forwarded.isBehindGap {
		return
	}
	for _, waiting := range tracked.requests {
		if attested := waiting.attested; waiting.needsAttestations(!g.areRoundsStalled) && !attested.IsRequested() {
			g.early = append(g.early, unaskedCollection{tracked, attested})
		}
	}
}

// isNamedEntryBehind reports whether another entry has overtaken the named one before a round confirmed a vote
// for that. The attestors may never have received it.
func (g *Gateway) isNamedEntryBehind(tracked *trackedPayment, named attestation.EntryLocation) bool {
	if named == (attestation.EntryLocation{}) || named == tracked.route.location {
		return false
	}
	return !slices.ContainsFunc(g.listEntries(tracked.candidate), func(entry snow.Entry) bool {
		return attestation.GetEntryLocation(&entry) == named && (entry.Confidence > snow.Voted || entry.Confidence >= tracked.route.confidence)
	})
}

// sendFirstRequests ends a tick. It asks for all of unasked, and for early, once one of unasked is due.
func (g *Gateway) sendFirstRequests(now time.Time) {
	if g.areRequestsDue {
		if len(g.early) <= maxEarlyCount {
			g.unasked = append(g.unasked, g.early...)
		}
		for _, unasked := range g.unasked {
			if !unasked.attested.IsRequested() {
				g.collector.RequestAhead(now, unasked.attested, unasked.tracked.getSubject())
			}
		}
		g.collector.FlushRequests()
	}
	clear(g.unasked)
	clear(g.early)
	g.unasked, g.early, g.areRequestsDue = g.unasked[:0], g.early[:0], false
}

// HandleAttestations stores an attestor's outcomes, and answers the requests that they complete.
func (g *Gateway) HandleAttestations(now time.Time, from protocol.ValidatorIndex, message []byte) {
	answers := g.collector.ReceiveMessage(now, from, message)
	if answers == nil {
		return
	}
	// The lookups have a loop of their own, so that the cache misses of their results overlap.
	var storage [attestation.MaxOutcomesPerMessage]*trackedPayment
	found := storage[:len(answers.Outcomes)]
	for index := range found {
		found[index] = g.byID[answers.Outcomes[index].ID]
	}
	prefetchCollections(found)
	for index, tracked := range found {
		if tracked == nil {
			continue
		}
		if tracked.shared != nil {
			tracked.shared.answers.AddAnswer(answers, index)
		}
		for _, waiting := range tracked.requests {
			if waiting.attested != nil {
				waiting.attested.AddAnswer(now, answers, index)
			}
		}
		if tracked.hasOutcome() {
			g.answerRequests(now, tracked)
		}
	}
}

func prefetchCollections(payments []*trackedPayment) {
	var loaded int
	for _, tracked := range payments {
		if tracked != nil {
			loaded |= len(tracked.requests) | int(tracked.outcome.Status) | tracked.firstRequest.storage.PrefetchAnswers()
		}
	}
	runtime.KeepAlive(loaded)
}

// ReplaceAttestor records that a seat has new keys (R20).
func (g *Gateway) ReplaceAttestor(attestor protocol.ValidatorIndex) {
	g.collector.ReplaceAttestor(attestor)
}
