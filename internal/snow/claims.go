package snow

import (
	"encoding/binary"
	"math"
	"slices"

	"voltra.dev/voltra/internal/lane"
)

// The claims of a section are a bit stream: runs that cover the chain from height 0, and then the exceptions of
// those runs that have any, newest first. So a reader can stop after the runs, or at its first open batch.
// G(k) is the exponential Golomb code of order k. A run starts with its confidence:
//
//	0          one less than the previous confidence other than None, which is 0 at first
//	10         the same as that confidence
//	110 G(2)   None, and the batch count minus 1; the run ends here
//	111 xxxx   any other confidence
//
// and continues with its batches:
//
//	0          one batch
//	10         one batch with exceptions
//	11 G(1)    the batch count minus 2
//
// The exceptions of a batch are G(0) of their count minus 1, two bits that select an order from gapOrders if the
// count exceeds 1, a bit that is set if any has a confidence other than None, and then each exception. That is
// the number of entries since the previous one, in G(firstGapOrder) for the first and in the selected order for
// the others, and if the bit is set, a confidence:
//
//	0          the previous confidence other than None, which at first is one less than that of the batch
//	10         None
//	11 xxxx    any other confidence
const (
	codeLowerRun, codeEqualRun, codeNoneRun, codeOtherRun = 0, 1, 2, 3
	codeOneBatch, codeExceptions, codeManyBatches         = 0, 1, 2
	codeEqualEntry, codeNoneEntry, codeOtherEntry         = 0, 1, 2

	confidenceBits = 4
	noneCountOrder = 2
	manyCountOrder = 1
	firstGapOrder  = 6
	gapOrderBits   = 2
)

var gapOrders = [1 << gapOrderBits]int{0, 1, 3, 5}

// Exception is the confidence in one entry where it differs from that of the batch.
type Exception struct {
	Index      int
	Confidence Confidence
}

// Claim is a validator's confidence in every entry of one batch. A claim with confidence None has no exceptions.
type Claim struct {
	Confidence Confidence
	Exceptions []Exception // ascending Index
}

// run is a confidence in the batches from height start up to end. Only a run of one batch has exceptions.
type run struct {
	start, end    int
	confidence    Confidence
	hasExceptions bool
}

// encodeClaims returns the bit stream of claims. It overwrites buffer.
func encodeClaims(buffer []byte, claims []Claim) []byte {
	writer, previous := bitWriter{bytes: buffer[:0]}, Preferred
	for height := 0; height < len(claims); {
		first, count := &claims[height], 1
		for !first.hasExceptions() && height+count < len(claims) &&
			claims[height+count].Confidence == first.Confidence && !claims[height+count].hasExceptions() {
			count++
		}
		height += count
		switch first.Confidence {
		case None:
			writer.writeUnary(codeNoneRun, codeOtherRun)
			writer.writeGolomb(count-1, noneCountOrder)
			continue
		case previous - 1:
			writer.writeUnary(codeLowerRun, codeOtherRun)
		case previous:
			writer.writeUnary(codeEqualRun, codeOtherRun)
		default:
			writer.writeUnary(codeOtherRun, codeOtherRun)
			writer.writeBits(int(first.Confidence), confidenceBits)
		}
		switch previous = first.Confidence; {
		case first.hasExceptions():
			writer.writeUnary(codeExceptions, codeManyBatches)
		case count == 1:
			writer.writeUnary(codeOneBatch, codeManyBatches)
		default:
			writer.writeUnary(codeManyBatches, codeManyBatches)
			writer.writeGolomb(count-2, manyCountOrder)
		}
	}
	for _, claim := range slices.Backward(claims) {
		if claim.hasExceptions() {
			claim.writeExceptions(&writer)
		}
	}
	return writer.bytes
}

func (c *Claim) hasExceptions() bool { return len(c.Exceptions) > 0 && c.Confidence != None }

func (c *Claim) writeExceptions(writer *bitWriter) {
	writer.writeGolomb(len(c.Exceptions)-1, 0)
	selector := c.selectGapOrder()
	if len(c.Exceptions) > 1 {
		writer.writeBits(selector, gapOrderBits)
	}
	hasConfidences := slices.ContainsFunc(c.Exceptions, func(exception Exception) bool { return exception.Confidence != None })
	if hasConfidences {
		writer.writeBits(1, 1)
	} else {
		writer.writeBits(0, 1)
	}
	nextIndex, order, previous := 0, firstGapOrder, c.Confidence-1
	for _, exception := range c.Exceptions {
		writer.writeGolomb(exception.Index-nextIndex, order)
		switch nextIndex, order = exception.Index+1, gapOrders[selector]; {
		case !hasConfidences:
		case exception.Confidence == None:
			writer.writeUnary(codeNoneEntry, codeOtherEntry)
		case exception.Confidence == previous:
			writer.writeUnary(codeEqualEntry, codeOtherEntry)
		default:
			writer.writeUnary(codeOtherEntry, codeOtherEntry)
			writer.writeBits(int(exception.Confidence), confidenceBits)
			previous = exception.Confidence
		}
	}
}

// selectGapOrder returns the index in gapOrders with which the exceptions after the first are shortest.
func (c *Claim) selectGapOrder() (selector int) {
	leastBits := math.MaxInt
	for candidate, order := range gapOrders {
		bitCount := 0
		for position, exception := range c.Exceptions[1:] {
			bitCount += countGolombBits(exception.Index-c.Exceptions[position].Index-1, order)
		}
		if bitCount < leastBits {
			selector, leastBits = candidate, bitCount
		}
	}
	return selector
}

