package gateway

import (
	"errors"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/payment"
)

// hasKnownSigner reports whether the key of a submission signs, or once signed, for its account. Anyone can sign
// with another key, so no such submission is tracked. An earlier key still gets the outcomes of its payments.
func (g *Gateway) hasKnownSigner(submission *Submission) bool {
	signed := &submission.Payment.Signed
	if !signed.HasCredentials() {
		return true
	}
	isOfPayee := submission.Void != nil && submission.Void.Authority == payment.AuthorityPayee
	return g.config.Ledger.WasSigner(new(signed.GetAuthorizer()), new(signed.GetSigner())) &&
		(!isOfPayee || signed.GetPayeeSigner() == signed.Payee || g.config.Ledger.WasSigner(&signed.Payee, new(signed.GetPayeeSigner())))
}

// adoptAuthority keeps the invariant that a submitted payment has a cancellation or a verified signature. A payment ID
// omits both, so submissions can differ in them, and one of a current key replaces one of a replaced key.
func (g *Gateway) adoptAuthority(tracked *trackedPayment, submission *Submission) {
	if tracked.void != nil && !g.hasVoidAuthority(tracked.void.Void) {
		tracked.void = nil
	}
	void := submission.Void
	if void != nil && (tracked.void == nil || tracked.void.Authority == payment.AuthorityUnpayable && void.Authority != payment.AuthorityUnpayable) {
		tracked.void = &trackedVoid{Void: void, entry: lane.NewVoidEntry(g.config.Members.NetworkID, &void.Target.Payment)}
	}
	if void != nil && void.Authority != payment.AuthorityUnpayable {
		return
	}
	signed, kept := submission.Payment, tracked.candidate
	isDifferent := kept.Signature != signed.Signature || kept.GetCredentials() != signed.GetCredentials()
	if isDifferent && (!tracked.isSigned || g.checkAuthority(kept) == DeclineWrongSigner) {
		tracked.candidate = new(*kept) // Other goroutines read the earlier one.
		tracked.candidate.Signature = signed.Signature
		tracked.candidate.SetCredentials(signed.GetCredentials())
	}
	tracked.isSigned = true
}

func (g *Gateway) hasVoidAuthority(void *payment.Void) bool {
	return g.getOpenRules().CheckVoidAuthority(void, g.config.Ledger) == nil
}

// checkAuthority returns why R25 or R26 gives a payment no entry in the open epoch.
func (g *Gateway) checkAuthority(candidate *lane.Payment) Decline {
	isForbidden := g.config.Tracker.IsForbidden(candidate)
	switch err := g.getOpenRules().CheckAuthority(candidate, g.config.Ledger); {
	case errors.Is(err, lane.ErrWrongSigner):
		return DeclineWrongSigner
	case err != nil:
		return DeclineKeyRecordDenied
	case candidate.Kind == payment.KindRelease && (isForbidden || errors.Is(g.checkEntry(candidate), lane.ErrReserveLocked)):
		return DeclineReserveLocked
	case isForbidden:
		return DeclineVoucherUsed
	}
	return ""
}
