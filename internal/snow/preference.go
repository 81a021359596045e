package snow

import (
	"bytes"
	"cmp"
	"math"

	"voltra.dev/voltra/internal/lane"
)

// PreferenceRule chooses between rivals at confidence 0. It affects speed, never safety.
type PreferenceRule struct {
	// VotedPercent is the share of the sample whose votes for a rival make this validator follow it.
	VotedPercent int
	// PreferredPercent is the same for preferences. It must be out of reach of an even split plus the liars.
	PreferredPercent int
	// VotesAtFirstSight skips the first round for an entry without a known rival, which saves one tick.
	// It is off because faulty batchers can then split the votes of every double spend, which takes
	// seconds to settle. Turn it on only where that does not matter; see journal/preference-rule.md.
	VotesAtFirstSight bool
	// VotesInHomeLane does that only with a complete sample, and for a batch that is in the home lane of all its payers. That saves
	// about 20 ms. It is off because a faulty home batcher can then split votes by itself; see journal/interim-steps.md.
	VotesInHomeLane bool
}

// GetDefaultPreference returns the rule that journal/preference-rule.md selects.
func GetDefaultPreference() PreferenceRule {
	return PreferenceRule{VotedPercent: 35, PreferredPercent: 65}
}

// isInHomeLane reports whether the entries of batch need no round for their first vote. A coin has one
// home lane, so two such entries are rivals only if its batcher forks, or in different epochs.
func (v *Voter) isInHomeLane(batch *lane.Batch) bool {
	if !v.config.Preference.VotesInHomeLane || !v.config.Parameters.IsSampleComplete() {
		return false
	}
	for index := range batch.Payments {
		if batch.Payments[index].GetHomeLane(v.config.LaneCount) != batch.Lane {
			return false
		}
	}
	return true
}

// choosePreference returns the rival to prefer among the coin's entries that can still rise, or nil.
// It follows cast votes, then a large majority or an entry that is far ahead, and otherwise an exact payment,
// the ranged one of the lowest lane, and the lowest payment ID.
func (v *Voter) choosePreference(coin *coinState) *lane.Payment {
	sampleSize, rule := v.config.Parameters.SampleSize, v.config.Preference
	var preferred *lane.Payment
	var held heldPayments
	bestScore, bestRank := -1, 0
	for _, entry := range coin.entries {
		if entry.state.isClosed || entry.batch.epoch.isFrozen {
			continue
		}
		score := 0
		if voteCount := entry.state.tally.countAtLeast(Voted); 100*voteCount > rule.VotedPercent*sampleSize {
			score = 1 + voteCount
		} else if 100*entry.state.tally.countAtLeast(Preferred) > rule.PreferredPercent*sampleSize || v.isFarAhead(coin, entry, &held) {
			score = 1
		}
		rival, rank := entry.getPayment(), 0
		if rival.IsRanged() { // One lane's run wins all its coins. A mix of two runs can repeat a request.
			rank = 1 + entry.batch.Lane
		}
		if entry.batch.isInHomeLane { // The validators that have got it first have voted for it.
			rank = -1
		}
		if score > bestScore || (score == bestScore && cmp.Or(cmp.Compare(rank, bestRank), bytes.Compare(rival.ID[:], preferred.ID[:])) < 0) {
			preferred, bestScore, bestRank = rival, score, rank
		}
	}
	return preferred
}

// The first vote for an entry without a known rival needs only uncontestedPercent of the sample, unless over
// hiddenBatchPercent hold a batch that this validator lacks. That batch can have a rival, as in an even split.
const uncontestedPercent, hiddenBatchPercent = 51, 25

