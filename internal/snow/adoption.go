package snow

import (
	"slices"

	"voltra.dev/voltra/internal/protocol"
)

// CountAdoptable returns how many of the next batches of a chain are valid without a verification of their payments (R21).
// chainHashes holds the chain hashes of those batches, each of which must link to the previous one.
//
// AdoptThreshold members include an honest one, and its chain holds only valid batches.
func (v *Voter) CountAdoptable(epoch uint64, laneIndex int, chainHashes []protocol.Hash) int {
	v.countInbox()
	chain := &v.findEpoch(epoch).lanes[laneIndex]
	if chain.countMembersAhead() < v.config.Parameters.AdoptThreshold {
		return 0
	}
	isHolder, holderCount := make([]bool, len(chain.deferred)), 0
	for index, chainHash := range slices.Backward(chainHashes) {
		hasher := newChainHasher(chainHash)
		namesBatch := func(tip *claimedTip) bool {
			return tip.length == len(chain.batches)+index+1 && tip.hash == hasher.hashSalt(tip.salt)
		}
		for position := range chain.deferred {
			if deferred := &chain.deferred[position]; !isHolder[position] && (namesBatch(&deferred.tip) || namesBatch(&deferred.oldestTip)) {
				isHolder[position], holderCount = true, holderCount+1
			}
		}
		if holderCount >= v.config.Parameters.AdoptThreshold {
			return index + 1
		}
	}
	return 0
}
