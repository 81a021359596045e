package snow

import (
	"slices"

	"voltra.dev/voltra/internal/protocol"
)

const (
	// minorityPercent is a share of the sample that the liars alone rarely reach.
	minorityPercent = 30
	// minorityWaitTicks gives the broadcast time to finish while less than half the sample has a batch.
	minorityWaitTicks = 4
	repairRetryTicks  = 3
)

type repairState struct {
	hasNews bool // a member has claimed a longer chain or another chain hash
	// missingTicks counts the calls of ListGaps for which the batch at missingHeight has been missing.
	missingHeight, missingTicks int
	waitTicks                   int
	hasReportedFork             bool
}

// Gap is a batch that enough of the sample holds and this validator does not.
type Gap struct {
	Epoch   uint64
	Lane    int
	Height  int
	Holders []protocol.ValidatorIndex
	// Length exceeds Height. More members than the liars claim a chain of at least this length.
	Length int
}

// ListGaps returns the batches to pull: the next one of a chain, or once for each lane a batch of
// another chain, which proves the fork. The caller invokes it once a tick.
func (v *Voter) ListGaps() []Gap {
	v.countInbox()
	var gaps []Gap
	for _, epoch := range v.epochs {
		for laneIndex := range epoch.lanes {
			chain := &epoch.lanes[laneIndex]
			if chain.repair.waitTicks > 0 && chain.repair.missingHeight == len(chain.batches) {
				chain.repair.waitTicks--
			} else if chain.repair.hasNews && !epoch.isFrozen {
				chain.repair.hasNews = false
				if height, holders := chain.findGap(epoch.sample); len(holders) > 0 {
					length := max(height+1, chain.getClaimedLength())
					gaps = append(gaps, Gap{Epoch: epoch.number, Lane: laneIndex, Height: height, Holders: holders, Length: length})
				}
			}
		}
	}
	return gaps
}

func (l *laneState) findGap(sample *Sample) (int, []protocol.ValidatorIndex) {
	isAhead := func(member *memberState) bool {
		return int(member.claimedLength) > len(l.batches) && member.forkLength == 0
	}
	aheadCount, forkCount, forkLength := 0, 0, 0
	for position := range l.members {
		if member := &l.members[position]; isAhead(member) {
			aheadCount++
		} else if member.forkLength != 0 {
			forkCount, forkLength = forkCount+1, max(forkLength, int(member.forkLength))
		}
	}
	repair, minority := &l.repair, len(l.members)*minorityPercent/100
	if forkCount > minority && !repair.hasReportedFork {
		repair.hasReportedFork = true
		return forkLength - 1, l.listMembers(sample, func(member *memberState) bool { return member.forkLength != 0 })
	}
	if repair.missingHeight != len(l.batches) {
		repair.missingHeight, repair.missingTicks, repair.waitTicks = len(l.batches), 0, 0
	}
	if aheadCount <= minority {
		return 0, nil
	}
	repair.hasNews = true
	if repair.missingTicks++; 2*aheadCount < len(l.members) && repair.missingTicks < minorityWaitTicks {
		return 0, nil
	}
	repair.waitTicks = repairRetryTicks
	return len(l.batches), l.listMembers(sample, isAhead)
}

// getClaimedLength returns the greatest chain length that over minorityPercent of the members claim.
func (l *laneState) getClaimedLength() int {
	lengths := make([]int, len(l.members))
	for position := range l.members {
		lengths[position] = int(l.members[position].claimedLength)
	}
	slices.Sort(lengths)
	return lengths[len(lengths)-1-len(lengths)*minorityPercent/100]
}

func (l *laneState) listMembers(sample *Sample, isIncluded func(*memberState) bool) []protocol.ValidatorIndex {
	var validators []protocol.ValidatorIndex
	for position := range l.members {
		if isIncluded(&l.members[position]) {
			validators = append(validators, sample.Members[position])
		}
	}
	return validators
}
