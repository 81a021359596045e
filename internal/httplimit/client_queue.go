package httplimit

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// MaxQueuedPerClient bounds one client's requests in a ClientQueue.
	MaxQueuedPerClient = 1024
	queueTimeout       = 5 * time.Second
)

// ClientQueue admits expensive work round-robin: only one request of each client competes for the permits.
type ClientQueue struct {
	permits *semaphore.Weighted

	mutex   sync.Mutex
	clients map[ClientIndex]*queuedClient
}

type queuedClient struct {
	permit       *semaphore.Weighted
	requestCount int
}

// NewClientQueue returns a queue that runs up to permitCount requests at a time.
func NewClientQueue(permitCount int64) *ClientQueue {
	return &ClientQueue{permits: semaphore.NewWeighted(permitCount), clients: map[ClientIndex]*queuedClient{}}
}

func (q *ClientQueue) addRequestCount(client ClientIndex, delta int) (permit *semaphore.Weighted, requestCount int) {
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

// AcquirePermit waits for a permit, unless the client's queue is full, ctx ends or queueTimeout passes.
func (q *ClientQueue) AcquirePermit(ctx context.Context) (release func(), isAcquired bool) {
	client := GetClient(ctx)
	ctx, cancel := context.WithTimeout(ctx, queueTimeout)
	defer cancel()
	if clientPermit, requestCount := q.addRequestCount(client, 1); requestCount <= MaxQueuedPerClient && clientPermit.Acquire(ctx, 1) == nil {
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
