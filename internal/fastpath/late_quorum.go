package fastpath

import (
	"time"

	"voltra.dev/voltra/internal/peerhealth"
)

// A slow validator can need seconds to apply a checkpoint, and until then it votes only in the closing epoch. If a quorum needs it, no round
// can decide a batch of the open epoch, and no leader can propose. So the batchers stay in the closing epoch, whose grace period starts only afterwards.
// The faulty fifth cannot cause that. No safety rule depends on it. See journal/bugs/kb23-congested-large-network.md.

// maxQuorumWaitEpochs, in epoch intervals, ends the wait for members that have stopped.
const maxQuorumWaitEpochs = 3

// isQuorumLate reports whether a quorum's share of the sample needs members that have yet to apply the latest checkpoint.
func (e *Engine) isQuorumLate(now time.Time) bool {
	open, number := e.epochs[1], e.env.GetHeader().Number
	if number == 0 || e.detector.GetCondition() >= peerhealth.RoundsFailing || e.isBeyondBoundary(open.number) ||
		now.Sub(open.openedAt) >= maxQuorumWaitEpochs*e.env.GetTiming().EpochInterval {
		return false
	}
	parameters := &e.config.Members.Parameters
	isQuorum := func(count int) bool {
		return count*parameters.ValidatorCount >= parameters.Quorum*parameters.SampleSize
	}
	appliedCount := 1 + e.env.CountMembersAt(number) + e.env.CountMembersAt(number+1)
	return !isQuorum(appliedCount) && isQuorum(appliedCount+e.env.CountMembersAt(number-1))
}

// detectLateQuorum runs in each tick. The first half of the grace period covers the usual delay of the statuses.
func (e *Engine) detectLateQuorum(now time.Time) {
	if now.Sub(e.epochs[1].openedAt) >= e.getGracePeriod()/2 && e.isQuorumLate(now) {
		e.epochs[1].graceStartedAt = now
	}
}

// getGraceStart returns the start of the grace period of the closing epoch.
func (e *Engine) getGraceStart() time.Time {
	open := e.epochs[1]
	if open.graceStartedAt.IsZero() {
		return open.openedAt
	}
	return open.graceStartedAt
}

// isBatcherWaiting reports whether the gateways of a small network already know the new batcher of a lane, which waits for the quorum.
func (e *Engine) isBatcherWaiting(now time.Time, laneIndex int) bool {
	closing, open := e.epochs[0], e.epochs[1]
	return e.sampleRoute == nil && !open.isBatching && closing.batchers[laneIndex] != open.batchers[laneIndex] && now.Sub(open.openedAt) > switchDelay && e.isQuorumLate(now)
}
