package fastpath

import (
	"math"
	"slices"
	"time"

	"voltra.dev/voltra/internal/peerhealth"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/snow"
)

const (
	// RefreshInterval is the time between statuses that cover every lane. An idle validator sends only those.
	// They are aligned to the wall clock, so that it sends and receives them in one wake-up.
	RefreshInterval = 400 * time.Millisecond
	// statusTargetBytes is the size up to which a status takes copies. It is less if a shard needs the bytes.
	statusTargetBytes = 380
	// roundTimeoutTicks limits the time between rounds, and so the delay that faulty batchers can cause. With a partial sample
	// a round without its answers would only add to the congestion, so there the timeout exceeds the delays of the geography.
	roundTimeoutTicks = 2
	// stragglerTimeout is how long a round waits for the other batches once half can rise. A faulty lane costs each round that much.
	stragglerTimeout = 22 * time.Millisecond
	// With minSplitEntryCount undecided entries, making a round's share of them final takes about as long as the second fsync that defers it.
	minSplitEntryCount = 2000
	// minDecisionLead is the least time before a tick for which deciding ahead of it is worth a second fsync.
	minDecisionLead = 5 * time.Millisecond
)

type roundState struct {
	// isPermitted means that a tick has passed since ranAt.
	isPermitted bool
	// mayDecide permits one call of decideBatches after each round.
	mayDecide bool
	// isSplit means that the latest round has left its decisions to finishRound.
	isSplit bool
	// isUnfinished means that finishRound has yet to follow the latest round.
	isUnfinished bool
	ranAt        time.Time
	// meanInterval is a moving average of the time between rounds.
	meanInterval time.Duration
	// hasTimedOut means that the latest round ran without its answers.
	hasTimedOut bool
	// hasSealedAhead means that sealAheadOfRound has acted since ranAt.
	hasSealedAhead bool
	// medianReadyAt is when half of the batches of the permitted round became ready, or zero.
	medianReadyAt time.Time
	refreshedAt   time.Time
	// statusTimes holds the times of the last rounds, oldest first.
	statusTimes [snow.RepeatTicks]time.Time
	statusBytes int

	// isStalled is the result of detectStalledRounds.
	isStalled bool
	stall     stallState
	pacing    roundPacing
}

func (e *Engine) handleStatus(now time.Time, from protocol.ValidatorIndex, message []byte) {
	header, isValid := e.voter.CountStatus(from, message)
	if !isValid {
		return
	}
	if e.interim.isDue = true; from == e.config.Self {
		e.interim.awaitsOwnStatus = false
		e.finishRound(now)
	}
	if header.IsInterim {
		e.detector.RecordInterimStatus(now, from)
	} else {
		e.detector.RecordStatus(now, from, header.ObservesOutage)
	}
	e.env.OnStatus(now, from, header)
	e.sealAheadOfRound(now)
	switch rounds := &e.rounds; {
	case rounds.isPermitted && e.isRoundReady(now):
		e.runRound(now)
	case !rounds.isPermitted && !rounds.isUnfinished && !e.interim.isEnabled && rounds.mayDecide && e.env.GetNextTickTime().Sub(now) >= minDecisionLead && e.voter.IsDecisionReady():
		e.decideBatches(now)
	}
}

// decideBatches ends the last round of a batch when its answers arrive. Only statuses need to wait for a tick.
func (e *Engine) decideBatches(now time.Time) {
	e.rounds.mayDecide = false
	e.voter.DecideBatches()
	e.LogVotes()
	e.config.Attestor.SendOutcomes()
	e.gateway.AnswerSettled(now)
}

// LogVotes precedes every message and reply that depends on a confidence (R4).
func (e *Engine) LogVotes() {
	e.logBatches()
	e.voter.LogChanges(e.config.Actions)
}

// LogDecisions precedes an outcome that leaves between rounds (R4). New batches alone then cause no fsync.
func (e *Engine) LogDecisions() {
	if e.voter.HasUnloggedDecision() {
		e.LogVotes()
	}
}

// tickRound permits one round, which waits until the sample's answers to the previous one have arrived. A round
// just before them would raise nothing, and the batches would lose a whole round. So on a slow or congested
// network the rounds follow its delay, with fewer statuses; see journal/round-pacing.md. Only a tick ends the wait without
// the answers, because a status can be the first of many in a queue.
func (e *Engine) tickRound(now time.Time) {
	if e.rounds.isPermitted = !e.isRoundPaced(now); !e.rounds.isPermitted {
		return
	}
	if timeout := e.getRoundTimeout(); e.isRoundReady(now) || timeout == 0 {
		e.runRound(now)
	} else if now.Sub(e.rounds.ranAt) >= timeout {
		if e.sampleRoute != nil {
			e.gateway.RecordRoundTimeout()
		}
		e.runRound(now)
		e.rounds.hasTimedOut = true
	}
}

func (e *Engine) isRoundReady(now time.Time) bool {
	if e.voter.IsStepReady() {
		return true
	}
	rounds := &e.rounds
	if rounds.medianReadyAt.IsZero() && e.voter.IsMedianReady() {
		rounds.medianReadyAt = now
	}
	return !rounds.medianReadyAt.IsZero() && now.Sub(rounds.medianReadyAt) >= stragglerTimeout
}

