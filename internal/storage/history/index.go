package history

import (
	"encoding/binary"
	"hash/maphash"
	"runtime"
	"slices"
	"sort"
)

// The index maps keys to candidate rows, which the caller reads from disk and compares in full.
// It is a list of generations. A generation has one open-addressed table per key kind, and takes
// payments until it is three quarters full; the oldest generation is then reused whole, so nothing is
// ever rehashed or deleted. A slot holds 12 bits of the key's hash and the payment's ordinal plus 1.
//
// A payer can choose a key, which has only 4 bytes. So a generation holds at most maxKeyMatches payments
// under the hash of one key, and each further one under the hash of its whole field.
const (
	maxSlotCount = 1 << 20
	minSlotCount = 1 << 10
	ordinalMask  = maxSlotCount - 1
	slotBytes    = 4 * int(keyKindCount) // one slot in each table
	// GenerationBytes is the memory of one generation, in an index of at least twice that size.
	GenerationBytes = maxSlotCount * slotBytes
	// maxKeyMatches bounds the disk reads of one lookup in one generation.
	maxKeyMatches   = 2
	insertBlockSize = 128
)

// span assigns consecutive ordinals of a generation to consecutive rows of one checkpoint.
type span struct {
	number                 uint64
	firstOrdinal, firstRow int
	sizes                  layout
}

type generation struct {
	tables       [keyKindCount][]uint32
	spans        []span
	paymentCount int
}

// location identifies a row.
type location struct {
	number uint64
	row    int
	sizes  layout
}

type keyIndex struct {
	// seed keeps payers from choosing keys that cluster in the tables.
	seed               maphash.Seed
	maxGenerations     int
	slotMask           uint32
	generationPayments int
	generations        []*generation // oldest first
	// discardedNumber is the last checkpoint of which a payment was discarded, or 0.
	discardedNumber uint64
}

// newKeyIndex returns an index of at most sizeBytes, unless that is below two generations of minSlotCount slots.
func newKeyIndex(sizeBytes int) keyIndex {
	slotCount := maxSlotCount
	for slotCount > minSlotCount && 2*slotCount*slotBytes > sizeBytes {
		slotCount /= 2
	}
	return keyIndex{
		seed: maphash.MakeSeed(), maxGenerations: max(2, sizeBytes/(slotCount*slotBytes)),
		slotMask: uint32(slotCount - 1), generationPayments: slotCount * 3 / 4,
	}
}

func (x *keyIndex) hashKey(key []byte) uint32 {
	return uint32(maphash.Comparable(x.seed, binary.LittleEndian.Uint32(key)))
}

func (x *keyIndex) hashField(field []byte) uint32 { return uint32(maphash.Bytes(x.seed, field)) }

// findFreeSlot also counts the slots before the free one that match hash.
func (x *keyIndex) findFreeSlot(table []uint32, hash uint32) (slot uint32, matchCount int) {
	for slot = hash & x.slotMask; table[slot] != 0; slot = (slot + 1) & x.slotMask {
		if (table[slot]^hash)&^ordinalMask == 0 {
			matchCount++
		}
	}
	return slot, matchCount
}

// prepareGeneration returns the newest generation, which has capacity for at least one payment.
func (x *keyIndex) prepareGeneration() *generation {
	count := len(x.generations)
	if count > 0 && x.generations[count-1].paymentCount < x.generationPayments {
		return x.generations[count-1]
	}
	created := &generation{}
	if count == x.maxGenerations {
		oldest := x.generations[0]
		created.tables, x.discardedNumber = oldest.tables, oldest.spans[len(oldest.spans)-1].number
		x.generations = slices.Delete(x.generations, 0, 1)
	}
	for kind, table := range created.tables {
		if clear(table); table == nil {
			created.tables[kind] = make([]uint32, x.slotMask+1)
		}
	}
	x.generations = append(x.generations, created)
	return created
}

