package api

import (
	"cmp"
	"container/heap"
	"container/list"
	"io"
	"net/netip"
	"sync"
	"sync/atomic"
)

// connectionTable bounds the open connections. When it is full, a new connection displaces an idle one of the
// client that has the most, so no set of clients can lock another out. Trusted proxies have no share, and go last.
type connectionTable struct {
	maxTotal, maxPerClient int

	mutex        sync.Mutex
	totalCount   int
	arrivalCount uint64
	clients      map[netip.Prefix]*connectedClient
	ranking      clientHeap
}

type connectedClient struct {
	prefix        netip.Prefix
	isProxy       bool
	connections   list.List // of *connectionEntry; the front is the next to be considered for eviction
	heapIndex     int
	arrivalNumber uint64 // of its first connection
}

type connectionEntry struct {
	socket io.Closer
	// hasInput is set by each read, and cleared when the entry is passed over for eviction.
	hasInput atomic.Bool
	client   *connectedClient // nil once the entry is removed
	element  *list.Element
}

func newConnectionTable(maxTotal, clientSharePercent int) *connectionTable {
	return &connectionTable{maxTotal: maxTotal, maxPerClient: int(computeShare(float64(maxTotal), 0, clientSharePercent)), clients: map[netip.Prefix]*connectedClient{}}
}

// addConnection returns nil if the client has its whole share. The caller must close evicted, unless that is nil.
func (t *connectionTable) addConnection(socket io.Closer, prefix netip.Prefix, isProxy bool) (added *connectionEntry, evicted io.Closer) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if client := t.clients[prefix]; client != nil && !isProxy && client.connections.Len() >= t.maxPerClient {
		return nil, nil
	}
	if t.totalCount == t.maxTotal {
		idle := t.ranking[0].selectIdleConnection()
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
	added = &connectionEntry{socket: socket, client: client}
	added.element = client.connections.PushBack(added)
	t.totalCount++
	heap.Fix(&t.ranking, client.heapIndex)
	return added, evicted
}

// selectIdleConnection is the second-chance algorithm.
func (c *connectedClient) selectIdleConnection() *connectionEntry {
	for range c.connections.Len() {
		if oldest := c.connections.Front(); oldest.Value.(*connectionEntry).hasInput.Swap(false) {
			c.connections.MoveToBack(oldest)
		} else {
			break
		}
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

// clientHeap implements heap.Interface. Its root is the client that loses the next connection.
type clientHeap []*connectedClient

func (h clientHeap) Len() int { return len(h) }

func (h clientHeap) Less(first, second int) bool {
	if h[first].isProxy != h[second].isProxy {
		return h[second].isProxy
	}
	return cmp.Or(cmp.Compare(h[second].connections.Len(), h[first].connections.Len()), cmp.Compare(h[first].arrivalNumber, h[second].arrivalNumber)) < 0
}

func (h clientHeap) Swap(first, second int) {
	h[first], h[second] = h[second], h[first]
	h[first].heapIndex, h[second].heapIndex = first, second
}

func (h *clientHeap) Push(value any) {
	client := value.(*connectedClient)
	client.heapIndex = len(*h)
	*h = append(*h, client)
}

func (h *clientHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
