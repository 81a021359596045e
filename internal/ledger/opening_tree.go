package ledger

import (
	"sync"

	"voltra.dev/voltra/internal/protocol"
)

// A path hashes the keysPerSubtree keys below firstStoredLevel again. The stored levels take up to 0.57 bytes an account.
const (
	firstStoredLevel = 2
	keysPerSubtree   = keysPerPage * hashesPerPage
)

// openingKeyTree holds the inner pages of the tree of the opening keys. The first proof that needs a part computes it.
type openingKeyTree struct {
	top    storedLevels
	chunks []storedLevels // allocated with top
}

// storedLevels holds the pages of consecutive levels, of which the last has one page.
type storedLevels struct {
	once   sync.Once
	levels [][]page
}

func (a *GenesisAccounts) getKeyPath(index int) (path treePath) {
	tree, chunkIndex := &a.keyTree, index/keysPerChunk
	tree.top.once.Do(func() {
		tree.top.buildLevels(a.chunkHashes, levelCount-chunkLevelCount)
		tree.chunks = make([]storedLevels, len(a.chunkHashes))
	})
	chunk, keys := &tree.chunks[chunkIndex], getKeyChunk(a.keys, chunkIndex)
	foldSubtree := func(subtree int) protocol.Hash {
		return foldSlots(keys[subtree*keysPerSubtree:min((subtree+1)*keysPerSubtree, len(keys))], index%keysPerSubtree, path[:firstStoredLevel])
	}
	chunk.once.Do(func() {
		hashes := make([]protocol.Hash, divideRoundingUp(len(keys), keysPerSubtree))
		for subtree := range hashes {
			hashes[subtree] = foldSubtree(subtree)
		}
		chunk.buildLevels(hashes, chunkLevelCount-firstStoredLevel)
	})
	subtree := index % keysPerChunk / keysPerSubtree
	foldSubtree(subtree)
	chunk.copyPath(subtree, path[firstStoredLevel:])
	tree.top.copyPath(chunkIndex, path[chunkLevelCount:])
	return path
}

// buildLevels computes count levels, of which the first holds slots.
func (s *storedLevels) buildLevels(slots []protocol.Hash, count int) {
	for range count {
		pages := make([]page, divideRoundingUp(len(slots), hashesPerPage))
		copy(castSlice[byte](pages), castSlice[byte](slots))
		s.levels, slots = append(s.levels, pages), make([]protocol.Hash, len(pages))
		for index := range pages {
			slots[index] = pages[index].computeHash()
		}
	}
}

// copyPath writes the page that holds slot index of the first level, and its ancestors, to path.
func (s *storedLevels) copyPath(index int, path []page) {
	for level, pages := range s.levels {
		index /= hashesPerPage
		path[level] = pages[index]
	}
}
