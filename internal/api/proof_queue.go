package api

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"voltra.dev/voltra/payment"
)

const (
	// maxConcurrentProofs bounds the CPU of balance proofs, each of which hashes 2 MiB.
	maxConcurrentProofs = 2
	maxProofsPerAccount = 4
	maxQueuedProofs     = 4096
)

// proofQueue runs balance proofs in order of arrival. An account has few entries in it, so its flood delays others by few proofs.
type proofQueue struct {
	mutex      sync.Mutex
	permits    *semaphore.Weighted
	counts     map[payment.Address]int
	totalCount int
}

// AcquirePermit waits for a permit, unless the queue has no capacity for account or ctx ends.
func (q *proofQueue) AcquirePermit(ctx context.Context, account payment.Address) (release func(), isAcquired bool) {
	if q.addCount(account, 1) && q.permits.Acquire(ctx, 1) == nil {
		return func() {
			q.permits.Release(1)
			q.addCount(account, -1)
		}, true
	}
	q.addCount(account, -1)
	return nil, false
}

func (q *proofQueue) addCount(account payment.Address, delta int) (isWithinLimits bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.counts == nil {
		q.permits, q.counts = semaphore.NewWeighted(maxConcurrentProofs), map[payment.Address]int{}
	}
	q.totalCount += delta
	if q.counts[account] += delta; q.counts[account] == 0 {
		delete(q.counts, account)
	}
	return q.counts[account] <= maxProofsPerAccount && q.totalCount <= maxQueuedProofs
}
