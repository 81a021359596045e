package snow

import (
	"slices"

	"voltra.dev/voltra/internal/params"
)

// readyPercent is over half, or two groups of batches would take turns and each get every second round.
const readyPercent = 60

// IsStepReady reports whether Step would now raise most of the batches that the last Step raised and did not
// decide, or whether there are none. It affects only the timing of the rounds.
//
// A status adds at most one answer to a tally. So a false result holds, without a count, until enough have arrived.
func (v *Voter) IsStepReady() bool {
	if v.inbox.missingCount <= 0 {
		v.countInbox()
		v.inbox.missingCount = v.countMissingStatuses()
	}
	return v.inbox.missingCount <= 0
}

func (v *Voter) countMissingStatuses() int {
	counts := make([]int, 0, 128)
	for _, epoch := range v.epochs {
		if epoch.isFrozen {
			continue
		}
		for index := range epoch.lanes {
			chain := &epoch.lanes[index]
			for _, batch := range chain.batches[chain.firstOpen:] {
				if batch.raisedTick == v.tick && batch.confidence >= Voted && batch.confidence < v.beta {
					counts = append(counts, batch.tally.countMissingAnswers(v.config.Parameters, batch.confidence))
				}
			}
		}
	}
	if len(counts) == 0 {
		return 0
	}
	slices.Sort(counts)
	return counts[(readyPercent*len(counts)-1)/100]
}

// countMissingAnswers returns the least number of further answers with which advanceConfidence raises mine.
func (t *tally) countMissingAnswers(parameters *params.Parameters, mine Confidence) int {
	return min(parameters.Alpha-t.countAtLeast(mine), parameters.AdoptThreshold-t.countAtLeast(Confidence(parameters.Beta)))
}
