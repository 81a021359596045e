package replica

import (
	"math"
	"slices"
	"time"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/snow"
)

const (
	// refreshInterval is the time between statuses that cover every lane. An idle validator sends only those.
	// They are aligned to the wall clock, so that it sends and receives them in one wake-up.
	refreshInterval = 400 * time.Millisecond
	// statusTargetBytes is the size up to which a status takes copies. It is less if a shard needs the room.
	statusTargetBytes = 380
	// roundTimeoutTicks limits the time between rounds, and so the delay that faulty batchers can cause. With a partial sample
	// a round without its answers would only add to the congestion, so there the timeout exceeds the delays of the geography.
	roundTimeoutTicks = 2
	// stragglerTimeout is how long a round waits for the other batches once half can rise. A faulty lane costs each round that much.
	stragglerTimeout = 22 * time.Millisecond
	// minDecisionLead is the least time before a tick for which deciding ahead of it is worth a second fsync.
	minDecisionLead = 5 * time.Millisecond
)

type roundState struct {
	isPermitted bool // a tick has passed since ranAt
	// mayDecide permits one call of decideBatches after each round.
	mayDecide bool
	ranAt     time.Time
	// medianReadyAt is when half of the batches of the permitted round became ready, or zero.
	medianReadyAt time.Time
	refreshedAt   time.Time
	statusTimes   [snow.RepeatTicks]time.Time // of the last rounds, oldest first
	statusBytes   int

	decidedBatchCount int
	// waitingSince is when a batch first waited after the latest decision, or zero.
	waitingSince time.Time
	isStalled    bool
	votingSince  time.Time
	silence      silenceState
	pacing       roundPacing
}

func (r *Replica) handleStatus(now time.Time, from protocol.ValidatorIndex, message []byte) {
	header, isValid := r.voter.CountStatus(from, message)
	if !isValid {
		return
	}
	r.leases.RecordStatus(now, from)
	r.rounds.silence.statusTimes[from] = now
	r.reads.RecordStatus(now, from, &header)
	r.downloader.RecordApplied(from, header.Applied)
	r.peers[from].view = header.View
	if header.View > 0 && header.Applied == r.header.Number {
		r.hasHighView = true
	}
	r.downloader.RecordClaim(now, from, header.HighestCertificate)
	switch rounds := &r.rounds; {
	case rounds.isPermitted && r.isRoundReady(now):
		r.runRound(now)
	case !rounds.isPermitted && rounds.mayDecide && r.idle.regularTick.Sub(now) >= minDecisionLead && r.voter.IsDecisionReady():
		r.decideBatches(now)
	}
}

// decideBatches ends the last round of a batch when its answers arrive. Only statuses need to wait for a tick.
func (r *Replica) decideBatches(now time.Time) {
	r.rounds.mayDecide = false
	r.voter.DecideBatches()
	r.logVotes()
	r.attestor.SendOutcomes()
	r.gateway.AnswerSettled(now)
}

// logVotes precedes every message and reply that depends on a confidence (R4).
func (r *Replica) logVotes() {
	r.logBatches()
	r.voter.LogChanges(&r.output.Actions)
}

// tickRound permits one round, which waits until the sample's answers to the previous one have arrived. A round
// just before them would raise nothing, and the batches would lose a whole round. So on a slow or congested
// network the rounds follow its delay, with fewer statuses; see journal/round-pacing.md. Only a tick ends the wait without
// the answers, because a status can be the first of many in a queue.
func (r *Replica) tickRound(now time.Time) {
	if r.rounds.isPermitted = !r.isRoundPaced(now); !r.rounds.isPermitted {
		return
	}
	if timeout := r.getRoundTimeout(); r.isRoundReady(now) || timeout == 0 {
		r.runRound(now)
	} else if now.Sub(r.rounds.ranAt) >= timeout {
		if r.sampleRoute != nil {
			r.gateway.RecordRoundTimeout()
		}
		r.runRound(now)
	}
}

func (r *Replica) isRoundReady(now time.Time) bool {
	if r.voter.IsStepReady() {
		return true
	}
	rounds := &r.rounds
	if rounds.medianReadyAt.IsZero() && r.voter.IsMedianReady() {
		rounds.medianReadyAt = now
	}
	return !rounds.medianReadyAt.IsZero() && now.Sub(rounds.medianReadyAt) >= stragglerTimeout
}