// insertKeys adds the payments of checkpoint number, given as the keys of its entry. readRow returns nil for a damaged row.
func (x *keyIndex) insertKeys(number uint64, sizes layout, keys []byte, readRow func(row int) []byte) {
	paymentCount, keysSize := sizes.paymentCount, sizes.countKeyKinds()*keySize
	for row := 0; row < paymentCount; {
		target := x.prepareGeneration()
		count := min(paymentCount-row, x.generationPayments-target.paymentCount)
		target.spans = append(target.spans, span{number: number, firstOrdinal: target.paymentCount, firstRow: row, sizes: sizes})
		for kind := range sizes.countKeyKinds() {
			for offset := 0; offset < count; offset += insertBlockSize {
				readField := func(position int) []byte { return getRowField(readRow(row+offset+position), keyKind(kind)) }
				x.insertBlock(target, keyKind(kind), keys[(row+offset)*keysSize+kind*keySize:], keysSize, min(insertBlockSize, count-offset), target.paymentCount+offset, readField)
			}
		}
		target.paymentCount += count
		row += count
	}
}

// insertBlock inserts count keys, keysSize bytes apart, with consecutive ordinals. It first loads their
// home slots in a loop without a dependent branch, so that the cache misses overlap.
func (x *keyIndex) insertBlock(target *generation, kind keyKind, keys []byte, keysSize, count, firstOrdinal int, readField func(position int) []byte) {
	table := target.tables[kind]
	var hashes [insertBlockSize]uint32
	for position := range count {
		hashes[position] = x.hashKey(keys[position*keysSize:])
	}
	var loaded uint32
	for _, hash := range hashes[:count] {
		loaded |= table[hash&x.slotMask]
	}
	runtime.KeepAlive(loaded)
	for position, hash := range hashes[:count] {
		if kind == keyKindRequest && binary.LittleEndian.Uint32(keys[position*keysSize:]) == 0 {
			continue
		}
		slot, matchCount := x.findFreeSlot(table, hash)
		if matchCount >= maxKeyMatches {
			field := readField(position)
			if field == nil {
				continue
			}
			hash = x.hashField(field)
			slot, _ = x.findFreeSlot(table, hash)
		}
		table[slot] = hash&^ordinalMask | uint32(firstOrdinal+position+1)
	}
}

// findCandidates returns the rows that can match field, newest generation first.
func (x *keyIndex) findCandidates(kind keyKind, field []byte) (candidates []location) {
	hash := x.hashKey(field)
	for _, searched := range slices.Backward(x.generations) {
		previousCount := len(candidates)
		if candidates = x.appendMatches(candidates, searched, kind, hash); len(candidates)-previousCount >= maxKeyMatches {
			candidates = x.appendMatches(candidates, searched, kind, x.hashField(field))
		}
	}
	return candidates
}

func (x *keyIndex) appendMatches(candidates []location, searched *generation, kind keyKind, hash uint32) []location {
	table := searched.tables[kind]
	for slot := hash & x.slotMask; table[slot] != 0; slot = (slot + 1) & x.slotMask {
		if (table[slot]^hash)&^ordinalMask == 0 {
			candidates = append(candidates, searched.locateOrdinal(int(table[slot]&ordinalMask)-1))
		}
	}
	return candidates
}

func (g *generation) locateOrdinal(ordinal int) location {
	found := g.spans[sort.Search(len(g.spans), func(index int) bool { return g.spans[index].firstOrdinal > ordinal })-1]
	return location{number: found.number, row: found.firstRow + ordinal - found.firstOrdinal, sizes: found.sizes}
}

// getFirstNumber returns the oldest checkpoint with an indexed payment, if the index has reached its memory limit, or else 0.
func (x *keyIndex) getFirstNumber() uint64 {
	if len(x.generations) < x.maxGenerations {
		return 0
	}
	return x.generations[0].spans[0].number
}