func (e *Engine) getRoundTimeout() time.Duration {
	tick := e.env.GetTiming().Tick
	switch timeout := roundTimeoutTicks*tick - tick/4; {
	case e.rounds.isStalled: // There are no answers to wait for, and the statuses still carry the batches.
		return 0
	case e.sampleRoute != nil:
		return max(timeout, e.detector.GetAnswerTimeout())
	case e.detector.GetRoundTrip() <= roundTimeoutTicks*tick+tick/4: // A status takes about one tick at most.
		return timeout
	default: // The answers take several ticks, and statuses are cheap. So the batches of different ticks take turns.
		return 0
	}
}

func (e *Engine) runRound(now time.Time) {
	e.finishRound(now)
	rounds := &e.rounds
	rounds.hasTimedOut = false
	if interval := now.Sub(rounds.ranAt); interval < RefreshInterval-e.env.GetTiming().Tick/2 { // An idle validator runs only the refreshes.
		rounds.meanInterval += (interval - rounds.meanInterval) / 4
	}
	rounds.isPermitted, rounds.mayDecide, rounds.isUnfinished, rounds.ranAt, rounds.medianReadyAt = false, true, true, now, time.Time{}
	e.adoptBatches()
	rounds.isSplit = e.sampleRoute != nil && e.voter.GetProgress().PendingEntryCount >= minSplitEntryCount
	if rounds.isSplit {
		e.voter.StepWithoutDecisions()
	} else {
		e.voter.Step()
	}
	e.env.DriveCheckpoint(now, e.assessEpoch(now))
	e.LogVotes()
	isSent := e.sendStatus(now, true)
	if e.relayBatches(now); !rounds.isSplit || !isSent {
		e.finishRound(now)
	}
}

// finishRound does the work of a round that no other validator waits for. In a large, busy network it runs when the
// status has left, which the copy for this validator shows. The answers to that status are then tens of milliseconds away.
func (e *Engine) finishRound(now time.Time) {
	rounds := &e.rounds
	if !rounds.isUnfinished {
		return
	}
	if rounds.isUnfinished = false; rounds.isSplit {
		e.voter.DecideBatches()
		e.LogDecisions()
	}
	e.config.Attestor.Tick(now)
	e.gateway.SetVerificationDelay(e.MeasureVerificationDelay(now) + e.measureSealingPause(now))
	if e.sampleRoute != nil && !rounds.isStalled {
		e.gateway.SetRoundInterval(rounds.meanInterval)
	} else {
		e.gateway.SetRoundInterval(0)
	}
	e.gateway.RecordOutage(e.detector.GetCondition() == peerhealth.RoundsFailing)
	e.gateway.Tick(now, rounds.isStalled)
	e.planInterimSteps()
}

// sendStatus answers every lease. The status waits for the confidences behind it to be durable (R4).
func (e *Engine) sendStatus(now time.Time, isRound bool) (isSent bool) {
	e.config.Actions.SyncedMessages, e.lanes.shardCopies = append(e.config.Actions.SyncedMessages, e.lanes.shardCopies...), nil
	isRefresh := isRound && e.isRefreshDue(now)
	header := e.env.BuildStatusHeader(now)
	header.IsRefresh, header.Salt, header.RepeatMillis = isRefresh, e.drawSalt(), e.rounds.measureRepeatWindow(now, isRound)
	header.ObservesOutage, header.IsInterim = e.detector.ObservesOutage(), !isRound
	status := e.voter.BuildStatus(header, min(statusTargetBytes, e.countBytesBesideShard()), e.listReceivedChains()...)
	firstEpoch, lastEpoch := e.epochs[0].number, e.epochs[1].number
	switch {
	case isRefresh:
		e.rounds.refreshedAt = now
	case len(status.Received) > 0:
	case len(status.Lanes) == 0:
		return false
	default:
		firstEpoch, lastEpoch = status.Lanes[0].Epoch, status.Lanes[len(status.Lanes)-1].Epoch
	}
	if e.env.OmitsStatuses(now, e.epochs[1].openedAt) {
		return false
	}
	e.chargeStatus(now)
	message := status.Encode()
	e.rounds.statusBytes = len(message)
	lessees := e.leases.GetLessees(firstEpoch, lastEpoch)
	if _, isLessee := slices.BinarySearch(lessees, e.config.Self); !isLessee {
		lessees = append(slices.Clip(lessees), e.config.Self)
	}
	e.config.Actions.SendAfterSync(message, lessees...)
	return true
}

// measureRepeatWindow returns StatusHeader.RepeatMillis for a status, and records the time of a round.
func (s *roundState) measureRepeatWindow(now time.Time, isRound bool) uint8 {
	window := now.Sub(s.statusTimes[0])
	if isRound {
		copy(s.statusTimes[:], s.statusTimes[1:])
		s.statusTimes[len(s.statusTimes)-1] = now
	}
	return uint8(min(max(window.Milliseconds(), 0), math.MaxUint8))
}

// drawSalt relies on the secrecy of Config.Random: a batcher that knows the salt in advance can search for a collision (R3).
func (e *Engine) drawSalt() (salt snow.Salt) {
	for index := range salt {
		salt[index] = byte(e.config.Random.Uint32())
	}
	return salt
}
