package snow

import (
	"bytes"
	"slices"
)

// answers holds each sample member's latest claim about one batch.
//
// Members that list the same exceptions share one pattern, so a status costs the same whatever the
// number of exceptions. The tallies of the separate entries follow from the patterns, once a tick.
type answers struct {
	confidences []Confidence // by position in the sample
	patternOf   []*pattern   // by position; nil until a member lists an exception
	patterns    []*pattern
	hasChanged  bool
}

type pattern struct {
	encoded     []byte
	isBitmap    bool
	limit       Confidence
	exceptions  []entryAnswer
	tally       tally // of its members' confidence in the batch
	memberCount uint16
}

type entryAnswer struct {
	entry      *entryState
	confidence Confidence
}

func newAnswers(sampleSize int) answers {
	return answers{confidences: slices.Repeat([]Confidence{None}, sampleSize)}
}

// countClaim records one member's claim about every entry of one batch.
func (v *Voter) countClaim(batch *batchState, position int, claim *run) {
	state := &batch.answers
	if state.confidences == nil {
		return // the batch is closed
	}
	previous, confidence := state.confidences[position], min(claim.confidence, claim.limit)
	if confidence < previous {
		return // the confidence in a batch never falls (R3), so the claim is out of date
	}
	if len(claim.exceptions) > 0 || state.patternOf != nil {
		if !v.movePattern(batch, position, confidence, claim) {
			return
		}
	}
	if confidence != previous {
		if previous != None {
			batch.tally[previous]--
		}
		batch.tally[confidence]++
		state.confidences[position], state.hasChanged = confidence, true
	}
}

// movePattern moves a member to the pattern of its claim. It returns false if the claim is malformed.
func (v *Voter) movePattern(batch *batchState, position int, confidence Confidence, claim *run) bool {
	state := &batch.answers
	if state.patternOf == nil {
		state.patternOf = make([]*pattern, len(state.confidences))
	}
	var next *pattern
	if len(claim.exceptions) > 0 {
		if next = v.findPattern(batch, claim); next == nil {
			return false
		}
		next.tally[confidence]++
		next.memberCount++
	}
	previous := state.patternOf[position]
	if previous != nil {
		previous.tally[state.confidences[position]]--
		if previous.memberCount--; previous.memberCount == 0 {
			state.patterns = slices.DeleteFunc(state.patterns, func(other *pattern) bool { return other == previous })
		}
	}
	state.patternOf[position], state.hasChanged = next, state.hasChanged || next != previous
	return true
}

// findPattern returns the pattern of the claim's exceptions, or nil if they are malformed.
// A new pattern separates its entries, so that the batch's tally never counts for them.
func (v *Voter) findPattern(batch *batchState, claim *run) *pattern {
	for _, known := range batch.answers.patterns {
		if known.isBitmap == claim.isBitmap && known.limit == claim.limit && bytes.Equal(known.encoded, claim.exceptions) {
			return known
		}
	}
	var isValid bool
	if v.exceptions, isValid = claim.decodeExceptions(v.exceptions[:0], len(batch.Payments)); !isValid {
		return nil
	}
	created := &pattern{encoded: slices.Clone(claim.exceptions), isBitmap: claim.isBitmap, limit: claim.limit, exceptions: make([]entryAnswer, 0, len(v.exceptions))}
	next := 0
	for _, exception := range v.exceptions {
		for next < len(batch.entries) && batch.entries[next].index < exception.Index {
			next++
		}
		if next == len(batch.entries) || batch.entries[next].index != exception.Index {
			if batch.confidence == v.beta {
				continue // the entry is decided with its batch
			}
			v.separateEntry(batch, exception.Index)
		}
		if entry := batch.entries[next]; !entry.isClosed {
			created.exceptions = append(created.exceptions, entryAnswer{entry: entry, confidence: min(exception.Confidence, claim.limit)})
		}
	}
	batch.answers.patterns = append(batch.answers.patterns, created)
	return created
}

// recountEntries brings the tallies of a batch's separate entries up to date.
func (v *Voter) recountEntries(batch *batchState) {
	if !batch.answers.hasChanged || batch.openCount == 0 {
		return
	}
	batch.answers.hasChanged = false
	for _, entry := range batch.entries {
		entry.tally = batch.tally
	}
	for _, shared := range batch.answers.patterns {
		for confidence, count := range shared.tally[:v.beta+1] {
			if count == 0 {
				continue
			}
			for _, exception := range shared.exceptions {
				exception.entry.tally[confidence] -= count
				if exception.confidence != None {
					exception.entry.tally[exception.confidence] += count
				}
			}
		}
	}
}
