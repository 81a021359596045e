package checkpoint

import (
	"errors"
	"fmt"
	"slices"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/internal/protocol"
)

// errUndetermined reports an entry that is neither eligible nor excludable.
var errUndetermined = errors.New("entry is neither eligible nor excludable")

// ChainHeader is a batch header with its chain hash.
type ChainHeader struct {
	lane.Header
	Hash protocol.Hash
}

// EligibleBatch is a batch with at least one eligible entry.
type EligibleBatch struct {
	ChainHeader
	IsEligible []bool // by entry index; nil if every entry is eligible
	// ProvisionalIndexes ascend, and name the entries that are eligible only because the proposal lists them (R15).
	ProvisionalIndexes []int
	// UnconfirmedIndexes ascend, and name those of ProvisionalIndexes for which at most f reports have a vote or can lack one.
	UnconfirmedIndexes []int
	// UnconfirmedWithImagesIndexes is the same if the reports with CanBeImage can lack one too.
	UnconfirmedWithImagesIndexes []int
}

// Tally is the result of the recount of a valid proposal.
type Tally struct {
	Eligible []EligibleBatch // in the order of the proposal's headers
	// IsLaneActive reports, by lane, whether the batch-level count of some batch is eligible.
	IsLaneActive []bool
}

// voteCount counts reports with a vote, and the subset with a lock.
type voteCount struct{ votes, locks int32 }

// levelCounts holds the count of one report. A table avoids branches on levels, which are not predictable.
var levelCounts = [levelCount]voteCount{LevelVote: {votes: 1}, LevelLock: {votes: 1, locks: 1}}

func (c *voteCount) addLevel(level Level, reportCount int32) {
	c.votes += levelCounts[level].votes * reportCount
	c.locks += levelCounts[level].locks * reportCount
}

// isEligible is the first condition of R8: no rival can be decided.
func (c voteCount) isEligible(p *params.Parameters) bool {
	return int(c.votes) >= p.EligibleVotes || int(c.locks) >= p.EligibleLocks
}

// isExcludable is the second condition of R8: the entry was not decided and never will be.
func (c voteCount) isExcludable(p *params.Parameters, reportCount int) bool {
	return reportCount-int(c.locks) >= p.ExcludeReports
}

func (d *Draft) isEligibleByCount(p *params.Parameters, count voteCount) bool {
	return count.isEligible(p) && (count.locks > 0 || !d.RequiresLocks)
}

// weightedLevels is the levels of a batch in reportCount identical sections.
type weightedLevels struct {
	batchLevels
	reportCount int32
	next        *weightedLevels // of the same batch
}

// batchCount accumulates the reports that cover one batch, over all chains that share it.
type batchCount struct {
	voteCount               // by batch level
	coveringCount     int32 // reports that cover the batch
	parentIndex       int32
	exceptionalLevels *weightedLevels
}

// recountEntries applies R8 to the reports of a draft. It fails unless every entry is eligible or excludable.
func recountEntries(members *membership.Configuration, draft *Draft) (Tally, error) {
	counts, err := countBatches(draft)
	if err != nil {
		return Tally{}, err
	}
	p, reportCount := &members.Parameters, len(draft.Reports)
	withoutVouched := countCompleteReports(draft, counts, func(report *SignedReport) bool { return report.CanLackVotes })
	withoutImages := countCompleteReports(draft, counts, func(report *SignedReport) bool { return report.CanLackVotes || report.CanBeImage })
	tally := Tally{IsLaneActive: make([]bool, members.LaneCount)}
	var entryCounts []voteCount
	var isEligible []bool
	for headerIndex := range counts {
		count, header, listed := &counts[headerIndex], &draft.Headers[headerIndex], draft.provisional[headerIndex]
		if upperBound := (voteCount{count.coveringCount, count.coveringCount}); listed == nil && !upperBound.isEligible(p) && upperBound.isExcludable(p, reportCount) {
			continue
		}
		if count.isEligible(p) {
			tally.IsLaneActive[header.Lane] = true
		}
		entryCounts = count.countEntries(entryCounts[:0], header.PaymentCount)
		batch, eligibleCount := EligibleBatch{ChainHeader: *header}, 0
		isEligible = slices.Grow(isEligible[:0], len(entryCounts))[:len(entryCounts)]
		for index, entryCount := range entryCounts {
			isEligible[index] = draft.isEligibleByCount(p, entryCount)
			if !isEligible[index] && listed.hasIndex(index) {
				isEligible[index], batch.ProvisionalIndexes = true, append(batch.ProvisionalIndexes, index)
			}
			if isEligible[index] {
				eligibleCount++
			} else if !entryCount.isExcludable(p, reportCount) {
				return Tally{}, fmt.Errorf("%w: lane %d, height %d, index %d has %d votes and %d locks in %d reports",
					errUndetermined, header.Lane, header.Height, index, entryCount.votes, entryCount.locks, reportCount)
			}
		}
		if eligibleCount == 0 {
			continue
		}
		if len(batch.ProvisionalIndexes) > 0 {
			batch.UnconfirmedIndexes = withoutVouched.listUnconfirmed(p, headerIndex, &batch)
			batch.UnconfirmedWithImagesIndexes = withoutImages.listUnconfirmed(p, headerIndex, &batch)
		}
		if eligibleCount < len(entryCounts) {
			batch.IsEligible = slices.Clone(isEligible)
		}
		tally.Eligible = append(tally.Eligible, batch)
	}
	return tally, nil
}

