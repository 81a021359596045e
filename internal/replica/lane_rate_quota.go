package replica

import (
	"time"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/peerbudget"
	"voltra.dev/voltra/internal/protocol"
)

// The rates of the serving queues suit a peer that is far behind, and can exceed what the links carry. So each peer also has a
// quota at the rate of the lanes. It always covers what liars could order without end, and an honest peer needs little of:
// the newest bundles, and batches that the peer has pulled before. While the links are congested, it covers every bundle and batch.
// See journal/bugs/kb23-congested-large-network.md.
const (
	// congestedLateShare of the sample is more than the faulty validators can make late.
	congestedLateShare = 1.0 / 3
	// congestionHoldDuration follows the last congested tick, because the congestion would return without the quota.
	congestionHoldDuration = time.Minute
	laneRateQuotaPeriod    = time.Second
)

type laneRateQuota struct {
	usedBytes *peerbudget.Budget
	// pulledTips holds the highest batch that each peer has pulled of each live chain.
	pulledTips  map[pulledChain]pulledTip
	congestedAt time.Time
}

type pulledChain struct {
	peer                   protocol.ValidatorIndex
	epochParity, laneIndex int
}

type pulledTip struct {
	epoch  uint64
	height int
}

// newLaneRateQuota gives a peer the byte rate of all lanes from its providers together. That is twice the peak load, so it still catches up.
func (r *Replica) newLaneRateQuota() laneRateQuota {
	laneBytes := r.epochs[0].rules.GetBudgetBytes() * int(laneRateQuotaPeriod/lane.BudgetInterval)
	periodBytes := laneBytes * r.members.LaneCount / max(1, min(maxProviderCount, len(r.peers)-1))
	return laneRateQuota{
		usedBytes:  peerbudget.New(peerbudget.Limits{Reserved: periodBytes, Period: laneRateQuotaPeriod}),
		pulledTips: map[pulledChain]pulledTip{},
	}
}

func (r *Replica) tickLaneRateQuota(now time.Time) {
	quota := &r.serving.laneRateQuota
	if quota.usedBytes.Renew(now); r.measureLateShare(now) > congestedLateShare {
		quota.congestedAt = now
	}
}

func (q *laneRateQuota) isCongested(now time.Time) bool {
	return now.Sub(q.congestedAt).Abs() < congestionHoldDuration
}

// isBundleMetered reports whether the bundle of checkpoint number counts against the laneRateQuota.
func (r *Replica) isBundleMetered(now time.Time, number uint64) bool {
	return number+bundleWindow > r.header.Number || r.serving.laneRateQuota.isCongested(now)
}

func (r *Replica) isBundleOverQuota(now time.Time, peer protocol.ValidatorIndex, number uint64) bool {
	return r.isBundleMetered(now, number) && r.serving.laneRateQuota.usedBytes.GetAvailable(peer) == 0
}

// acquireBatch reports whether peer may pull batch, and if so charges it.
func (q *laneRateQuota) acquireBatch(now time.Time, peer protocol.ValidatorIndex, batch *lane.Batch) bool {
	chain := pulledChain{peer: peer, epochParity: int(batch.Epoch % 2), laneIndex: batch.Lane}
	tip := q.pulledTips[chain]
	isRepeated := tip.epoch == batch.Epoch && batch.Height <= tip.height
	if isRepeated || q.isCongested(now) {
		if q.usedBytes.GetAvailable(peer) == 0 {
			return false
		}
		q.usedBytes.Charge(peer, len(batch.Encoded))
	}
	if !isRepeated {
		q.pulledTips[chain] = pulledTip{epoch: batch.Epoch, height: batch.Height}
	}
	return true
}
