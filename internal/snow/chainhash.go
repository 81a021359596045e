package snow

import "slices"

// A chain hash is most of a section, and a receiver needs it only to count votes (R3). A batch gets its first
// vote a tick or more after it arrives, so a chain that grows in every tick needs a hash in every second one.
const (
	hashIntervalTicks = 2
	// hashCopyCount statuses carry the hash of a chain that has stopped growing, so that one can be lost.
	hashCopyCount = 2
	// After that, every hashRefreshCount-th refresh carries it.
	hashRefreshCount = 3
)

// sentHash describes the latest chain hash in this validator's statuses.
type sentHash struct {
	length, tick int
	copyCount    int // statuses with the hash of this length
	refreshCount int // refreshes since
}

// attachHash gives section its chain hash if one is due, and otherwise marks the hash as omitted.
func (v *Voter) attachHash(chain *laneState, section *LaneStatus, isRefresh bool) {
	sent, length := &chain.sentHash, len(chain.batches)
	if isRefresh {
		sent.refreshCount++
	}
	isNew := length > sent.length
	isDue := v.tick-sent.tick >= hashIntervalTicks && (isNew || sent.copyCount < hashCopyCount)
	if !isDue && sent.refreshCount < hashRefreshCount && !slices.ContainsFunc(chain.batches[sent.length:], (*batchState).hasVote) {
		section.OmitsHash = true
		return
	}
	if isNew {
		sent.copyCount = 0
	}
	*sent = sentHash{length: length, tick: v.tick, copyCount: sent.copyCount + 1}
	section.ChainHash = [ChainHashSize]byte(chain.batches[length-1].Hash[:])
}

func (b *batchState) hasVote() bool {
	return (b.confidence >= Voted && len(b.Payments) > 0) ||
		slices.ContainsFunc(b.entries, func(entry *entryState) bool { return entry.confidence >= Voted })
}