// completeCounts is the result of countBatches for the reports that lack no vote, and the number of the others.
type completeCounts struct {
	batches         []batchCount
	incompleteCount int
}

// countCompleteReports takes the result of countBatches for all reports of draft.
func countCompleteReports(draft *Draft, counts []batchCount, canLackVotes func(*SignedReport) bool) completeCounts {
	if len(draft.provisional) == 0 || !slices.ContainsFunc(draft.Reports, canLackVotes) {
		return completeCounts{batches: counts}
	}
	reports := slices.DeleteFunc(slices.Clone(draft.Reports), canLackVotes)
	complete, _ := countBatches(&Draft{Headers: draft.Headers, Reports: reports}) // It has succeeded for all reports.
	return completeCounts{batches: complete, incompleteCount: len(draft.Reports) - len(reports)}
}

// listUnconfirmed returns the provisional indexes of batch for which at most f reports have a vote or can lack one.
func (c completeCounts) listUnconfirmed(p *params.Parameters, headerIndex int, batch *EligibleBatch) []int {
	entryCounts := c.batches[headerIndex].countEntries(nil, batch.PaymentCount)
	return slices.DeleteFunc(slices.Clone(batch.ProvisionalIndexes), func(index int) bool {
		return int(entryCounts[index].votes)+c.incompleteCount > p.FaultyCount
	})
}

// countEntries appends the count of each of the batch's entryCount entries to buffer.
func (c *batchCount) countEntries(buffer []voteCount, entryCount int) []voteCount {
	buffer = slices.Grow(buffer, entryCount)[:entryCount]
	for index := range buffer {
		buffer[index] = c.voteCount
	}
	for levels := c.exceptionalLevels; levels != nil; levels = levels.next {
		for index, level := range levels.iterateExceptions(entryCount) {
			buffer[index].addLevel(levels.level, -levels.reportCount)
			buffer[index].addLevel(level, levels.reportCount)
		}
	}
	return buffer
}

// countBatches returns one batchCount per header of draft. It reads each distinct section once.
func countBatches(draft *Draft) ([]batchCount, error) {
	counts := make([]batchCount, len(draft.Headers))
	headerIndexes := make(map[protocol.Hash]int32, len(draft.Headers))
	for index := range draft.Headers {
		header := &draft.Headers[index]
		parentIndex, hasParent := headerIndexes[header.PreviousHash]
		if _, isDuplicate := headerIndexes[header.Hash]; isDuplicate || hasParent != (header.Height > 0) {
			return nil, fmt.Errorf("header %d (lane %d, height %d) is a duplicate or has no parent", index, header.Lane, header.Height)
		}
		counts[index].parentIndex, headerIndexes[header.Hash] = parentIndex, int32(index)
	}
	var path []int32
	sections, _ := deduplicateSections(draft.Reports)
	exceptionalCount := 0
	for _, section := range sections {
		exceptionalCount += section.exceptionalCount
	}
	exceptional := make([]weightedLevels, 0, exceptionalCount)
	for _, section := range sections {
		if section.batchCount == 0 {
			continue
		}
		index, isKnown := headerIndexes[section.chainHash]
		if !isKnown || draft.Headers[index].Lane != section.lane || draft.Headers[index].Height != section.batchCount-1 {
			return nil, fmt.Errorf("no header matches chain %x of lane %d with %d batches", section.chainHash[:4], section.lane, section.batchCount)
		}
		path = slices.Grow(path[:0], section.batchCount)[:section.batchCount]
		for height := section.batchCount - 1; height >= 0; height-- {
			path[height], index = index, counts[index].parentIndex
		}
		for height, levels := range section.iterateBatches() {
			count := &counts[path[height]]
			count.coveringCount += section.reportCount
			count.addLevel(levels.level, section.reportCount)
			if levels.form != formRun {
				exceptional = append(exceptional, weightedLevels{levels, section.reportCount, count.exceptionalLevels})
				count.exceptionalLevels = &exceptional[len(exceptional)-1]
			}
		}
	}
	return counts, nil
}

// distinctSection is a section of one lane with the number of reports that contain it.
type distinctSection struct {
	*Section
	lane        int
	reportCount int32
}

// deduplicateSections returns the distinct sections, lane by lane in order of first use, and for each
// lane and report the index of its section: indexes[lane*len(reports)+reportIndex].
func deduplicateSections(reports []*SignedReport) (sections []distinctSection, indexes []int32) {
	if len(reports) == 0 {
		return nil, nil
	}
	indexes = make([]int32, 0, len(reports)*len(reports[0].Sections))
	indexByHash := map[protocol.Hash]int32{}
	for laneIndex := range reports[0].Sections {
		clear(indexByHash)
		for _, report := range reports {
			section := report.Sections[laneIndex]
			index, isKnown := indexByHash[section.hash]
			if !isKnown {
				index = int32(len(sections))
				indexByHash[section.hash] = index
				sections = append(sections, distinctSection{Section: section, lane: laneIndex})
			}
			sections[index].reportCount++
			indexes = append(indexes, index)
		}
	}
	return sections, indexes
}
