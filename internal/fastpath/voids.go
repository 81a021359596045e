package fastpath

import (
	"slices"
	"time"

	"voltra.dev/voltra/internal/batcher"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/payment"
)

// voidBatchInterval paces the batches of voids, which a lane seals besides those of payments.
const voidBatchInterval = 200 * time.Millisecond

// sealVoidBatch seals the queued voids once the payments have moved to the open epoch. A void without a proof or a witness
// needs the closing epoch (R14), which takes voids until two thirds of its grace period, so that they do not delay the checkpoint.
func (e *Engine) sealVoidBatch(now time.Time) {
	closing, open := e.epochs[0], e.epochs[1]
	if !e.config.VoidBatcher.HasWork() || now.Sub(e.lanes.voidsPackedAt).Abs() < voidBatchInterval || e.selectBatchEpoch(now) == closing {
		return
	}
	if now.Sub(e.getGraceStart()) <= 2*e.getGracePeriod()/3 {
		e.packVoids(now, closing)
	}
	if e.config.VoidBatcher.HasWork() {
		e.packVoids(now, open)
	}
}

func (e *Engine) packVoids(now time.Time, epoch *Epoch) {
	laneIndex := slices.Index(epoch.batchers, e.config.Self)
	if laneIndex < 0 || !e.canExtendChain(epoch, laneIndex) || e.lanes.ownBudget.CountPayments(now) <= 0 || !e.hasVoidCredit(now, laneIndex) {
		return
	}
	e.config.VoidBatcher.PackVoids(batcher.Target{Epoch: epoch.number, Lane: laneIndex, Rules: epoch.rules}, func(_ time.Time, voids []payment.Void) {
		if e.canExtendChain(epoch, laneIndex) {
			batch := lane.SealVoids(epoch.rules.NetworkID, e.config.Keyring, epoch.GetNextHeader(laneIndex), voids)
			e.lanes.ownBudget.Charge(now, batch.Sealed)
			e.broadcastBatch(batch)
			e.AddVerifiedBatch(batch)
		}
	})
	if !e.config.VoidBatcher.HasWork() { // Its job has started.
		e.lanes.voidsPackedAt = now
	}
}