// computeFirstVoteCount returns how many members must prefer or have received an entry without a known rival for a vote short of alpha preferences.
// Safety assumes nothing about this step (R3). With alpha, the members that decode a batch one round late would cost it a round.
func (v *Voter) computeFirstVoteCount() int {
	parameters := v.config.Parameters
	if parameters.IsSampleComplete() {
		return math.MaxInt
	}
	for _, epoch := range v.epochs {
		for index := range epoch.lanes {
			if !epoch.isFrozen && 100*epoch.lanes[index].countReceiversAhead() > hiddenBatchPercent*parameters.SampleSize {
				return math.MaxInt
			}
		}
	}
	return parameters.SampleSize*uncontestedPercent/100 + 1
}

func (l *laneState) countMembersAhead() (count int) {
	for position := range l.members {
		if int(l.members[position].claimedLength) > len(l.batches) {
			count++
		}
	}
	return count
}

// getLengthAhead returns the greatest length that the member has claimed beyond this validator's chain, or has received.
func (m *memberState) getLengthAhead() int { return int(max(m.claimedLength, m.receivedLength)) }

// countReceiversAhead is countMembersAhead with the batches that the members have not verified yet.
func (l *laneState) countReceiversAhead() (count int) {
	for position := range l.members {
		if l.members[position].getLengthAhead() > len(l.batches) {
			count++
		}
	}
	return count
}

// countReceivers returns how many members have received the open batch, and have made no counted claim about it.
// They stand for preferences where no rival is known, so that the verification of a batch overlaps its first round.
func (b *batchState) countReceivers() (count int) {
	for position, member := range b.epoch.lanes[b.Lane].members {
		if b.answers.confidences[position] == None && member.forkLength == 0 && member.getLengthAhead() > b.Height {
			count++
		}
	}
	return count
}

// heldPayments describes the payments of a coin that have an open entry in a batch that over hiddenBatchPercent
// plus marginPercent of the sample hold. It is computed once, because a faulty batcher can pack a payment any number of times.
type heldPayments struct {
	isKnown, hasRivals bool
	first              *lane.Payment // or nil
}

// marginPercent covers the differences between the samples of two validators.
const marginPercent = 8

// isFarAhead reports whether validators that lack the rivals of entry can have voted for it by computeFirstVoteCount.
// The others must then prefer it too, or the votes divide.
func (v *Voter) isFarAhead(coin *coinState, entry coinEntry, held *heldPayments) bool {
	parameters := v.config.Parameters
	if parameters.IsSampleComplete() ||
		100*(entry.state.tally.countAtLeast(Preferred)+entry.batch.receiverCount) <= (uncontestedPercent-marginPercent)*parameters.SampleSize {
		return false
	}
	if !held.isKnown {
		*held = v.findHeldPayments(coin)
	}
	return !held.hasRivals && (held.first == nil || held.first.ID == entry.getPayment().ID)
}

func (v *Voter) findHeldPayments(coin *coinState) heldPayments {
	held := heldPayments{isKnown: true}
	var counted *batchState
	var isHeld bool // the result for counted
	for _, entry := range coin.entries {
		if entry.state.isClosed {
			continue
		}
		if entry.batch != counted {
			counted, isHeld = entry.batch, 100*entry.batch.countHolders() > (hiddenBatchPercent+marginPercent)*v.config.Parameters.SampleSize
		}
		if isHeld {
			held.first = cmp.Or(held.first, entry.getPayment())
			held.hasRivals = held.hasRivals || held.first.ID != entry.getPayment().ID
		}
	}
	return held
}

// countHolders includes the members that claimed the open batch before this validator had it.
func (b *batchState) countHolders() (count int) {
	for position, member := range b.epoch.lanes[b.Lane].members {
		if b.answers.confidences[position] != None || member.getLengthAhead() > b.Height {
			count++
		}
	}
	return count
}

// advanceUncontested is advanceConfidence for a batch or an entry without a known rival.
func (v *Voter) advanceUncontested(batch *batchState, counted *tally, mine Confidence, mayRise bool) Confidence {
	if mayRise && mine == Preferred && counted.countAtLeast(Preferred)+batch.receiverCount >= v.firstVoteCount {
		mine = Voted
	}
	return counted.advanceConfidence(v.config.Parameters, mine, mayRise)
}
