package ledger

import (
	"cmp"
	"slices"
	"sync"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/payment"
)

// UndoCount covers the newest certified snapshot, which is one before the committed one, during the next Prepare.
const UndoCount = 2

// treeHistory lets a State prove accounts in its recent snapshots from the stored trees.
type treeHistory struct {
	// mutex guards undos, the inner levels of the account tree and the tree of the created keys. It is locked before State.mutex.
	mutex sync.RWMutex
	undos []*snapshotUndo // oldest first
}

// snapshotUndo holds what one Prepare and its Commit replace in the snapshot of header.
type snapshotUndo struct {
	header      *Header
	accounts    accountList
	accountTree treeUndo
}

// treeUndo holds the replaced hashes of each level, in ascending order of index.
type treeUndo struct {
	levels [levelCount][]replacedSlot
}

type replacedSlot struct {
	index uint32
	hash  protocol.Hash
}

// updateTrees appends the created keys and hashes the changed accounts of result, which follows the snapshot of previous.
func (s *State) updateTrees(previous *Header, result *executionResult) {
	s.history.mutex.Lock()
	defer s.history.mutex.Unlock()
	undo := &snapshotUndo{}
	if len(s.history.undos) == UndoCount {
		undo, s.history.undos = s.history.undos[0], s.history.undos[1:]
	}
	undo.header, undo.accounts = previous, result.before
	s.history.undos = append(s.history.undos, undo)
	s.appendAccounts(previous, result)
	s.accounts.recordUndo(&undo.accountTree, func() { s.hashChangedAccounts(result.after) })
}

func (s *State) appendAccounts(previous *Header, result *executionResult) {
	s.created.appendKeys(result.createdKeys)
	s.accounts.grow(divideRoundingUp(int(previous.AccountCount)+len(result.createdKeys), accountsPerPage))
}

// recordUndo overwrites undo with the hashes that update replaces. update calls updateHashes at most once.
func (t *pageTree) recordUndo(undo *treeUndo, update func()) {
	for level := range undo.levels {
		undo.levels[level] = undo.levels[level][:0]
	}
	t.undo = undo
	update()
	t.undo = nil
}

// ProveAccount returns the header of snapshot number and the proof of the account of key in it, which is nil if that
// snapshot has no such account. The header is nil unless number is the committed snapshot, or one that the last UndoCount
// calls of Prepare have started from. It is safe from any goroutine, and waits while Prepare hashes.
func (s *State) ProveAccount(key *payment.Address, number uint64) (header *Header, proof []byte) {
	index, exists := s.FindIndex(key)
	openingCount := s.opening.CountAccounts()
	var keyPath treePath
	if exists && index < openingCount {
		keyPath = s.opening.getKeyPath(int(index)) // It can read the disk, so it precedes the lock.
	}
	s.history.mutex.RLock()
	defer s.history.mutex.RUnlock()
	undos := s.history.undos
	if first := slices.IndexFunc(undos, func(undo *snapshotUndo) bool { return undo.header.Number == number }); first >= 0 {
		header, undos = undos[first].header, undos[first:]
	} else if header, undos = s.GetHeader(), nil; header.Number != number {
		return nil, nil
	}
	if !exists || index >= header.AccountCount {
		return header, nil
	}
	leaf, createdCount := int(index/accountsPerPage), int(header.AccountCount-openingCount)
	s.mutex.Lock()
	accountPath := s.accounts.getPath(leaf)
	s.mutex.Unlock()
	for _, undo := range slices.Backward(undos) {
		undo.accounts.restorePage(&accountPath[0], uint32(leaf))
		undo.accountTree.restorePath(&accountPath, leaf)
	}
	if index < openingCount {
		return header, encodeProof(index, openingCount, s.created.computeRoot(createdCount), accountPath, keyPath)
	}
	keyPath = s.created.computePath(int(index-openingCount), createdCount)
	return header, encodeProof(index, openingCount, s.opening.keysRoot, accountPath, keyPath)
}

func (t *pageTree) getPath(leaf int) (path treePath) {
	for level, index := 0, leaf; level < levelCount; level, index = level+1, index/hashesPerPage {
		path[level] = *t.levels[level].getPage(index)
	}
	return path
}

// restorePath writes the replaced hashes into the path of leaf.
func (u *treeUndo) restorePath(path *treePath, leaf int) {
	for level, index := 1, uint32(leaf/hashesPerPage); level < levelCount; level, index = level+1, index/hashesPerPage {
		slots := u.levels[level]
		position, _ := slices.BinarySearchFunc(slots, index*hashesPerPage, func(slot replacedSlot, first uint32) int { return cmp.Compare(slot.index, first) })
		for ; position < len(slots) && slots[position].index/hashesPerPage == index; position++ {
			*path[level].getSlot(int(slots[position].index)) = slots[position].hash
		}
	}
}

// restorePage writes the accounts of l that belong to leaf into content.
func (l accountList) restorePage(content *page, leaf uint32) {
	position, _ := slices.BinarySearch(l.indexes, leaf*accountsPerPage)
	for ; position < len(l.indexes) && l.indexes[position]/accountsPerPage == leaf; position++ {
		content.setAccount(l.indexes[position], l.accounts[position])
	}
}
