package replica

import (
	"time"

	"voltra.dev/voltra/internal/fastpath"
	"voltra.dev/voltra/internal/reads"
	"voltra.dev/voltra/internal/wire"
)

// An idle replica skips the ticks in which it would do nothing, through Output.NextTick. It still ticks for each
// refresh, so a timer that isIdle overlooks is late by at most fastpath.RefreshInterval. See journal/idle-cost.md.

// requestActivityDuration is the time after a request from a terminal or a peer for which no tick is skipped.
// It exceeds the time for which a batcher queues a payment.
const requestActivityDuration = time.Second

type idleState struct {
	// regularTick is the result of the last Tick.
	regularTick time.Time
	// hasTicked means that TakeOutput has not been called since that Tick.
	hasTicked bool
	// isPostponed means that the tick after that one is postponed.
	isPostponed bool
	// activeUntil is requestActivityDuration after the last request.
	activeUntil time.Time
	// formingEpoch is the last epoch for whose checkpoint a message has arrived.
	formingEpoch uint64
}

// recordActivity takes the kind of each message. The effects of the kinds that it ignores are visible to isIdle.
func (s *idleState) recordActivity(now time.Time, kind wire.Kind) {
	if kind != wire.KindStatus && !isShard(kind) && kind != wire.KindLease && kind != wire.KindLeaseAck && !kind.IsCheckpoint() &&
		kind != wire.KindReservation && kind != wire.KindReservationAck && kind != wire.KindReadPoll && kind != wire.KindEchoRequest && kind != wire.KindEcho {
		s.recordRequest(now)
	}
}

func isShard(kind wire.Kind) bool {
	return kind == wire.KindShard || kind == wire.KindLaneShard || kind == wire.KindSampleShard
}

func (s *idleState) recordRequest(now time.Time) { s.activeUntil = now.Add(requestActivityDuration) }

// moveNextTick postpones the tick after one that leaves the replica idle, and reverts that once an event needs a tick.
func (r *Replica) moveNextTick() {
	state := &r.idle
	switch {
	case state.hasTicked:
		isIdle := r.isIdle()
		if state.hasTicked, state.isPostponed = false, isIdle; isIdle {
			r.output.NextTick = r.findTickFrom(r.findIdleEnd())
		}
	case state.isPostponed && !r.isIdle():
		state.isPostponed, r.output.NextTick = false, r.findTickFrom(r.now)
	}
}

// findTickFrom returns the first tick at or after earliest that a replica which skips none would have.
func (r *Replica) findTickFrom(earliest time.Time) time.Time {
	if earliest.Before(r.idle.regularTick) {
		return r.idle.regularTick
	}
	tick := r.config.Timing.Tick
	return earliest.Add(getTimeToNextMultiple(earliest, tick) % tick)
}

// findIdleEnd returns the time of the next refresh or of the report, whichever is first.
func (r *Replica) findIdleEnd() time.Time {
	untilRefresh := getTimeToNextMultiple(r.now, fastpath.RefreshInterval)
	return r.now.Add(min(untilRefresh, r.fastPath.GetGracePeriodEnd().Sub(r.now)))
}

// isIdle reports whether the ticks before findIdleEnd have no work.
func (r *Replica) isIdle() bool {
	if r.now.Before(r.idle.activeUntil) || r.gateway.CountTracked() > 0 || !r.isReady() {
		return false
	}
	closing := r.getClosingEpoch().GetNumber()
	isForming := r.idle.formingEpoch == closing || r.hasHighView
	isCatchingUp := r.downloader.GetHighestNumber() >= closing || r.downloader.HasClaims()
	isServing := r.server.HasRequests() || r.checkpointParts.CountWaiting() > 0
	// Only a tick counts confirmations, so it must not be late once refreshes are missing.
	isLosingContact := r.reads.GetContactDuration() < reads.ContactTimeout-3*fastpath.RefreshInterval
	return !isForming && !isCatchingUp && !isLosingContact && !isServing && r.fastPath.IsIdle()
}
