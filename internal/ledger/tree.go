package ledger

import (
	"slices"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/sha256batch"
)

const (
	// levelCount is the fixed height of every tree. It has capacity for 2^32 accounts or keys. Because a
	// verifier knows the level of each page, the hashes need no prefix that separates leaves from inner pages.
	levelCount = 11
	// A chunk is a subtree with chunkLevelCount levels: the unit of an image.
	chunkLevelCount = 5
	pagesPerChunk   = hashesPerPage * hashesPerPage * hashesPerPage * hashesPerPage
	keysPerChunk    = pagesPerChunk * keysPerPage
	// AccountsPerChunk is the number of accounts in each chunk but the last.
	AccountsPerChunk = pagesPerChunk * accountsPerPage
)

// pageTree is a Merkle tree of pages. Level 0 holds the data, and slot i of level k+1 holds the
// SHA-256 of page i of level k. The root is the hash of the only top page, or zero without data.
type pageTree struct {
	levels [levelCount]pageArray
	root   protocol.Hash
	// undo, unless it is nil, receives the hashes that updateHashes replaces.
	undo *treeUndo
}

// treePath holds the page of each level from a leaf to the top.
type treePath [levelCount]page

func (t *pageTree) getLeaf(index int) *page { return t.levels[0].getPage(index) }

// getSlot returns the key (level 0) or the hash with the given index.
func (t *pageTree) getSlot(level, index int) *[32]byte {
	return t.levels[level].getPage(index / hashesPerPage).getSlot(index)
}

// grow extends the tree to leafCount pages. The caller then passes every new leaf to updateHashes or hashChunk.
func (t *pageTree) grow(leafCount int) {
	for level, length := 0, leafCount; level < levelCount; level, length = level+1, divideRoundingUp(length, hashesPerPage) {
		t.levels[level].grow(length)
	}
}

func (t *pageTree) copyFrom(source *pageTree) {
	for level := range t.levels {
		t.levels[level].copyFrom(&source.levels[level])
	}
	t.root = source.root
}

// updateHashes recomputes the ancestors of the given leaves, which must be strictly ascending.
// If patch is not nil, it modifies a copy of each leaf, in order, and that copy is hashed. It overwrites leaves.
func (t *pageTree) updateHashes(leaves []uint32, patch func(leaf uint32, content *page)) {
	t.updateLevels(0, leaves, patch)
}

func (t *pageTree) updateLevels(firstLevel int, indexes []uint32, patch func(index uint32, content *page)) {
	if len(indexes) == 0 {
		return
	}
	hasher := sha256batch.New(pageSize)
	for level := firstLevel; level < levelCount-1; level++ {
		t.hashPages(hasher, level, indexes, patch)
		for position := range indexes {
			indexes[position] /= hashesPerPage
		}
		indexes, patch = slices.Compact(indexes), nil
	}
	t.root = t.levels[levelCount-1].getPage(0).computeHash()
}

// hashPages writes the hashes of the given pages of one level to their slots in the next level.
func (t *pageTree) hashPages(hasher *sha256batch.Hasher, level int, indexes []uint32, patch func(index uint32, content *page)) {
	if t.undo != nil {
		t.undo.levels[level+1] = slices.Grow(t.undo.levels[level+1], len(indexes))
	}
	for len(indexes) > 0 {
		group := indexes[:min(len(indexes), sha256batch.LaneCount)]
		indexes = indexes[len(group):]
		for lane, index := range group {
			*(*page)(hasher.GetMessage(lane)) = *t.levels[level].getPage(int(index))
		}
		for lane := 0; patch != nil && lane < len(group); lane++ {
			patch(group[lane], (*page)(hasher.GetMessage(lane)))
		}
		for _, index := range indexes[:min(len(indexes), sha256batch.LaneCount)] {
			sha256batch.PrefetchMessage(t.levels[level].getPage(int(index))[:])
		}
		if t.undo != nil {
			for _, index := range group {
				t.undo.levels[level+1] = append(t.undo.levels[level+1], replacedSlot{index, *t.getSlot(level+1, int(index))})
			}
		}
		for lane, hash := range hasher.ComputeDigests(len(group)) {
			*t.getSlot(level+1, int(group[lane])) = hash
		}
	}
}

