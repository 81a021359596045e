package api

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	maxQueuedPerClient = 1024
	queueTimeout       = 5 * time.Second
	// maxConcurrentReceipts lets the store and the archive each build one tree of payments.
	maxConcurrentReceipts = 2
)

// clientQueue admits expensive work round-robin: only one request of each client competes for the permits.
type clientQueue struct {
	permits *semaphore.Weighted
	clients [clientTableSize]struct {
		permit      *semaphore.Weighted
		queuedCount atomic.Int32
	}
}

func newClientQueue(permitCount int64) *clientQueue {
	queue := &clientQueue{permits: semaphore.NewWeighted(permitCount)}
	for index := range queue.clients {
		queue.clients[index].permit = semaphore.NewWeighted(1)
	}
	return queue
}

// acquirePermit waits for a permit, unless the client's queue is full, ctx ends or queueTimeout passes.
func (q *clientQueue) acquirePermit(ctx context.Context) (release func(), isAcquired bool) {
	client := &q.clients[getClient(ctx)]
	defer client.queuedCount.Add(-1)
	if client.queuedCount.Add(1) > maxQueuedPerClient {
		return nil, false
	}
	ctx, cancel := context.WithTimeout(ctx, queueTimeout)
	defer cancel()
	if client.permit.Acquire(ctx, 1) != nil {
		return nil, false
	}
	if q.permits.Acquire(ctx, 1) != nil {
		client.permit.Release(1)
		return nil, false
	}
	return func() {
		q.permits.Release(1)
		client.permit.Release(1)
	}, true
}
