package transport

import (
	"cmp"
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

// relayedPacket is the content of an envelope that waits at a relay.
type relayedPacket struct {
	hops        hopList
	data        []byte
	arrivalTime time.Duration
}

func (p relayedPacket) getCostBytes() int {
	return max(envelopeOverheadBytes+len(p.data), minMessageCostBytes)
}

// relayQueue is a hierarchical fair queue. Its levels are the hops before this validator, the last one first, and then the target.
// An honest relay authenticates the hop before it. So a faulty validator can name any earlier hops, but only within its own subtree.
// It is safe for concurrent use.
type relayQueue struct {
	mutex sync.Mutex
	root  relayQueueNode
}

// relayQueueNode has either children or packets. Only the root can be empty.
type relayQueueNode struct {
	key       protocol.ValidatorIndex
	costBytes int
	// children is in round-robin order.
	children []*relayQueueNode
	packets  queue[relayedPacket]
}

// pushPacket drops packets of the largest subtree while the queue exceeds maxRelayQueueBytes.
func (q *relayQueue) pushPacket(self protocol.ValidatorIndex, packet relayedPacket) (droppedCount uint64) {
	keys := slices.Clone(packet.hops[:slices.Index(packet.hops, self)])
	slices.Reverse(keys)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	// self is no earlier hop, so it separates the targets from those.
	q.root.insertPacket(append(keys, self, packet.hops.getTarget()), packet)
	for ; q.root.costBytes > maxRelayQueueBytes; droppedCount++ {
		q.root.removePacket(true)
	}
	return droppedCount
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
	return q.root.removePacket(false)
}

func (n *relayQueueNode) insertPacket(keys hopList, packet relayedPacket) {
	if n.costBytes += packet.getCostBytes(); len(keys) == 0 {
		n.packets.pushItem(packet)
		return
	}
	index := slices.IndexFunc(n.children, func(child *relayQueueNode) bool { return child.key == keys[0] })
	if index < 0 {
		index, n.children = len(n.children), append(n.children, &relayQueueNode{key: keys[0]})
	}
	n.children[index].insertPacket(keys[1:], packet)
}

// removePacket follows the largest child at each level if isOverflow is set, and otherwise the round-robin order.
func (n *relayQueueNode) removePacket(isOverflow bool) (packet relayedPacket) {
	if len(n.children) == 0 {
		packet = n.packets.popItem()
	} else {
		child := n.children[0]
		if isOverflow {
			child = slices.MaxFunc(n.children, func(first, second *relayQueueNode) int { return cmp.Compare(first.costBytes, second.costBytes) })
		}
		packet = child.removePacket(isOverflow)
		if index := slices.Index(n.children, child); child.costBytes == 0 {
			n.children = slices.Delete(n.children, index, index+1)
		} else if !isOverflow {
			n.children = append(n.children[1:], child)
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
