package replica

import (
	"slices"
	"time"

	"voltra.dev/voltra/internal/batcher"
	"voltra.dev/voltra/internal/finality"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/payment"
)

// voidBatchInterval paces the batches of voids, which a lane seals besides those of payments.
const voidBatchInterval = 200 * time.Millisecond

type voidState struct {
	guard    *finality.VoidGuard
	batcher  *batcher.VoidBatcher
	packedAt time.Time
}

// canWitness implements the two conditions of R14 under which the signers of a checkpoint suffice to oppose a void.
func (r *Replica) canWitness(account payment.Address) bool {
	parameters := &r.members.Parameters
	isSampleComplete := parameters.IsSampleComplete() && parameters.Alpha <= parameters.Quorum
	return isSampleComplete && (r.coordinator.GetLockRank() == 0 || r.coordinator.HoldsLockedBatches() || !r.reviewer.canFetchedBatchesPay(account))
}

// sealVoidBatch seals the queued voids once the payments have moved to the open epoch. A void without a proof or a witness
// needs the closing epoch (R14), which takes voids until two thirds of its grace period, so that they do not delay the checkpoint.
func (r *Replica) sealVoidBatch(now time.Time) {
	closing, open := r.epochs[0], r.epochs[1]
	if !r.voids.batcher.HasWork() || now.Sub(r.voids.packedAt).Abs() < voidBatchInterval || r.selectBatchEpoch(now) == closing {
		return
	}
	if now.Sub(open.openedAt) <= 2*r.getGracePeriod()/3 {
		r.packVoids(now, closing)
	}
	if r.voids.batcher.HasWork() {
		r.packVoids(now, open)
	}
}

func (r *Replica) packVoids(now time.Time, epoch *liveEpoch) {
	laneIndex := slices.Index(epoch.batchers, r.config.Self)
	if laneIndex < 0 || !r.canExtendChain(epoch, laneIndex) || epoch.ownBudget.CountPayments(now) <= 0 {
		return
	}
	r.voids.batcher.PackVoids(batcher.Target{Epoch: epoch.number, Lane: laneIndex, Rules: epoch.rules}, func(_ time.Time, voids []payment.Void) {
		if r.canExtendChain(epoch, laneIndex) {
			batch := lane.SealVoids(epoch.rules.NetworkID, r.config.Keyring, getNextHeader(epoch, laneIndex), voids)
			epoch.ownBudget.Charge(batch.Sealed)
			r.output.Messages = append(r.output.Messages, r.EncodeBatch(batch)...)
			r.addBatch(batch)
		}
	})
	if !r.voids.batcher.HasWork() { // Its job has started.
		r.voids.packedAt = now
	}
}
