package adversary

import (
	"voltra.dev/voltra/internal/lab/scenario"
	"voltra.dev/voltra/internal/lane"
)

const (
	// maxKnownPayments bounds the ranged payments that a flooder can replay.
	maxKnownPayments = 1 << 12
	// Replays take at most 1/replayShareDivisor of a batch.
	replayShareDivisor = 8
)

// rememberPayment keeps a ranged payment for replays. Only a forward or a submission has the whole signature.
func (l *Liar) rememberPayment(spend *lane.Payment) {
	if l.mode == scenario.FaultyFlood && spend.IsRanged() {
		l.lane.known = append(l.lane.known[max(len(l.lane.known)+1-maxKnownPayments, 0):], *spend)
	}
}

// appendReplays packs known payments again, at further coins of their payers. It prefers recent ones, whose requests can be unsettled.
func (l *Liar) appendReplays(payments []lane.Payment) []lane.Payment {
	known, limit := l.lane.known, l.countAffordablePayments()
	for range min(len(known), limit/replayShareDivisor, limit-len(payments)) {
		payments = l.appendEntry(payments, known[len(known)-1-l.random.IntN(1+l.random.IntN(len(known)))])
	}
	return payments
}

// appendEntry gives a ranged payment the payer's first coin that is neither final nor in this chain.
// It omits a payment whose entry would end the lane.
func (l *Liar) appendEntry(payments []lane.Payment, spend lane.Payment) []lane.Payment {
	if spend.IsRanged() {
		if l.lane.rules.CheckEntry(&spend, l.lane.tip.Epoch) != nil {
			return payments
		}
		payer, _ := l.GetAccount(spend.Payer)
		for spend.Sequence = max(spend.MinSequence, payer.NextSequence); l.lane.isPacked[spend.GetCoin()]; {
			spend.Sequence++
		}
	}
	if !l.lane.reserveCoin(&spend) {
		return payments
	}
	return append(payments, spend)
}
