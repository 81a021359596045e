package gateway

import (
	"cmp"
	"slices"
	"time"

	"voltra.dev/voltra/internal/edverify"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/payment"
)

const (
	// maxQueueTime drops a payment that its gateway has retried elsewhere by then.
	maxQueueTime = 600 * time.Millisecond
	// maxReorderTime is how long a payment waits for its payer's previous one. If that one
	// landed in a later epoch, R5 would make this one need a second entry.
	maxReorderTime = 120 * time.Millisecond
	// The queues hold maxQueuedBatches full batches in all, and guaranteedQueueLength for any gateway.
	maxQueuedBatches      = 8
	guaranteedQueueLength = 8
)

// Batcher queues forwarded payments fairly per gateway, and selects those of the next batch.
// It also queues while this validator has no lane, because a gateway can learn of a new term first.
type Batcher struct {
	config      Config
	queues      map[protocol.ValidatorIndex][]queuedPayment
	order       []protocol.ValidatorIndex // gateways with a queue, next first
	queuedCount int
	hasForged   []bool // by gateway: it has forwarded an invalid signature
	isVerifying bool
	entries     []snow.Entry // scratch space
}

type queuedPayment struct {
	lane.Payment
	gateway  protocol.ValidatorIndex
	queuedAt time.Time
}

// Target is the chain that a batch is for.
type Target struct {
	Epoch uint64
	Lane  int
	Rules lane.Rules
}

// NewBatcher returns a Batcher.
func NewBatcher(config Config) *Batcher {
	return &Batcher{config: config, queues: map[protocol.ValidatorIndex][]queuedPayment{}, hasForged: make([]bool, len(config.Genesis.Validators))}
}

// HandleForward queues a payment from a gateway.
func (b *Batcher) HandleForward(now time.Time, from protocol.ValidatorIndex, message []byte) {
	signed, isValid := DecodeForward(message)
	queue, limit := b.queues[from], maxQueuedBatches*b.config.Genesis.MaxBatchPayments
	// Beyond the limit, a gateway keeps an equal share of it.
	if !isValid || b.hasForged[from] || (b.queuedCount >= limit && len(queue) >= max(guaranteedQueueLength, limit/(len(b.order)+1))) {
		return
	}
	if len(queue) == 0 {
		b.order = append(b.order, from)
	}
	b.queues[from] = append(queue, queuedPayment{Payment: lane.NewPayment(b.config.Genesis.NetworkID, &signed), gateway: from, queuedAt: now})
	b.queuedCount++
}

// DropExpired removes the payments that have waited too long.
func (b *Batcher) DropExpired(now time.Time) {
	b.order = slices.DeleteFunc(b.order, func(gateway protocol.ValidatorIndex) bool {
		queue := b.queues[gateway]
		kept := slices.DeleteFunc(queue, func(queued queuedPayment) bool {
			return b.hasForged[gateway] || now.Sub(queued.queuedAt) > maxQueueTime
		})
		b.queuedCount -= len(queue) - len(kept)
		if b.queues[gateway] = kept; len(kept) == 0 {
			delete(b.queues, gateway)
		}
		return len(kept) == 0
	})
}

// IsBusy reports whether a call of Pack has not completed yet.
func (b *Batcher) IsBusy() bool { return b.isVerifying }

// Pack selects up to limit payments, verifies their signatures in a job, and passes the valid ones to seal.
// If it selects none, it calls seal at once.
func (b *Batcher) Pack(now time.Time, target Target, limit int, seal func(now time.Time, payments []lane.Payment)) {
	selected := b.selectPayments(now, target, min(limit, target.Rules.MaxBatchPayments))
	if len(selected) == 0 {
		seal(now, nil)
		return
	}
	b.isVerifying = true
	b.config.Actions.StartJob(protocol.JobVoting, func() protocol.Completion {
		forgers := findForgers(selected)
		payments := make([]lane.Payment, 0, len(selected))
		for index := range selected {
			if !slices.Contains(forgers, selected[index].gateway) {
				packed := selected[index].Payment
				packed.ResolveIndexes(b.config.Ledger, target.Rules.AccountCount)
				payments = append(payments, packed)
			}
		}
		return func(now time.Time) {
			for _, gateway := range forgers {
				b.hasForged[gateway] = true
			}
			b.isVerifying = false
			seal(now, payments)
		}
	})
}

