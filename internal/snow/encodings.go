package snow

// recentEncodingCount patterns of a batch cover about nine tenths of the claims with exceptions.
const recentEncodingCount = 8

// exceptionEncoding is the bit stream from which a pattern was last decoded. A code ends by itself,
// so a stream that starts with these bits holds the same exceptions, if the batch has the same confidence.
type exceptionEncoding struct {
	// chunks has maxGolombBits bits in each element but the last.
	chunks     []int
	bitCount   int
	confidence Confidence
}

func (r *bitReader) countRemainingBits() int { return 8*len(r.bytes) + r.bitCount }

// skipEncoding advances the reader beyond encoding, if those are its next bits.
func (r *bitReader) skipEncoding(encoding *exceptionEncoding) (isSkipped bool) {
	advanced := *r
	for index, chunk := range encoding.chunks {
		if advanced.readBits(min(maxGolombBits, encoding.bitCount-index*maxGolombBits)) != chunk {
			return false
		}
	}
	if !advanced.hasFailed() {
		*r = advanced
	}
	return !advanced.hasFailed()
}

// skipRecentPattern returns the value of patternOf for the next exceptions of reader, and advances it. It returns 0 if they need decoding.
func (a *answers) skipRecentPattern(reader *bitReader, claim *limitedClaim) uint16 {
	for _, recent := range a.recentPatterns {
		if recent == 0 {
			break
		}
		if known := &a.patterns[recent-1]; known.encoding.confidence == claim.Confidence && known.limit == claim.limit && reader.skipEncoding(&known.encoding) {
			a.promotePattern(recent)
			return recent
		}
	}
	return 0
}

// recordEncoding stores the bits from start to end for the pattern of claim.
func (a *answers) recordEncoding(claim *limitedClaim, start, end bitReader) {
	encoding := &a.patterns[claim.pattern-1].encoding
	*encoding = exceptionEncoding{chunks: encoding.chunks[:0], bitCount: start.countRemainingBits() - end.countRemainingBits(), confidence: claim.Confidence}
	for remaining := encoding.bitCount; remaining > 0; remaining -= maxGolombBits {
		encoding.chunks = append(encoding.chunks, start.readBits(min(maxGolombBits, remaining)))
	}
	a.promotePattern(claim.pattern)
}

// promotePattern makes a value of patternOf the first of recentPatterns.
func (a *answers) promotePattern(promoted uint16) {
	displaced := promoted
	for index := range a.recentPatterns {
		if a.recentPatterns[index], displaced = displaced, a.recentPatterns[index]; displaced == promoted {
			return
		}
	}
}

// readPattern sets the pattern of a claim about batch from the next exceptions of reader, and returns their count.
// The pattern stays 0 if the reader fails or the batch is closed.
func (v *Voter) readPattern(reader *bitReader, batch *batchState, claim *limitedClaim) int {
	state := &batch.answers
	if claim.pattern = state.skipRecentPattern(reader, claim); claim.pattern != 0 {
		return len(state.patterns[claim.pattern-1].listed)
	}
	start := *reader
	v.exceptions = reader.readExceptions(v.exceptions[:0], claim.Confidence, len(batch.Payments))
	if claim.Exceptions = v.exceptions; !reader.hasFailed() && state.confidences != nil {
		claim.pattern = v.findPattern(batch, claim)
		state.recordEncoding(claim, start, *reader)
	}
	return len(v.exceptions)
}
