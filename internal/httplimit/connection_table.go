package httplimit

import (
	"cmp"
	"container/heap"
	"container/list"
	"io"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"
)

// maxScannedConnections bounds the search for an idle connection among clients with equal counts.
const maxScannedConnections = 1024

// connectionTable bounds the open connections. When it is full, a new connection displaces an idle one of the
// client that has the most, so no set of clients can lock another out. Trusted proxies have no share, and go last.
type connectionTable struct {
	maxTotal, maxPerClient int
	startTime              time.Time

	mutex        sync.Mutex
	totalCount   int
	arrivalCount uint64
	clients      map[netip.Prefix]*connectedClient
	ranking      clientHeap[*connectedClient]
	// scanIndex is the index in ranking at which findLeastUsedConnection continues.
	scanIndex int
}

type connectedClient struct {
	prefix  netip.Prefix
	isProxy bool
	// connections holds *connectionEntry values. The first is the next candidate for eviction.
	connections list.List
	heapIndex   int
	// arrivalNumber is set at the client's first connection, and whenever an eviction skips the client.
	arrivalNumber uint64
}

type connectionEntry struct {
	socket io.Closer
	// hasInput is set by each read, and cleared when the entry is passed over for eviction.
	hasInput atomic.Bool
	// arrivalTime and useTime, that of the last read or end of a request, are durations since connectionTable.startTime.
	arrivalTime time.Duration
	useTime     atomic.Int64
	// client is nil once the entry is removed.
	client  *connectedClient
	element *list.Element
}

func newConnectionTable(maxTotal, clientSharePercent int) *connectionTable {
	return &connectionTable{
		maxTotal: maxTotal, maxPerClient: int(computeShare(float64(maxTotal), 0, clientSharePercent)),
		startTime: time.Now(), clients: map[netip.Prefix]*connectedClient{},
	}
}

// addConnection returns nil if the client has its whole share. The caller must close evicted, unless that is nil.
func (t *connectionTable) addConnection(socket io.Closer, prefix netip.Prefix, isProxy bool) (added *connectionEntry, evicted io.Closer) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if client := t.clients[prefix]; client != nil && !isProxy && client.connections.Len() >= t.maxPerClient {
		return nil, nil
	}
	if t.totalCount == t.maxTotal {
		idle := t.selectEvictedConnection()
		t.removeEntry(idle)
		evicted = idle.socket
	}
	client := t.clients[prefix]
	if client == nil {
		t.arrivalCount++
		client = &connectedClient{prefix: prefix, isProxy: isProxy, arrivalNumber: t.arrivalCount}
		t.clients[prefix] = client
		heap.Push(&t.ranking, client)
	}
	added = &connectionEntry{socket: socket, client: client, arrivalTime: time.Since(t.startTime)}
	added.element = client.connections.PushBack(added)
	t.totalCount++
	heap.Fix(&t.ranking, client.heapIndex)
	return added, evicted
}

func (e *connectionEntry) isBusy() bool {
	socket, isServed := e.socket.(evictableSocket)
	return isServed && socket.buffered.requestCount.Load() > 0
}

// evictIdleSibling closes another connection of the client of entry, and reports whether it found an idle one.
func (t *connectionTable) evictIdleSibling(entry *connectionEntry) bool {
	t.mutex.Lock()
	var idle *connectionEntry
	if client := entry.client; client != nil {
		entry.hasInput.Store(true)
		client.connections.MoveToBack(entry.element)
		idle = client.selectIdleConnection(min(2*client.connections.Len(), maxScannedConnections))
	}
	isFound := idle != nil && idle != entry && !idle.isBusy()
	if isFound {
		t.removeEntry(idle)
	}
	if t.mutex.Unlock(); isFound {
		_ = idle.socket.Close() // The server's next read fails.
	}
	return isFound
}

// selectEvictedConnection returns a busy connection only if it finds no idle one among the clients that have the most.
func (t *connectionTable) selectEvictedConnection() *connectionEntry {
	first := t.ranking[0]
	for scannedCount := 0; ; {
		client := t.ranking[0]
		entry := client.selectIdleConnection(2 * client.connections.Len())
		if scannedCount += client.connections.Len(); !entry.isBusy() || scannedCount >= maxScannedConnections {
			return entry
		}
		t.arrivalCount++
		client.arrivalNumber = t.arrivalCount
		if heap.Fix(&t.ranking, 0); t.ranking[0] == first {
			return entry
		}
	}
}

// selectIdleConnection is the second-chance algorithm. With a maxScannedCount of twice the connections, it returns a busy one only if all are.
func (c *connectedClient) selectIdleConnection(maxScannedCount int) *connectionEntry {
	for range maxScannedCount {
		oldest := c.connections.Front()
		if entry := oldest.Value.(*connectionEntry); !entry.isBusy() && !entry.hasInput.Swap(false) {
			break
		}
		c.connections.MoveToBack(oldest)
	}
	return c.connections.Front().Value.(*connectionEntry)
}

// removeConnection does nothing for an entry that is already removed or evicted.
func (t *connectionTable) removeConnection(entry *connectionEntry) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if entry.client != nil {
		t.removeEntry(entry)
	}
}

func (t *connectionTable) removeEntry(entry *connectionEntry) {
	client := entry.client
	entry.client = nil
	t.totalCount--
	if client.connections.Remove(entry.element); client.connections.Len() > 0 {
		heap.Fix(&t.ranking, client.heapIndex)
		return
	}
	heap.Remove(&t.ranking, client.heapIndex)
	delete(t.clients, client.prefix)
}

func (c *connectedClient) isRankedBefore(other *connectedClient) bool {
	if c.isProxy != other.isProxy {
		return other.isProxy
	}
	return cmp.Or(cmp.Compare(other.connections.Len(), c.connections.Len()), cmp.Compare(c.arrivalNumber, other.arrivalNumber)) < 0
}

func (c *connectedClient) setHeapIndex(index int) { c.heapIndex = index }