// selectPayments takes one payment from each gateway in turn. A payment that its payer cannot
// make yet stays queued, because this validator can be a tick behind the gateway.
func (b *Batcher) selectPayments(now time.Time, target Target, limit int) []queuedPayment {
	var selected, early, deferred []queuedPayment
	coins := make(map[payment.Coin]struct{}, min(limit, b.queuedCount))
	for len(b.order) > 0 && len(selected) < limit {
		gateway := b.order[0]
		next := b.queues[gateway][0]
		b.order, b.queues[gateway] = b.order[1:], b.queues[gateway][1:]
		b.queuedCount--
		if len(b.queues[gateway]) > 0 {
			b.order = append(b.order, gateway)
		} else {
			delete(b.queues, gateway)
		}
		if _, isSelected := coins[next.GetCoin()]; isSelected || !b.needsEntry(target, &next.Payment) {
			continue
		}
		if checkPayable(b.config.Tracker, &next.Payment, 0) != "" {
			deferred = append(deferred, next)
			continue
		}
		if b.isEarly(now, &next, coins) {
			early = append(early, next)
			continue
		}
		coins[next.GetCoin()] = struct{}{}
		selected = append(selected, next)
	}
	slices.SortStableFunc(early, func(first, second queuedPayment) int { return cmp.Compare(first.Sequence, second.Sequence) })
	for _, next := range early {
		switch _, isSelected := coins[next.GetCoin()]; {
		case isSelected:
		case len(selected) == limit || b.isEarly(now, &next, coins):
			deferred = append(deferred, next)
		default:
			coins[next.GetCoin()] = struct{}{}
			selected = append(selected, next)
		}
	}
	for _, queued := range deferred {
		if len(b.queues[queued.gateway]) == 0 {
			b.order = append(b.order, queued.gateway)
		}
		b.queues[queued.gateway] = append(b.queues[queued.gateway], queued)
		b.queuedCount++
	}
	return selected
}

// isEarly reports whether a payment should still wait for its payer's previous one to be packed.
func (b *Batcher) isEarly(now time.Time, queued *queuedPayment, selectedCoins map[payment.Coin]struct{}) bool {
	if now.Sub(queued.queuedAt) > maxReorderTime || queued.Sequence <= b.config.Tracker.GetPayer(&queued.Payment).NextSequence {
		return false
	}
	previous := queued.Payment
	previous.Sequence--
	if _, isSelected := selectedCoins[previous.GetCoin()]; isSelected {
		return false
	}
	b.entries = b.config.Voter.ListEntries(b.entries[:0], &previous)
	return len(b.entries) == 0
}

// needsEntry is false for a payment that is expired, spent, a rival of a live entry, or already packed.
func (b *Batcher) needsEntry(target Target, spend *lane.Payment) bool {
	if lane.IsExpired(spend.ExpiresAt, target.Rules.TimeMillis) {
		return false
	}
	b.entries = b.config.Voter.ListEntries(b.entries[:0], spend)
	for _, entry := range b.entries {
		isPacked := entry.IsDecided || entry.Lane == target.Lane
		isUseless := entry.Epoch < target.Epoch && b.config.Tracker.IsBehindEarlierSpend(spend, entry.Epoch)
		if entry.Payment.ID != spend.ID || (isPacked && !isUseless) {
			return false
		}
	}
	// Validators end a lane that holds two rivals, and copies of spend in a faulty lane can hide one from the list.
	if len(b.entries) > 1 && b.config.Voter.HasRivalInChain(target.Epoch, target.Lane, spend) {
		return false
	}
	return spend.Sequence >= b.config.Tracker.GetPayer(spend).NextSequence
}

// findForgers returns the gateways that forwarded an invalid signature. An honest gateway verifies first.
func findForgers(selected []queuedPayment) []protocol.ValidatorIndex {
	items := make([]edverify.Item, len(selected))
	for index := range selected {
		items[index] = selected[index].GetSignatureItem()
	}
	if edverify.VerifyAll(items) {
		return nil
	}
	var forgers []protocol.ValidatorIndex
	for index := range items {
		if gateway := selected[index].gateway; !slices.Contains(forgers, gateway) && !edverify.Verify(&items[index]) {
			forgers = append(forgers, gateway)
		}
	}
	return forgers
}