func (r *Replica) getRoundTimeout() time.Duration {
	tick := r.config.Timing.Tick
	switch timeout, isNear := roundTimeoutTicks*tick-tick/4, r.leases.IsSampleNear(); {
	case r.rounds.isStalled: // There are no answers to wait for, and the statuses still carry the batches.
		return 0
	case r.sampleRoute != nil && isNear:
		return max(timeout, snow.NearRoundTimeout)
	case r.sampleRoute != nil:
		return max(timeout, snow.DistantRoundTimeout)
	case isNear:
		return timeout
	default: // The answers take several ticks, and statuses are cheap. So the batches of different ticks take turns.
		return 0
	}
}

func (r *Replica) runRound(now time.Time) {
	rounds := &r.rounds
	rounds.isPermitted, rounds.mayDecide, rounds.ranAt, rounds.medianReadyAt = false, true, now, time.Time{}
	r.voter.Step()
	r.tickEpoch(now)
	r.skipOverdueLeader(now)
	r.logVotes()
	r.sendStatus(now)
	r.relayBatches(now)
	r.attestor.Tick(now)
	r.gateway.Tick(now, rounds.isStalled)
}

// sendStatus answers every lease. The status waits for the confidences behind it to be durable (R4).
func (r *Replica) sendStatus(now time.Time) {
	isRefresh := r.isRefreshDue(now)
	status := r.voter.BuildStatus(snow.StatusHeader{
		Applied: r.header.Number, HighestCertificate: r.downloader.GetHighestNumber(), View: r.coordinator.GetView(), IsConfirmed: r.reads.HasContact(),
		LockRank: r.coordinator.GetLockRank(), IsRefresh: isRefresh, ClockMillis: r.reads.GetClockMillis(now), Salt: r.drawSalt(),
		RepeatMillis: r.rounds.advanceRepeatWindow(now),
	}, min(statusTargetBytes, r.countBytesBesideShard()))
	firstEpoch, lastEpoch := r.epochs[0].number, r.epochs[1].number
	switch {
	case isRefresh:
		r.rounds.refreshedAt = now
	case len(status.Lanes) == 0:
		return
	default:
		firstEpoch, lastEpoch = status.Lanes[0].Epoch, status.Lanes[len(status.Lanes)-1].Epoch
	}
	if r.recovery.OmitsStatuses(now, r.epochs[1].openedAt) {
		return
	}
	message := status.Encode()
	r.rounds.statusBytes = len(message)
	r.output.SendAfterSync(message, r.leases.GetLessees(firstEpoch, lastEpoch)...)
}

// advanceRepeatWindow records a round, and returns StatusHeader.RepeatMillis for its status.
func (s *roundState) advanceRepeatWindow(now time.Time) uint8 {
	window := now.Sub(s.statusTimes[0])
	copy(s.statusTimes[:], s.statusTimes[1:])
	s.statusTimes[len(s.statusTimes)-1] = now
	return uint8(min(max(window.Milliseconds(), 0), math.MaxUint8))
}

// drawSalt relies on the secrecy of Config.Seed: a batcher that knows the salt in advance can search for a collision (R3).
func (r *Replica) drawSalt() (salt snow.Salt) {
	for index := range salt {
		salt[index] = byte(r.random.Uint32())
	}
	return salt
}

// followSampleView joins the highest view that more of the sample is in than liars can fill.
func (r *Replica) followSampleView(now time.Time) {
	if !r.hasHighView {
		return
	}
	r.hasHighView = false
	var views []uint32
	for _, member := range r.leases.GetSample(r.epochs[0].number).Members {
		if peer := r.peers[member]; r.downloader.GetPeerApplied(member) == r.header.Number && peer.view > r.coordinator.GetView() {
			views = append(views, peer.view)
		}
	}
	if threshold := r.members.Parameters.AdoptThreshold; len(views) >= threshold {
		slices.Sort(views)
		r.coordinator.AdvanceToView(now, views[len(views)-threshold])
	}
}
