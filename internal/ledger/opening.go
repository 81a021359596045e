package ledger

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"math/bits"
	"sync/atomic"

	"voltra.dev/voltra/internal/edverify"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/payment"
)

// GenesisTables is the flat form of the opening accounts, fit for a read-only file mapping.
// Each table is aligned to 8 bytes and has the byte order of the machine.
type GenesisTables struct {
	Keys        []byte // 32 bytes an account
	Index       []byte // 4 bytes a slot; see GenesisAccounts
	ChunkHashes []byte // the hash of each chunk of Keys
	Balances    []byte // 8 bytes an account, or empty if each is genesis.TestWalletBalance
}

// GenesisAccounts holds the opening accounts. It is immutable, and any number of states can share it.
type GenesisAccounts struct {
	keys        [][32]byte
	chunkHashes []protocol.Hash
	balances    []uint64
	keysRoot    protocol.Hash
	// slots is a hash table with linear probing, 4/5 full. A slot is 0, or the account index plus 1 in
	// the bits of indexMask and hash bits in the others. The hash is seeded with keysRoot, which
	// nobody knows before all keys are chosen.
	slots     []uint32
	indexMask uint32
	// releaseBalances, if not nil, is called after each pass over balances.
	releaseBalances func()
	keyTree         openingKeyTree
}

// TaskRunner calls run once for each task below taskCount, in any order and possibly concurrently,
// and returns when all calls have returned.
type TaskRunner func(taskCount int, run func(task int))

func runSequentially(taskCount int, run func(task int)) {
	for task := range taskCount {
		run(task)
	}
}

// NewGenesisAccounts builds opening accounts in memory, and retains its arguments.
// If balances is nil, each balance is genesis.TestWalletBalance.
func NewGenesisAccounts(keys []payment.Address, balances []uint64) (*GenesisAccounts, error) {
	tables, err := BuildGenesisTables(keys, balances, runSequentially)
	if err != nil {
		return nil, err
	}
	return OpenGenesisTables(tables, nil)
}

// NewTestWalletAccounts builds the opening accounts of genesis.NewWithTestWallets in memory.
func NewTestWalletAccounts(walletCount int) *GenesisAccounts {
	keys := make([]payment.Address, walletCount)
	DeriveTestWalletKeys(0, keys)
	accounts, err := NewGenesisAccounts(keys, nil)
	if err != nil {
		panic("ledger: invalid test wallets: " + err.Error())
	}
	return accounts
}

// DeriveTestWalletKeys sets keys[i] to the public key of test wallet firstIndex+i.
func DeriveTestWalletKeys(firstIndex int, keys []payment.Address) {
	for position := range keys {
		keys[position] = genesis.DeriveTestWalletSeed(uint64(firstIndex + position))
	}
	edverify.ConvertPublicSeeds(castSlice[[32]byte](keys))
}

// BuildGenesisTables hashes and indexes the opening accounts. The result aliases keys and balances.
// It fails if a key is repeated or the total supply is above genesis.MaxTotalSupply.
func BuildGenesisTables(keys []payment.Address, balances []uint64, runTasks TaskRunner) (GenesisTables, error) {
	if len(keys) > genesis.MaxAccountCount || balances != nil && len(balances) != len(keys) {
		return GenesisTables{}, fmt.Errorf("got %d keys and %d balances, expected equal counts of at most %d",
			len(keys), len(balances), genesis.MaxAccountCount)
	}
	var totalSupply uint64
	for _, balance := range balances {
		if balance > genesis.MaxTotalSupply-totalSupply {
			return GenesisTables{}, fmt.Errorf("the total supply is above %d", uint64(genesis.MaxTotalSupply))
		}
		totalSupply += balance
	}
	chunkHashes := make([]protocol.Hash, divideRoundingUp(len(keys), keysPerChunk))
	runTasks(len(chunkHashes), func(chunk int) {
		var path treePath
		chunkHashes[chunk] = foldSlots(getKeyChunk(castSlice[[32]byte](keys), chunk), 0, path[:chunkLevelCount])
	})
	tables := GenesisTables{
		Keys: castSlice[byte](keys), Index: castSlice[byte](make([]uint32, countIndexSlots(len(keys)))),
		ChunkHashes: castSlice[byte](chunkHashes), Balances: castSlice[byte](balances),
	}
	accounts, err := OpenGenesisTables(tables, nil)
	if err != nil {
		return GenesisTables{}, err
	}
	errs := make([]error, len(chunkHashes))
	runTasks(len(chunkHashes), func(chunk int) {
		for index := chunk * keysPerChunk; index < min((chunk+1)*keysPerChunk, len(keys)) && errs[chunk] == nil; index++ {
			errs[chunk] = accounts.insertKey(uint32(index))
		}
	})
	return tables, errors.Join(errs...)
}

