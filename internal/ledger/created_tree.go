package ledger

// The tree of the created keys only grows, so the hash of a complete subtree never changes. Only such hashes are stored.
// The few other pages are computed on demand, which also gives the tree of any earlier key count.

import (
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/sha256batch"
)

// countCompleteSlots returns how many slots of a level have a complete subtree in a tree of keyCount keys.
func countCompleteSlots(level, keyCount int) int { return keyCount >> (3 * level) }

func (c *createdKeys) getStoredSlot(level, index int) *protocol.Hash {
	return c.levels[level].getPage(index / hashesPerPage).getSlot(index)
}

// hashSubtrees fills firstStoredLevel for the complete subtrees of keys. Their first offset is a multiple of keysPerSubtree.
func (c *createdKeys) hashSubtrees(first int, keys [][32]byte) {
	if len(keys) < keysPerSubtree {
		return
	}
	hasher, parents := sha256batch.New(pageSize), make([]page, min(sha256batch.LaneCount, len(keys)/keysPerSubtree))
	for subtree := first / keysPerSubtree; len(keys) >= keysPerSubtree; subtree += len(parents) {
		parents = parents[:min(len(parents), len(keys)/keysPerSubtree)]
		leaves := castSlice[page](keys[:len(parents)*keysPerSubtree])
		for index := range leaves {
			*(*page)(hasher.QueueMessage(parents[index/hashesPerPage].getSlot(index))) = leaves[index]
		}
		hasher.FlushQueue()
		for index := range parents {
			*(*page)(hasher.QueueMessage(c.getStoredSlot(firstStoredLevel, subtree+index))) = parents[index]
		}
		hasher.FlushQueue()
		keys = keys[len(parents)*keysPerSubtree:]
	}
}

// hashLevels fills, in the levels from firstLevel to endLevel, the slots that the keys from first to end complete.
func (c *createdKeys) hashLevels(firstLevel, endLevel, first, end int) {
	for level := firstLevel; level < endLevel; level++ {
		for index := countCompleteSlots(level, first); index < countCompleteSlots(level, end); index++ {
			*c.getStoredSlot(level, index) = c.levels[level-1].getPage(index).computeHash()
		}
	}
}

// hashChunk makes keys, which it retains, the content of a chunk, and returns the chunk's hash.
func (c *createdKeys) hashChunk(chunk int, keys [][32]byte) protocol.Hash {
	first := chunk * keysPerChunk
	c.getChunk(chunk).Store(&keyChunk{keys: keys})
	c.hashSubtrees(first, keys)
	c.hashLevels(firstStoredLevel+1, chunkLevelCount, first, first+len(keys))
	top := c.computePage(chunkLevelCount-1, chunk, first+len(keys))
	return top.computeHash()
}

// computeSlot returns a key or a hash of the tree of the first keyCount keys, or zero beyond its end.
func (c *createdKeys) computeSlot(level, index, keyCount int) [32]byte {
	switch {
	case int64(index)<<(3*level) >= int64(keyCount):
		return [32]byte{}
	case level == 0:
		return c.getKey(uint32(index))
	case level >= firstStoredLevel && index < countCompleteSlots(level, keyCount):
		return *c.getStoredSlot(level, index)
	}
	child := c.computePage(level-1, index, keyCount)
	return child.computeHash()
}

func (c *createdKeys) computePage(level, index, keyCount int) (content page) {
	for slot := range hashesPerPage {
		*content.getSlot(slot) = c.computeSlot(level, index*hashesPerPage+slot, keyCount)
	}
	return content
}

func (c *createdKeys) computeRoot(keyCount int) protocol.Hash {
	return c.computeSlot(levelCount, 0, keyCount)
}

func (c *createdKeys) computePath(offset, keyCount int) (path treePath) {
	for level := range path {
		offset /= hashesPerPage
		path[level] = c.computePage(level, offset, keyCount)
	}
	return path
}

func (c *createdKeys) appendChunkHashes(buffer []byte) []byte {
	for chunk := range divideRoundingUp(c.count, keysPerChunk) {
		hash := c.computeSlot(chunkLevelCount, chunk, c.count)
		buffer = append(buffer, hash[:]...)
	}
	return buffer
}
