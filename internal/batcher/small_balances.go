package batcher

import (
	"slices"

	"voltra.dev/voltra/internal/payerchain"
)

// promoteOccasional moves the oldest occasional payments that a batch of limit would omit to the front of the sorted queue.
// The next oldest get the same share of the queue, because a small batch has capacity for one only now and then.
func (b *Batcher) promoteOccasional(limit int) {
	b.reserveCredit = min(b.reserveCredit, payerchain.ReserveDivisor) + limit
	for _, queued := range b.queue {
		queued.isReserved = false
	}
	if len(b.queue) <= limit {
		return
	}
	var promoted []*queuedPayment
	for _, queued := range b.queue[limit:] {
		if chain := b.chains.GetChain(&queued.Payment); chain.IsOccasional(&queued.Payment) && queued.Sequence == chain.NextSequence && chain.CanEnter(&queued.Payment) {
			promoted = append(promoted, queued)
		}
	}
	slices.SortStableFunc(promoted, func(first, second *queuedPayment) int { return first.queuedAt.Compare(second.queuedAt) })
	for _, queued := range promoted[:min(len(promoted), maxQueuedBatches*b.config.Members.MaxBatchPayments/payerchain.ReserveDivisor+1)] {
		queued.isReserved = true
	}
	promoted = promoted[:min(len(promoted), b.reserveCredit/payerchain.ReserveDivisor)]
	b.reserveCredit -= len(promoted) * payerchain.ReserveDivisor
	for _, queued := range promoted {
		queued.priority = payerchain.PriorityCount
	}
	b.queue = slices.Insert(slices.DeleteFunc(b.queue, func(queued *queuedPayment) bool { return queued.priority == payerchain.PriorityCount }), 0, promoted...)
}
