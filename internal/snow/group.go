package snow

import (
	"bytes"
	"slices"

	"voltra.dev/voltra/internal/lane"
)

// A section of a few bytes can cost a pass over every separate entry of a lane. A member gets maxCostlyPasses
// passes over more than costlyEntryCount entries per lane and tick. An honest one sends one status per tick.
const (
	costlyEntryCount = 256
	maxCostlyPasses  = 4
)

// maxComparedGroups bounds the search for the group of a section.
const maxComparedGroups = 24

// boundClaims is what a section claims about the first length batches of this validator's chain.
type boundClaims struct {
	length int
	// boundLength is the length of the prefix that a chain hash of the member binds. It is at most length.
	boundLength int
	// claimedLength is the length of the member's chain, which encoded covers.
	claimedLength int
	encoded       []byte
}

// memberGroup lists the members that have sent identical claims about one chain, which are then decoded once.
type memberGroup struct {
	boundClaims
	positions []uint16
}

// joinGroup adds a member to a group with its claims. That group is not before the member's previous one,
// so each member's sections are counted in their order of arrival.
func (l *laneState) joinGroup(position int, claims boundClaims) {
	member, count := &l.members[position], len(l.groups)
	index := count
	for candidate := count - 1; candidate >= max(int(member.groupIndex), count-maxComparedGroups); candidate-- {
		if group := &l.groups[candidate]; group.length == claims.length && group.boundLength == claims.boundLength &&
			group.claimedLength == claims.claimedLength && bytes.Equal(group.encoded, claims.encoded) {
			index = candidate
			break
		}
	}
	if index == count {
		l.groups = slices.Grow(l.groups, 1)[:count+1]
		l.groups[index] = memberGroup{boundClaims: claims, positions: l.groups[index].positions[:0]}
	}
	l.groups[index].positions, member.groupIndex = append(l.groups[index].positions, uint16(position)), uint16(index)
}

// countGroups counts and removes the groups of chain. It skips the batches below firstHeight.
func (v *Voter) countGroups(chain *laneState, firstHeight int) {
	for index := range chain.groups {
		group := &chain.groups[index]
		positions := group.positions[:0]
		for _, position := range group.positions {
			member := &chain.members[position]
			if member.groupIndex = 0; member.costlyTick != uint8(v.tick) {
				member.costlyTick, member.costlyPassCount = uint8(v.tick), 0
			}
			if member.costlyPassCount < maxCostlyPasses {
				positions = append(positions, position)
			}
		}
		if len(positions) > 0 && v.countRuns(chain, positions, &group.boundClaims, firstHeight) > costlyEntryCount {
			for _, position := range positions {
				chain.members[position].costlyPassCount = min(chain.members[position].costlyPassCount+1, maxCostlyPasses)
			}
		}
	}
	chain.groups = chain.groups[:0]
}

// countRuns counts claims as the answers of the members at positions. It returns the number of exceptions
// and separate entries that they cover.
func (v *Voter) countRuns(chain *laneState, positions []uint16, claims *boundClaims, firstHeight int) (entryCount int) {
	reader := &v.reader
	reader.startReading(claims.encoded)
	if v.runs = reader.readRuns(v.runs[:0], claims.claimedLength); reader.hasFailed() {
		return 0
	}
	// The exceptions of the runs from unreadEnd on are read. Those of the other batches are decoded only to reach those of an open one.
	unreadEnd := len(v.runs)
	for index := len(v.runs) - 1; index >= 0 && v.runs[index].end > firstHeight; index-- {
		next := &v.runs[index]
		if next.confidence == None {
			continue
		}
		for height := max(next.start, firstHeight); height < min(next.end, claims.length); height++ {
			batch, limit := chain.batches[height], claims.getLimit(height, v.beta)
			if batch.answers.confidences == nil {
				continue // the batch is closed
			}
			var number uint16
			if next.hasExceptions {
				entryCount += v.skipExceptions(v.runs[index+1 : unreadEnd])
				// R3: a batch whose exceptions are cut off or malformed gets no answer.
				if number, unreadEnd = v.readPattern(batch, reader, next.confidence, limit), index; reader.hasFailed() {
					continue
				}
				entryCount += batch.answers.patterns[number-1].countExceptions()
			}
			awaitsVotes := batch.spansSilence && !v.isSeenInVoting(batch) // Votes from before the silence show nothing.
			previousTally := batch.tally
			if countClaim(batch, positions, min(next.confidence, limit), number); !batch.followsMissedBatch && (next.hasExceptions || batch.tally != previousTally && v.isSeenInVoting(batch)) {
				batch.decisionBound = max(batch.decisionBound, v.statusTime)
			}
			if awaitsVotes && v.isSeenInVoting(batch) {
				batch.spansSilence = false
			}
			entryCount += len(batch.entries)
		}
	}
	return entryCount
}

// skipExceptions reads the exceptions of runs, and returns their number.
func (v *Voter) skipExceptions(runs []run) (count int) {
	for index := len(runs) - 1; index >= 0; index-- {
		if runs[index].hasExceptions {
			v.exceptions = v.reader.readExceptions(v.exceptions, runs[index].confidence, v.beta, lane.MaxPaymentCount)
			count += len(v.exceptions)
		}
	}
	return count
}

// getLimit returns the highest confidence that counts at height. A claim that no chain hash binds counts as a preference at most (R3).
func (c *boundClaims) getLimit(height int, beta Confidence) Confidence {
	if height >= c.boundLength {
		return Preferred
	}
	return beta
}
