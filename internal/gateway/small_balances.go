package gateway

import "slices"

// Strict priority would starve a small balance for as long as richer payers fill the lanes. So 1/reserveDivisor
// of a gateway's admission limit and of each full batch goes to occasional payers, whatever their balance.
const reserveDivisor = 16

// isOccasional reports whether sequence is the payer's next one, and at most its second since the applied checkpoint.
func (c *payerChain) isOccasional(sequence uint64) bool {
	return sequence == c.finalSequence && c.recentSpendCount <= 1
}

// hasReserve reports whether the reserve has room for a payment that higher priorities keep from the limit.
func (c *admissionController) hasReserve(priority Priority) bool {
	lowerCount := c.countQueued(priorityBlocked+1) - c.countQueued(priority+1)
	return float64(max(c.reserveCount, lowerCount)) < c.limit/reserveDivisor
}

// acquireReserve reports whether a reserve admits tracked, which must not be counted yet.
// Voids have a reserve of their own, because each holds its share until its outcome, which can need a checkpoint.
func (g *Gateway) acquireReserve(tracked *trackedPayment, priority Priority) bool {
	spend := tracked.watch.Payment
	if priority == priorityBlocked || !g.chains.getChain(spend).isOccasional(spend.Sequence) {
		return false
	}
	if !g.isVoiding(tracked.submittedAt, tracked) {
		tracked.usesReserve = g.controller.hasReserve(priority)
		return tracked.usesReserve
	}
	_, hasAccount := g.config.Tracker.GetAccount(&spend.Payer)
	tracked.usesVoidReserve = hasAccount && g.findRival(spend) == nil && float64(g.controller.voidReserveCount) < g.controller.limit/reserveDivisor
	return tracked.usesVoidReserve
}

// promoteOccasional moves the oldest occasional payments that a batch of limit would omit to the front of the sorted queue.
// The next oldest get the same share of the queue, because a small batch has room for one only now and then.
func (b *Batcher) promoteOccasional(limit int) {
	b.reserveCredit = min(b.reserveCredit, reserveDivisor) + limit
	for _, queued := range b.queue {
		queued.isReserved = false
	}
	if len(b.queue) <= limit {
		return
	}
	var promoted []*queuedPayment
	for _, queued := range b.queue[limit:] {
		if chain := b.chains.getChain(&queued.Payment); chain.isOccasional(queued.Sequence) && queued.Sequence == chain.nextSequence && chain.canEnter(&queued.Payment) {
			promoted = append(promoted, queued)
		}
	}
	slices.SortStableFunc(promoted, func(first, second *queuedPayment) int { return first.queuedAt.Compare(second.queuedAt) })
	for _, queued := range promoted[:min(len(promoted), maxQueuedBatches*b.config.Members.MaxBatchPayments/reserveDivisor+1)] {
		queued.isReserved = true
	}
	promoted = promoted[:min(len(promoted), b.reserveCredit/reserveDivisor)]
	b.reserveCredit -= len(promoted) * reserveDivisor
	for _, queued := range promoted {
		queued.priority = priorityCount
	}
	b.queue = slices.Insert(slices.DeleteFunc(b.queue, func(queued *queuedPayment) bool { return queued.priority == priorityCount }), 0, promoted...)
}
