package api

import (
	"context"

	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/payment"
)

// maxPayableCoinCount limits the spend proofs for one unpaid request. Two more show the coins before and after those.
const maxPayableCoinCount = 14

// isPastSettledSet reports whether only the history can tell that the request of a ranged payment is unpaid.
func (s *Server) isPastSettledSet(submitted *lane.Payment) bool {
	latest, _ := s.config.Backend.GetLatestCertifiedNumber()
	return submitted.IsRanged() && latest >= ledger.SettledRetentionEpochs && submitted.LastEpoch <= latest-ledger.SettledRetentionEpochs
}

// attestUnpaidRequest shows the attestors all that the payer has spent while submitted was payable, and replaces reply if they attest its refusal.
func (s *Server) attestUnpaidRequest(ctx context.Context, submitted *lane.Payment, attestors []uint16, reply *gateway.Reply) {
	if len(attestors) == 0 || !s.isPastSettledSet(submitted) {
		return
	}
	observation := gateway.Submission{Payment: submitted, Attestors: attestors}
	for _, spend := range s.listSurroundingSpends(ctx, submitted) {
		proof := s.buildSpendProof(ctx, submitted, len(attestors), func(payment.Coin) (payment.Payment, uint64, bool) { return spend.fields, spend.epoch, true })
		if proof == nil {
			return
		}
		observation.UnpaidProofs = append(observation.UnpaidProofs, proof)
	}
	if len(observation.UnpaidProofs) > 0 {
		s.observeWithProofs(ctx, observation, reply)
	}
}

type archivedSpend struct {
	fields payment.Payment
	epoch  uint64
}

// listSurroundingSpends returns what the archive has of the payer's spends while submitted was payable, the one before them and the one after them.
// If one of them is the void of its request, it returns only that.
func (s *Server) listSurroundingSpends(ctx context.Context, submitted *lane.Payment) (spends []archivedSpend) {
	release, isAcquired := s.archive.acquireProofPermit(ctx, submitted.Payer)
	if !isAcquired {
		return nil
	}
	defer release()
	s.archive.mutex.RLock()
	defer s.archive.mutex.RUnlock()
	if s.archive.archive == nil {
		return nil
	}
	first, end, isKnown := s.archive.archive.FindPayableCoins(&submitted.Payment)
	if !isKnown || end-first > maxPayableCoinCount {
		return nil
	}
	for sequence := max(first, 1) - 1; sequence <= end && ctx.Err() == nil; sequence++ {
		fields, epoch, isArchived := s.archive.archive.FindSpend(payment.Coin{Payer: submitted.Payer, Sequence: sequence})
		if !isArchived {
			break
		} else if submitted.IsCancelledBy(&fields) {
			return []archivedSpend{{fields, epoch}}
		}
		spends = append(spends, archivedSpend{fields, epoch})
	}
	return spends
}