// runCode is the meaning of the first runCodeBits of a run. The last confidence other than None becomes
// (previous & keptMask) + addend, and the run has that confidence, or None if noneMask has all bits set.
type runCode struct {
	width                      uint8
	keptMask, addend, noneMask Confidence
	hasExceptions              bool
	// Unless countOrder is 0, the run has minCount batches plus the Golomb code that follows.
	minCount, countOrder uint8
}

const runCodeBits = codeOtherRun + confidenceBits + codeManyBatches

var runCodes = func() (codes [1 << runCodeBits]runCode) {
	for prefix := range codes {
		var reader bitReader
		reader.startReading(binary.BigEndian.AppendUint16(nil, uint16(prefix)<<(16-runCodeBits)))
		code := runCode{keptMask: -1, minCount: 1}
		switch reader.readUnary(codeOtherRun) {
		case codeNoneRun:
			code.noneMask, code.countOrder = None, noneCountOrder
		case codeLowerRun:
			code.addend = -1
		case codeOtherRun:
			code.keptMask, code.addend = 0, Confidence(reader.readBits(confidenceBits))
		}
		if code.noneMask == 0 {
			batchCode := reader.readUnary(codeManyBatches)
			if code.hasExceptions = batchCode == codeExceptions; batchCode == codeManyBatches {
				code.minCount, code.countOrder = 2, manyCountOrder
			}
		}
		code.width = uint8(reader.position)
		codes[prefix] = code
	}
	return codes
}()

// readRuns appends the runs of a chain of length batches. The result is valid only if the reader has not failed.
func (r *bitReader) readRuns(runs []run, length int) []run {
	previous := Preferred
	for height := 0; height < length && !r.hasFailed(); {
		code := &runCodes[r.peekWindow(r.position)>>(64-runCodeBits)]
		r.position, previous = r.position+uint(code.width), previous&code.keptMask+code.addend
		end := height + int(code.minCount)
		if code.countOrder != 0 {
			end += r.readGolomb(uint(code.countOrder))
		}
		if end > length || previous < Preferred || previous > MaxConfidence {
			r.markFailed()
		}
		runs, height = append(runs, run{start: height, end: end, confidence: previous | code.noneMask, hasExceptions: code.hasExceptions}), end
	}
	return runs
}

// entryCode is the meaning of the confidence code at the start of a window. The last confidence other than None becomes
// (previous & keptMask) | replacement, and the exception has that confidence, or None if noneMask has all bits set.
type entryCode struct {
	width                           uint8
	keptMask, replacement, noneMask Confidence
}

// maxEntryCodeBits is the width of the longest code.
const maxEntryCodeBits = codeOtherEntry + confidenceBits

// entryCodes is indexed by the bit that tells whether a batch has such codes, and then by the first maxEntryCodeBits of a window.
// Lookups replace branches, which a processor mispredicts for about every second exception.
var entryCodes = func() (codes [2][1 << maxEntryCodeBits]entryCode) {
	for prefix := range codes[1] {
		code, width := decodeUnary(uint64(prefix)<<(64-maxEntryCodeBits), codeOtherEntry)
		codes[0][prefix] = entryCode{keptMask: -1, noneMask: None}
		codes[1][prefix] = [...]entryCode{
			codeEqualEntry: {width: uint8(width), keptMask: -1},
			codeNoneEntry:  {width: uint8(width), keptMask: -1, noneMask: None},
			codeOtherEntry: {width: maxEntryCodeBits, replacement: Confidence(prefix % (1 << confidenceBits))},
		}[code]
	}
	return codes
}()

// readExceptions overwrites buffer with the exceptions of the next batch that has any, with confidences of at most limit.
// The reader fails if one is malformed or has an index of paymentCount or more.
func (r *bitReader) readExceptions(buffer []packedException, batchConfidence, limit Confidence, paymentCount int) []packedException {
	count, laterOrder := 1+r.readGolomb(0), uint(0)
	if count > 1 {
		laterOrder = uint(gapOrders[r.readBits(gapOrderBits)])
	}
	codes := &entryCodes[r.readBits(1)]
	if r.hasFailed() || uint(count) > r.bitCount-r.position { // An exception takes at least one bit.
		r.markFailed()
		return buffer[:0]
	}
	exceptions := slices.Grow(buffer[:0], count)[:count]
	position, order, index, previous := r.position, uint(firstGapOrder), -1, batchConfidence-1
	for exceptionIndex := range exceptions {
		window := r.peekWindow(position)
		gap, width := decodeGolomb(window, order)
		code := codes[window<<(width%64)>>(64-maxEntryCodeBits)]
		position, order, index, previous = position+width+uint(code.width), laterOrder, index+1+gap, previous&code.keptMask|code.replacement
		if width > maxGolombBits || index >= paymentCount || previous > MaxConfidence {
			r.markFailed()
			return exceptions[:0]
		}
		exceptions[exceptionIndex] = packException(index, min(previous|code.noneMask, limit))
	}
	r.position = position
	return exceptions
}

// decodeClaims is the inverse of encodeClaims.
func decodeClaims(encoded []byte, length int) (claims []Claim, isValid bool) {
	var reader bitReader
	var exceptions []packedException
	reader.startReading(encoded)
	runs := reader.readRuns(nil, length)
	claims = make([]Claim, length)
	for _, next := range slices.Backward(runs) {
		claim := Claim{Confidence: next.confidence}
		if next.hasExceptions {
			exceptions = reader.readExceptions(exceptions, next.confidence, MaxConfidence, lane.MaxPaymentCount)
			claim.Exceptions = make([]Exception, len(exceptions))
			for position, exception := range exceptions {
				claim.Exceptions[position] = Exception{Index: exception.getIndex(), Confidence: exception.getConfidence()}
			}
		}
		if reader.hasFailed() {
			return nil, false
		}
		for height := next.start; height < next.end; height++ {
			claims[height] = claim
		}
	}
	return claims, true
}