func (t *pageTree) countChunks() int { return t.levels[chunkLevelCount-1].length }

// hashChunk recomputes the inner pages of one chunk and returns the chunk's hash.
// Calls for different chunks can run concurrently.
func (t *pageTree) hashChunk(chunk int) protocol.Hash {
	hasher, indexes := sha256batch.New(pageSize), make([]uint32, 0, min(pagesPerChunk, t.levels[0].length))
	for level, width := 0, pagesPerChunk; level < chunkLevelCount-1; level, width = level+1, width/hashesPerPage {
		indexes = indexes[:0]
		for index := chunk * width; index < min((chunk+1)*width, t.levels[level].length); index++ {
			indexes = append(indexes, uint32(index))
		}
		t.hashPages(hasher, level, indexes, nil)
	}
	return t.levels[chunkLevelCount-1].getPage(chunk).computeHash()
}

func (t *pageTree) hashAllChunks(runTasks TaskRunner) {
	hashes := make([]protocol.Hash, t.countChunks())
	runTasks(len(hashes), func(chunk int) { hashes[chunk] = t.hashChunk(chunk) })
	t.setChunkHashes(hashes)
}

// setChunkHashes fills the levels above the chunks.
func (t *pageTree) setChunkHashes(hashes []protocol.Hash) {
	indexes := make([]uint32, len(hashes))
	for chunk, hash := range hashes {
		*t.getSlot(chunkLevelCount, chunk) = hash
		indexes[chunk] = uint32(chunk / hashesPerPage)
	}
	t.updateLevels(chunkLevelCount, slices.Compact(indexes), nil)
}

func (t *pageTree) appendChunkHashes(buffer []byte) []byte {
	for chunk := range t.countChunks() {
		buffer = append(buffer, t.getSlot(chunkLevelCount, chunk)[:]...)
	}
	return buffer
}

// computeRoot returns the root that the path implies for the given leaf, or false if its pages do not link.
func (p *treePath) computeRoot(leaf int) (protocol.Hash, bool) {
	hash := p[0].computeHash()
	for level, index := 1, leaf; level < levelCount; level, index = level+1, index/hashesPerPage {
		if *p[level].getSlot(index) != hash {
			return protocol.Hash{}, false
		}
		hash = p[level].computeHash()
	}
	return hash, true
}

// foldSlots hashes the slots of one level through len(path) levels, without a stored tree, and returns the
// one hash that remains (zero if there are no slots). It fills path with the pages above slots[index].
func foldSlots(slots [][32]byte, index int, path []page) protocol.Hash {
	if len(slots) == 0 {
		return protocol.Hash{}
	}
	parents := make([][32]byte, divideRoundingUp(len(slots), hashesPerPage))
	for level := range path {
		parents, index = parents[:divideRoundingUp(len(slots), hashesPerPage)], index/hashesPerPage
		for parent := range parents {
			var content page
			copy(content[:], castSlice[byte](slots[parent*hashesPerPage:]))
			if parents[parent] = content.computeHash(); parent == index {
				path[level] = content
			}
		}
		slots = parents
	}
	return slots[0]
}

// foldChunkHashes returns the root of the tree whose chunks have the given hashes.
func foldChunkHashes(hashes []protocol.Hash) protocol.Hash {
	var path treePath
	return foldSlots(hashes, 0, path[chunkLevelCount:])
}

// computePath returns the path of the 32-byte slot with the given index in level 0, from the
// slots of its chunk and the hashes of all chunks.
func computePath(chunkSlots [][32]byte, chunkHashes []protocol.Hash, index int) (path treePath) {
	const slotsPerChunk = pagesPerChunk * hashesPerPage
	foldSlots(chunkSlots, index%slotsPerChunk, path[:chunkLevelCount])
	foldSlots(chunkHashes, index/slotsPerChunk, path[chunkLevelCount:])
	return path
}
