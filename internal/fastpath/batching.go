package fastpath

import (
	"slices"
	"time"

	"voltra.dev/voltra/internal/batcher"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
)

// tickBatcher seals the batches of this tick. Those that travel inside statuses follow the rounds instead, so that a
// relay has one shard for each status however long a round takes, unless that leaves payments behind. So do those of
// rounds that are paced or time out: more batches would then only add their headers to the queues.
func (e *Engine) tickBatcher(now time.Time) {
	e.sealVoidBatch(now)
	isRoundLate := e.rounds.pacing.isTickSkipped || e.rounds.isPermitted && e.rounds.hasTimedOut
	if e.sampleRoute == nil && !isRoundLate || e.lanes.wasBatchFull {
		e.sealBatch(now)
	}
}

// selectBatchEpoch returns the epoch of this validator's next batch. A faulty leader can give a checkpoint to
// only a part of the validators, and until the others have pulled it, only the closing epoch has enough voters.
// In a large network the validators apply it at different times anyway, so there gateways and new batchers wait too.
// Liars that report an old checkpoint cost nothing: half of the grace period remains for the last batches.
func (e *Engine) selectBatchEpoch(now time.Time) *Epoch {
	closing, open := e.epochs[0], e.epochs[1]
	if e.isBeyondBoundary(open.number) {
		return closing
	}
	if age := now.Sub(open.openedAt); !open.isBatching && (age >= switchDelay || e.voter.IsFrozen(closing.number)) {
		canStay := !e.voter.IsFrozen(closing.number) && closing.number >= e.env.GetPermissions().FirstOwnEpoch
		awaitsSample := age < e.getGracePeriod()/2 && !e.rounds.isStalled && (e.sampleRoute != nil || slices.Contains(closing.batchers, e.config.Self)) && e.isSampleBehind()
		if open.isBatching = !canStay || !awaitsSample && !e.isQuorumLate(now); open.isBatching {
			e.gateway.SetBatchers(open.batchers)
		}
	}
	if open.isBatching {
		return open
	}
	return closing
}

// IsBatchingOpenEpoch reports whether an honest batcher in this state has left the closing epoch.
func (e *Engine) IsBatchingOpenEpoch() bool { return e.epochs[1].isBatching }

// isSampleBehind reports whether the members that have not opened the open epoch use up over a quarter of the rounds' slack.
func (e *Engine) isSampleBehind() bool {
	parameters := &e.config.Members.Parameters
	return 4*e.env.CountMembersAt(e.env.GetHeader().Number-1) > parameters.SampleSize-parameters.Alpha
}

// sealBatch seals the next batch of this validator's lane, if it has one and the batch interval has passed.
func (e *Engine) sealBatch(now time.Time) {
	e.repeatLeftOutBatches(now)
	timing := e.env.GetTiming()
	epoch := e.selectBatchEpoch(now)
	laneIndex := slices.Index(epoch.batchers, e.config.Self)
	if laneIndex < 0 || !e.canExtendChain(epoch, laneIndex) || !e.getOpenEpochEnd().IsZero() || e.IsDraining(now) || e.config.Batcher.IsBusy() ||
		now.Sub(e.lanes.packedAt) < timing.BatchInterval-timing.Tick/2 {
		return
	}
	limit := e.lanes.ownBudget.CountPayments(now)
	if limit <= 0 || e.isLanePaused(laneIndex, e.config.Self) || e.isBatchEarly(now, epoch, laneIndex) {
		return
	}
	limit = min(limit, e.countOwnCredits(now, laneIndex)) // A lane without credits still seals its empty batches.
	e.interim.hasForward = false
	target := batcher.Target{Epoch: epoch.number, Lane: laneIndex, Rules: epoch.rules}
	// Without an outage, the stall can be a batch that a faulty batcher has given only to the other batchers.
	target.IsStalled = e.rounds.isStalled && e.detector.IsOutage()
	if e.sampleRoute != nil {
		target.FitCount, target.ImpairedLanes = e.fitBatch, e.voter.ListImpairedLanes()
	}
	e.config.Batcher.PackPayments(now, target, limit, func(_ time.Time, payments []lane.Payment) {
		header := epoch.GetNextHeader(laneIndex)
		e.lanes.wasBatchFull = len(payments) == epoch.rules.MaxBatchPayments
		// An empty batch shows the checkpoint and the gateways that the batcher is running.
		isNeeded := len(payments) > 0 || header.Height == 0 || e.gateway.IsLaneIdle(laneIndex)
		if !isNeeded || !e.canExtendChain(epoch, laneIndex) {
			return
		}
		batch := lane.Seal(epoch.rules.NetworkID, e.config.Keyring, header, payments)
		epoch.ownPayments[batch.Hash] = payments
		e.lanes.ownBudget.Charge(now, batch.Sealed)
		e.lanes.packedAt, e.lanes.paymentBytes = now, float64(len(batch.Encoded))/float64(max(len(payments), 1))
		e.broadcastBatch(batch)
		e.AddVerifiedBatch(batch)
	})
}

