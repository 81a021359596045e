package snow

import (
	"math"
	"slices"

	"voltra.dev/voltra/internal/params"
)

// These affect only the timing of the rounds; journal/tick.md has the measurements.
const (
	// sparePercent is the share of the honest answers beyond alpha after which a batch that cannot rise is left behind.
	sparePercent = 75
	// decisionPercent leaves out a faulty lane. The other batches wait for the next Step.
	decisionPercent = 85
	// The median batch shows how many answers to the last Step have arrived.
	medianPercent = 50
)

// IsStepReady reports whether Step would now raise every batch that the last Step raised and did not decide, or whether
// so many answers have arrived that waiting would not help. A batch that a few validators leave behind lacks their
// answers in the next round, so that more leave it behind, until it has lost a whole round.
//
// A status adds at most one answer to a tally. So a false result holds, without a count, until enough have arrived.
func (v *Voter) IsStepReady() bool {
	if v.inbox.missingCount <= 0 {
		v.countMissingStatuses()
	}
	return v.inbox.missingCount <= 0
}

// IsMedianReady reports whether Step would now raise at least half of those batches.
func (v *Voter) IsMedianReady() bool {
	if v.inbox.missingCount <= max(v.medianLead, 0) {
		v.countMissingStatuses()
	}
	return v.inbox.missingCount <= v.medianLead
}

func (v *Voter) countMissingStatuses() {
	parameters, counts := v.config.Parameters, v.listMissingCounts(Voted)
	medianCount, spareCount := findPercentile(counts, medianPercent), parameters.SampleSize-parameters.SampleSize/5-parameters.Alpha
	v.medianLead = min(findPercentile(counts, 100)-medianCount, (spareCount*sparePercent+99)/100)
	v.inbox.missingCount = medianCount + v.medianLead
}

// IsDecisionReady reports whether DecideBatches would now decide most of the batches that the last Step left
// one round short of beta. It is false if there are none.
func (v *Voter) IsDecisionReady() bool {
	if v.inbox.decisionMissingCount <= 0 {
		counts := v.listMissingCounts(v.beta - 1)
		if v.inbox.decisionMissingCount = findPercentile(counts, decisionPercent); len(counts) == 0 {
			v.inbox.decisionMissingCount = math.MaxInt
		}
	}
	return v.inbox.decisionMissingCount <= 0
}

// findPercentile returns 0 if ascending is empty.
func findPercentile(ascending []int, percent int) int {
	if len(ascending) == 0 {
		return 0
	}
	return ascending[(percent*len(ascending)-1)/100]
}

// listMissingCounts returns, in ascending order, the least number of further statuses with which each batch can rise
// that the last Step raised to minConfidence or more and did not decide. A surplus is negative.
func (v *Voter) listMissingCounts(minConfidence Confidence) []int {
	v.countInbox()
	counts := make([]int, 0, 128)
	for _, epoch := range v.epochs {
		if epoch.isFrozen {
			continue
		}
		for index := range epoch.lanes {
			chain := &epoch.lanes[index]
			for _, batch := range chain.batches[chain.firstOpen:] {
				if batch.raisedTick == v.tick && batch.confidence >= minConfidence && batch.confidence < v.beta {
					counts = append(counts, v.countBatchMissing(batch))
				}
			}
		}
	}
	slices.Sort(counts)
	return counts
}

// countBatchMissing includes the entries for which the batch would wait. Liars that support a batch
// apart from those entries would otherwise start a round that raises nothing.
func (v *Voter) countBatchMissing(batch *batchState) int {
	missingCount := batch.tally.countMissingAnswers(v.config.Parameters, batch.confidence)
	if batch.openCount <= maxLaggingEntries {
		return missingCount
	}
	v.recountEntries(batch)
	entryCounts := make([]int, 0, 64)
	for _, entry := range batch.entries {
		if !entry.isClosed && entry.coin == nil && entry.confidence == batch.confidence {
			entryCounts = append(entryCounts, entry.tally.countMissingAnswers(v.config.Parameters, entry.confidence))
		}
	}
	if len(entryCounts) <= maxLaggingEntries {
		return missingCount
	}
	slices.Sort(entryCounts)
	return max(missingCount, entryCounts[len(entryCounts)-1-maxLaggingEntries])
}

// countMissingAnswers returns the least number of further answers with which advanceConfidence raises mine.
func (t *tally) countMissingAnswers(parameters *params.Parameters, mine Confidence) int {
	missingCount := parameters.Alpha
	for _, count := range t[mine : parameters.Beta+1] { // No answer counts for more than beta.
		missingCount -= int(count)
	}
	return min(missingCount, parameters.AdoptThreshold-int(t[parameters.Beta]))
}
