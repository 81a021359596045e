package ledger

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"voltra.dev/voltra/internal/accounting"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/governance"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/merkle"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/sha256batch"
	"voltra.dev/voltra/payment"
)

const accountsDomain = "voltra/accounts/1"

// State implements Ledger.
//
// Prepare writes the inner levels of both trees and appends the created keys, which the getters
// hide until Commit publishes a header that counts them. Only Commit writes accounts.
type State struct {
	opening *GenesisAccounts
	rules   accounting.Rules
	// genesisWireVersion is that of configuration 0.
	genesisWireVersion int
	header             atomic.Pointer[Header]
	created            createdKeys
	// keyRecords also covers a pending commit.
	keyRecords keyRecordIndex
	memory     executionMemory // only Prepare uses it
	// hasStaleHashes holds from AssumeAccountsRoot until RehashAccounts.
	hasStaleHashes bool
	assumed        *assumedRoot

	// previousGovernance is that of the checkpoint before the committed one. It is nil until the first Commit.
	governance, previousGovernance atomic.Pointer[governanceSnapshot]

	// mutex orders Commit with images and proofs. The goroutines of Commit and Prepare read accounts without it.
	mutex    sync.Mutex
	accounts pageTree
	settled  *settledSet
	pending  *pendingCommit
	images   []*Image
	history  treeHistory
}

var _ Ledger = (*State)(nil)

// accountList holds values of accounts in ascending order of index.
type accountList struct {
	indexes  []uint32
	accounts []Account
}

// pendingCommit is what Prepare leaves for Commit.
type pendingCommit struct {
	transition    *Transition
	settled       *settledSet
	governance    *governanceSnapshot
	before, after accountList // with the same indexes
}

// NewState returns snapshot 0.
func NewState(g *genesis.Genesis, opening *GenesisAccounts) *State {
	count := opening.CountAccounts()
	s := newEmptyState(g, opening, count)
	header := &Header{
		NetworkID: g.NetworkID, TimeMillis: g.TimeMillis, PreviousTimeMillis: g.TimeMillis,
		AccountCount: count, PreviousAccountCount: count, Schedule: computeGenesisSchedule(g),
	}
	for index, balance := range opening.iterateBalances() {
		s.setAccount(index, Account{Balance: balance})
		header.TotalSupply += balance
	}
	s.accounts.hashAllChunks(runSequentially)
	header.AccountsRoot = s.computeAccountsRoot()
	s.header.Store(header)
	return s
}

// newEmptyState returns a state with zeroed storage for accountCount accounts, and without a header.
func newEmptyState(g *genesis.Genesis, opening *GenesisAccounts, accountCount uint32) *State {
	s := &State{opening: opening, settled: &settledSet{}, rules: accounting.Rules{MinFirstDeposit: g.MinFirstDeposit}, genesisWireVersion: g.WireVersion}
	s.governance.Store(&governanceSnapshot{state: governance.NewState(g)})
	s.accounts.grow(divideRoundingUp(int(accountCount), accountsPerPage))
	s.created.growArrays(int(accountCount - opening.CountAccounts()))
	s.created.index.expectedCount = int(accountCount - opening.CountAccounts())
	return s
}

// Clone returns an independent copy. It must not be called between the start of Prepare and the end of Commit.
func (s *State) Clone() *State {
	clone := &State{opening: s.opening, settled: s.settled.cloneSet(), rules: s.rules, genesisWireVersion: s.genesisWireVersion}
	clone.header.Store(s.GetHeader())
	clone.governance.Store(s.governance.Load())
	clone.accounts.copyFrom(&s.accounts)
	clone.created.copyFrom(&s.created)
	clone.keyRecords.copyFrom(&s.keyRecords)
	return clone
}

// GetHeader returns the header of the last committed snapshot.
func (s *State) GetHeader() *Header { return s.header.Load() }

// GetKey returns the key of an account. The index must be below the account count.
func (s *State) GetKey(index uint32) payment.Address {
	if int(index) < len(s.opening.keys) {
		return s.opening.keys[index]
	}
	return s.created.getKey(index - s.opening.CountAccounts())
}

// FindIndex returns the index of the account with the given key, or lane.NoIndex and false.
func (s *State) FindIndex(key *payment.Address) (uint32, bool) {
	if index, isFound := s.findPreparedIndex(key); isFound && index < s.GetHeader().AccountCount {
		return index, true
	}
	return lane.NoIndex, false
}

// findPreparedIndex also finds the accounts that only a pending commit contains.
func (s *State) findPreparedIndex(key *payment.Address) (uint32, bool) {
	if index, isFound := s.opening.FindIndex(key); isFound {
		return index, true
	}
	offset, isFound := s.created.findOffset(key)
	return s.opening.CountAccounts() + offset, isFound
}

// GetAccount returns an account of the last committed snapshot. The index must be below the account count.
func (s *State) GetAccount(index uint32) Account {
	account := s.accounts.getLeaf(int(index / accountsPerPage)).getAccount(index)
	runtime.KeepAlive(s)
	return account
}

func (s *State) setAccount(index uint32, account Account) {
	s.accounts.getLeaf(int(index/accountsPerPage)).setAccount(index, account)
}

