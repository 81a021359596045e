package recovery

import (
	"fmt"
	"slices"
	"time"

	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/protocol"
)

// R13. The stale test has three results. Enough replies let a disk pass. Only the validator's own signature on
// something that the disk lacks makes it stale. Otherwise the test stays open: the validator catches up, but
// votes only after more replies or after the normal path, which cosigning.go can complete.

// maxNamedValidators limits each list of validators in the status.
const maxNamedValidators = 10

// replyCounts summarizes the replies whose number a verified certificate backs.
type replyCounts struct {
	currentCount, staleWithRepliesCount, votingCount, followingCount int
	highestCurrent, highestStaleWithReplies, highestVoting           uint64
	// resumingCount of the votingCount validators have Progress.IsResuming at the highest certificate.
	resumingCount int
	// nearlyLaggingCount of the currentCount validators would lag after one more certificate.
	nearlyLaggingCount int
	// currentFollowerCount of the currentCount validators do not vote.
	currentFollowerCount int
	// unreservedCount of the currentCount validators have no reservation in which a vote can be missing from the disk.
	// uncertainCount of those can have lost one, but only in a way for which they count toward f.
	unreservedCount, uncertainCount int
	// hasLaggingReply means that a validator must catch up before its reply counts, and can be waiting for that of this one.
	hasLaggingReply bool
	// overdueAt is the time at which f+1 validators, and so an honest one, will have had the highest certificate for StalledNetworkTimeout. It is zero with fewer replies.
	overdueAt time.Time
	// missing holds the first validators that are not among the currentCount, and reserved the first that are not unreserved.
	missing, reserved []protocol.ValidatorIndex
}

// openTest is the state of a disk before it has stored any checkpoint without a result of the stale test.
type openTest struct{ number, startEpoch uint64 }

// getTestedNumber returns the last checkpoint that the validator can have applied as a voter, if its disk is intact.
func (m *Machine) getTestedNumber() uint64 {
	if test := m.reservations.saved.openTest; test != nil {
		return test.number
	}
	return m.startNumber
}

func (m *Machine) hasTestTimedOut() bool {
	return m.env.GetTime().Sub(m.startedAt) >= StalledNetworkTimeout
}

// tickStaleTest passes a disk that is at most maxCurrentLag behind, or whose validator has reserved nothing since.
func (m *Machine) tickStaleTest() {
	saved := &m.reservations.saved
	highestNumber, hasReplies := m.findHighestReply()
	switch highest := m.env.GetHighestCertificate().Certificate; {
	case highest != nil && m.hasLostSignature(highest.Epoch, highest.Signers):
		m.recordRollbackProof()
	case hasReplies && highestNumber <= m.getTestedNumber()+maxCurrentLag:
		m.hasPassedByLag = true
		m.passStaleTest()
	case m.countPassingReplies() >= m.countStaleTestReplies():
		m.passStaleTest()
	case m.config.IsKnownCurrent && m.hasTestTimedOut() && m.counts.currentCount >= m.parameters.Quorum-1:
		m.passStaleTest() // The start equals the end of a pause. The others have had the time to show a standby's signature.
	case saved.hasOpenTestOnDisk:
		m.becomeDeferred()
	case saved.openTest == nil && m.getHighestNumber() > m.getAppliedNumber() && (hasReplies || m.hasTestTimedOut() || m.counts.hasLaggingReply && m.isLagging(m.getAppliedNumber())):
		saved.openTest = &openTest{number: m.startNumber, startEpoch: m.reservations.startEpoch}
		saved.requestUrgentWrite()
	}
}

func (m *Machine) passStaleTest() {
	m.claimLostAcks()
	m.becomePassed()
	m.reservations.saved.closeTest()
	m.env.ApplyNextBundle()
}

// countPassingReplies omits the uncertain replies at first, so that a validator with a proof has time to answer.
func (m *Machine) countPassingReplies() int {
	if m.hasTestTimedOut() {
		return m.counts.unreservedCount
	}
	return m.counts.unreservedCount - m.counts.uncertainCount
}

