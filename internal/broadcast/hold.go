package broadcast

import (
	"slices"
	"time"

	"voltra.dev/voltra/internal/protocol"
)

// A relay holds a shard until it has the same index of the other lanes in its relay group.
const (
	// holdTimeout is how long a relay waits for them. It is the spread of continental delays.
	holdTimeout = 30 * time.Millisecond
	// firstShardDelay is the usual time from sealing until a relay has the first shard of a group.
	firstShardDelay = 10 * time.Millisecond
	// maxSealLead is the longest tick. A longer time until the sealing means that the clock has stepped back.
	maxSealLead = 100 * time.Millisecond
	// absenceTimeout is the time without a batch in a group after which no relay waits for a lane.
	absenceTimeout = 250 * time.Millisecond
	// maxHeldGroups limits the groups that wait. Beyond it the oldest is forwarded.
	maxHeldGroups = 64
)

// groupShard names the shards with one index of a group's payloads, which have the same receivers.
type groupShard struct {
	group relayGroup
	index int
}

type heldGroup struct {
	groupShard
	heldAt  time.Time
	timeout time.Duration
	// awaitedLanes is a bit set.
	awaitedLanes uint64
	messages     []protocol.Message
}

// holdState is the relay's state for groups.
type holdState struct {
	held []heldGroup // oldest first
	// incomplete holds the latest groups that were forwarded without some of their shards. Those do not wait again.
	incomplete [16]groupShard
	// groupedAt is, by lane, when a batch in a group last arrived.
	groupedAt []time.Time
	// Honest batchers seal the batches of tick tickNumber at sealAt.
	tickNumber uint64
	sealAt     time.Time
}

// ExpectGroups tells a relay when honest batchers seal the batches of a tick. Otherwise a batcher that seals
// earlier would start the timeout of its group, and the shards of the others would miss the datagram.
func (b *Broadcaster) ExpectGroups(tickNumber uint64, sealAt time.Time) {
	b.tickNumber, b.sealAt = tickNumber, sealAt
}

// recordGroupedBatch takes the first shard of a payload, whose signature is verified.
func (b *Broadcaster) recordGroupedBatch(now time.Time, s *shard) {
	if laneIndex := s.channel.getLane(); s.group != 0 && laneIndex < len(b.groupedAt) {
		b.groupedAt[laneIndex] = now
	}
}

// newHeldGroup returns the empty group of s. If the origin divides the lanes in another way than this validator
// does, the group waits for its count of shards.
func (b *Broadcaster) newHeldGroup(now time.Time, s *shard) heldGroup {
	held := heldGroup{groupShard: groupShard{s.group, s.index}, heldAt: now, timeout: holdTimeout, awaitedLanes: ^uint64(0)}
	laneIndex, laneCount := s.channel.getLane(), len(b.groupedAt)
	if laneIndex >= laneCount {
		return held
	}
	current, _ := chooseGroup(b.tickNumber, laneIndex, laneCount, b.config.MaxMessageBytes)
	if current.countPayloads() != s.group.countPayloads() {
		return held
	}
	if lead := b.sealAt.Sub(now); current == s.group && lead > 0 && lead <= maxSealLead {
		held.timeout += lead + firstShardDelay
	}
	held.awaitedLanes = 0
	groupCount := countGroups(laneCount, b.config.MaxMessageBytes)
	for other := laneIndex % groupCount; other < laneCount; other += groupCount {
		if now.Sub(b.groupedAt[other]) < absenceTimeout {
			held.awaitedLanes |= 1 << other
		}
	}
	return held
}

// forwardShard sends s to receivers once the other shards of its group have arrived.
func (b *Broadcaster) forwardShard(now time.Time, s *shard, receivers []protocol.ValidatorIndex) {
	key, message := groupShard{s.group, s.index}, protocol.Message{To: receivers, Payload: s.message}
	if s.group == 0 || slices.Contains(b.incomplete[:], key) {
		b.config.Actions.Messages = append(b.config.Actions.Messages, message)
		return
	}
	position := slices.IndexFunc(b.held, func(held heldGroup) bool { return held.groupShard == key })
	if position < 0 {
		position, b.held = len(b.held), append(b.held, b.newHeldGroup(now, s))
	}
	held := &b.held[position]
	held.messages, held.awaitedLanes = append(held.messages, message), held.awaitedLanes&^(1<<s.channel.getLane())
	if held.awaitedLanes == 0 || len(held.messages) >= s.group.countPayloads() {
		b.forwardGroup(position)
	} else if len(b.held) > maxHeldGroups {
		b.forwardGroup(0)
	}
}

func (b *Broadcaster) forwardGroup(position int) {
	held := &b.held[position]
	if len(held.messages) < held.group.countPayloads() {
		copy(b.incomplete[1:], b.incomplete[:])
		b.incomplete[0] = held.groupShard
	}
	b.config.Actions.Messages = append(b.config.Actions.Messages, held.messages...)
	b.held = slices.Delete(b.held, position, position+1)
}

// ForwardOverdue forwards the shards whose timeout has passed. The caller invokes it for every message and tick.
func (b *Broadcaster) ForwardOverdue(now time.Time) {
	for position := len(b.held) - 1; position >= 0; position-- {
		if held := &b.held[position]; now.Sub(held.heldAt).Abs() >= held.timeout { // The clock can step back.
			b.forwardGroup(position)
		}
	}
}

// HoldsShards reports whether a call of ForwardOverdue can still forward anything.
func (b *Broadcaster) HoldsShards() bool { return len(b.held) > 0 }