// Prepare applies input to a copy of the affected accounts (R10) and computes the next header (R12).
func (s *State) Prepare(input Input) *Transition {
	if s.getPending() != nil {
		panic("ledger: Prepare called before the Commit of the previous transition")
	}
	previous, registers := s.GetHeader(), registerValues{}
	s.advanceCaptureGrace(registers, input.TimeMillis)
	result := executePayments(s, &s.memory, input.Eligible, registers)
	header := &Header{
		NetworkID: previous.NetworkID, Number: previous.Number + 1, TotalSupply: previous.TotalSupply,
		TimeMillis: input.TimeMillis, PreviousTimeMillis: previous.TimeMillis,
		AccountCount: previous.AccountCount + uint32(len(result.createdKeys)), PreviousAccountCount: previous.AccountCount,
		PaymentCount: uint32(len(result.applied)),
		Schedule:     input.Schedule, PreviousRoot: previous.ComputeRoot(),
	}
	for _, list := range header.Schedule.getLists() {
		*list = append([]protocol.ValidatorIndex(nil), *list...)
	}
	var settled *settledSet
	tasks := []func(){
		func() {
			header.AccountsRoot = s.prepareAccountsRoot(previous, &result)
			settled = s.settleRequests(result.applied) // It needs the keys that prepareAccountsRoot appends.
			header.SettledRoot, header.SettledCount = settled.hashNewRecords()
		},
		func() { header.PaymentsRoot = s.computePaymentsRoot(result.applied) },
	}
	runTasks := runSequentially
	if s.assumed != nil {
		runTasks = s.assumed.runTasks
	}
	runTasks(len(tasks), func(task int) { tasks[task]() })
	if previous.IsVersion2() || input.UpgradesHeader || header.SettledCount > 0 {
		header.UpgradeNumber, header.PreviousSettledCount = cmp.Or(previous.UpgradeNumber, header.Number), previous.SettledCount
		header.PreviousTimeFloorMillis = previous.GetTimeFloorMillis(1)
		header.TimeFloorMillis = max(input.TimeFloorMillis, header.PreviousTimeFloorMillis)
		header.KeyRecordStart = computeKeyRecordStart(previous, header)
	}
	s.indexKeyRecords(listKeyRecords(header, previous.AccountCount, castSlice[[32]byte](result.createdKeys)))
	governed := s.prepareGovernance(header, input.Governance)

	transition := &Transition{Header: header, Applied: result.applied}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pending = &pendingCommit{transition: transition, settled: settled, governance: governed, before: result.before, after: result.after}
	return transition
}

func (s *State) getPending() *pendingCommit {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.pending
}

// hashChangedAccounts updates the inner levels of the account tree as if changed were written.
func (s *State) hashChangedAccounts(changed accountList) {
	leaves := make([]uint32, len(changed.indexes))
	for position, index := range changed.indexes {
		leaves[position] = index / accountsPerPage
	}
	position := 0
	s.accounts.updateHashes(slices.Compact(leaves), func(leaf uint32, content *page) {
		for ; position < len(changed.indexes) && changed.indexes[position]/accountsPerPage == leaf; position++ {
			content.setAccount(changed.indexes[position], changed.accounts[position])
		}
	})
}

// Commit makes the result of the last Prepare visible.
func (s *State) Commit(transition *Transition) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	pending := s.pending
	if pending == nil || pending.transition != transition {
		panic("ledger: Commit called with a transition that is not the result of the last Prepare of this state")
	}
	for position, index := range pending.after.indexes {
		s.setAccount(index, pending.after.accounts[position])
	}
	for _, image := range s.images {
		image.undoLog = append(image.undoLog, pending.before)
	}
	s.settled, s.pending = pending.settled, nil
	s.previousGovernance.Store(s.governance.Swap(pending.governance))
	s.header.Store(transition.Header)
}

// computePaymentsRoot returns Header.PaymentsRoot.
func (s *State) computePaymentsRoot(applied []*lane.Payment) protocol.Hash {
	s.memory.treeNodes = reuseArray(s.memory.treeNodes, merkle.CountNodes(len(applied)))
	// This is Payment.HashLeaf: the message is a zero byte, the ID, and the sequence number of a ranged payment.
	const leafSize = 1 + len(payment.ID{})
	hasher, rangedHasher := sha256batch.New(leafSize), sha256batch.New(leafSize+8)
	tree, _ := merkle.NewTree(s.memory.treeNodes, len(applied))
	leaves := tree.GetLeaves()
	for block := range lane.PrefetchBlocks(applied) {
		for position, appliedPayment := range block {
			var message []byte
			if appliedPayment.IsRanged() {
				message = rangedHasher.QueueMessage(&leaves[position])
				binary.BigEndian.PutUint64(message[leafSize:], appliedPayment.Sequence)
			} else {
				message = hasher.QueueMessage(&leaves[position])
			}
			*(*payment.ID)(message[1:]) = appliedPayment.ID
		}
		leaves = leaves[len(block):]
	}
	hasher.FlushQueue()
	rangedHasher.FlushQueue()
	merkle.HashLevels(tree)
	return tree.GetRoot()
}

// accountRoots holds the values that Header.AccountsRoot commits to.
type accountRoots struct {
	openingCount                       uint32
	accounts, openingKeys, createdKeys protocol.Hash
}

func (r *accountRoots) computeRoot() protocol.Hash {
	return sha256.Sum256(slices.Concat([]byte(accountsDomain),
		binary.BigEndian.AppendUint32(nil, r.openingCount), r.accounts[:], r.openingKeys[:], r.createdKeys[:]))
}

func (s *State) computeAccountsRoot() protocol.Hash {
	roots := accountRoots{s.opening.CountAccounts(), s.accounts.root, s.opening.keysRoot, s.created.root}
	return roots.computeRoot()
}
