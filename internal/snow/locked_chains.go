package snow

import (
	"crypto/sha256"
	"time"

	"voltra.dev/voltra/internal/protocol"
)

// ListLockedLengths returns, for each lane of a live epoch, the chain length up to the last batch with a locked entry.
func (v *Voter) ListLockedLengths(epoch uint64) []int {
	chains := v.findEpoch(epoch).lanes
	lengths := make([]int, len(chains))
	for laneIndex := range chains {
		lengths[laneIndex] = v.findLockedLength(chains[laneIndex].batches)
	}
	return lengths
}

func (v *Voter) findLockedLength(batches []*batchState) int {
	length := len(batches)
	for length > 0 && !v.hasLock(batches[length-1]) {
		length--
	}
	return length
}

// HashPrefixes identifies the prefixes with the given lengths of the chains of a live epoch. isHeld is false if a chain is shorter.
func (v *Voter) HashPrefixes(epoch uint64, lengths []int) (digest protocol.Hash, isHeld bool) {
	chains, hasher := v.findEpoch(epoch).lanes, sha256.New()
	for laneIndex, length := range lengths {
		if batches := chains[laneIndex].batches; length > len(batches) {
			return digest, false
		} else if length > 0 {
			hasher.Write(batches[length-1].Hash[:])
		}
	}
	return protocol.Hash(hasher.Sum(nil)), true
}

// RecordPoll notes that this validator holds every entry that was decided by polledTime.
func (v *Voter) RecordPoll(polledTime time.Duration) { v.polledTime = max(v.polledTime, polledTime) }

// GetProvenTime returns the latest time by which every decided entry is held here. A partial sample does not prove that.
func (v *Voter) GetProvenTime() time.Duration {
	if v.config.Parameters.IsSampleComplete() {
		return v.coveredTime
	}
	return v.polledTime
}

// MarkUndecided notes that no batch of a chain from firstHeight on had a decided or certified entry before limit.
func (v *Voter) MarkUndecided(epoch uint64, laneIndex, firstHeight int, limit time.Duration) {
	batches := v.findEpoch(epoch).lanes[laneIndex].batches
	for _, batch := range batches[min(firstHeight, len(batches)):] {
		batch.undecidedUntil = max(batch.undecidedUntil, limit)
	}
}
