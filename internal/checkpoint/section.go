package checkpoint

import (
	"crypto/sha256"
	"iter"

	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// A section is the batch count as a uvarint and, unless that is 0, the chain hash and groups of batches.
// A group starts with the uvarint length<<4 | form<<2 | level:
//
//	formRun     length batches without exceptions
//	formSparse  one batch, then length bytes of uvarints gap<<1 | choice; gap is the number of entries
//	            since the previous exception, whose level is (level + 1 + choice) mod 3
//	formDense   one batch, then length bytes with the levels of its first entries, 2 bits each
//	formBitmap  one batch, then length bytes with a set bit for each exception, whose level is LevelNone
//	            in a batch of LevelLock and otherwise LevelLock
//
// Exceptions at or beyond the payment count of a batch are ignored, so a report is well formed or not
// regardless of its chain headers.
const (
	formRun = iota
	formSparse
	formDense
	formBitmap
)

// Section is the immutable encoding of a LaneReport. Reports stay encoded, so their memory is their size.
type Section struct {
	encoded    []byte
	hash       protocol.Hash // of encoded
	chainHash  protocol.Hash
	batchCount int
	groups     []byte
	// exceptionalCount is the number of batches with exceptions.
	exceptionalCount int
}

// batchLevels holds the levels of one batch of a section.
type batchLevels struct {
	level      Level
	form       uint8
	exceptions []byte
}

func getDenseSize(entryCount int) int { return (entryCount + 3) / 4 }

func encodeSection(report LaneReport) *Section {
	encoded := wire.AppendUvarint(nil, len(report.Batches))
	if len(report.Batches) > 0 {
		encoded = append(encoded, report.ChainHash[:]...)
	}
	groupsOffset, exceptionalCount := len(encoded), 0
	for batches := report.Batches; len(batches) > 0; {
		first, batchCount := batches[0], 1
		form, exceptions := encodeExceptions(first)
		length := len(exceptions)
		if form == formRun {
			for batchCount < len(batches) && batches[batchCount].Level == first.Level && len(batches[batchCount].Exceptions) == 0 {
				batchCount++
			}
			length = batchCount
		} else {
			exceptionalCount++
		}
		encoded = append(wire.AppendUvarint(encoded, length<<4|form<<2|int(first.Level)), exceptions...)
		batches = batches[batchCount:]
	}
	section := &Section{
		encoded: encoded, hash: sha256.Sum256(encoded), batchCount: len(report.Batches), groups: encoded[groupsOffset:], exceptionalCount: exceptionalCount,
	}
	if section.batchCount > 0 {
		section.chainHash = report.ChainHash
	}
	return section
}

// getBitmapLevel returns the level of the exceptions of formBitmap.
func getBitmapLevel(batchLevel Level) Level {
	if batchLevel == LevelLock {
		return LevelNone
	}
	return LevelLock
}

// encodeExceptions returns the shortest form.
func encodeExceptions(batch BatchReport) (form int, encoded []byte) {
	nextIndex, fitsBitmap := 0, true
	for _, exception := range batch.Exceptions {
		if exception.Level != batch.Level {
			choice := int(exception.Level+2*levelCount-1-batch.Level) % int(levelCount)
			encoded = wire.AppendUvarint(encoded, (exception.Index-nextIndex)<<1|choice)
			nextIndex, fitsBitmap = exception.Index+1, fitsBitmap && exception.Level == getBitmapLevel(batch.Level)
		}
	}
	if len(encoded) == 0 {
		return formRun, nil
	}
	if size := (nextIndex + 7) / 8; fitsBitmap && size < len(encoded) {
		encoded = make([]byte, size)
		for _, exception := range batch.Exceptions {
			if exception.Level != batch.Level {
				encoded[exception.Index/8] |= 1 << (exception.Index % 8)
			}
		}
		return formBitmap, encoded
	}
	if len(encoded) <= getDenseSize(nextIndex) {
		return formSparse, encoded
	}
	encoded = encoded[:getDenseSize(nextIndex)]
	for index := range encoded {
		encoded[index] = byte(batch.Level) * 0b01010101
	}
	for _, exception := range batch.Exceptions {
		if exception.Level != batch.Level {
			encoded[exception.Index/4] ^= byte(exception.Level^batch.Level) << (exception.Index % 4 * 2)
		}
	}
	return formDense, encoded
}

// readSection reads a length-prefixed section and checks it against the limits of members.
func readSection(members *membership.Configuration, outer *wire.Reader) *Section {
	section := &Section{encoded: outer.ReadBytes()}
	reader := wire.NewReader(section.encoded)
	if section.batchCount = reader.ReadInt(members.MaxEpochBatches); section.batchCount > 0 {
		reader.ReadInto(section.chainHash[:])
	}
	section.groups = section.encoded[len(section.encoded)-reader.CountRemaining():]
	for remainingCount := section.batchCount; remainingCount > 0 && !reader.HasFailed(); {
		levels, batchCount := readGroup(&reader, remainingCount)
		if len(levels.exceptions) > getDenseSize(members.MaxBatchPayments) || !levels.isWellFormed(members.MaxBatchPayments) {
			reader.Fail()
		}
		if remainingCount -= batchCount; levels.form != formRun {
			section.exceptionalCount++
		}
	}
	if reader.Finish() != nil {
		outer.Fail()
	}
	section.hash = sha256.Sum256(section.encoded)
	return section
}

func readGroup(reader *wire.Reader, maxBatchCount int) (levels batchLevels, batchCount int) {
	tag := reader.ReadInt(1 << 24)
	levels = batchLevels{level: Level(tag & 3), form: uint8(tag >> 2 & 3)}
	length := tag >> 4
	if levels.form == formRun {
		batchCount = length
	} else {
		batchCount, levels.exceptions = 1, reader.ReadFixed(length)
	}
	if levels.level >= levelCount || length == 0 || batchCount > maxBatchCount {
		reader.Fail()
	}
	return levels, batchCount
}

func (b batchLevels) isWellFormed(maxEntryCount int) bool {
	if b.form == formBitmap {
		return true
	}
	if b.form == formDense {
		for _, packed := range b.exceptions {
			if packed&(packed>>1)&0b01010101 != 0 {
				return false
			}
		}
		return true
	}
	reader := wire.NewReader(b.exceptions)
	for reader.CountRemaining() > 0 {
		reader.ReadInt(2 * maxEntryCount)
	}
	return !reader.HasFailed()
}

// iterateBatches yields the height and the levels of each batch, in ascending order.
func (s *Section) iterateBatches() iter.Seq2[int, batchLevels] {
	return func(yield func(int, batchLevels) bool) {
		reader := wire.NewReader(s.groups)
		for height := 0; height < s.batchCount && !reader.HasFailed(); {
			levels, batchCount := readGroup(&reader, s.batchCount-height)
			for end := height + batchCount; height < end; height++ {
				if !yield(height, levels) {
					return
				}
			}
		}
	}
}

// iterateExceptions yields the index and the level of each exception below entryCount, in ascending order.
func (b batchLevels) iterateExceptions(entryCount int) iter.Seq2[int, Level] {
	return func(yield func(int, Level) bool) {
		if b.form == formBitmap {
			for index := range min(entryCount, 8*len(b.exceptions)) {
				if b.exceptions[index/8]>>(index%8)&1 == 1 && !yield(index, getBitmapLevel(b.level)) {
					return
				}
			}
			return
		}
		if b.form == formDense {
			for index := range min(entryCount, 4*len(b.exceptions)) {
				if level := Level(b.exceptions[index/4] >> (index % 4 * 2) & 3); level != b.level && !yield(index, level) {
					return
				}
			}
			return
		}
		reader := wire.NewReader(b.exceptions)
		for index := 0; reader.CountRemaining() > 0; index++ {
			value := reader.ReadUvarint()
			if index += int(value >> 1); index >= entryCount || !yield(index, (b.level+1+Level(value&1))%levelCount) {
				return
			}
		}
	}
}
