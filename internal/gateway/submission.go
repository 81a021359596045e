package gateway

import (
	"sync/atomic"
	"time"

	"voltra.dev/voltra/internal/attestation"
	"voltra.dev/voltra/internal/batchcert"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/payment"
)

// Submission is a terminal's request. It gets exactly one Reply that is not interim.
type Submission struct {
	RequestID uint64
	// Payment has an amount of at least 1, and a verified signature unless Void is a cancellation.
	Payment *lane.Payment
	// Void is nil, or a verified void of Payment.
	Void *payment.Void
	// Attestors are distinct validators in the terminal's order. Without any, the reply has no attestations.
	Attestors []protocol.ValidatorIndex
	// CertificateClock is zero, or the time at a terminal with Attestors that also accepts a batch certificate.
	CertificateClock time.Time
	// Deadline is when the reply is due even without an outcome. An admission check that is
	// still open delays the reply by up to AdmissionTimeout.
	Deadline time.Time
	// IsCancelled is nil, or set by any goroutine once nobody waits for the reply. That has the effect of Deadline at the next tick.
	IsCancelled *atomic.Bool
	// IsObservation asks only for the attested outcome of Payment, which then needs no signature. It requires Attestors.
	IsObservation bool
	// SpendProof is nil, or for an observation shows what has spent the coin of Payment, or has paid its request if it is ranged.
	SpendProof *attestation.SpendProof
	// UnpaidProofs is empty, or for an observation of a ranged payment shows the spenders of consecutive coins around the epochs in which it was payable.
	UnpaidProofs []*attestation.SpendProof
	// IsFollowUp asks for the outcome of a payment that was submitted here before. It neither admits Payment nor prolongs its tracking.
	IsFollowUp bool
	// IsLowPriority marks a hedge or a late retry, which gets only admission.LowPriorityShare of the limit.
	IsLowPriority bool
}

// Reply answers a Submission.
type Reply struct {
	RequestID uint64
	Outcome   payment.Outcome
	// Settlement names the payment that has settled the request, if the submitted one is ranged and its request is paid.
	Settlement ledger.Settlement
	// IsNewOutcome means that the request has waited while this gateway forwarded the payment, so the outcome is not an earlier one.
	IsNewOutcome bool
	// AttestedAge is 0, or at most the time for which the payment has been final at an honest validator, if that was before the request.
	AttestedAge time.Duration
	IsContested bool
	// IsBehindGap means that an earlier coin of the payer has no entry that can become final.
	IsBehindGap bool
	// IsInterim marks a reply that only reports a rival or a gap. The request stays open, and gets at most one for each.
	IsInterim bool
	// IsForgotten means that the coin is spent by a payment that is past retention.
	IsForgotten bool
	// IsAbandoned tells a follow-up that the gateway no longer forwards the payment or its void.
	IsAbandoned bool
	Decline     Decline
	// Overload is the cause of a DeclineOverloaded by the admission limit.
	Overload Overload
	// IsAtLimit tells that payments which are not blocked fill that limit, so the decline says something about the next payment too.
	IsAtLimit    bool
	Attestations []payment.Attestation
	// BatchCertificate is nil, or an encoded batchcert.Certificate that replaces Attestations.
	BatchCertificate []byte
	// Stages is set in the first complete reply about a final payment that this gateway forwarded and that had no rival.
	Stages *Stages
}

// GetProof returns the evidence of r.Outcome, which can be empty.
func (r *Reply) GetProof() batchcert.Proof {
	return batchcert.Proof{Attestations: r.Attestations, Certificate: r.BatchCertificate}
}

// Decline is the code of a declined admission. It is not irrevocable (R6). DeclineOverloaded and DeclineNotReady say nothing
// about the payment. The others mean only that this gateway holds no entry of it and is not forwarding it.
type Decline string

// Decline codes.
const (
	DeclineInsufficientFunds Decline = "insufficient_funds"
	DeclineExpired           Decline = "expired"
	DeclineSequenceTooFar    Decline = "sequence_too_far"
	DeclineLastEpochTooFar   Decline = "last_epoch_too_far"
	DeclineDepositTooSmall   Decline = "deposit_too_small"
	DeclineAmountTooLarge    Decline = "amount_too_large"
	DeclineUnknownPayer      Decline = "unknown_payer"
	DeclineWrongSigner       Decline = "wrong_signer"
	DeclineKeyRecordDenied   Decline = "key_record_denied"
	DeclineReserveLocked     Decline = "reserve_locked"
	DeclineVoucherUsed       Decline = "voucher_used"
	DeclineOverloaded        Decline = "overloaded"
	DeclineNotReady          Decline = "not_ready"
)
