package replica

import (
	"slices"
	"time"

	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/payment"
)

// voidBatchInterval paces the batches of voids, which a lane seals besides those of payments.
const voidBatchInterval = 100 * time.Millisecond

type voidState struct {
	batcher  *gateway.VoidBatcher
	packedAt time.Time
	// paymentEpoch is the epoch of the latest batch of payments.
	paymentEpoch uint64
}

// sealVoidBatch appends the queued voids to this validator's chain of the closing epoch, the only one in which
// R14 permits a vote. It does so from when the payments have moved to the open epoch until two thirds of the
// grace period, so that the rounds on the voids do not delay the checkpoint.
func (r *Replica) sealVoidBatch(now time.Time) {
	if !r.voids.batcher.HasWork() || now.Sub(r.voids.packedAt).Abs() < voidBatchInterval {
		return
	}
	closing := r.epochs[0]
	laneIndex := slices.Index(closing.batchers, r.config.Self)
	// A batch of payments that is still being verified could add a rival to the same chain.
	isChainInUse := r.selectBatchEpoch(now) == closing || (r.batcher.IsBusy() && r.voids.paymentEpoch == closing.number)
	if laneIndex < 0 || isChainInUse || !r.canExtendChain(closing, laneIndex) || closing.ownBudget.CountPayments(now) <= 0 ||
		now.Sub(r.epochs[1].openedAt) > 2*r.getGracePeriod()/3 {
		return
	}
	r.voids.packedAt = now
	r.voids.batcher.Pack(gateway.Target{Epoch: closing.number, Lane: laneIndex, Rules: closing.rules}, func(_ time.Time, voids []payment.Void) {
		if r.canExtendChain(closing, laneIndex) {
			batch := lane.SealVoids(closing.rules.NetworkID, r.config.Keyring, getNextHeader(closing, laneIndex), voids)
			closing.ownBudget.Charge(batch.Sealed)
			r.output.Messages = append(r.output.Messages, r.EncodeBatch(batch)...)
			r.addBatch(batch)
		}
	})
}
