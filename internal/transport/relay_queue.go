package transport

import (
	"container/heap"
	"container/list"
	"slices"
	"sync"
	"time"

	"voltra.dev/voltra/internal/protocol"
)

const (
	maxRelayQueueBytes = 2 << 20
	// maxRelayQueueDelay is below tunnelRetransmissionTimeout, so a segment does not wait beside its copy.
	maxRelayQueueDelay = 500 * time.Millisecond
)

// relayOverflowLimit applies to the sum of all peers, in costBytes. It exceeds the rate at which one honest relay forwards.
var relayOverflowLimit = rateLimit{perSecond: 16 << 20, burst: maxRelayQueueBytes}

// relayedPacket is the content of an envelope that waits at a relay.
type relayedPacket struct {
	hops        hopList
	data        []byte
	arrivalTime time.Duration
}

// getCostBytes rises with the relay count, as do the nodes that the packet can need.
func (p relayedPacket) getCostBytes() int {
	return max(envelopeOverheadBytes+len(p.data), minMessageCostBytes*len(p.hops.listRelays()))
}

// relayQueue is a hierarchical fair queue. Its levels are the hops before this validator, the last one first, and then the target.
// An honest relay authenticates the hop before it. So a faulty validator can name any earlier hops, but only within its own subtree.
// It also chooses the number of branches, so no operation scans the children of a node. The queue is safe for concurrent use.
type relayQueue struct {
	mutex sync.Mutex
	root  relayQueueNode
	// nodes is one map for all levels, because a map for each node would keep its largest size.
	nodes          map[relayNodeKey]*relayQueueNode
	overflowBucket tokenBucket
}

type relayNodeKey struct {
	parent *relayQueueNode
	hop    protocol.ValidatorIndex
}

// relayQueueNode has either children or packets. Only the root can be empty.
type relayQueueNode struct {
	key       relayNodeKey
	costBytes int
	// roundRobin and byCost both hold the children.
	roundRobin list.List
	byCost     relayNodeHeap
	// element and heapIndex locate the node in the roundRobin and byCost of its parent.
	element   *list.Element
	heapIndex int
	packets   list.List
}

// relayNodeHeap is a heap.Interface with the highest costBytes first.
type relayNodeHeap []*relayQueueNode

func (h *relayNodeHeap) Len() int { return len(*h) }

func (h *relayNodeHeap) Less(first, second int) bool {
	return (*h)[first].costBytes > (*h)[second].costBytes
}

func (h *relayNodeHeap) Swap(first, second int) {
	nodes := *h
	nodes[first], nodes[second] = nodes[second], nodes[first]
	nodes[first].heapIndex, nodes[second].heapIndex = first, second
}

func (h *relayNodeHeap) Push(node any) { *h = append(*h, node.(*relayQueueNode)) }

func (h *relayNodeHeap) Pop() any {
	lastIndex := len(*h) - 1
	node := (*h)[lastIndex]
	if *h = slices.Delete(*h, lastIndex, lastIndex+1); len(*h) > 0 && len(*h) < cap(*h)/4 {
		*h = slices.Clone(*h)
	}
	return node
}

// pushPacket copies packet.data. It drops packets of the largest subtree while the queue exceeds maxRelayQueueBytes.
func (q *relayQueue) pushPacket(self protocol.ValidatorIndex, packet relayedPacket) (droppedCount uint64) {
	earlierHops := packet.hops[:slices.Index(packet.hops, self)]
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.admitPacket(self, earlierHops, packet) {
		return 1
	}
	keys := slices.Clone(earlierHops)
	slices.Reverse(keys)
	packet.data = slices.Clone(packet.data)
	if q.nodes == nil {
		q.nodes = map[relayNodeKey]*relayQueueNode{}
	}
	// self is no earlier hop, so it separates the targets from those.
	q.insertPacket(&q.root, append(keys, self, packet.hops.getTarget()), packet)
	for ; q.root.costBytes > maxRelayQueueBytes; droppedCount++ {
		q.removePacket(&q.root, true)
	}
	return droppedCount
}

