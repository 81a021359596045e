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
	return !signed.HasCredentials() || g.config.Ledger.WasSigner(new(signed.GetAuthorizer()), new(signed.GetSigner()))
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
