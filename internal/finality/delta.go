package finality

import (
	"maps"
	"math/bits"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/payment"
)

const minDeltaSlotCount = 64

// indexSeed keeps payers from choosing accounts that collide. No behavior depends on its value.
var indexSeed = lane.HashAddress(&payment.Address{})

// accountRef names an account. Its index is lane.NoIndex only if the applied snapshot lacks the account.
type accountRef struct {
	key   *payment.Address
	index uint32
}

// delta is the effect of one epoch's final payments on one account.
type delta struct {
	// balance is credits less debits, modulo 2^64. Every sum that R5 reads lies in [0, total supply].
	balance    uint64
	spendCount uint32
	tag        uint32 // in deltaTable.slots: the account index plus 1, or 0 for a free slot
}

// deltaTable holds the deltas of one epoch. Those of existing accounts lie in a pointer-free hash table
// that is at most half full, so a lookup is one cache miss.
type deltaTable struct {
	slots   []delta
	count   int
	created map[payment.Address]*delta // accounts that the applied snapshot lacks
}

func newDeltaTable() deltaTable {
	return deltaTable{slots: make([]delta, minDeltaSlotCount), created: map[payment.Address]*delta{}}
}

func (t *deltaTable) getFirstSlot(index uint32) uint64 {
	high, low := bits.Mul64(uint64(index)^indexSeed, 0x9e3779b97f4a7c15)
	return (high ^ low) & uint64(len(t.slots)-1)
}

// findSlot returns the slot of the account, or the free one that it would take.
func (t *deltaTable) findSlot(index uint32) *delta {
	position := t.getFirstSlot(index)
	for t.slots[position].tag != 0 && t.slots[position].tag != index+1 {
		position = (position + 1) & uint64(len(t.slots)-1)
	}
	return &t.slots[position]
}

// prefetchDelta returns a value that the caller must keep alive.
func (t *deltaTable) prefetchDelta(index uint32) uint32 { return t.slots[t.getFirstSlot(index)].tag }

// findDelta returns nil for an account without a final payment.
func (t *deltaTable) findDelta(account accountRef) *delta {
	if account.index == lane.NoIndex {
		return t.created[*account.key]
	}
	if slot := t.findSlot(account.index); slot.tag != 0 {
		return slot
	}
	return nil
}

func (t *deltaTable) addDelta(account accountRef, balance uint64, spendCount uint32) {
	var target *delta
	if account.index != lane.NoIndex {
		target = t.claimSlot(account.index)
	} else if target = t.created[*account.key]; target == nil {
		target = &delta{}
		t.created[*account.key] = target
	}
	target.balance += balance
	target.spendCount += spendCount
}

func (t *deltaTable) claimSlot(index uint32) *delta {
	if 2*t.count >= len(t.slots) {
		previous := t.slots
		t.slots = make([]delta, 2*len(previous))
		for _, slot := range previous {
			if slot.tag != 0 {
				*t.findSlot(slot.tag - 1) = slot
			}
		}
	}
	slot := t.findSlot(index)
	if slot.tag == 0 {
		slot.tag, t.count = index+1, t.count+1
	}
	return slot
}

// indexCreated moves the deltas of the accounts that state has gained to the slots.
func (t *deltaTable) indexCreated(state ledger.Ledger) {
	maps.DeleteFunc(t.created, func(key payment.Address, change *delta) bool {
		index, exists := state.FindIndex(&key)
		if exists {
			t.addDelta(accountRef{index: index}, change.balance, change.spendCount)
		}
		return exists
	})
}

// reuseTable returns an empty table, with the memory of t unless most of that was unused.
func (t *deltaTable) reuseTable() deltaTable {
	empty := newDeltaTable()
	if 16*t.count >= len(t.slots) {
		clear(t.slots)
		empty.slots = t.slots
	}
	return empty
}
