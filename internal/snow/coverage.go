package snow

import (
	"iter"
	"slices"
	"time"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
)

// A decided entry has the locks of so many honest validators that alpha members of a complete sample include one of them.
// So if this validator holds every batch that alpha members had locked at some time, it holds every entry that was
// decided by then: that time is *covered*. Times are durations since an origin that the caller chooses.

// recordLocks notes the chain length up to the last entry that the sender of a section has locked.
func (v *Voter) recordLocks(member *memberState, parsed *section) {
	v.reader.startReading(parsed.claims)
	v.runs = v.reader.readRuns(v.runs[:0], parsed.length)
	claimedLength := 0
	for _, next := range v.runs {
		if v.isLock(next.confidence) {
			claimedLength = min(next.end, parsed.length)
		}
	}
	member.lockedLength = uint16(max(int(member.lockedLength), min(claimedLength+parsed.lockCorrection, parsed.length)))
}

// computeLockCorrection returns LaneStatus.LockCorrection for claims about chain.
func (v *Voter) computeLockCorrection(chain *laneState, claims []Claim) int {
	lockedLength, claimedLength := v.findLockedLength(chain.batches[:len(claims)]), len(claims)
	for claimedLength > 0 && !v.isLock(claims[claimedLength-1].Confidence) {
		claimedLength--
	}
	return lockedLength - claimedLength
}

func (v *Voter) isLock(confidence Confidence) bool {
	return int(confidence) >= v.config.Parameters.LockConfidence
}

func (v *Voter) hasLock(batch *batchState) bool {
	return (v.isLock(batch.confidence) && len(batch.Payments) > 0) || batch.lockedEntryCount > 0
}

// memberCoverage follows one member's locks. Only a chain hash shows that a lock is on this validator's batch and not on a
// fork, and that can come some statuses later. Under load there is always a newer lock, so the two times lag behind.
type memberCoverage struct {
	// This validator holds every batch that the member had locked at heldTime, and awaits the chain hashes for awaitedTime.
	heldTime, awaitedTime time.Duration
}

// advanceCoverage returns the heldTime of the member at position, whose counted statuses show all its locks up to knownUntil.
func (e *epochState) advanceCoverage(position int, knownUntil time.Duration) time.Duration {
	coverage := &e.coverage[position]
	for coverage.heldTime < knownUntil && e.isAwaitedBound(position) {
		coverage.heldTime, coverage.awaitedTime = coverage.awaitedTime, knownUntil
		for index := range e.lanes {
			member := &e.lanes[index].members[position]
			member.awaitedLength = member.lockedLength
		}
	}
	return coverage.heldTime
}

func (e *epochState) isAwaitedBound(position int) bool {
	for index := range e.lanes {
		if member := &e.lanes[index].members[position]; member.awaitedLength > member.boundLength {
			return false
		}
	}
	return true
}

// UpdateCoverage advances the covered time and returns it. getKnownUntil returns the time up to which
// the counted statuses of a member show all its locks.
func (v *Voter) UpdateCoverage(getKnownUntil func(protocol.ValidatorIndex) time.Duration) time.Duration {
	v.countInbox()
	var covered [2]time.Duration
	var storage [256]time.Duration
	for index, epoch := range v.epochs {
		times := storage[:0]
		for position, member := range epoch.sample.Members {
			if heldTime := epoch.advanceCoverage(position, getKnownUntil(member)); heldTime > v.coveredTime {
				times = append(times, heldTime)
			}
		}
		if len(times) < v.config.Parameters.Alpha {
			return v.coveredTime
		}
		slices.Sort(times)
		covered[index] = times[len(times)-v.config.Parameters.Alpha]
	}
	v.coveredTime = min(covered[0], covered[1])
	return v.coveredTime
}

// IterateOpenPayments yields the payments of the open or opposed entries that another validator can have decided before limit.
func (v *Voter) IterateOpenPayments(limit time.Duration) iter.Seq[*lane.Payment] {
	return func(yield func(*lane.Payment) bool) {
		for _, epoch := range v.epochs {
			for _, batch := range epoch.batches {
				if batch.undecidedUntil >= limit || v.isClosed(batch) && !batch.hasOpposed {
					continue
				}
				for index := range batch.Payments {
					if v.isEntryOpen(batch, index) && !yield(&batch.Payments[index]) {
						return
					}
				}
			}
		}
	}
}

func (v *Voter) isEntryOpen(batch *batchState, index int) bool {
	if batch.isSeparate(index) {
		position, _ := batch.searchEntry(index)
		return !batch.entries[position].isClosed || batch.entries[position].isOpposed
	}
	return batch.confidence < v.beta
}
