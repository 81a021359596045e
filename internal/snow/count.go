package snow

import "slices"

// maxSpareAnswers exceeds the batches that close in one round, so that a new batch allocates no answers.
const maxSpareAnswers = 64

// answers holds each sample member's latest claim about one open batch. The tallies of the separate entries follow from
// its patterns when they are read.
type answers struct {
	confidences []Confidence // by position in the sample
	patternTable
	hasChanged bool
	hasher     *chainHasher // nil until a status names the chain that ends with the batch
}

func (v *Voter) allocateAnswers(sampleSize int) answers {
	var allocated answers
	if last := len(v.spareAnswers) - 1; last >= 0 {
		allocated, v.spareAnswers = v.spareAnswers[last], slices.Delete(v.spareAnswers, last, last+1)
	}
	allocated.confidences = slices.Grow(allocated.confidences, sampleSize)
	for range sampleSize {
		allocated.confidences = append(allocated.confidences, None)
	}
	return allocated
}

func (v *Voter) releaseAnswers(batch *batchState) {
	if released := &batch.answers; released.confidences != nil && len(v.spareAnswers) < maxSpareAnswers && cap(released.exceptions) <= maxReusedExceptions {
		v.spareAnswers = append(v.spareAnswers, answers{confidences: released.confidences[:0], patternTable: released.truncateTable()})
	}
	batch.answers = answers{}
}

// readPattern reads the exceptions of a claim about an open batch, and returns their value of patternOf. The caller checks the reader.
func (v *Voter) readPattern(batch *batchState, reader *bitReader, claimed, limit Confidence) uint16 {
	state, key := &batch.answers, readKey(reader, claimed, limit)
	if number := state.findPattern(reader, key); number != 0 {
		return number
	}
	start := *reader
	if v.exceptions = reader.readExceptions(v.exceptions, claimed, limit, len(batch.Payments)); reader.hasFailed() {
		return 0
	}
	v.separateListed(batch, v.exceptions)
	added := pattern{bitCount: uint32(reader.position - start.position), confidence: min(claimed, limit)}
	return state.addPattern(&start, key, added, v.exceptions, len(state.confidences))
}

// countClaim records the claim of the members at positions about every entry of an open batch. next is its value of patternOf.
func countClaim(batch *batchState, positions []uint16, confidence Confidence, next uint16) {
	state := &batch.answers
	for _, position := range positions {
		previous := state.confidences[position]
		if confidence < previous {
			continue // the confidence in a batch never falls (R3), so the claim is out of date
		}
		if len(state.patternOf) > 0 && state.patternOf[position] != next {
			state.moveMember(position, next)
			state.hasChanged = true
		}
		if confidence != previous {
			if previous != None {
				batch.tally[previous]--
			}
			batch.tally[confidence]++
			state.confidences[position], state.hasChanged = confidence, true
		}
	}
}

// separateListed gives the entries of exceptions their own tallies, so that the batch's never counts for them.
func (v *Voter) separateListed(batch *batchState, exceptions []packedException) {
	if batch.confidence == v.beta {
		return // an entry that is not separate yet is decided with its batch
	}
	for _, exception := range exceptions {
		if !batch.isSeparate(exception.getIndex()) {
			v.separateEntry(batch, exception.getIndex())
		}
	}
}

// recountEntries brings the tallies of a batch's open separate entries up to date.
func (v *Voter) recountEntries(batch *batchState) {
	state := &batch.answers
	if !state.hasChanged || batch.openCount == 0 {
		return
	}
	state.hasChanged = false
	if len(v.openTallies) < len(batch.Payments) {
		v.openTallies = make([]*tally, len(batch.Payments))
	}
	openTallies := v.openTallies[:len(batch.Payments)]
	for _, entry := range batch.entries {
		if !entry.isClosed {
			entry.tally, openTallies[entry.index] = batch.tally, &entry.tally
			entry.requestStep()
		}
	}
	for _, shared := range state.patterns {
		if shared.memberCount == 0 {
			continue
		}
		for _, exception := range state.exceptions[shared.start:shared.end] {
			if counted := openTallies[exception.getIndex()]; counted != nil {
				counted[shared.confidence] -= shared.memberCount
				if confidence := exception.getConfidence(); confidence != None {
					counted[confidence] += shared.memberCount
				}
			}
		}
	}
	clear(openTallies)
}
