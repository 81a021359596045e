package ledger

import "voltra.dev/voltra/internal/protocol"

// assumedRoot applies to one Prepare, whose independent parts runTasks runs.
type assumedRoot struct {
	root     protocol.Hash
	runTasks TaskRunner
}

// AssumeAccountsRoot makes the next Prepare put root in its header instead of hashing the changed accounts. It is for a replay,
// where one pass over all accounts is cheaper. RehashAccounts must precede any other Prepare, and any image, proof or clone.
func (s *State) AssumeAccountsRoot(root protocol.Hash, runTasks TaskRunner) {
	s.assumed, s.hasStaleHashes, s.history.undos = &assumedRoot{root, runTasks}, true, nil
}

// RehashAccounts ends the effect of AssumeAccountsRoot, and reports whether the accounts match the header.
func (s *State) RehashAccounts(runTasks TaskRunner) bool {
	if s.hasStaleHashes {
		s.accounts.hashAllChunks(runTasks)
	}
	s.assumed, s.hasStaleHashes = nil, false
	return s.computeAccountsRoot() == s.GetHeader().AccountsRoot
}

// prepareAccountsRoot appends the created accounts of result, which follows the snapshot of previous, and returns Header.AccountsRoot.
func (s *State) prepareAccountsRoot(previous *Header, result *executionResult) protocol.Hash {
	if !s.hasStaleHashes {
		s.updateTrees(previous, result)
		return s.computeAccountsRoot()
	}
	assumed := s.assumed
	if s.assumed = nil; assumed == nil {
		panic("ledger: Prepare called without RehashAccounts after an assumed root")
	}
	s.appendAccounts(previous, result)
	return assumed.root
}
