package gateway

import (
	"cmp"
	"slices"
	"time"

	"voltra.dev/voltra/internal/edverify"
	"voltra.dev/voltra/internal/hashindex"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/snow"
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
	queues      []paymentQueue            // by gateway
	order       []protocol.ValidatorIndex // gateways with a queue, next first
	queuedCount int
	// spare holds up to two full batches of unused elements, so that a forward allocates nothing.
	spare       []*queuedPayment
	hasForged   []bool // by gateway: it has forwarded an invalid signature
	isVerifying bool
	// The job of Pack owns selected and items while isVerifying is set.
	selected      []*queuedPayment
	selectedCoins hashindex.Index // of selected
	items         []edverify.Item
	entries       []snow.Entry // scratch space
}

type queuedPayment struct {
	next     *queuedPayment
	gateway  protocol.ValidatorIndex
	queuedAt time.Time
	lane.Payment
}

// paymentQueue is a linked list.
type paymentQueue struct {
	first, last *queuedPayment
	length      int
}

func (q *paymentQueue) pushPayment(queued *queuedPayment) {
	if q.length++; q.first == nil {
		q.first = queued
	} else {
		q.last.next = queued
	}
	q.last, queued.next = queued, nil
}

func (q *paymentQueue) popPayment() *queuedPayment {
	popped := q.first
	if q.first, q.length = popped.next, q.length-1; q.first == nil {
		q.last = nil
	}
	popped.next = nil
	return popped
}

// Target is the chain that a batch is for.
type Target struct {
	Epoch uint64
	Lane  int
	Rules lane.Rules
}

// NewBatcher returns a Batcher.
func NewBatcher(config Config) *Batcher {
	validatorCount := len(config.Genesis.Validators)
	return &Batcher{config: config, queues: make([]paymentQueue, validatorCount), hasForged: make([]bool, validatorCount)}
}

// HandleForward queues a payment from a gateway.
func (b *Batcher) HandleForward(now time.Time, from protocol.ValidatorIndex, message []byte) {
	signed, isValid := DecodeForward(message)
	limit := maxQueuedBatches * b.config.Genesis.MaxBatchPayments
	// Beyond the limit, a gateway keeps an equal share of it.
	if !isValid || b.hasForged[from] || (b.queuedCount >= limit && b.queues[from].length >= max(guaranteedQueueLength, limit/(len(b.order)+1))) {
		return
	}
	var queued *queuedPayment
	if last := len(b.spare) - 1; last >= 0 {
		queued, b.spare = b.spare[last], b.spare[:last]
	} else {
		queued = new(queuedPayment)
	}
	queued.Payment, queued.gateway, queued.queuedAt = lane.NewPayment(b.config.Genesis.NetworkID, &signed), from, now
	b.enqueuePayment(queued)
}

func (b *Batcher) enqueuePayment(queued *queuedPayment) {
	if b.queues[queued.gateway].length == 0 {
		b.order = append(b.order, queued.gateway)
	}
	b.queues[queued.gateway].pushPayment(queued)
	b.queuedCount++
}

func (b *Batcher) releasePayment(queued *queuedPayment) {
	if len(b.spare) < 2*b.config.Genesis.MaxBatchPayments {
		b.spare = append(b.spare, queued)
	}
}

// DropExpired removes the payments that have waited too long.
func (b *Batcher) DropExpired(now time.Time) {
	oldestKept := now.Add(-maxQueueTime)
	b.order = slices.DeleteFunc(b.order, func(gateway protocol.ValidatorIndex) bool {
		queue := &b.queues[gateway]
		for range queue.length {
			if queued := queue.popPayment(); b.hasForged[gateway] || queued.queuedAt.Before(oldestKept) {
				b.queuedCount--
				b.releasePayment(queued)
			} else {
				queue.pushPayment(queued)
			}
		}
		return queue.length == 0
	})
}

// IsBusy reports whether a call of Pack has not completed yet.
func (b *Batcher) IsBusy() bool { return b.isVerifying }

