package recovery

import (
	"fmt"
	"slices"
	"time"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// R13. A validator cannot tell from its own disk whether that disk is current, so it asks the others.
const (
	// maxCurrentLag is the most certificates that the log of a disk that is not stale is behind.
	maxCurrentLag = 1
	// BindingEpochCount is the 3 of c+3. A quorum's highest number c can be one below a formed certificate, whose holder
	// votes two epochs further. So no vote from before the start is in an epoch above c+3.
	BindingEpochCount = 3
	// StalledNetworkTimeout is the time without a new certificate after which a current disk resumes.
	StalledNetworkTimeout = 10 * time.Second

	firstQueryInterval = 200 * time.Millisecond
	maxQueryInterval   = 2 * time.Second
)

// progressReply is the latest answer of one validator to this start's nonce.
type progressReply struct {
	number, appliedNumber, uncertainEpoch uint64
	reserved                              ReservationRank
	hasReply, isVoting, isResuming        bool
	disk                                  DiskState
	// overdueAt is the time at which the sender will have had the certificate number for StalledNetworkTimeout.
	overdueAt time.Time
}

func (m *Machine) tickFollower(now time.Time) {
	m.queryProgress(now)
	if m.hasNewReply || m.evaluatedNumber != m.getHighestNumber() {
		m.hasNewReply, m.evaluatedNumber = false, m.getHighestNumber()
		m.counts = m.countReplies()
	}
	m.hasHadTestReplies = m.hasHadTestReplies || m.counts.currentCount >= m.countStaleTestReplies()
	if m.isWritingMark() {
		return
	}
	if m.isTestOpen() {
		m.tickStaleTest()
	}
	if !m.canStore() || m.isWritingMark() {
		return
	}
	if m.isBehindArchive() {
		return
	}
	m.tickCosigning(now)
	if m.resumeNumber == 0 && m.counts.votingCount >= m.countNormalPathReplies() {
		// A disk that was restored from an archive can be ahead of every voting validator.
		highestNumber := max(m.counts.highestVoting, m.startNumber)
		m.resumeNumber = max(highestNumber+BindingEpochCount, m.config.FirstStampNumber) // R19
	}
	m.hasVotingQuorum = m.hasVotingQuorum || m.counts.votingCount-m.counts.resumingCount >= m.parameters.Quorum
	isNormalPathDone := m.IsNormalPathDone()
	switch {
	case isNormalPathDone && m.isStale():
		if m.resetSavedState(); !m.reservations.saved.isWritePending() {
			m.becomeClearingMark()
		}
	case isNormalPathDone && !m.hasPassed():
		m.resetSavedState()
		m.recordRecovery(now) // The disk can be an image.
		m.reservations.saved.recoveredNumber = m.getAppliedNumber()
		m.reservations.saved.requestUrgentWrite()
		m.becomePassed()
	case m.reservations.saved.canRestoreOpenTest() || m.isAwaitingTables(now):
	case !m.IsReserved(m.getHighestNumber()):
	case isNormalPathDone || m.getAppliedNumber() == m.getHighestNumber() && (!m.isStale() && m.isNetworkStalled(now)):
		m.resolveLostAcks(!isNormalPathDone && m.hasPassedByLag)
		if !isNormalPathDone {
			m.stalledEpoch = m.getAppliedNumber() + 1
			m.lastLostVoteEpoch = m.getAppliedNumber() + BindingEpochCount
		}
		m.becomeVoting(now)
	}
}

// IsNormalPathDone reports whether the applied checkpoint has ended every epoch in which an earlier start can have voted.
func (m *Machine) IsNormalPathDone() bool {
	return m.resumeNumber != 0 && m.getAppliedNumber() >= m.resumeNumber
}

// countNormalPathReplies returns how many replies from voting validators the normal path needs.
// While checkpoints form there is no other path, so it must not depend on a faulty validator's reply, as a quorum does
// at n = 5. The lower count includes an honest signer of every certificate, as in the stale test.
func (m *Machine) countNormalPathReplies() int {
	parameters := m.parameters
	if m.isCosigning() && m.cosigning.lastEpoch > 0 {
		return parameters.CountCoveringReplies()
	}
	return min(parameters.Quorum, max(parameters.CountHonest()-1, 1))
}

// isNetworkStalled reports whether the normal path cannot be expected to complete. A resuming validator counts as the
// follower that it was at this certificate, so the result does not depend on the order in which the validators of an outage start.
func (m *Machine) isNetworkStalled(now time.Time) bool {
	parameters := m.parameters
	isQuorumImpossible := !m.hasVotingQuorum && m.counts.followingCount+m.counts.resumingCount+1 > parameters.ValidatorCount-parameters.Quorum
	isOverdueAtPeers := !m.counts.overdueAt.IsZero() && !now.Before(m.counts.overdueAt)
	return m.getHighestNumber() == m.getBoundaryNumber() || isQuorumImpossible || m.isCertificateOverdue(now) || isOverdueAtPeers
}

// queryProgress asks the validators whose answer can still change the result. Once c is known it asks
// a few, which is how a follower without statuses learns of new certificates.
func (m *Machine) queryProgress(now time.Time) {
	if now.Sub(m.queriedAt) < m.queryInterval {
		return
	}
	m.queriedAt, m.queryInterval = now, min(2*m.queryInterval, maxQueryInterval)
	var targets []protocol.ValidatorIndex
	for index, reply := range m.replies {
		isOpen := (!reply.isVoting || !m.isCounted(&reply)) && (!m.hasVotingQuorum || !m.canStore())
		if peer := protocol.ValidatorIndex(index); peer != m.config.Self && (isOpen || m.isCosigning() || m.isTestOpen() && m.isCertificateOverdue(now)) {
			targets = append(targets, peer)
		}
	}
	if peer := protocol.ValidatorIndex(m.config.Random.IntN(m.validatorCount)); peer != m.config.Self && !slices.Contains(targets, peer) {
		targets = append(targets, peer)
	}
	m.config.Actions.Send(wire.NewMessage(wire.KindProgressRequest, m.nonce), targets...)
}

// RecordLag tells that the others have certified checkpoint number while this validator lacked the previous one.
// A standby with this validator's key can have voted meanwhile.
func (m *Machine) RecordLag(number uint64) {
	if m.isVoting() {
		m.lastLostVoteEpoch = number + BindingEpochCount
	}
}

// hasAllLiveVotes reports whether this validator votes, and has all its votes of the live epochs whatever disk it has started on.
func (m *Machine) hasAllLiveVotes() bool {
	return m.isVoting() && m.getAppliedNumber() >= m.lastLostVoteEpoch && !m.hasLostVotes()
}

// canBeImage omits the lag that hasAllLiveVotes considers, because that needs no restart.
func (m *Machine) canBeImage() bool {
	followsStalledPath := m.stalledEpoch != 0 && m.getClosingEpoch() < m.stalledEpoch+BindingEpochCount
	return !m.isVoting() || followsStalledPath || m.hasLostVotes()
}

// DescribeWait tells an operator why the validator does not vote. It returns "" if the validator votes.
func (m *Machine) DescribeWait() string {
	switch {
	case m.isVoting():
		return ""
	case m.isBehindArchive():
		return m.describeArchiveWait()
	case m.isTestOpen() && (m.resumeNumber == 0 || m.isCertificateOverdue(m.env.GetTime())):
		return m.describeStaleTest()
	case m.hasPassed() && !m.IsReserved(m.getHighestNumber()):
		return fmt.Sprintf("fewer than %d other validators have logged this validator's reservation", m.parameters.Quorum-1)
	case m.resumeNumber != 0 && m.hasPassed() && !m.hasVotingQuorum:
		return fmt.Sprintf("voting resumes after checkpoint %d, or %s after the last certificate", m.resumeNumber, StalledNetworkTimeout)
	case m.resumeNumber != 0:
		return fmt.Sprintf("voting resumes after checkpoint %d", m.resumeNumber)
	case m.getAppliedNumber() < m.config.MissingVoteEpoch:
		return fmt.Sprintf("the data directory is behind its fencing register, so the other validators must form checkpoint %d", m.config.MissingVoteEpoch)
	case m.isStale():
		return fmt.Sprintf("the data directory was erased, damaged, copied or restored, and only %d of the %d voting validators that it needs have replied", m.counts.votingCount, m.countNormalPathReplies())
	default:
		return fmt.Sprintf("%d other validators are voting; without a quorum, voting resumes %s after the last certificate", m.counts.votingCount, StalledNetworkTimeout)
	}
}
