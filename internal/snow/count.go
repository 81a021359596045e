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
	if released := &batch.answers; released.confidences != nil && len(v.spareAnswers) < maxSpareAnswers {
		v.spareAnswers = append(v.spareAnswers, answers{confidences: released.confidences[:0], patternTable: released.reuseTable()})
	}
	batch.answers = answers{}
}

// countClaim records the claim of the members at positions about every entry of one batch.
func (v *Voter) countClaim(batch *batchState, positions []uint16, confidence Confidence, exceptions []packedException) {
	state := &batch.answers
	if state.confidences == nil {
		return // the batch is closed
	}
	var next uint16
	if len(exceptions) > 0 {
		var isNew bool
		if next, isNew = state.findPattern(confidence, exceptions, len(state.confidences)); isNew {
			v.separateListed(batch, exceptions)
		}
	}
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
