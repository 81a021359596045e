package snow

import (
	"math"
	"slices"

	"voltra.dev/voltra/internal/params"
)

const (
	// readyPercent is over half, or two groups of batches would take turns and each get every second round.
	readyPercent = 60
	// decisionPercent is higher, because the other batches then wait for the next Step. It leaves out a faulty lane.
	decisionPercent = 85
)

// IsStepReady reports whether Step would now raise most of the batches that the last Step raised and did not
// decide, or whether there are none. It affects only the timing of the rounds.
//
// A status adds at most one answer to a tally. So a false result holds, without a count, until enough have arrived.
func (v *Voter) IsStepReady() bool {
	if v.inbox.missingCount <= 0 {
		v.countInbox()
		v.inbox.missingCount, _ = v.countMissingStatuses(Voted, readyPercent)
	}
	return v.inbox.missingCount <= 0
}

// IsDecisionReady reports whether DecideBatches would now decide most of the batches that the last Step left
// one round short of beta. It is false if there are none, and affects only the timing.
func (v *Voter) IsDecisionReady() bool {
	if v.inbox.decisionMissingCount <= 0 {
		v.countInbox()
		count, hasBatch := v.countMissingStatuses(v.beta-1, decisionPercent)
		if v.inbox.decisionMissingCount = count; !hasBatch {
			v.inbox.decisionMissingCount = math.MaxInt
		}
	}
	return v.inbox.decisionMissingCount <= 0
}

// countMissingStatuses returns the least number of further statuses with which percent of the batches can rise that
// the last Step raised to minConfidence or more and did not decide.
func (v *Voter) countMissingStatuses(minConfidence Confidence, percent int) (count int, hasBatch bool) {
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
	if len(counts) == 0 {
		return 0, false
	}
	slices.Sort(counts)
	return counts[(percent*len(counts)-1)/100], true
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
	return min(parameters.Alpha-t.countAtLeast(mine), parameters.AdoptThreshold-t.countAtLeast(Confidence(parameters.Beta)))
}
