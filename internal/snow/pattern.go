package snow

import (
	"math/bits"
	"slices"
)

const (
	// patternSlotCount is about the size of the largest sample. A collision only keeps two members from sharing a pattern.
	patternSlotCount = 256
	// A patternTable drops its patterns without members once it has doubled, and has at least minCompactedExceptions.
	minCompactedExceptions = 256
	// maxReusedExceptions bounds the memory that a table passes on to another batch.
	maxReusedExceptions = 4096
)

// packedException is an Exception in four bytes: the index, and then the confidence plus 1.
type packedException uint32

func packException(index int, confidence Confidence) packedException {
	return packedException(index<<8) | packedException(confidence-None)
}

func (e packedException) getIndex() int { return int(e >> 8) }

func (e packedException) getConfidence() Confidence { return Confidence(e) + None }

// pattern is a claim with exceptions. The members that make the same claim share one, so its exceptions are counted once.
type pattern struct {
	start, end  uint32 // in patternTable.exceptions
	memberCount uint16
	confidence  Confidence
	slot        uint8
}

// patternTable holds the patterns of one batch in arrays without pointers. The zero value is empty.
type patternTable struct {
	// patternOf holds, by position in the sample, an index in patterns plus 1, or 0. It is empty until a member lists an exception.
	patternOf  []uint16
	patterns   []pattern
	exceptions []packedException
	// slots holds, by hashClaim, the value of patternOf for the latest pattern with that hash, or 0.
	slots *[patternSlotCount]uint16
	// compactedLength is the length of exceptions after the last dropUnusedPatterns.
	compactedLength int
}

// hashClaim returns an index in patternTable.slots.
func hashClaim(confidence Confidence, exceptions []packedException) uint8 {
	const fibonacciMultiplier = 0x9e3779b97f4a7c15
	hash := uint64(confidence)
	for _, exception := range exceptions {
		hash = bits.RotateLeft64(hash, 19) + uint64(exception)
	}
	hash *= fibonacciMultiplier
	return uint8((hash ^ hash>>32) * fibonacciMultiplier >> 56)
}

// findPattern returns the value of patternOf for a claim. It can renumber the other patterns.
func (t *patternTable) findPattern(confidence Confidence, exceptions []packedException, sampleSize int) (number uint16, isNew bool) {
	if len(t.patternOf) == 0 {
		if t.patternOf = append(t.patternOf, make([]uint16, sampleSize)...); t.slots == nil {
			t.slots = new([patternSlotCount]uint16)
		}
	}
	slot := hashClaim(confidence, exceptions)
	if number = t.slots[slot]; number != 0 {
		if known := &t.patterns[number-1]; known.confidence == confidence && slices.Equal(t.exceptions[known.start:known.end], exceptions) {
			return number, false
		}
	}
	if len(t.patterns) >= 2*sampleSize || len(t.exceptions) >= max(2*t.compactedLength, minCompactedExceptions) {
		t.dropUnusedPatterns()
	}
	return t.appendPattern(pattern{confidence: confidence, slot: slot}, exceptions), true
}

func (t *patternTable) appendPattern(appended pattern, exceptions []packedException) uint16 {
	appended.start, t.exceptions = uint32(len(t.exceptions)), append(t.exceptions, exceptions...)
	appended.end = uint32(len(t.exceptions))
	t.patterns = append(t.patterns, appended)
	t.slots[appended.slot] = uint16(len(t.patterns))
	return t.slots[appended.slot]
}

func (t *patternTable) dropUnusedPatterns() {
	patterns, exceptions := t.patterns, t.exceptions
	t.patterns, t.exceptions, *t.slots = patterns[:0], exceptions[:0], [patternSlotCount]uint16{}
	newNumbers := make([]uint16, 1, 2*patternSlotCount) // by the old value of patternOf
	for _, shared := range patterns {
		var number uint16
		if shared.memberCount > 0 {
			number = t.appendPattern(shared, exceptions[shared.start:shared.end])
		}
		newNumbers = append(newNumbers, number)
	}
	for position, number := range t.patternOf {
		t.patternOf[position] = newNumbers[number]
	}
	t.compactedLength = len(t.exceptions)
}

// moveMember moves a member to next, which is a value of patternOf.
func (t *patternTable) moveMember(position, next uint16) {
	if previous := t.patternOf[position]; previous != 0 {
		t.patterns[previous-1].memberCount--
	}
	if t.patternOf[position] = next; next != 0 {
		t.patterns[next-1].memberCount++
	}
}

// reuseTable returns an empty table, with the memory of t unless that is large.
func (t *patternTable) reuseTable() patternTable {
	if t.slots == nil || cap(t.exceptions) > maxReusedExceptions {
		return patternTable{}
	}
	clear(t.slots[:])
	return patternTable{patternOf: t.patternOf[:0], patterns: t.patterns[:0], exceptions: t.exceptions[:0], slots: t.slots}
}
