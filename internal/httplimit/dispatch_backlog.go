package httplimit

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A connection waits for its handlers while it has over maxConnectionBacklogBytes, and all have over maxTotalBacklogBytes.
	maxConnectionBacklogBytes = 64 << 10
	maxTotalBacklogBytes      = 16 << 20
	// dispatchedRequestBytes is the memory of a request without its headers, before its handler runs.
	dispatchedRequestBytes = 8 << 10
	// dispatchTimeout is the longest time that a request is counted, because the server starts no handler after its GOAWAY or beyond its stream limit.
	dispatchTimeout = time.Second
)

// dispatchBacklog counts the HTTP/2 requests of a connection that are decoded, and whose handlers have reserved no memory yet.
// Many connections together decode faster than the handlers start.
type dispatchBacklog struct {
	// totalBytes is the sum of byteCount over all connections.
	totalBytes *atomic.Int64

	mutex                   sync.Mutex
	requestCount, byteCount int64
	// drained is nil unless addRequest waits.
	drained chan struct{}
	// expiryTimer calls expireRequests. It is not nil while requestCount is positive.
	expiryTimer *time.Timer
	isClosed    bool
}

// addRequest blocks while the backlog is over its limits. Calls must not overlap.
func (b *dispatchBacklog) addRequest(headerBytes uint32) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.byteCount > maxConnectionBacklogBytes && b.totalBytes.Load() > maxTotalBacklogBytes {
		drained := make(chan struct{})
		b.drained = drained
		b.mutex.Unlock()
		<-drained
		b.mutex.Lock()
	}
	if !b.isClosed {
		requestBytes := dispatchedRequestBytes + int64(headerBytes)
		b.requestCount, b.byteCount = b.requestCount+1, b.byteCount+requestBytes
		b.totalBytes.Add(requestBytes)
		if b.expiryTimer == nil {
			b.expiryTimer = time.AfterFunc(dispatchTimeout, b.expireRequests)
		}
	}
}

func (b *dispatchBacklog) countRequests() int64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.requestCount
}

func (b *dispatchBacklog) expireRequests() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.expiryTimer = nil
	b.removeRequests(b.requestCount)
}

// removeRequests removes count requests of the mean size. It requires the mutex.
func (b *dispatchBacklog) removeRequests(count int64) {
	if b.requestCount == 0 {
		return
	}
	removedBytes := b.byteCount * count / b.requestCount
	b.requestCount, b.byteCount = b.requestCount-count, b.byteCount-removedBytes
	if b.totalBytes.Add(-removedBytes); b.byteCount <= maxConnectionBacklogBytes && b.drained != nil {
		close(b.drained)
		b.drained = nil
	}
}

func (b *dispatchBacklog) recordHandlerStart() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.removeRequests(1)
}

func (b *dispatchBacklog) recordClose() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isClosed = true
	b.removeRequests(b.requestCount)
}
