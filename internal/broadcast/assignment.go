package broadcast

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"sort"

	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/payment"
)

// Each validator can relay two lanes, and serves each subscriber with one of them. The choice is a function of the
// subscriber's sample, which the lease proves to every member, so it needs no message. It gives every lane an
// equal number of the members, with distinct shard indexes.
const (
	// rotationEpochs is the lifetime of a relayTable. No fixed set of faulty validators fills a lane for longer.
	rotationEpochs = 64
	rotationDomain = "voltra/relays/1"
	// maxSampleShardCount keeps a path at 7 nodes. Several relays of a lane share each index.
	maxSampleShardCount = 128
	// minLaneMemberCount is the least share of a sample per lane for which this route has less parity than the other.
	minLaneMemberCount = 10
	// minSampleShardBytes limits the data shards of a small batch, whose paths would outweigh it.
	minSampleShardBytes = 96
	// balancePassCount passes over a sample leave nearly every lane within one member of the mean.
	balancePassCount = 3
)

// UsesSamples reports whether batches travel inside statuses in a network of these sizes.
func UsesSamples(validatorCount, sampleSize, laneCount int) bool {
	return sampleSize < validatorCount && sampleSize >= minLaneMemberCount*laneCount
}

// chooseDataCount returns the most data shards that the members of a lane deliver within maxDecodeFailureRate.
// silentShare includes the faulty relays, because pulls cover the rare case of both.
func chooseDataCount(laneMemberCount int, silentShare float64) int {
	logLossRate := math.Log(getRelayedLossRate(min(max(silentShare, faultyRelayShare), maxFailedRelayShare)))
	return sort.Search(min(laneMemberCount, maxSampleShardCount/2), func(dataCount int) bool {
		return params.LogBinomialTail(laneMemberCount, logLossRate, laneMemberCount-dataCount) > math.Log(maxDecodeFailureRate)
	})
}

// relayRole is a shard index of a lane.
type relayRole struct{ lane, index uint8 }

// relayTable holds the roles of all validators in one rotation. It is immutable.
type relayTable struct {
	rotation uint64
	roles    [][2]relayRole // by validator
	// relays lists the validators by lane and shard index.
	relays [][][]protocol.ValidatorIndex
}

func newRelayTable(network payment.NetworkID, rotation uint64, validatorCount, laneCount, shardCount int) *relayTable {
	source := rand.NewChaCha8(protocol.ComputeDigest(rotationDomain, network, binary.BigEndian.AppendUint64(nil, rotation)))
	order := make([]protocol.ValidatorIndex, validatorCount)
	for position := range order {
		other := source.Uint64() % uint64(position+1)
		order[position] = order[other]
		order[other] = protocol.ValidatorIndex(position)
	}
	table := &relayTable{rotation: rotation, roles: make([][2]relayRole, validatorCount), relays: make([][][]protocol.ValidatorIndex, laneCount)}
	for laneIndex := range table.relays {
		table.relays[laneIndex] = make([][]protocol.ValidatorIndex, shardCount)
	}
	relayCounts := make([]int, laneCount)
	for position, validator := range order {
		// Every pair of lanes is equally frequent.
		lanes := slices.Compact([]int{position % laneCount, (position + 1 + position/laneCount%max(laneCount-1, 1)) % laneCount})
		for slot, laneIndex := range lanes {
			index := relayCounts[laneIndex] % shardCount
			relayCounts[laneIndex]++
			table.relays[laneIndex][index] = append(table.relays[laneIndex][index], validator)
			table.roles[validator][slot] = relayRole{uint8(laneIndex), uint8(index)}
		}
		if len(lanes) == 1 {
			table.roles[validator][1] = table.roles[validator][0]
		}
	}
	return table
}

// assignRoles returns the role of each member of a sample. A member takes a shard that no other has,
// and among such shards that of the lane with fewer.
func (t *relayTable) assignRoles(members []protocol.ValidatorIndex) []relayRole {
	assigned := make([]relayRole, len(members))
	holderCounts, shardCounts := make([][maxSampleShardCount]uint16, len(t.relays)), make([]int, len(t.relays))
	getCost := func(role relayRole) int {
		return int(holderCounts[role.lane][role.index])*len(members) + shardCounts[role.lane]
	}
	for pass := range balancePassCount {
		for position, member := range members {
			if previous := assigned[position]; pass > 0 {
				if holderCounts[previous.lane][previous.index]--; holderCounts[previous.lane][previous.index] == 0 {
					shardCounts[previous.lane]--
				}
			}
			// A tie goes the other way in the next pass, which lets a surplus travel between lanes.
			role, other := t.roles[member][pass%2], t.roles[member][1-pass%2]
			if getCost(other) < getCost(role) {
				role = other
			}
			if holderCounts[role.lane][role.index]++; holderCounts[role.lane][role.index] == 1 {
				shardCounts[role.lane]++
			}
			assigned[position] = role
		}
	}
	return assigned
}
