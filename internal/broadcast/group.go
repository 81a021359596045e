package broadcast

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
)

// relayGroup is 0 for a payload with relays of its own. Otherwise it is a number that selects the relays, times
// maxGroupSize, plus the count of the other payloads that use them.
type relayGroup uint16

func (g relayGroup) countPayloads() int { return int(g%maxGroupSize) + 1 }

// countGroups returns the groups of one tick. The lanes of a group are equal modulo that count.
func countGroups(laneCount, maxMessageBytes int) int {
	return divideUp(laneCount, min(max(maxMessageBytes/minGroupedMessageBytes, 1), maxGroupSize))
}

// chooseGroup returns the group of a lane's batch in a tick, and the message size at which its shards share a datagram.
func chooseGroup(tickNumber uint64, laneIndex, laneCount, maxMessageBytes int) (group relayGroup, messageBytes int) {
	groupCount := countGroups(laneCount, maxMessageBytes)
	groupIndex := laneIndex % groupCount
	groupSize := divideUp(laneCount-groupIndex, groupCount)
	if groupSize < 2 {
		return 0, maxMessageBytes
	}
	number := (tickNumber*uint64(groupCount) + uint64(groupIndex)) % ((maxRelayGroup + 1) / maxGroupSize)
	return relayGroup(int(number)*maxGroupSize + groupSize - 1), (maxMessageBytes - (groupSize-1)*groupFramingBytes) / groupSize
}
