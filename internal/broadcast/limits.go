package broadcast

import (
	"time"

	"voltra.dev/voltra/internal/peerbudget"
)

const (
	// invalidSenderTimeout is how long a sender is ignored after an invalid signature, which no
	// honest validator sends. It limits the signature verifications that faulty validators cause.
	invalidSenderTimeout = 10 * time.Second
	// deferredTimeout is the age at which RetryDeferred drops a shard.
	deferredTimeout = 5 * time.Second
	// minChargedBytes is the least that a held message counts, which limits the message count too.
	minChargedBytes = 1 << 10
)

var (
	collectedLimits = peerbudget.Limits{Reserved: 512 << 10, PerPeer: 3 * MaxPayloadBytes, Shared: 192 << 20}
	deferredLimits  = peerbudget.Limits{Reserved: 64 << 10, PerPeer: 4 << 20, Shared: 32 << 20}
	// Config.Authorize admits few origins at a time, so these have no shared part.
	rootLimits    = peerbudget.Limits{Reserved: 1 << 14}
	relayedLimits = peerbudget.Limits{Reserved: 128 << 20, Period: 4 * time.Second}
)

func countChargedBytes(message []byte) int { return max(len(message), minChargedBytes) }

// bitSet is a set of shard indexes. The zero value is empty.
type bitSet []uint64

func (s bitSet) hasIndex(index int) bool { return index/64 < len(s) && s[index/64]>>(index%64)&1 == 1 }

func (s *bitSet) addIndex(index int) {
	for len(*s) <= index/64 {
		*s = append(*s, 0)
	}
	(*s)[index/64] |= 1 << (index % 64)
}
