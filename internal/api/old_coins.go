package api

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"voltra.dev/voltra/internal/attestation"
	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/httplimit"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/receipt"
	"voltra.dev/voltra/payment"
)

const (
	// spendProofKiBPerSecond limits what this validator sends to attestors, over all clients.
	spendProofKiBPerSecond = 4 << 10
	// minSpendProofCostKiB limits their number, because each can cost a read of a whole checkpoint.
	minSpendProofCostKiB = spendProofKiBPerSecond / 20
	// maxSpendProofCostKiB is the burst, which holds one proof for 160 attestors of 2,000 validators.
	maxSpendProofCostKiB = 4 * spendProofKiBPerSecond
	// spendProofTimeout is how long the attestors get for a proof.
	spendProofTimeout = time.Second
)

// spendProofQueue lets the clients take turns within the rate of spend proofs.
type spendProofQueue struct {
	clients *httplimit.ClientQueue
	limiter *rate.Limiter
}

func newSpendProofQueue() spendProofQueue {
	return spendProofQueue{clients: httplimit.NewClientQueue(1), limiter: rate.NewLimiter(spendProofKiBPerSecond, maxSpendProofCostKiB)}
}

// acquireRead waits for the client's turn to read a whole checkpoint.
func (q spendProofQueue) acquireRead(ctx context.Context) (release func(), isAcquired bool) {
	release, isAcquired = q.clients.AcquirePermit(ctx)
	if isAcquired && q.limiter.WaitN(ctx, minSpendProofCostKiB) != nil { // An abandoned wait is refunded, so it precedes the read.
		release()
		return nil, false
	}
	return release, isAcquired
}

// resolveOldCoin completes a reply about a spent coin that this validator or the attestors have forgotten.
// It returns the rival of a refused payment if the client may see it, and can then verify its receipt.
// A rival is a row of the payer's history, so one to a third party is shown only for a void that the payer has signed, and none to a replaced key.
func (s *Server) resolveOldCoin(ctx context.Context, submitted *lane.Payment, input *submitInput, reply *gateway.Reply) (rival *payment.Rival) {
	if epoch, isKnown := s.config.Backend.FindPayment(submitted.ID); isKnown {
		reply.Outcome = newFinalOutcome(submitted.ID, epoch)
		return nil
	}
	if submitted.IsRanged() { // R6: no rival refuses it.
		s.resolveOldRequest(ctx, submitted, input.attestors, reply)
		return nil
	}
	spend, epoch, isArchived := s.findArchivedSpend(ctx, submitted)
	switch {
	case !isArchived:
		if latest, isCertified := s.config.Backend.GetLatestCertifiedNumber(); !reply.IsForgotten && input.waitMillis > 0 && isCertified && reply.Outcome.Epoch <= latest {
			s.attestBySpendProof(ctx, submitted, input.attestors, func(coin payment.Coin) (spend payment.Payment, epoch uint64, isKnown bool) {
				spend, epoch, isKnown = s.config.Backend.ReadSpend(coin)
				reply.IsForgotten = !isKnown // The refusal stands, but the log has no proof of it any more.
				return spend, epoch, isKnown
			}, reply)
		}
		return nil
	case spend == submitted.Payment: // The index by ID is still being migrated.
		reply.Outcome = newFinalOutcome(submitted.ID, epoch)
		return nil
	case (spend.IsVoid() || spend.Payee == submitted.Payee || input.void != nil && input.void.Authority == payment.AuthorityPayer) && s.hasPresentSigners(submitted, input.void):
		rival = payment.NewRival(s.config.NetworkID, &spend)
	case len(input.attestors) > 0:
		reply.IsForgotten = false // A repeated request can get the attestations.
		s.attestBySpendProof(ctx, submitted, input.attestors, func(payment.Coin) (payment.Payment, uint64, bool) { return spend, epoch, true }, reply)
		return nil
	}
	reply.Outcome = payment.Outcome{ID: submitted.ID, Status: payment.StatusRefused, Reason: payment.ReasonConflict, Epoch: epoch}
	s.outcomes.recordOutcome(extractOutcome(reply))
	return rival
}

