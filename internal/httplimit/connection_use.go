package httplimit

import "time"

const (
	// minUnusedDuration exceeds a handshake and a payment.
	minUnusedDuration = 2 * time.Second
	// A client with over maxSmallClientConnections yields the memory of its connections before other clients lose one in use.
	maxSmallClientConnections = 64
)

// removeForMemory returns a connection that the caller must close, or nil if only trusted proxies have any.
// It also returns nil if the selected connection is in use, and isSpared is true for its client.
// Few clients can fill the memory, so the one with the most connections can be a shop with a few busy tills.
func (t *connectionTable) removeForMemory(isSpared func(ClientIndex) bool) *connectionEntry {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.ranking) == 0 || t.ranking[0].isProxy {
		return nil
	}
	largest := t.ranking[0]
	entry := largest.selectIdleConnection(min(2*largest.connections.Len(), maxScannedConnections))
	if largest.connections.Len() <= maxSmallClientConnections {
		entry, _ = t.findLeastUsedConnection(entry)
	} else if entry.isBusy() {
		if other, use := t.findLeastUsedConnection(entry); use == useNone {
			entry = other
		}
	}
	if entry.getUse(time.Since(t.startTime)) != useNone && isSpared(hashAddress(entry.client.prefix.Addr())) {
		return nil
	}
	t.removeEntry(entry)
	return entry
}

// connectionUse orders connections by the cost of their eviction.
type connectionUse int

const (
	useNone   connectionUse = iota // no request and no input for minUnusedDuration
	useRecent                      // between two requests
	useBusy
	useNew // younger than minUnusedDuration, and in its handshake or a request
)

func (e *connectionEntry) getUse(now time.Duration) connectionUse {
	socket, isServed := e.socket.(evictableSocket)
	isBusy, hasServedRequest := e.isBusy(), isServed && socket.buffered.hasServedRequest.Load()
	switch {
	case now-e.arrivalTime < minUnusedDuration && (isBusy || !hasServedRequest):
		return useNew
	case isBusy:
		return useBusy
	case now-time.Duration(e.useTime.Load()) < minUnusedDuration:
		return useRecent
	default:
		return useNone
	}
}

// findLeastUsedConnection compares candidate with one connection of each of the next maxScannedConnections clients.
// With the same connectionUse, it selects the client that has more connections.
func (t *connectionTable) findLeastUsedConnection(candidate *connectionEntry) (*connectionEntry, connectionUse) {
	now := time.Since(t.startTime)
	leastUse := candidate.getUse(now)
	for scannedCount := 0; leastUse != useNone && scannedCount < min(len(t.ranking), maxScannedConnections); scannedCount++ {
		t.scanIndex = (t.scanIndex + 1) % len(t.ranking)
		client := t.ranking[t.scanIndex]
		entry := client.connections.Front().Value.(*connectionEntry)
		client.connections.MoveToBack(entry.element)
		if use := entry.getUse(now); !client.isProxy && (use < leastUse || use == leastUse && client.isRankedBefore(candidate.client)) {
			candidate, leastUse = entry, use
		}
	}
	return candidate, leastUse
}
