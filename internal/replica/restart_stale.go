package replica

import (
	"fmt"
	"slices"

	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/internal/protocol"
)

// R13. The stale test has three results. Enough replies let a disk pass. Only the validator's own signature on
// something that the disk lacks makes it stale. Otherwise the test stays open: the validator catches up, but
// votes only after more replies or after the normal path, which cosigning.go can complete.

// maxNamedValidators limits each list of validators in the status.
const maxNamedValidators = 10

// replyCounts summarizes the replies whose number a verified certificate backs.
type replyCounts struct {
	currentCount, informedCount, votingCount, followingCount int
	highestCurrent, highestInformed, highestVoting           uint64
	// currentFollowerCount of the currentCount validators do not vote.
	currentFollowerCount int
	// unreservedCount of the currentCount validators have no reservation in which a vote can be missing from the disk.
	// uncertainCount of those can have lost one, but only in a way for which they count toward f.
	unreservedCount, uncertainCount int
	// missing holds the first validators that are not among the currentCount, and reserved the first that are not unreserved.
	missing, reserved []protocol.ValidatorIndex
}

// openTest is the state of a disk before it has stored any checkpoint without a result of the stale test.
type openTest struct{ number, startEpoch uint64 }

func (s *restartState) isTestOpen() bool { return !s.hasPassed && !s.isStale }

// getTestedNumber returns the last checkpoint that the validator can have applied as a voter, if its disk is intact.
func (s *restartState) getTestedNumber() uint64 {
	if test := s.reservations.saved.openTest; test != nil {
		return test.number
	}
	return s.startNumber
}

func (r *Replica) hasTestTimedOut() bool {
	return r.now.Sub(r.restart.startedAt) >= stalledNetworkTimeout
}

// tickStaleTest passes a disk that is at most maxCurrentLag behind, or whose validator has reserved nothing since.
func (r *Replica) tickStaleTest() {
	state, saved := &r.restart, &r.restart.reservations.saved
	highestNumber, hasReplies := r.findHighestReply()
	switch highest := r.catchUp.highest; {
	case highest != nil && r.hasLostSignature(highest.Epoch, highest.Signers):
		r.writeStaleMark(true)
	case hasReplies && highestNumber <= state.getTestedNumber()+maxCurrentLag:
		state.hasPassedByLag = true
		r.passStaleTest()
	case r.countPassingReplies() >= r.countStaleTestReplies():
		r.passStaleTest()
	case saved.hasOpenTestOnDisk:
		state.canStore = true
	case saved.openTest == nil && r.catchUp.highestNumber > r.header.Number && (hasReplies || r.hasTestTimedOut()):
		saved.openTest = &openTest{number: state.startNumber, startEpoch: state.reservations.startEpoch}
		saved.requestUrgentWrite()
	}
}

func (r *Replica) passStaleTest() {
	r.claimLostAcks()
	r.restart.hasPassed, r.restart.canStore = true, true
	r.restart.reservations.saved.closeTest()
	r.applyNextBundle()
}

// countPassingReplies omits the uncertain replies at first, so that a validator with a proof has time to answer.
func (r *Replica) countPassingReplies() int {
	if r.hasTestTimedOut() {
		return r.restart.counts.unreservedCount
	}
	return r.restart.counts.unreservedCount - r.restart.counts.uncertainCount
}

// ignoresRollbackProofs is true after a vouch. One that has outlasted a state sync yields to a proof, unless it has accepted lost votes.
func (r *Replica) ignoresRollbackProofs() bool {
	return r.config.IsVouched && (!r.config.FollowsStateSync || r.config.HasLostVotes)
}

// hasLostSignature reports whether the sorted signers of a certified epoch prove a rollback.
// A validator signs a report or a checkpoint vote of an epoch only after it has stored the previous checkpoint.
func (r *Replica) hasLostSignature(epoch uint64, signers []protocol.ValidatorIndex) bool {
	state := &r.restart
	if state.isStale || r.ignoresRollbackProofs() || epoch <= state.getTestedNumber()+1 || epoch <= state.cosigning.lastEpoch {
		return false
	}
	_, isSigner := slices.BinarySearch(signers, r.config.Self)
	return isSigner
}

// detectLostSignature starts to write the stale mark if the next checkpoint proves a rollback, and reports whether it does.
func (r *Replica) detectLostSignature(bundle *checkpoint.Bundle) bool {
	if r.restart.isVoting {
		return false
	}
	epoch := bundle.Certificate.Epoch
	isProof := r.hasLostSignature(epoch, bundle.Certificate.Signers) || r.hasLostSignature(epoch, bundle.Proposal.Reporters)
	if isProof {
		r.writeStaleMark(true)
	}
	return isProof
}

