package api

import (
	"context"
	"sync"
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

	mutex   sync.Mutex
	clients map[clientIndex]*queuedClient
}

type queuedClient struct {
	permit       *semaphore.Weighted
	requestCount int
}

func newClientQueue(permitCount int64) *clientQueue {
	return &clientQueue{permits: semaphore.NewWeighted(permitCount), clients: map[clientIndex]*queuedClient{}}
}

func (q *clientQueue) addRequestCount(client clientIndex, delta int) (permit *semaphore.Weighted, requestCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	queued := q.clients[client]
	if queued == nil {
		queued = &queuedClient{permit: semaphore.NewWeighted(1)}
		q.clients[client] = queued
	}
	if queued.requestCount += delta; queued.requestCount == 0 {
		delete(q.clients, client)
	}
	return queued.permit, queued.requestCount
}

// acquirePermit waits for a permit, unless the client's queue is full, ctx ends or queueTimeout passes.
func (q *clientQueue) acquirePermit(ctx context.Context) (release func(), isAcquired bool) {
	client := getClient(ctx)
	ctx, cancel := context.WithTimeout(ctx, queueTimeout)
	defer cancel()
	if clientPermit, requestCount := q.addRequestCount(client, 1); requestCount <= maxQueuedPerClient && clientPermit.Acquire(ctx, 1) == nil {
		if q.permits.Acquire(ctx, 1) == nil {
			return func() {
				q.permits.Release(1)
				clientPermit.Release(1)
				q.addRequestCount(client, -1)
			}, true
		}
		clientPermit.Release(1)
	}
	q.addRequestCount(client, -1)
	return nil, false
}
