package gateway

import (
	"time"

	"voltra.dev/voltra/internal/attestation"
	"voltra.dev/voltra/internal/finality"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/payment"
)

// maxObservationsPerPayment leaves the other requests of a payment to its submissions. Further ones are sharedRequests.
const maxObservationsPerPayment = maxRequestsPerPayment / 2

// observePayment handles a Submission with IsObservation or IsFollowUp. Its payment can lack a signature, so it is never admitted or forwarded.
func (g *Gateway) observePayment(now time.Time, submission *Submission) {
	observed := submission.Payment
	tracked := g.watchPayment(now, observed)
	if submission.SpendProof != nil {
		g.sendSpendProof(tracked, submission)
	} else if len(submission.UnpaidProofs) > 0 {
		g.sendUnpaidProofs(tracked, submission)
	}
	g.addRequest(now, tracked, submission)
	// A late wait does not wait for a tick as well, except in a congestion.
	if tracked.hasOutcome() && !g.sharesLateRequests(now) {
		g.requestAttestations(now, tracked)
		g.config.Certifier.SendRequests()
		if tracked.ticket != nil && tracked.ticket.IsComplete() {
			g.answerRequests(now, tracked)
		}
	} else if !tracked.hasOutcome() {
		g.recordNewEntry(observed)
	}
}

// watchPayment tracks a payment in stateObserved, unless it is tracked already. Without a request, the next tick drops it.
func (g *Gateway) watchPayment(now time.Time, observed *lane.Payment) *trackedPayment {
	tracked := g.byID[observed.ID]
	if tracked == nil {
		tracked = &trackedPayment{submittedAt: now}
		g.startTracking(tracked, observed)
	}
	return tracked
}

// followObserved records the most advanced entry of an observed payment, which tells when to ask the attestors.
func (g *Gateway) followObserved(tracked *trackedPayment) {
	current := &tracked.route
	for _, entry := range g.findEntries(tracked) {
		if entry.Payment.ID != tracked.candidate.ID {
			tracked.isContested = true
		} else if !current.hasSeenEntry() || entry.Confidence >= current.confidence {
			if !current.hasSeenEntry() {
				current.seenTick = g.tickCount
			}
			current.location, current.epoch, current.confidence = attestation.GetEntryLocation(&entry), entry.Epoch, entry.Confidence
		}
	}
}

// adoptObserved gives an observed payment the signature of a submission, and starts its admission check.
func (g *Gateway) adoptObserved(now time.Time, tracked *trackedPayment, signed *lane.Payment) {
	// A history job can be reading the watch of such a payment, which is never forwarded and needs no signature.
	if g.isInHistory(signed) {
		return
	}
	tracked.setPayment(signed)
	tracked.times.startedAt, tracked.route = now, route{}
	tracked.becomeUnadmitted()
}

// sendSpendProof resolves an observed rival or duplicate of the proof's spender, and hands the proof to its attestors.
func (g *Gateway) sendSpendProof(tracked *trackedPayment, submission *Submission) {
	rival, proof := submission.Payment, submission.SpendProof
	if tracked.outcome.Status == payment.StatusPending {
		g.config.Watcher.Cancel(&tracked.watch)
		outcome := payment.Outcome{ID: rival.ID, Status: payment.StatusRefused, Reason: payment.ReasonConflict, Epoch: proof.Receipt.Epoch}
		if rival.IsRanged() {
			outcome.Status, outcome.Reason = payment.StatusDuplicate, payment.ReasonNone
			tracked.watch.Settlement = ledger.Settlement{State: ledger.RequestPaid, ID: proof.Receipt.PaymentID, Sequence: proof.Spender.Sequence, Epoch: outcome.Epoch}
		}
		tracked.HandleOutcome(&tracked.watch, outcome)
	}
	g.config.Actions.Send(proof.Encode(&rival.Payment), submission.Attestors...)
}

// sendUnpaidProofs refuses an observed ranged payment if its UnpaidProofs suffice, and then hands them to its attestors.
func (g *Gateway) sendUnpaidProofs(tracked *trackedPayment, submission *Submission) {
	watcher, proofs := g.config.Watcher, submission.UnpaidProofs
	for _, proof := range proofs {
		spender := lane.NewPayment(g.config.Members.NetworkID, &payment.Signed{Payment: proof.Spender})
		watcher.RecordProvenSpend(finality.Finalized{Payment: &spender, Epoch: proof.Receipt.Epoch})
	}
	outcome, isUnpaid := watcher.ProveUnpaid(submission.Payment, proofs[0].Spender.Sequence)
	isCancelled := submission.Payment.IsCancelledBy(&proofs[0].Spender)
	if !isUnpaid && !isCancelled {
		return
	}
	if tracked.outcome.Status == payment.StatusPending {
		if watcher.Cancel(&tracked.watch); isCancelled {
			watcher.Start(&tracked.watch) // The recorded void resolves it at once.
		} else {
			tracked.HandleOutcome(&tracked.watch, outcome)
		}
	}
	for _, proof := range proofs {
		g.config.Actions.Send(proof.Encode(&submission.Payment.Payment), submission.Attestors...)
	}
}