// findHighestReply returns the highest number among the replies of the stale test, once there are enough.
//
// Where n+f is odd, a bare quorum of current disks gives each of them one reply too few. So after
// stalledNetworkTimeout, informed validators fill the gap. They never inform one another.
func (r *Replica) findHighestReply() (highestNumber uint64, isComplete bool) {
	counts, requiredCount := &r.restart.counts, r.countStaleTestReplies()
	if counts.currentCount >= requiredCount {
		return counts.highestCurrent, true
	}
	isComplete = r.hasTestTimedOut() &&
		counts.currentCount+1 >= r.members.Parameters.Quorum && counts.currentCount+counts.informedCount >= requiredCount
	return max(counts.highestCurrent, counts.highestInformed), isComplete
}

// countStaleTestReplies returns how many replies from validators that are not stale the stale test needs.
//
// A certificate has at least quorum-f-1 honest signers besides this validator, and any n-quorum+f+1
// others include one of them. The test asks for more at first, in case several disks were lost at once.
// It then settles for that least number, so that a bare quorum of current disks can resume.
func (r *Replica) countStaleTestReplies() int {
	parameters := &r.members.Parameters
	count := min(parameters.Quorum, parameters.CountHonest()-1)
	if r.hasTestTimedOut() {
		count = min(count, countCoveringReplies(parameters))
	}
	return count
}

// countCoveringReplies returns n-quorum+f+1, the fewest validators that include an honest signer of every certificate.
func countCoveringReplies(parameters *params.Parameters) int {
	return parameters.ValidatorCount - parameters.Quorum + parameters.FaultyCount + 1
}

// countReplies ignores a later reservation that is below the highest certificate, because the stalled path first applies that checkpoint.
func (r *Replica) countReplies() replyCounts {
	var counts replyCounts
	state, backedNumber := &r.restart.reservations, r.catchUp.highestNumber
	own := reservationRank{lastEpoch: state.startEpoch, startMillis: state.logged[r.config.Self].startMillis}
	canHoldLostVotes := func(rank reservationRank) bool { return compareRanks(rank, own) > 0 && rank.lastEpoch >= backedNumber }
	appendNamed := func(named []protocol.ValidatorIndex, index int) []protocol.ValidatorIndex {
		if len(named) == maxNamedValidators || index == int(r.config.Self) {
			return named
		}
		return append(named, protocol.ValidatorIndex(index))
	}
	for index, reply := range r.restart.replies {
		if !reply.hasReply || reply.number > backedNumber {
			counts.missing = appendNamed(counts.missing, index)
			continue
		}
		if reply.disk == diskNotStale {
			counts.currentCount, counts.highestCurrent = counts.currentCount+1, max(counts.highestCurrent, reply.number)
			if !reply.isVoting {
				counts.currentFollowerCount++
			}
			if canHoldLostVotes(reply.reserved) {
				counts.reserved = appendNamed(counts.reserved, index)
			} else if counts.unreservedCount++; canHoldLostVotes(reservationRank{lastEpoch: reply.uncertainEpoch}) {
				counts.uncertainCount++
			}
		} else {
			counts.missing = appendNamed(counts.missing, index)
		}
		if reply.disk == diskInformed {
			counts.informedCount, counts.highestInformed = counts.informedCount+1, max(counts.highestInformed, reply.number)
		}
		if reply.isVoting {
			counts.votingCount, counts.highestVoting = counts.votingCount+1, max(counts.highestVoting, reply.number)
		} else {
			counts.followingCount++
		}
	}
	return counts
}

func (r *Replica) describeStaleTest() string {
	counts := &r.restart.counts
	isLagging := r.catchUp.highestNumber > r.restart.getTestedNumber()+maxCurrentLag
	count := counts.currentCount
	if isLagging {
		count = r.countPassingReplies()
	}
	description := fmt.Sprintf("the stale test has %d of %d replies that confirm the data directory", count, r.countStaleTestReplies())
	if len(counts.missing) > 0 {
		description += fmt.Sprintf("; silent or stale validators include %v", counts.missing)
	}
	if isLagging && len(counts.reserved) > 0 {
		description += fmt.Sprintf("; validators that cannot exclude later votes of this one, as after an upgrade, a crash or a recovery, include %v", counts.reserved)
	}
	if r.isCertificateOverdue(r.now) {
		description += "; start the silent validators; if that does not help and this disk was never rolled back, stop this one and run 'voltra node vouch --disk-is-current'"
	}
	return description
}
