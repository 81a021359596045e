package broadcast

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"voltra.dev/voltra/internal/protocol"
)

const (
	// maxDirectValidatorCount is the largest network in which the origin sends every shard to everyone.
	maxDirectValidatorCount = 32
	// maxShareSize limits the expected number of validators that one relay serves, and so its burst.
	maxShareSize = 250
	// A network too small for maxShareSize still gets up to defaultShareCount shares of at least
	// minShareSize validators, so that a few faulty relays do not fail all receivers together.
	defaultShareCount = 8
	minShareSize      = 16
	// maxShardsPerRelay is the expected number of shards per relay above which more shares only add
	// to the origin's traffic. A payload with that many shards has fewer shares, but at least two.
	maxShardsPerRelay = 4
)

// usesRelays reports whether a payload of that kind takes two hops.
func (b *Broadcaster) usesRelays(topicKind uint8) bool {
	return b.config.ValidatorCount > maxDirectValidatorCount && (topicKind != TopicBatch || !b.config.HasSampleRoute)
}

// routes assigns the relays of one payload. Each shard has its own pseudorandom partition of the
// validators into shares, and each share has an independently drawn relay, so the number of
// shards that a validator loses to faulty relays is binomial.
type routes struct {
	seed           uint64
	origin         protocol.ValidatorIndex
	validatorCount int
	// shareCount is 0 if the origin sends directly.
	shareCount int
}

func (b *Broadcaster) getRoutes(header shardHeader) routes {
	c, validatorCount := header.channel, b.config.ValidatorCount
	r := routes{origin: c.origin, validatorCount: validatorCount}
	if b.usesRelays(uint8(c.kind)) {
		r.seed = mixBits(mixBits(binary.LittleEndian.Uint64(b.config.NetworkID[:]), c.epoch), uint64(c.index)<<32|uint64(c.origin)<<16|uint64(c.kind))
		r.shareCount = min(
			max(divideUp(validatorCount, maxShareSize), min(defaultShareCount, validatorCount/minShareSize)),
			max(2, divideUp(maxShardsPerRelay*validatorCount, header.layout.countShards())))
	}
	return r
}

// mixBits returns output number value of the SplitMix64 generator with the given seed.
func mixBits(seed, value uint64) uint64 {
	mixed := seed + (value+1)*0x9e3779b97f4a7c15
	mixed = (mixed ^ mixed>>30) * 0xbf58476d1ce4e5b9
	mixed = (mixed ^ mixed>>27) * 0x94d049bb133111eb
	return mixed ^ mixed>>31
}

// drawBelow returns a pseudorandom value in [0, limit) that depends on the seed, shardIndex and item.
func (r routes) drawBelow(limit, shardIndex, item int) int {
	value, _ := bits.Mul64(mixBits(r.seed, uint64(shardIndex)<<32|uint64(item)), uint64(limit))
	return int(value)
}

func (r routes) getShare(shardIndex int, validator protocol.ValidatorIndex) int {
	return r.drawBelow(r.shareCount, shardIndex, int(validator))
}

// getRelay returns the relay of one share of a shard. It can be the origin.
func (r routes) getRelay(shardIndex, share int) protocol.ValidatorIndex {
	return protocol.ValidatorIndex(r.drawBelow(r.validatorCount, shardIndex, 1<<16+share))
}

// isAllowedSender reports whether sender is the origin, or the relay of the shard for receiver.
func (r routes) isAllowedSender(shardIndex int, sender, receiver protocol.ValidatorIndex) bool {
	return sender == r.origin || (r.shareCount > 0 && sender == r.getRelay(shardIndex, r.getShare(shardIndex, receiver)))
}

// getRelayedShares returns the bit mask of the shares of a shard that validator serves.
func (r routes) getRelayedShares(shardIndex int, validator protocol.ValidatorIndex) (shareMask uint64) {
	for share := range r.shareCount {
		if r.getRelay(shardIndex, share) == validator {
			shareMask |= 1 << share
		}
	}
	return shareMask
}

// listFirstHop returns the validators to which the origin sends a shard.
func (r routes) listFirstHop(shardIndex int) []protocol.ValidatorIndex {
	if r.shareCount == 0 {
		receivers := make([]protocol.ValidatorIndex, 0, r.validatorCount-1)
		for validator := range protocol.ValidatorIndex(r.validatorCount) {
			if validator != r.origin {
				receivers = append(receivers, validator)
			}
		}
		return receivers
	}
	receivers := make([]protocol.ValidatorIndex, 0, r.shareCount)
	if shareMask := r.getRelayedShares(shardIndex, r.origin); shareMask != 0 {
		receivers = r.listSecondHop(shardIndex, shareMask, r.origin)
	}
	for share := range r.shareCount {
		if relay := r.getRelay(shardIndex, share); relay != r.origin && !slices.Contains(receivers, relay) {
			receivers = append(receivers, relay)
		}
	}
	return receivers
}

// listSecondHop returns the members of the shares in shareMask, without the origin and relay.
func (r routes) listSecondHop(shardIndex int, shareMask uint64, relay protocol.ValidatorIndex) []protocol.ValidatorIndex {
	receivers := make([]protocol.ValidatorIndex, 0, r.validatorCount/r.shareCount*9/8+8)
	for validator := range protocol.ValidatorIndex(r.validatorCount) {
		if shareMask>>r.getShare(shardIndex, validator)&1 == 1 && validator != r.origin && validator != relay {
			receivers = append(receivers, validator)
		}
	}
	return receivers
}
