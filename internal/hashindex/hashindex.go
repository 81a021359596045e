// Package hashindex is an insert-only hash index over values that the caller stores elsewhere.
// It takes 9 pointer-free bytes a slot, where a map keyed by a coin or an address takes 40 to 50.
package hashindex

import (
	"math/bits"
	"runtime"
)

const (
	groupSlotCount = 8
	minGroupCount  = 8
	// maxGroupLoad is the highest mean number of used slots in a group. A lookup leaves its first group only if that is full.
	maxGroupLoad = 5
	// An index keeps its memory for the next use unless it had under 1/minUsedDivisor of its capacity.
	minUsedDivisor = 16

	lowBits, highBits = 0x0101010101010101, 0x8080808080808080
)

// Index maps a hash to positions in the caller's slice. The zero value is empty.
// The hashes must be uniform and unpredictable for whoever chooses the keys.
//
// Most lookups are of absent keys. They read only one word of controls, which is a ninth of the memory.
type Index struct {
	// controls has a word for each group of slots, with a byte for each slot: 0 if it is free, and otherwise the result of computeControl.
	controls []uint64
	slots    []uint64 // the tag, which is the high 32 bits of the hash, and then the position
	count    int
}

func computeControl(tag uint64) uint64 { return 0x80 | tag>>25 }

// Find returns the first position under hash that isMatch accepts.
func (x *Index) Find(hash uint64, isMatch func(position int) bool) (int, bool) {
	if x.count == 0 {
		return 0, false
	}
	tag, mask := hash>>32, uint64(len(x.controls)-1)
	for group := tag & mask; ; group = (group + 1) & mask {
		controls := x.controls[group]
		difference := controls ^ computeControl(tag)*lowBits
		// matches has the high bit of each zero byte of difference, and rarely of another used slot.
		for matches := (difference - lowBits) &^ difference & highBits; matches != 0; matches &= matches - 1 {
			slot := x.slots[group*groupSlotCount+uint64(bits.TrailingZeros64(matches)/8)]
			if position := int(uint32(slot)); slot>>32 == tag && isMatch(position) {
				return position, true
			}
		}
		if controls&highBits != highBits {
			return 0, false
		}
	}
}

// Prefetch loads into the cache what Find reads for an absent hash. The misses of consecutive calls overlap,
// which those of Find and Insert do not.
func (x *Index) Prefetch(hash uint64) {
	if len(x.controls) > 0 {
		runtime.KeepAlive(x.controls[hash>>32&uint64(len(x.controls)-1)] + 1)
	}
}

// PrefetchSlots is Prefetch for a hash that is likely to be present or inserted.
func (x *Index) PrefetchSlots(hash uint64) {
	if len(x.controls) > 0 {
		group := hash >> 32 & uint64(len(x.controls)-1)
		runtime.KeepAlive(x.controls[group] + x.slots[group*groupSlotCount])
	}
}

// Insert adds position under hash.
func (x *Index) Insert(hash uint64, position int) {
	if x.count++; x.count > maxGroupLoad*len(x.controls) {
		previous, groupCount := *x, max(minGroupCount, 2*len(x.controls))
		x.controls, x.slots = make([]uint64, groupCount), make([]uint64, groupCount*groupSlotCount)
		for group, controls := range previous.controls {
			for _, slot := range previous.slots[group*groupSlotCount:][:bits.OnesCount64(controls&highBits)] {
				x.storeSlot(slot)
			}
		}
	}
	x.storeSlot(hash>>32<<32 | uint64(position))
}

// storeSlot uses the first free slot, so the used ones are a prefix of each group.
func (x *Index) storeSlot(slot uint64) {
	tag, mask := slot>>32, uint64(len(x.controls)-1)
	group := tag & mask
	for x.controls[group]&highBits == highBits {
		group = (group + 1) & mask
	}
	offset := uint64(bits.TrailingZeros64(^x.controls[group]&highBits) / 8)
	x.controls[group] |= computeControl(tag) << (8 * offset)
	x.slots[group*groupSlotCount+offset] = slot
}

// Reset empties the index. It keeps the memory unless most of it was unused.
func (x *Index) Reset() {
	if minUsedDivisor*x.count < maxGroupLoad*len(x.controls) {
		*x = Index{}
	}
	clear(x.controls)
	x.count = 0
}

// AppendValue is append for the slice that an Index refers to. It doubles a full slice, where append would
// allocate five times the final size in all.
func AppendValue[T any](values []T, value T) []T {
	if len(values) == cap(values) {
		values = append(make([]T, 0, max(2*len(values), minGroupCount)), values...)
	}
	return append(values, value)
}

// ResetValues is Reset for that slice.
func ResetValues[T any](values []T) []T {
	if minUsedDivisor*len(values) < cap(values) {
		return nil
	}
	clear(values)
	return values[:0]
}
