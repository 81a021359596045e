package adversary

import (
	"slices"
	"time"

	"voltra.dev/voltra/internal/attestation"
	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/payment"
)

// intermittentStallDivisor: an intermittent gateway serves all but one in this many payments, to keep its terminals.
const intermittentStallDivisor = 50

type stalledRequest struct {
	reply    gateway.Reply
	deadline time.Time
}

// Submit implements replica.Machine. By rank, a liar stalls, forges an outcome, forges a decline, or stalls now and then.
func (l *Liar) Submit(now time.Time, submission gateway.Submission) {
	const behaviorCount = 4
	if submission.Void == nil && !submission.IsObservation && !submission.IsFollowUp {
		l.rememberPayment(submission.Payment)
	}
	reply := gateway.Reply{RequestID: submission.RequestID, Outcome: payment.Outcome{ID: submission.Payment.ID}}
	switch behavior := l.rank % behaviorCount; {
	case !l.isLying() || (behavior == 3 && l.random.IntN(intermittentStallDivisor) > 0):
		l.Replica.Submit(now, submission)
	case behavior == 1:
		reply = l.forgeOutcome(reply, submission.Attestors)
		if reply.Outcome.Status == payment.StatusFinal && !submission.CertificateClock.IsZero() && !l.members.Parameters.IsSampleComplete() {
			reply.Attestations, reply.BatchCertificate = nil, l.forgeCertificate(&reply.Outcome, submission.Attestors)
		}
		l.pending.Replies = append(l.pending.Replies, reply)
	case behavior == 2:
		reply.Decline = gateway.DeclineInsufficientFunds
		l.pending.Replies = append(l.pending.Replies, reply)
	default:
		l.stalled = append(l.stalled, stalledRequest{reply: reply, deadline: submission.Deadline})
	}
}

// forgeOutcome claims an outcome for a payment that was never forwarded, with this validator's signature in every attestor's name.
func (l *Liar) forgeOutcome(reply gateway.Reply, attestors []protocol.ValidatorIndex) gateway.Reply {
	outcome := &reply.Outcome
	outcome.Status, outcome.Epoch = payment.StatusFinal, l.config.Ledger.GetHeader().Number+2
	if l.random.IntN(2) == 0 {
		outcome.Status, outcome.Reason = payment.StatusRefused, payment.ReasonConflict
	}
	digest := payment.ComputeAttestationDigest(l.members.NetworkID, payment.HashOutcome(outcome.ID, outcome.Status, outcome.Epoch))
	signature := l.config.Keyring.Sign(digest)
	for _, attestor := range attestors {
		reply.Attestations = append(reply.Attestations, payment.Attestation{Validator: attestor, Epoch: outcome.Epoch, LeafCount: 1, Signature: signature})
	}
	return reply
}

func (l *Liar) releaseStalled(now time.Time) {
	l.stalled = slices.DeleteFunc(l.stalled, func(request stalledRequest) bool {
		isDue := !now.Before(request.deadline)
		if isDue {
			l.pending.Replies = append(l.pending.Replies, request.reply)
		}
		return isDue
	})
}

// forgeAttestations sends nothing, the opposite outcomes, or the true ones with an invalid signature, by rank.
func (l *Liar) forgeAttestations(message protocol.Message) {
	decoded, err := attestation.DecodeMessage(message.Payload)
	if err != nil || l.rank%4 == 0 {
		return
	}
	if l.rank%2 == 1 {
		decoded.AgesMillis = nil // The signature must be the last field.
		message.Payload = decoded.Encode()
		l.sendCorrupted(message)
		return
	}
	outcomes := decoded.Outcomes
	for index := range outcomes {
		outcomes[index].Status = payment.StatusFinal + payment.StatusRefused - outcomes[index].Status
	}
	l.pending.Send(attestation.EncodeSigned(l.members.NetworkID, l.config.Keyring, outcomes), message.To...)
}
