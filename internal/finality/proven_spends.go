package finality

import (
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/payment"
)

// maxProvenSpends outlast the retries of a gateway, at the rate at which peers can have proofs verified.
const maxProvenSpends = 4096

// provenSpends holds the latest spenders that this validator has learned from receipts.
type provenSpends struct {
	byCoin    map[payment.Coin]Finalized
	byRequest map[payerRequest]Finalized // the ranged spenders of byCoin
	coins     []payment.Coin             // oldest first
	// isUnpaid holds the requests for which byCoin has shown that no payment has paid them.
	isUnpaid map[payerRequest]bool
}

// payerRequest identifies a request of one payer, which at most one applied entry has (R17).
type payerRequest struct {
	payer payment.Address
	key   payment.RequestKey
}

func newPayerRequest(ranged *lane.Payment) payerRequest {
	return payerRequest{payer: ranged.Payer, key: ranged.GetRequestKey()}
}

// RecordProvenSpend makes the watches of the spender's coin and request independent of the history. The caller has verified its receipt (R6).
func (w *Watcher) RecordProvenSpend(spender Finalized) {
	proven, coin := &w.proven, spender.Payment.GetCoin()
	if _, isKnown := proven.byCoin[coin]; isKnown {
		return
	}
	if proven.byCoin == nil {
		proven.byCoin, proven.byRequest = map[payment.Coin]Finalized{}, map[payerRequest]Finalized{}
	}
	if len(proven.coins) == maxProvenSpends {
		delete(proven.byRequest, newPayerRequest(proven.byCoin[proven.coins[0]].Payment))
		delete(proven.byCoin, proven.coins[0])
		proven.coins = proven.coins[1:]
	}
	proven.byCoin[coin], proven.coins = spender, append(proven.coins, coin)
	if spender.Payment.IsRanged() {
		proven.byRequest[newPayerRequest(spender.Payment)] = spender
	}
	w.HandleFinal(spender)
}

func (w *Watcher) findProvenOutcome(watched *lane.Payment) (outcome payment.Outcome, isProven bool) {
	spender, isProven := w.proven.byCoin[watched.GetCoin()]
	if !isProven {
		return outcome, false
	}
	return deriveOutcome(watched, spender.Payment.ID, spender.Epoch), true
}

// ProveUnpaid refuses a ranged payment if the proven spenders around the coin of sequence cover all epochs in which its request was payable,
// and none has that request. Checkpoints apply a payer's coins in order, so no other coin was spent in those epochs (R6).
func (w *Watcher) ProveUnpaid(ranged *lane.Payment, sequence uint64) (outcome payment.Outcome, isUnpaid bool) {
	applied, _ := w.tracker.getApplied(w.tracker.resolvePayer(ranged))
	if !ranged.IsRanged() || !w.tracker.state.GetHeader().HasExpired(ranged) {
		return outcome, false
	}
	findSpender := func(sequence uint64) (spender Finalized, isOther bool) {
		spender, isProven := w.proven.byCoin[payment.Coin{Payer: ranged.Payer, Sequence: sequence}]
		return spender, isProven && !spender.Payment.HasSameRequest(ranged)
	}
	for ; sequence > 0; sequence-- {
		if spender, isOther := findSpender(sequence); !isOther {
			return outcome, false
		} else if spender.Epoch < ledger.GetFirstPayableEpoch(ranged.GetRequestKey()) {
			break
		}
	}
	for ; sequence < applied.NextSequence; sequence++ {
		if spender, isOther := findSpender(sequence); !isOther {
			return outcome, false
		} else if spender.Epoch > ranged.LastEpoch {
			break
		}
	}
	if w.proven.isUnpaid == nil || len(w.proven.isUnpaid) == maxProvenSpends {
		w.proven.isUnpaid = map[payerRequest]bool{}
	}
	w.proven.isUnpaid[newPayerRequest(ranged)] = true
	for watch := *w.getBucket(hashWatched(ranged)); watch != nil; {
		next := watch.next
		if watch.Payment.HasSameRequest(ranged) {
			w.resolveWatch(watch, newExpiredOutcome(watch.Payment, ranged.LastEpoch))
		}
		watch = next
	}
	return newExpiredOutcome(ranged, ranged.LastEpoch), true
}

// isProvenUnpaid reports whether no applied payment has settled the request of an expired ranged payment, whatever the history lacks.
func (w *Watcher) isProvenUnpaid(ranged *lane.Payment) bool {
	applied, _ := w.tracker.getApplied(w.tracker.resolvePayer(ranged))
	return applied.NextSequence == 0 || w.proven.isUnpaid[newPayerRequest(ranged)]
}
