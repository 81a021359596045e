package replica

import (
	"slices"
	"time"

	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/lane"
)

// firstBatchEpoch is the first epoch with batches: checkpoint e-2 fixes the rules of epoch e.
const firstBatchEpoch = 2

// tickBatcher seals the next batch of this validator's lane, if it has one and a batch is due.
func (r *Replica) tickBatcher(now time.Time) {
	timing := r.config.Timing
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
		r.lanes.packedTick = r.tickCount
		r.output.Messages = append(r.output.Messages, r.broadcaster.Encode(GetBatchTopic(&batch.Header), batch.Encoded)...)
		r.addBatch(batch)
	})
}
