package replica

import (
	"slices"
	"time"

	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
)

const (
	// firstBatchEpoch is the first epoch with batches: checkpoint e-2 fixes the rules of epoch e.
	firstBatchEpoch = 2
	// relayLead is the time from sealing a batch until nearly all its relays have their shard.
	relayLead = 50 * time.Millisecond
	// minSealLead keeps the verification of a batch's payments within its tick.
	minSealLead = 10 * time.Millisecond
)

// tickBatcher schedules the batch of this tick. One that travels inside statuses collects payments for as long as
// it still reaches the relays before their next status. The replica has no timer between ticks, so it waits for a message.
func (r *Replica) tickBatcher(now time.Time) {
	r.sealVoidBatch(now)
	if r.lanes.batchDueAt = now; r.sampleRoute != nil {
		tick := r.config.Timing.Tick
		r.lanes.batchDueAt = now.Add(min((tick-relayLead%tick)%tick, tick-minSealLead))
	}
	r.sealDueBatch(now)
}

func (r *Replica) sealDueBatch(now time.Time) {
	if dueAt := r.lanes.batchDueAt; !dueAt.IsZero() && !now.Before(dueAt) {
		r.sealBatch(now)
	}
}

// sealOverdueBatch ends a tick. If that has had no batch, the queued payments do not wait for the next delay.
func (r *Replica) sealOverdueBatch(now time.Time) {
	if r.restart.isVoting && r.sampleRoute != nil {
		r.sealBatch(now)
	}
}

// selectBatchEpoch returns the epoch of this validator's next batch. A faulty leader can give a checkpoint to
// only a part of the validators, and until the others have pulled it, only the closing epoch has enough voters.
// Liars that report an old checkpoint cost nothing: half of the grace period remains for the last batches.
func (r *Replica) selectBatchEpoch(now time.Time) *liveEpoch {
	closing, open := r.epochs[0], r.epochs[1]
	if age := now.Sub(open.openedAt); !open.isBatching && age >= switchDelay {
		canStay := age < r.getGracePeriod()/2 && !r.rounds.isStalled && !r.voter.IsFrozen(closing.number) &&
			closing.number >= r.lanes.firstOwnEpoch && slices.Contains(closing.batchers, r.config.Self)
		open.isBatching = !canStay || !r.isSampleBehind()
	}
	if open.isBatching {
		return open
	}
	return closing
}

// isSampleBehind reports whether the members that have not opened the open epoch use up over a quarter of the rounds' slack.
func (r *Replica) isSampleBehind() bool {
	members, behindCount := r.leases.GetSample(r.epochs[1].number).Members, 0
	for _, member := range members {
		if member != r.config.Self && r.peers[member].applied+1 == r.header.Number {
			behindCount++
		}
	}
	return 4*behindCount > len(members)-r.config.Genesis.Parameters.Alpha
}

// sealBatch seals the next batch of this validator's lane, if it has one and the batch interval has passed.
func (r *Replica) sealBatch(now time.Time) {
	r.lanes.batchDueAt = time.Time{}
	timing, tickCount := r.config.Timing, r.tickCount
	epoch := r.selectBatchEpoch(now)
	laneIndex := slices.Index(epoch.batchers, r.config.Self)
	if laneIndex < 0 || !r.canExtendChain(epoch, laneIndex) || r.batcher.IsBusy() ||
		time.Duration(tickCount-r.lanes.packedTick)*timing.Tick < timing.BatchInterval-timing.Tick/2 {
		return
	}
	limit := epoch.ownBudget.CountPayments(now)
	if limit <= 0 {
		return
	}
	r.voids.paymentEpoch = epoch.number
	target := gateway.Target{Epoch: epoch.number, Lane: laneIndex, Rules: epoch.rules}
	r.batcher.Pack(now, target, limit, func(_ time.Time, payments []lane.Payment) {
		header := getNextHeader(epoch, laneIndex)
		// An empty batch shows the checkpoint and the gateways that the batcher is running.
		isNeeded := len(payments) > 0 || header.Height == 0 || r.gateway.IsLaneIdle(laneIndex)
		if !isNeeded || !r.canExtendChain(epoch, laneIndex) {
			return
		}
		batch := lane.Seal(epoch.rules.NetworkID, r.config.Keyring, header, payments)
		epoch.ownBudget.Charge(batch.Sealed)
		r.lanes.packedTick = tickCount
		r.output.Messages = append(r.output.Messages, r.EncodeBatch(batch)...)
		r.addBatch(batch)
	})
}

// canExtendChain reports whether this validator may add a batch to its lane of epoch.
func (r *Replica) canExtendChain(epoch *liveEpoch, laneIndex int) bool {
	return r.findEpoch(epoch.number) != nil && epoch.number >= r.lanes.firstOwnEpoch && !r.voter.IsFrozen(epoch.number) &&
		len(epoch.lanes[laneIndex].chain.GetBatches()) < epoch.rules.MaxEpochBatches
}

func getNextHeader(epoch *liveEpoch, laneIndex int) lane.Header {
	chain := &epoch.lanes[laneIndex].chain
	return lane.Header{Epoch: epoch.number, Lane: laneIndex, Height: len(chain.GetBatches()), PreviousHash: chain.GetHash()}
}

// EncodeBatch returns the first hop of a batch's broadcast.
func (r *Replica) EncodeBatch(batch *lane.Batch) []protocol.Message {
	if r.sampleRoute != nil {
		return r.sampleRoute.Encode(GetBatchTopic(&batch.Header), batch.Encoded)
	}
	return r.broadcaster.Encode(GetBatchTopic(&batch.Header), batch.Encoded)
}
