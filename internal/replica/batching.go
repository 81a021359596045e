package replica

import (
	"slices"
	"time"

	"voltra.dev/voltra/internal/broadcast"
	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
)

// firstBatchEpoch is the first epoch with batches: checkpoint e-2 fixes the rules of epoch e.
const firstBatchEpoch = 2

// getBatchDelay returns the time from a tick to its batch. Through relays a batch takes over one tick and well under
// two. So it can collect payments for longer, and still reach the same round. See journal/tick.md.
func (r *Replica) getBatchDelay() time.Duration {
	if broadcast.UsesRelays(len(r.peers)) {
		return r.config.Timing.Tick / 2
	}
	return 0
}

// tickBatcher schedules the batch of this tick. The replica has no timer between ticks, so a delayed batch waits for a message.
func (r *Replica) tickBatcher(now time.Time) {
	r.lanes.batchDueAt = now.Add(r.getBatchDelay())
	r.sealDueBatch(now)
}

func (r *Replica) sealDueBatch(now time.Time) {
	if dueAt := r.lanes.batchDueAt; !dueAt.IsZero() && !now.Before(dueAt) {
		r.sealBatch(now)
	}
}

// sealOverdueBatch ends a tick. If that has had no batch, the queued payments do not wait for the next delay.
func (r *Replica) sealOverdueBatch(now time.Time) {
	if r.restart.isVoting && r.getBatchDelay() > 0 {
		r.sealBatch(now)
	}
}

// sealBatch seals the next batch of this validator's lane, if it has one and the batch interval has passed.
func (r *Replica) sealBatch(now time.Time) {
	r.lanes.batchDueAt = time.Time{}
	timing, tickCount := r.config.Timing, r.tickCount
	epoch := r.epochs[1]
	if now.Sub(epoch.openedAt) < switchDelay {
		epoch = r.epochs[0]
	}
	laneIndex := slices.Index(epoch.batchers, r.config.Self)
	if laneIndex < 0 || epoch.number < r.lanes.firstOwnEpoch || r.voter.IsFrozen(epoch.number) || r.batcher.IsBusy() ||
		time.Duration(r.tickCount-r.lanes.packedTick)*timing.Tick < timing.BatchInterval-timing.Tick/2 {
		return
	}
	chain, limit := &epoch.lanes[laneIndex].chain, epoch.ownBudget.CountPayments(now)
	if limit <= 0 || len(chain.GetBatches()) >= epoch.rules.MaxEpochBatches {
		return
	}
	target := gateway.Target{Epoch: epoch.number, Lane: laneIndex, Rules: epoch.rules}
	r.batcher.Pack(now, target, limit, func(_ time.Time, payments []lane.Payment) {
		height := len(chain.GetBatches())
		// An empty batch shows the checkpoint and the gateways that the batcher is running.
		isNeeded := len(payments) > 0 || height == 0 || r.gateway.IsLaneIdle(laneIndex)
		if !isNeeded || r.findEpoch(epoch.number) == nil || r.voter.IsFrozen(epoch.number) || height >= epoch.rules.MaxEpochBatches {
			return
		}
		header := lane.Header{Epoch: epoch.number, Lane: laneIndex, Height: height, PreviousHash: chain.GetHash()}
		batch := lane.Seal(epoch.rules.NetworkID, r.config.Keyring, header, payments)
		epoch.ownBudget.Charge(len(batch.Encoded))
		r.lanes.packedTick = tickCount
		r.output.Messages = append(r.output.Messages, r.EncodeBatch(now, batch)...)
		r.addBatch(batch)
	})
}

// EncodeBatch returns the broadcast of a batch of the current tick. Where the sample is distant, the shards of
// different lanes reach a relay too far apart to share a datagram, and waiting for them only costs time.
func (r *Replica) EncodeBatch(now time.Time, batch *lane.Batch) []protocol.Message {
	topic, tick := GetBatchTopic(&batch.Header), r.config.Timing.Tick
	if !r.leases.IsSampleNear(now) {
		return r.broadcaster.Encode(topic, batch.Encoded)
	}
	tickNumber := now.Add(tick/4-r.getBatchDelay()).UnixNano() / int64(tick)
	return r.broadcaster.EncodeBatch(topic, batch.Encoded, uint64(tickNumber), r.config.Genesis.LaneCount)
}
