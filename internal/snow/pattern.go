package snow

const (
	// maxComparedPatterns bounds the search for a claim. A miss only keeps two members from sharing a pattern.
	maxComparedPatterns = 64
	// A patternTable drops its patterns without members once it has doubled, and has at least minCompactedExceptions.
	minCompactedExceptions = 256
	// maxReusedExceptions bounds the memory that a table passes on to another batch.
	maxReusedExceptions = 4096
	// A pattern's key has keyBits of its encoded exceptions, and each word of its tail has tailWordBits more.
	keyBits, tailWordBits = 55, 56
)

// packedException is an Exception in four bytes: the index, and then the confidence plus 1.
type packedException uint32

func packException(index int, confidence Confidence) packedException {
	return packedException(index<<8) | packedException(confidence-None)
}

func (e packedException) getIndex() int { return int(e >> 8) }

func (e packedException) getConfidence() Confidence { return Confidence(e) + None }

// pattern is a claim with exceptions. The members that make the same claim share one, so its exceptions are decoded and counted once.
type pattern struct {
	start, end  uint32 // in patternTable.exceptions
	tailStart   uint32 // in patternTable.tails
	bitCount    uint32 // of the encoded exceptions
	memberCount uint16
	confidence  Confidence // as it counts
}

func (p *pattern) countExceptions() int { return int(p.end - p.start) }

func (p *pattern) countTailWords() uint32 {
	return (p.bitCount + tailWordBits - 1 - keyBits) / tailWordBits
}

// readTailWord returns one word of the tail, if the encoded exceptions are next in reader.
func (p *pattern) readTailWord(reader *bitReader, index uint32) uint64 {
	offset := keyBits + index*tailWordBits
	return reader.peekWindow(reader.position+uint(offset)) >> (64 - min(p.bitCount-offset, tailWordBits))
}

// patternTable holds the patterns of one batch in arrays without pointers. The zero value is empty.
//
// No encoding of exceptions is a prefix of another. So a claim has a known pattern if its bits start with those of that pattern.
type patternTable struct {
	// patternOf holds, by position in the sample, an index in patterns plus 1, or 0. It is empty until a member lists an exception.
	patternOf []uint16
	// keys holds, by pattern, the start of the result of readKey that belongs to it, and then a one bit.
	keys       []uint64
	patterns   []pattern
	exceptions []packedException
	tails      []uint64
	// compactedLength is the length of exceptions after the last dropUnusedPatterns.
	compactedLength int
}

// readKey returns all that the next exceptions of reader depend on: 4 bits for each of claimed and limit, and the first bits of their encoding.
func readKey(reader *bitReader, claimed, limit Confidence) uint64 {
	return uint64(claimed)<<60 | uint64(limit)<<56 | reader.peekWindow(reader.position)>>8
}

// findPattern returns the value of patternOf for the next exceptions of reader and skips them, or returns 0.
func (t *patternTable) findPattern(reader *bitReader, key uint64) uint16 {
	keys := t.keys[max(0, len(t.keys)-maxComparedPatterns):]
	for index := len(keys) - 1; index >= 0; index-- {
		if known := keys[index]; key^known > known^(known-1) { // They differ above the lowest one bit of known.
			continue
		}
		number := len(t.keys) - len(keys) + index + 1
		if known := &t.patterns[number-1]; t.hasSameTail(known, reader) {
			reader.position += uint(known.bitCount)
			return uint16(number)
		}
	}
	return 0
}

func (t *patternTable) hasSameTail(known *pattern, reader *bitReader) bool {
	for index := range known.countTailWords() {
		if t.tails[known.tailStart+index] != known.readTailWord(reader, index) {
			return false
		}
	}
	return true
}

// addPattern returns the value of patternOf for a new pattern, whose encoded exceptions are next in reader. It can renumber the others.
func (t *patternTable) addPattern(reader *bitReader, key uint64, added pattern, exceptions []packedException, sampleSize int) uint16 {
	if len(t.patternOf) == 0 {
		t.patternOf = append(t.patternOf, make([]uint16, sampleSize)...)
	}
	if len(t.patterns) >= 2*sampleSize || len(t.exceptions) >= max(2*t.compactedLength, minCompactedExceptions) {
		t.dropUnusedPatterns()
	}
	added.tailStart = uint32(len(t.tails))
	for index := range added.countTailWords() {
		t.tails = append(t.tails, added.readTailWord(reader, index))
	}
	endBit := uint64(1) << (keyBits - min(added.bitCount, keyBits))
	return t.appendPattern(key&-endBit|endBit, added, exceptions)
}

func (t *patternTable) appendPattern(key uint64, appended pattern, exceptions []packedException) uint16 {
	appended.start, t.exceptions = uint32(len(t.exceptions)), append(t.exceptions, exceptions...)
	appended.end = uint32(len(t.exceptions))
	t.keys, t.patterns = append(t.keys, key), append(t.patterns, appended)
	return uint16(len(t.patterns))
}

func (t *patternTable) dropUnusedPatterns() {
	previous := *t
	*t = previous.truncateTable()
	newNumbers := make([]uint16, 1, 512) // by the old value of patternOf
	for index, kept := range previous.patterns {
		var number uint16
		if kept.memberCount > 0 {
			tail := previous.tails[kept.tailStart:][:kept.countTailWords()]
			kept.tailStart, t.tails = uint32(len(t.tails)), append(t.tails, tail...)
			number = t.appendPattern(previous.keys[index], kept, previous.exceptions[kept.start:kept.end])
		}
		newNumbers = append(newNumbers, number)
	}
	for _, number := range previous.patternOf {
		t.patternOf = append(t.patternOf, newNumbers[number])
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

// truncateTable returns an empty table with the memory of t.
func (t *patternTable) truncateTable() patternTable {
	return patternTable{patternOf: t.patternOf[:0], keys: t.keys[:0], patterns: t.patterns[:0], exceptions: t.exceptions[:0], tails: t.tails[:0]}
}