// repeatLeftOutBatches gives the open epoch the payments of this validator's batches that the first proposal omits.
// Their gateways notice only when they apply the checkpoint, and with stalled rounds that epoch has ended by then.
func (e *Engine) repeatLeftOutBatches(now time.Time) {
	closing, proposal := e.epochs[0], e.env.GetProposal()
	if len(closing.ownPayments) == 0 || proposal == nil || !e.rounds.isStalled {
		return
	}
	for _, eligible := range proposal.Eligible {
		delete(closing.ownPayments, eligible.Hash)
	}
	for _, batch := range closing.GetBatches(slices.Index(closing.batchers, e.config.Self)) {
		e.config.Batcher.RepeatPayments(now, e.config.Self, closing.ownPayments[batch.Hash])
	}
	clear(closing.ownPayments)
}

// canExtendChain reports whether this validator may add a batch to its lane of epoch. It is false whenever AddVerifiedBatch
// would drop that batch, because the next one would then have the same height, which is a fork.
func (e *Engine) canExtendChain(epoch *Epoch, laneIndex int) bool {
	return e.FindEpoch(epoch.number) != nil && epoch.number >= e.env.GetPermissions().FirstOwnEpoch && !e.voter.IsFrozen(epoch.number) &&
		!e.voter.HoldsRivals(epoch.number, laneIndex) && len(epoch.lanes[laneIndex].chain.GetBatches()) < epoch.rules.MaxEpochBatches
}

// broadcastBatch sends a batch of this validator. If that is one shard and its copy, which would share a datagram and so
// its loss, the copy joins the next status.
func (e *Engine) broadcastBatch(batch *lane.Batch) {
	messages := e.EncodeBatch(batch)
	if len(messages) == 2 && 2*len(messages[1].Payload) < e.config.MaxMessageBytes {
		messages, e.lanes.shardCopies = messages[:1], append(e.lanes.shardCopies, messages[1])
	}
	e.config.Actions.Messages = append(e.config.Actions.Messages, messages...)
}

// EncodeBatch returns the first hop of a batch's broadcast.
func (e *Engine) EncodeBatch(batch *lane.Batch) []protocol.Message {
	if e.sampleRoute != nil {
		return e.sampleRoute.Encode(GetBatchTopic(&batch.Header), batch.Encoded)
	}
	return e.env.EncodeBroadcast(GetBatchTopic(&batch.Header), batch.Encoded)
}

// needsEmptyBatch reports whether this validator has yet to show that it runs its lane of the open epoch.
func (e *Engine) needsEmptyBatch() bool {
	epoch := e.epochs[1]
	laneIndex := slices.Index(epoch.batchers, e.config.Self)
	return laneIndex >= 0 && (len(epoch.lanes[laneIndex].chain.GetBatches()) == 0 || e.gateway.IsLaneIdle(laneIndex))
}