// ignoresRollbackProofs is true after a vouch that has accepted lost votes. Any other yields to a proof, unless a fencing
// register has confirmed the disk, so that the proof is a standby's signature.
func (m *Machine) ignoresRollbackProofs() bool {
	return m.config.IsVouched && (m.config.HasLostVotes || m.config.HasRegister && !m.config.FollowsStateSync)
}

// needsRollbackProof is true for a disk that was stale at the start too. That can be a copy, and only a stored proof makes a vouch refuse it.
func (m *Machine) needsRollbackProof() bool {
	return !m.ignoresRollbackProofs() && (!m.isStale() || m.phase == PhaseStale && !m.hasRollbackProof)
}

// recordRollbackProof starts its write before that of any later checkpoint, and reports whether the disk becomes stale by it.
func (m *Machine) recordRollbackProof() (becomesStale bool) {
	if m.hasRollbackProof, becomesStale = true, !m.isStale(); becomesStale {
		m.becomeMarkingStale()
	} else {
		m.writeStaleMark(true, func(time.Time) {})
	}
	return becomesStale
}

// hasLostSignature reports whether the sorted signers of a certified epoch prove a rollback.
// A validator signs a report or a checkpoint vote of an epoch only after it has stored the previous checkpoint.
func (m *Machine) hasLostSignature(epoch uint64, signers []protocol.ValidatorIndex) bool {
	if !m.needsRollbackProof() || epoch <= m.getTestedNumber()+1 || epoch <= m.cosigning.lastEpoch {
		return false
	}
	_, isSigner := slices.BinarySearch(signers, m.config.Self)
	return isSigner
}

// DetectLostSignature starts to write the stale mark if the next checkpoint proves a rollback, and reports whether it does.
func (m *Machine) DetectLostSignature(bundle *checkpoint.Bundle) bool {
	if m.isVoting() {
		return false
	}
	epoch := bundle.Certificate.Epoch
	isProof := m.hasLostSignature(epoch, bundle.Certificate.Signers) || m.hasLostSignature(epoch, bundle.Proposal.Reporters)
	return isProof && m.recordRollbackProof()
}

// findHighestReply returns the highest number among the replies of the stale test, once there are enough.
//
// Where n+f is odd, a bare quorum of current disks gives each of them one reply too few. So after
// StalledNetworkTimeout, validators with DiskStaleWithReplies fill the gap. Their replies never give one another that state.
func (m *Machine) findHighestReply() (highestNumber uint64, isComplete bool) {
	counts, requiredCount := &m.counts, m.countStaleTestReplies()
	if counts.currentCount >= requiredCount {
		return counts.highestCurrent, true
	}
	// R20: their numbers can be one lower than those of other signers, so one more checkpoint of lag can hide a handover.
	currentCount := counts.currentCount - counts.nearlyLaggingCount
	isComplete = m.hasTestTimedOut() &&
		currentCount+1 >= m.parameters.Quorum && currentCount+counts.staleWithRepliesCount >= requiredCount
	return max(counts.highestCurrent, counts.highestStaleWithReplies), isComplete
}

// countStaleTestReplies returns how many replies from validators that are not stale the stale test needs.
//
// A certificate has at least quorum-f-1 honest signers besides this validator, and any n-quorum+f+1
// others include one of them. The test asks for more at first, in case several disks were lost at once.
// It then settles for that least number, so that a bare quorum of current disks can resume.
func (m *Machine) countStaleTestReplies() int {
	parameters := m.parameters
	count := min(parameters.Quorum, parameters.CountHonest()-1)
	if m.hasTestTimedOut() {
		count = min(count, parameters.CountCoveringReplies())
	}
	return count
}

