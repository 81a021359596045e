package finality

import (
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/payment"
)

// maxProvenSpends outlast the retries of a gateway, at the rate at which peers can have proofs verified.
const maxProvenSpends = 4096

// provenSpends holds the latest spenders that this validator has learned from receipts.
type provenSpends struct {
	byCoin map[payment.Coin]Finalized
	coins  []payment.Coin // oldest first
}

// RecordProvenSpend makes the watches of the spender's coin independent of the history. The caller has verified its receipt (R6).
func (w *Watcher) RecordProvenSpend(spender Finalized) {
	proven, coin := &w.proven, spender.Payment.GetCoin()
	if _, isKnown := proven.byCoin[coin]; isKnown {
		return
	}
	if proven.byCoin == nil {
		proven.byCoin = map[payment.Coin]Finalized{}
	}
	if len(proven.coins) == maxProvenSpends {
		delete(proven.byCoin, proven.coins[0])
		proven.coins = proven.coins[1:]
	}
	proven.byCoin[coin], proven.coins = spender, append(proven.coins, coin)
	w.HandleFinal(spender)
}

func (w *Watcher) findProvenOutcome(watched *lane.Payment) (outcome payment.Outcome, isProven bool) {
	spender, isProven := w.proven.byCoin[watched.GetCoin()]
	if !isProven {
		return outcome, false
	}
	return deriveOutcome(watched, spender.Payment.ID, spender.Epoch), true
}
