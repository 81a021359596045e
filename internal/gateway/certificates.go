package gateway

import (
	"slices"

	"voltra.dev/voltra/internal/certifier"
	"voltra.dev/voltra/payment"
)

// needsAttestations reports whether the attestors of a request are to be asked. isCertificateExpected is the result of awaitCertificate.
func (r *request) needsAttestations(isCertificateExpected bool) bool {
	return r.attested != nil && (!isCertificateExpected || !r.prefersCertificate())
}

func (r *request) prefersCertificate() bool {
	return r.attested != nil && !r.terminal.Clock.IsZero() && !r.attested.IsRequested()
}

// awaitCertificate follows the batch certificate of a payment with an entry or an outcome, and reports whether one is to be expected.
// None proves a refusal, or an outcome that only a checkpoint gives.
func (g *Gateway) awaitCertificate(tracked *trackedPayment) (isExpected bool) {
	if !slices.ContainsFunc(tracked.requests, (*request).prefersCertificate) {
		return false
	}
	entry := certifier.Entry(tracked.route.location)
	if tracked.hasOutcome() {
		if tracked.outcome.Status != payment.StatusFinal {
			return false
		}
		entry = g.findFinalEntry(tracked)
	} else if tracked.isContested || tracked.void != nil || g.areRoundsStalled || g.isOutage {
		return false
	}
	if tracked.ticket == nil || tracked.ticket.Entry != entry {
		if tracked.ticket = g.config.Certifier.NewTicket(entry); tracked.ticket == nil {
			return false
		}
	}
	for _, waiting := range tracked.requests {
		if waiting.prefersCertificate() && waiting.seedEpoch != entry.Epoch {
			if waiting.seedEpoch = entry.Epoch; !tracked.ticket.CanServe(waiting.terminal) {
				waiting.terminal = certifier.Terminal{}
			}
		}
	}
	return slices.ContainsFunc(tracked.requests, (*request).prefersCertificate) && tracked.ticket.Await(tracked.hasOutcome()) &&
		(tracked.hasOutcome() || tracked.ticket.IsComplete() || !g.config.Voter.IsFrozen(entry.Epoch))
}

// findFinalEntry returns an entry of a final payment in the epoch of its outcome, or the zero value.
func (g *Gateway) findFinalEntry(tracked *trackedPayment) (found certifier.Entry) {
	if tracked.ticket != nil && tracked.ticket.Entry.Epoch == tracked.outcome.Epoch {
		return tracked.ticket.Entry
	}
	final := *tracked.candidate
	if final.IsRanged() {
		final.Sequence = tracked.watch.Settlement.Sequence
	}
	for _, entry := range g.listEntries(&final) {
		if entry.IsDecided && entry.Epoch == tracked.outcome.Epoch && entry.Payment.ID == final.ID {
			found = certifier.Entry{Epoch: entry.Epoch, Lane: entry.Lane, Height: entry.Height, Index: entry.Index}
		}
	}
	return found
}

// buildCertificate returns nil unless a certificate proves the outcome of tracked to the terminal of waiting.
func (t *trackedPayment) buildCertificate(waiting *request) []byte {
	ticket := t.ticket
	if ticket == nil || waiting.terminal.Clock.IsZero() || t.outcome.Status != payment.StatusFinal || ticket.Entry.Epoch != t.outcome.Epoch {
		return nil
	}
	return ticket.BuildCertificate(waiting.terminal)
}