// isCounted reports whether a verified certificate backs reply, and its sender does not lag (R20).
func (m *Machine) isCounted(reply *progressReply) bool {
	return reply.hasReply && reply.number <= m.getHighestNumber() && !m.isLagging(reply.appliedNumber)
}

// countReplies ignores a later reservation that is below the highest certificate, because the stalled path first applies that checkpoint.
func (m *Machine) countReplies() replyCounts {
	var counts replyCounts
	var overdueTimes []time.Time
	state, backedNumber := &m.reservations, m.getHighestNumber()
	own := ReservationRank{LastEpoch: state.startEpoch, StartMillis: state.logged[m.config.Self].StartMillis}
	canHoldLostVotes := func(rank ReservationRank) bool { return compareRanks(rank, own) > 0 && rank.LastEpoch >= backedNumber }
	appendNamed := func(named []protocol.ValidatorIndex, index int) []protocol.ValidatorIndex {
		if len(named) == maxNamedValidators || index == int(m.config.Self) {
			return named
		}
		return append(named, protocol.ValidatorIndex(index))
	}
	for index, reply := range m.replies {
		if !m.isCounted(&reply) {
			counts.hasLaggingReply = counts.hasLaggingReply || reply.hasReply && m.isLagging(reply.appliedNumber)
			counts.missing = appendNamed(counts.missing, index)
			continue
		}
		if reply.disk == DiskNotStale {
			counts.currentCount, counts.highestCurrent = counts.currentCount+1, max(counts.highestCurrent, reply.number)
			if m.isOmittedByInformedTest(reply.appliedNumber) {
				counts.nearlyLaggingCount++
			}
			if !reply.isVoting {
				counts.currentFollowerCount++
			}
			if canHoldLostVotes(reply.reserved) {
				counts.reserved = appendNamed(counts.reserved, index)
			} else if counts.unreservedCount++; canHoldLostVotes(ReservationRank{LastEpoch: reply.uncertainEpoch}) {
				counts.uncertainCount++
			}
		} else {
			counts.missing = appendNamed(counts.missing, index)
		}
		if reply.disk == DiskStaleWithReplies {
			counts.highestStaleWithReplies = max(counts.highestStaleWithReplies, reply.number)
			if !m.isOmittedByInformedTest(reply.appliedNumber) {
				counts.staleWithRepliesCount++
			}
		}
		if reply.number == backedNumber {
			overdueTimes = append(overdueTimes, reply.overdueAt)
		}
		if reply.isResuming && reply.number == backedNumber {
			counts.resumingCount++
		}
		if reply.isVoting {
			counts.votingCount, counts.highestVoting = counts.votingCount+1, max(counts.highestVoting, reply.number)
		} else {
			counts.followingCount++
		}
	}
	if slices.SortFunc(overdueTimes, time.Time.Compare); len(overdueTimes) > m.parameters.FaultyCount {
		counts.overdueAt = overdueTimes[m.parameters.FaultyCount]
	}
	return counts
}

func (m *Machine) describeStaleTest() string {
	counts := &m.counts
	isLagging := m.getHighestNumber() > m.getTestedNumber()+maxCurrentLag
	count := counts.currentCount
	if isLagging {
		count = m.countPassingReplies()
	}
	description := fmt.Sprintf("the stale test has %d of %d replies that confirm the data directory", count, m.countStaleTestReplies())
	if len(counts.missing) > 0 {
		description += fmt.Sprintf("; silent or stale validators include %v", membership.ListSeatIDs(m.config.Members, counts.missing))
	}
	if isLagging && len(counts.reserved) > 0 {
		description += fmt.Sprintf("; validators that cannot exclude later votes of this one, as after an upgrade, a crash or a recovery, include %v", membership.ListSeatIDs(m.config.Members, counts.reserved))
	}
	if m.isCertificateOverdue(m.env.GetTime()) {
		description += "; start the silent validators; if that does not help and this disk was never rolled back, stop this one and run 'voltra node vouch --disk-is-current'"
	}
	return description
}
