package ledger

import "voltra.dev/voltra/payment"

// proveAccount builds a proof from the trees of the state, independently of Manifest.ProveAccount. It returns
// the header of the last Prepare, committed or not, or false if the account does not exist.
func (s *State) proveAccount(key *payment.Address) (header *Header, proof []byte, exists bool) {
	index, exists := s.findPreparedIndex(key)
	header, accountPath := s.getAccountPath(index, exists)
	if !exists {
		return header, nil, false
	}
	openingCount := s.opening.CountAccounts()
	if index < openingCount {
		return header, encodeProof(index, openingCount, s.created.tree.root, accountPath, s.opening.getKeyPath(int(index))), true
	}
	keyPath := s.created.tree.getPath(int(index-openingCount) / keysPerPage)
	return header, encodeProof(index, openingCount, s.opening.keysRoot, accountPath, keyPath), true
}

// getAccountPath returns the header of the last Prepare and, if the account exists, its path in that snapshot.
func (s *State) getAccountPath(index uint32, exists bool) (header *Header, path treePath) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if exists {
		path = s.accounts.getPath(int(index / accountsPerPage))
	}
	if s.pending == nil {
		return s.GetHeader(), path
	}
	for position, changed := range s.pending.after.indexes {
		if changed/accountsPerPage == index/accountsPerPage {
			path[0].setAccount(changed, s.pending.after.accounts[position])
		}
	}
	return s.pending.transition.Header, path
}

func (t *pageTree) getPath(leaf int) (path treePath) {
	for level, index := 0, leaf; level < levelCount; level, index = level+1, index/hashesPerPage {
		path[level] = *t.levels[level].getPage(index)
	}
	return path
}