// Pack selects up to limit payments, verifies their signatures in a job, and passes the valid ones to seal.
// If it selects none, it calls seal at once. The Batcher must not be busy.
func (b *Batcher) Pack(now time.Time, target Target, limit int, seal func(now time.Time, payments []lane.Payment)) {
	if b.selectPayments(now, target, min(limit, target.Rules.MaxBatchPayments)); len(b.selected) == 0 {
		seal(now, nil)
		return
	}
	b.isVerifying = true
	b.config.Actions.StartJob(protocol.JobVoting, func() protocol.Completion {
		forgers := b.findForgers()
		payments := make([]lane.Payment, 0, len(b.selected))
		for _, selected := range b.selected {
			if !slices.Contains(forgers, selected.gateway) {
				payments = append(payments, selected.Payment)
			}
		}
		for index := range payments {
			payments[index].ResolveIndexes(b.config.Ledger, target.Rules.AccountCount)
		}
		return func(now time.Time) {
			for _, gateway := range forgers {
				b.hasForged[gateway] = true
			}
			for _, selected := range b.selected {
				b.releasePayment(selected)
			}
			b.selected, b.isVerifying = b.selected[:0], false
			b.selectedCoins.Reset()
			seal(now, payments)
		}
	})
}

// selectPayments fills b.selected with one payment from each gateway in turn. A payment that its payer cannot
// make yet stays queued, because this validator can be a tick behind the gateway.
func (b *Batcher) selectPayments(now time.Time, target Target, limit int) {
	var early, deferred []*queuedPayment
	for len(b.order) > 0 && len(b.selected) < limit {
		gateway := b.order[0]
		next := b.queues[gateway].popPayment()
		b.order, b.queuedCount = b.order[1:], b.queuedCount-1
		if b.queues[gateway].length > 0 {
			b.order = append(b.order, gateway)
		}
		switch {
		case b.isCoinSelected(&next.Payment) || !b.needsEntry(target, &next.Payment):
			b.releasePayment(next)
		case checkPayable(b.config.Tracker, &next.Payment, 0) != "":
			deferred = append(deferred, next)
		case b.isEarly(now, next):
			early = append(early, next)
		default:
			b.selectPayment(next)
		}
	}
	slices.SortStableFunc(early, func(first, second *queuedPayment) int { return cmp.Compare(first.Sequence, second.Sequence) })
	for _, next := range early {
		switch {
		case b.isCoinSelected(&next.Payment):
			b.releasePayment(next)
		case len(b.selected) == limit || b.isEarly(now, next):
			deferred = append(deferred, next)
		default:
			b.selectPayment(next)
		}
	}
	for _, queued := range deferred {
		b.enqueuePayment(queued)
	}
}

func (b *Batcher) selectPayment(queued *queuedPayment) {
	b.selectedCoins.Insert(queued.HashCoin(), len(b.selected))
	b.selected = append(b.selected, queued)
}

func (b *Batcher) isCoinSelected(spend *lane.Payment) bool {
	_, isFound := b.selectedCoins.Find(spend.HashCoin(), func(position int) bool { return b.selected[position].HasSameCoin(spend) })
	return isFound
}

// isEarly reports whether a payment should still wait for its payer's previous one to be packed.
func (b *Batcher) isEarly(now time.Time, queued *queuedPayment) bool {
	if now.Sub(queued.queuedAt) > maxReorderTime || queued.Sequence <= b.config.Tracker.GetPayer(&queued.Payment).NextSequence {
		return false
	}
	previous := queued.Payment
	previous.Sequence--
	if b.isCoinSelected(&previous) {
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
func (b *Batcher) findForgers() []protocol.ValidatorIndex {
	b.items = b.items[:0]
	for _, selected := range b.selected {
		b.items = append(b.items, selected.GetSignatureItem())
	}
	if edverify.VerifyAll(b.items) {
		return nil
	}
	var forgers []protocol.ValidatorIndex
	for index, selected := range b.selected {
		if !slices.Contains(forgers, selected.gateway) && !edverify.Verify(&b.items[index]) {
			forgers = append(forgers, selected.gateway)
		}
	}
	return forgers
}