// admitPacket bounds the rate of insertions, which run on the receiver goroutine. A packet needs no tokens if it fits, or if the branch of
// the previous hop is small. Nor does that hop's own packet if those have a small part of its branch; it could forge any number of other parts.
// Drops take from the largest branch, so the rate of popPacket and the tokens bound these cases.
func (q *relayQueue) admitPacket(self protocol.ValidatorIndex, earlierHops hopList, packet relayedPacket) bool {
	previousHop := earlierHops[len(earlierHops)-1]
	return q.root.costBytes+packet.getCostBytes() <= maxRelayQueueBytes || q.isSmallChild(&q.root, previousHop) ||
		len(earlierHops) == 1 && q.isSmallChild(q.nodes[relayNodeKey{&q.root, previousHop}], self) ||
		q.overflowBucket.takeTokens(packet.arrivalTime, relayOverflowLimit, packet.getCostBytes())
}

// isSmallChild reports whether the child for hop is below half the mean size of the children of parent.
func (q *relayQueue) isSmallChild(parent *relayQueueNode, hop protocol.ValidatorIndex) bool {
	child := q.nodes[relayNodeKey{parent, hop}]
	return child == nil || 2*child.costBytes*len(parent.byCost) < parent.costBytes
}

func (q *relayQueue) isEmpty() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.root.costBytes == 0
}

// popPacket requires a queue that is not empty. pushPacket never empties it.
func (q *relayQueue) popPacket() relayedPacket {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.removePacket(&q.root, false)
}

func (q *relayQueue) insertPacket(n *relayQueueNode, keys hopList, packet relayedPacket) {
	if n.costBytes += packet.getCostBytes(); len(keys) == 0 {
		n.packets.PushBack(packet)
		return
	}
	key := relayNodeKey{n, keys[0]}
	child := q.nodes[key]
	if child == nil {
		child = &relayQueueNode{key: key, heapIndex: len(n.byCost)}
		q.nodes[key], child.element = child, n.roundRobin.PushBack(child)
		heap.Push(&n.byCost, child)
	}
	q.insertPacket(child, keys[1:], packet)
	heap.Fix(&n.byCost, child.heapIndex)
}

// removePacket follows the largest child at each level if isOverflow is set, and otherwise the round-robin order.
func (q *relayQueue) removePacket(n *relayQueueNode, isOverflow bool) (packet relayedPacket) {
	if len(n.byCost) == 0 {
		packet = n.packets.Remove(n.packets.Front()).(relayedPacket)
	} else {
		child := n.byCost[0]
		if !isOverflow {
			child = n.roundRobin.Front().Value.(*relayQueueNode)
			n.roundRobin.MoveToBack(child.element)
		}
		if packet = q.removePacket(child, isOverflow); child.costBytes > 0 {
			heap.Fix(&n.byCost, child.heapIndex)
		} else {
			delete(q.nodes, child.key)
			n.roundRobin.Remove(child.element)
			heap.Remove(&n.byCost, child.heapIndex)
		}
	}
	n.costBytes -= packet.getCostBytes()
	return packet
}

// sendRelayed forwards up to one batch at the rate of egress.ClassRelay. delay is the time until the next call, if hasMore is set.
func (s *sender) sendRelayed(now time.Duration) (delay time.Duration, hasMore bool) {
	flow, clockTime := s.relayFlow.Load(), s.startTime.Add(now)
	for range maxBatchDatagrams {
		if s.relayQueue.isEmpty() {
			return 0, false
		}
		if delay = flow.GetDelay(clockTime); delay > 0 {
			break
		}
		switch packet := s.relayQueue.popPacket(); {
		case now-packet.arrivalTime > maxRelayQueueDelay:
			s.counters.rateLimitDropCount.Add(1)
		case packet.data[0] == packetRouteSearch:
			flow.ChargeBytes(clockTime, packet.getCostBytes())
			s.router.offerArrival(searchArrival{hops: packet.hops, packet: packet.data})
		default:
			flow.ChargeBytes(clockTime, packet.getCostBytes())
			s.emitEnvelope(now, packet.hops, packet.data)
		}
	}
	return delay, true
}
