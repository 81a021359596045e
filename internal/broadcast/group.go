package broadcast

import (
	"slices"
	"time"

	"voltra.dev/voltra/internal/protocol"
)

// Many small shards need less parity than a few large ones, but more datagrams. So the batches that several lanes
// seal in one tick use the same relays, and a relay forwards one shard of each in a datagram. See journal/broadcast.md.
const (
	maxGroupSize = 4
	// minGroupedMessageBytes is the size below which the headers of more shards outweigh their lower parity.
	minGroupedMessageBytes = 1000
	// A batch that fills over maxGroupedDatagrams needs little parity by itself, and four times its shards would cost more CPU.
	maxGroupedDatagrams = 7
	// groupFramingBytes is what the transport adds for each further message in a datagram.
	groupFramingBytes = 3
	// maxRelayGroup keeps a relayGroup within two bytes.
	maxRelayGroup = 1<<14 - 1
	// holdTimeout is how long a relay waits for the other shards of a group. It is the spread of continental delays.
	holdTimeout = 30 * time.Millisecond
	// maxHeldGroups limits the groups that wait. Beyond it the oldest is forwarded.
	maxHeldGroups = 64
)

// relayGroup is 0 for a payload with relays of its own. Otherwise it is a number that selects the relays, times
// maxGroupSize, plus the count of the other payloads that use them.
type relayGroup uint16

func (g relayGroup) countPayloads() int { return int(g%maxGroupSize) + 1 }

// chooseGroup returns the group of a lane's batch in a tick, and the message size at which its shards share a datagram.
func chooseGroup(tickNumber uint64, laneIndex, laneCount, maxMessageBytes int) (group relayGroup, messageBytes int) {
	groupCount := divideUp(laneCount, min(max(maxMessageBytes/minGroupedMessageBytes, 1), maxGroupSize))
	groupIndex := laneIndex % groupCount
	groupSize := divideUp(laneCount-groupIndex, groupCount)
	if groupSize < 2 {
		return 0, maxMessageBytes
	}
	number := (tickNumber*uint64(groupCount) + uint64(groupIndex)) % ((maxRelayGroup + 1) / maxGroupSize)
	return relayGroup(int(number)*maxGroupSize + groupSize - 1), (maxMessageBytes - (groupSize-1)*groupFramingBytes) / groupSize
}

// heldGroup holds the shards with one index of a group's payloads, which have the same receivers.
type heldGroup struct {
	group      relayGroup
	shardIndex int
	heldAt     time.Time
	messages   []protocol.Message
}

// forwardShard sends s to receivers once the other shards of its group have arrived.
func (b *Broadcaster) forwardShard(now time.Time, s *shard, receivers []protocol.ValidatorIndex) {
	position := slices.IndexFunc(b.held, func(held heldGroup) bool { return held.group == s.group && held.shardIndex == s.index })
	if position < 0 {
		position, b.held = len(b.held), append(b.held, heldGroup{group: s.group, shardIndex: s.index, heldAt: now})
	}
	held := &b.held[position]
	held.messages = append(held.messages, protocol.Message{To: receivers, Payload: s.message})
	if len(held.messages) >= s.group.countPayloads() {
		b.forwardGroup(position)
	} else if len(b.held) > maxHeldGroups {
		b.forwardGroup(0)
	}
}

func (b *Broadcaster) forwardGroup(position int) {
	b.config.Actions.Messages = append(b.config.Actions.Messages, b.held[position].messages...)
	b.held = slices.Delete(b.held, position, position+1)
}

// ForwardOverdue forwards the shards that have waited for holdTimeout. The caller invokes it for every message and tick.
func (b *Broadcaster) ForwardOverdue(now time.Time) {
	for len(b.held) > 0 && now.Sub(b.held[0].heldAt).Abs() >= holdTimeout { // The clock can step back.
		b.forwardGroup(0)
	}
}

// HoldsShards reports whether a call of ForwardOverdue can still forward anything.
func (b *Broadcaster) HoldsShards() bool { return len(b.held) > 0 }
