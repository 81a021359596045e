package finality

import (
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/payment"
)

// maxProvenSpends outlast the retries of a gateway, at the rate at which peers can have proofs verified.
const maxProvenSpends = 4096

// provenSpends holds the latest spenders that this validator has learned from receipts.
type provenSpends struct {
	byCoin    map[payment.Coin]Finalized
	byRequest map[payerRequest]Finalized // the ranged spenders of byCoin
	coins     []payment.Coin             // oldest first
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