// OpenGenesisTables returns a view of the output of BuildGenesisTables. It checks only the sizes of the tables.
// If releaseBalances is not nil, it is called whenever tables.Balances is no longer needed in memory.
func OpenGenesisTables(tables GenesisTables, releaseBalances func()) (*GenesisAccounts, error) {
	count := len(tables.Keys) / 32
	if len(tables.Keys)%32 != 0 || count > genesis.MaxAccountCount || len(tables.Index) != 4*countIndexSlots(count) ||
		len(tables.ChunkHashes) != 32*divideRoundingUp(count, keysPerChunk) || len(tables.Balances) != 0 && len(tables.Balances) != 8*count {
		return nil, fmt.Errorf("inconsistent table sizes: keys %d, index %d, chunk hashes %d, balances %d bytes",
			len(tables.Keys), len(tables.Index), len(tables.ChunkHashes), len(tables.Balances))
	}
	accounts := &GenesisAccounts{
		keys: castSlice[[32]byte](tables.Keys), chunkHashes: castSlice[protocol.Hash](tables.ChunkHashes),
		balances: castSlice[uint64](tables.Balances), releaseBalances: releaseBalances,
		slots: castSlice[uint32](tables.Index), indexMask: 1<<bits.Len(uint(count)) - 1,
	}
	accounts.keysRoot = foldChunkHashes(accounts.chunkHashes)
	return accounts, nil
}

func countIndexSlots(keyCount int) int { return keyCount + keyCount/4 + 1 }

func getKeyChunk(keys [][32]byte, chunk int) [][32]byte {
	return keys[chunk*keysPerChunk : min((chunk+1)*keysPerChunk, len(keys))]
}

// CountAccounts returns the number of opening accounts.
func (a *GenesisAccounts) CountAccounts() uint32 { return uint32(len(a.keys)) }

// GetKey returns the key of an opening account. The index must be below CountAccounts.
func (a *GenesisAccounts) GetKey(index uint32) payment.Address { return a.keys[index] }

// FindIndex returns the index of the opening account with the given key.
func (a *GenesisAccounts) FindIndex(key *payment.Address) (uint32, bool) {
	position, tag := a.hashKey((*[32]byte)(key))
	for slot := a.slots[position]; slot != 0; slot = a.slots[position] {
		if index := slot&a.indexMask - 1; slot&^a.indexMask == tag && a.keys[index] == *key {
			return index, true
		}
		if position++; position == len(a.slots) {
			position = 0
		}
	}
	return 0, false
}

// insertKey is safe for concurrent use with itself.
func (a *GenesisAccounts) insertKey(index uint32) error {
	for position, tag := a.hashKey(&a.keys[index]); ; position = (position + 1) % len(a.slots) {
		address := &a.slots[position]
		if atomic.LoadUint32(address) == 0 && atomic.CompareAndSwapUint32(address, 0, tag|(index+1)) {
			return nil
		}
		slot := atomic.LoadUint32(address)
		if other := slot&a.indexMask - 1; slot&^a.indexMask == tag && a.keys[other] == a.keys[index] {
			return &DuplicateKeyError{FirstIndex: int(min(index, other)), SecondIndex: int(max(index, other))}
		}
	}
}

// hashKey returns the first slot to probe and the hash bits that the slot of key carries.
func (a *GenesisAccounts) hashKey(key *[32]byte) (position int, tag uint32) {
	const multiplier = 0x9e3779b97f4a7c15
	var hash uint64
	for offset := 0; offset < len(key); offset += 8 {
		high, low := bits.Mul64(hash^binary.LittleEndian.Uint64(key[offset:])^binary.LittleEndian.Uint64(a.keysRoot[offset:]), multiplier)
		hash = high ^ low
	}
	scaled, _ := bits.Mul64(hash*multiplier, uint64(len(a.slots)))
	return int(scaled), uint32(hash) &^ a.indexMask
}

// DuplicateKeyError reports two opening accounts with the same key.
type DuplicateKeyError struct{ FirstIndex, SecondIndex int }

func (e *DuplicateKeyError) Error() string {
	return fmt.Sprintf("accounts %d and %d have the same key", e.FirstIndex, e.SecondIndex)
}

func (a *GenesisAccounts) iterateBalances() iter.Seq2[uint32, uint64] {
	return func(yield func(uint32, uint64) bool) {
		if a.releaseBalances != nil {
			defer a.releaseBalances()
		}
		for index := range a.CountAccounts() {
			balance := uint64(genesis.TestWalletBalance)
			if a.balances != nil {
				balance = a.balances[index]
			}
			if !yield(index, balance) {
				return
			}
		}
	}
}
