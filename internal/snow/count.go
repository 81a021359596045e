package snow

import (
	"math/bits"
	"slices"
)

// patternSlotCount is about the size of the largest sample. A collision only keeps two members from sharing a pattern.
const patternSlotCount = 256

// answers holds each sample member's latest claim about one batch.
//
// Members that list the same exceptions share one pattern, so a status costs the same whatever the
// number of exceptions. The tallies of the separate entries follow from the patterns, once a tick.
type answers struct {
	confidences []Confidence // by position in the sample
	// patternOf holds, by position, an index in patterns plus 1, or 0. It is nil until a member lists an exception.
	patternOf []uint16
	patterns  []pattern
	// patternSlots holds, by hashExceptions, the value of patternOf for the latest pattern with that hash, or 0.
	patternSlots []uint16
	// reusable holds the indexes of the patterns with isReusable, among them all without members.
	reusable   []uint16
	hasChanged bool
	hasher     *chainHasher // nil until a status names the chain that ends with the batch
}

type pattern struct {
	listed      []Exception // as the members sent them
	limit       Confidence
	memberCount uint16 // at 0 the next new pattern replaces this one
	tally       tally  // of its members' confidence in the batch
	isReusable  bool
	exceptions  []entryAnswer
}

// limitedClaim is a claim that counts, with its exceptions, for a confidence of limit at most.
type limitedClaim struct {
	Claim
	limit Confidence
}

type entryAnswer struct {
	entry      *entryState
	confidence Confidence
}

func newAnswers(sampleSize int) answers {
	return answers{confidences: slices.Repeat([]Confidence{None}, sampleSize)}
}

// countClaim records the claim of the members at positions about every entry of one batch.
func (v *Voter) countClaim(batch *batchState, positions []uint16, claim *limitedClaim) {
	state := &batch.answers
	if state.confidences == nil {
		return // the batch is closed
	}
	var next uint16
	if len(claim.Exceptions) > 0 {
		next = v.findPattern(batch, claim)
	}
	confidence := min(claim.Confidence, claim.limit)
	for _, position := range positions {
		previous := state.confidences[position]
		if confidence < previous {
			continue // the confidence in a batch never falls (R3), so the claim is out of date
		}
		if state.patternOf != nil {
			state.moveMember(position, next, confidence)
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

// moveMember moves a member to next, which is a value of patternOf. It precedes the update of the member's confidence.
func (a *answers) moveMember(position, next uint16, confidence Confidence) {
	previous := a.patternOf[position]
	if previous != 0 {
		left := &a.patterns[previous-1]
		left.tally[a.confidences[position]]--
		if left.memberCount--; left.memberCount == 0 && !left.isReusable {
			left.isReusable, a.reusable = true, append(a.reusable, previous-1)
		}
	}
	if next != 0 {
		joined := &a.patterns[next-1]
		joined.tally[confidence]++
		joined.memberCount++
	}
	a.patternOf[position], a.hasChanged = next, a.hasChanged || next != previous
}

// allocatePattern returns the index of a pattern without members. That stays reusable, because a stale claim gives it none.
func (a *answers) allocatePattern() uint16 {
	for ; len(a.reusable) > 0; a.reusable = a.reusable[:len(a.reusable)-1] {
		index := a.reusable[len(a.reusable)-1]
		if a.patterns[index].memberCount == 0 {
			return index
		}
		a.patterns[index].isReusable = false
	}
	a.reusable, a.patterns = append(a.reusable, uint16(len(a.patterns))), append(a.patterns, pattern{isReusable: true})
	return a.reusable[0]
}

// hashExceptions returns an index in answers.patternSlots.
func hashExceptions(exceptions []Exception) uint64 {
	const fibonacciMultiplier = 0x9e3779b97f4a7c15
	var hash uint64
	for _, exception := range exceptions {
		hash = (hash + uint64(exception.Index)<<8 + uint64(exception.Confidence-None) + 1) * fibonacciMultiplier
	}
	slot, _ := bits.Mul64(hash, patternSlotCount)
	return slot
}

// findPattern returns the value of patternOf for the claim's exceptions.
// A new pattern separates its entries, so that the batch's tally never counts for them.
func (v *Voter) findPattern(batch *batchState, claim *limitedClaim) uint16 {
	state := &batch.answers
	if state.patternOf == nil {
		state.patternOf, state.patternSlots = make([]uint16, len(state.confidences)), make([]uint16, patternSlotCount)
	}
	slot := &state.patternSlots[hashExceptions(claim.Exceptions)]
	if *slot != 0 {
		if known := &state.patterns[*slot-1]; slices.Equal(known.listed, claim.Exceptions) && known.limit == claim.limit {
			return *slot
		}
	}
	*slot = state.allocatePattern() + 1
	created := &state.patterns[*slot-1]
	created.listed, created.limit = append(created.listed[:0], claim.Exceptions...), claim.limit
	created.exceptions = slices.Grow(created.exceptions[:0], len(claim.Exceptions))
	next := 0
	for _, exception := range claim.Exceptions {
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
	return *slot
}

// recountEntries brings the tallies of a batch's separate entries up to date.
func (v *Voter) recountEntries(batch *batchState) {
	if !batch.answers.hasChanged || batch.openCount == 0 {
		return
	}
	batch.answers.hasChanged = false
	for _, entry := range batch.entries {
		entry.tally = batch.tally
		if !entry.isClosed {
			entry.requestStep()
		}
	}
	for index := range batch.answers.patterns {
		shared := &batch.answers.patterns[index]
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