// resolveOldRequest replaces reply with the status duplicate if the archive has another payment of the payer for the request of submitted.
func (s *Server) resolveOldRequest(ctx context.Context, submitted *lane.Payment, attestors []uint16, reply *gateway.Reply) {
	first, epoch, isArchived := s.findArchivedSpend(ctx, submitted)
	firstID := first.ComputeID(s.config.NetworkID)
	if !isArchived {
		s.attestUnpaidRequest(ctx, submitted, attestors, reply)
		return
	} else if firstID == submitted.ID {
		return
	}
	reply.IsForgotten = false // A repeated request can get the attestations.
	if len(attestors) > 0 {
		s.attestBySpendProof(ctx, submitted, attestors, func(payment.Coin) (payment.Payment, uint64, bool) { return first, epoch, true }, reply)
		return
	}
	reply.Outcome = payment.Outcome{ID: submitted.ID, Status: payment.StatusDuplicate, Epoch: epoch}
	reply.Settlement = ledger.Settlement{State: ledger.RequestPaid, ID: firstID, Sequence: first.Sequence, Epoch: epoch}
	s.outcomes.recordOutcome(extractOutcome(reply))
}

// findArchivedSpend returns the spender of the coin of submitted or, if submitted is ranged, the payment of its request.
func (s *Server) findArchivedSpend(ctx context.Context, submitted *lane.Payment) (spend payment.Payment, epoch uint64, isKnown bool) {
	release, isAcquired := s.archive.acquireProofPermit(ctx, submitted.Payer)
	if !isAcquired {
		return spend, 0, false
	}
	defer release()
	s.archive.mutex.RLock()
	defer s.archive.mutex.RUnlock()
	if s.archive.archive == nil {
		return spend, 0, false
	}
	if submitted.IsRanged() {
		return s.archive.archive.FindRequestPayment(&submitted.Payment)
	}
	return s.archive.archive.FindSpend(submitted.GetCoin())
}

type spendReader func(payment.Coin) (spend payment.Payment, epoch uint64, isKnown bool)

// attestBySpendProof shows the attestors what has spent the coin or paid the request of submitted, and replaces reply if they attest its outcome.
func (s *Server) attestBySpendProof(ctx context.Context, submitted *lane.Payment, attestors []uint16, readSpend spendReader, reply *gateway.Reply) {
	proof := s.buildSpendProof(ctx, submitted, len(attestors), readSpend)
	if proof != nil {
		s.observeWithProofs(ctx, gateway.Submission{Payment: submitted, Attestors: attestors, SpendProof: proof}, reply)
	}
}

// observeWithProofs replaces reply if the attestors of observation attest an outcome.
func (s *Server) observeWithProofs(ctx context.Context, observation gateway.Submission, reply *gateway.Reply) {
	slot := httplimit.AcquireWaitingSlot(ctx, s.PaymentQuota.Waiting)
	if slot == nil {
		return
	}
	observation.IsObservation = true
	queued, _ := s.queueSubmission(observation, slot, nil, spendProofTimeout) // Without capacity, the reply is pending.
	if attested := s.awaitReply(ctx, queued); attested.Attestations != nil {
		*reply = attested
	}
}

// buildSpendProof returns nil unless readSpend finds a payment other than submitted, and the rate allows recipientCount copies of its proof.
func (s *Server) buildSpendProof(ctx context.Context, submitted *lane.Payment, recipientCount int, readSpend spendReader) *attestation.SpendProof {
	release, isAcquired := s.spendProofs.acquireRead(ctx)
	if !isAcquired {
		return nil
	}
	defer release()
	spender, epoch, isKnown := readSpend(submitted.GetCoin())
	if !isKnown || spender == submitted.Payment {
		return nil
	}
	id := spender.ComputeID(s.config.NetworkID)
	header, certificate, isCertified := s.config.Backend.GetCertifiedHeader(epoch)
	_, index, path, hasPath := s.config.Backend.GetPaymentPath(id)
	if !isCertified || !hasPath {
		return nil
	}
	proof := &attestation.SpendProof{Spender: spender, Receipt: receipt.Build(id, header, certificate, index, path)}
	costKiB := recipientCount * len(proof.Encode(&submitted.Payment)) >> 10
	if s.spendProofs.limiter.WaitN(ctx, min(max(costKiB, minSpendProofCostKiB), maxSpendProofCostKiB)-minSpendProofCostKiB) != nil {
		return nil
	}
	return proof
}
