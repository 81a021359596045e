package linksurvey

import "slices"

// peerBitmap has bit index%8 of byte index/8 set for each validator in the set.
type peerBitmap []byte

func countBitmapBytes(validatorCount int) int { return (validatorCount + 7) / 8 }

func (b peerBitmap) hasPeer(index int) bool { return b[index/8]&(1<<(index%8)) != 0 }
func (b peerBitmap) addPeer(index int)      { b[index/8] |= 1 << (index % 8) }

// Result divides the validators other than the surveying one. Each list is ascending.
type Result struct {
	// ConnectedCount validators vote, and each has confirmed its link to every other one of them.
	ConnectedCount int
	// Silent validators have not replied.
	Silent []int
	// NotVoting validators have replied that they do not vote.
	NotVoting []int
	// Disconnected validators vote, and include at least one end of every cut link between voting ones.
	Disconnected []int
}

// evaluateReplies takes nil for a validator without a reply, and an empty bitmap for one that does not vote.
//
// The largest fully connected set is NP-hard to find, so this removes the validator with the most cut links until none is left.
// The remainder is always fully connected, so ConnectedCount can be too low but never too high.
func evaluateReplies(replies []peerBitmap, self int) Result {
	var result Result
	var voting []int
	for index, reply := range replies {
		switch {
		case index == self:
		case reply == nil:
			result.Silent = append(result.Silent, index)
		case len(reply) == 0:
			result.NotVoting = append(result.NotVoting, index)
		default:
			voting = append(voting, index)
		}
	}
	// Both ends must confirm a link, so that a faulty end cannot hide a cut.
	isCut := func(first, second int) bool {
		return !replies[first].hasPeer(second) || !replies[second].hasPeer(first)
	}
	cutCounts := make([]int, len(replies))
	for position, first := range voting {
		for _, second := range voting[:position] {
			if isCut(first, second) {
				cutCounts[first]++
				cutCounts[second]++
			}
		}
	}
	for maxCount := slices.Max(cutCounts); maxCount > 0; maxCount = slices.Max(cutCounts) {
		removed := slices.Index(cutCounts, maxCount)
		cutCounts[removed] = 0
		result.Disconnected = append(result.Disconnected, removed)
		for _, other := range voting {
			if cutCounts[other] > 0 && isCut(removed, other) {
				cutCounts[other]--
			}
		}
	}
	slices.Sort(result.Disconnected)
	result.ConnectedCount = len(voting) - len(result.Disconnected)
	return result
}
