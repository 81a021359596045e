package catchup

import (
	"time"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/peerbudget"
	"voltra.dev/voltra/internal/protocol"
)

// The rates of the serving queues suit a peer that is far behind, and can exceed what the links carry. So each peer also has a
// quota at the rate of the lanes. It always covers what liars could order without end, and an honest peer needs little of:
// the newest bundles, and batches that the peer has pulled before. While the links are congested, it covers every bundle and batch.
// See journal/bugs/kb23-congested-large-network.md.
const (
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
func newLaneRateQuota(members *membership.Configuration) laneRateQuota {
	laneBytes := lane.Rules{MaxBatchPayments: members.MaxBatchPayments}.GetBudgetBytes() * int(laneRateQuotaPeriod/lane.BudgetInterval)
	periodBytes := laneBytes * members.LaneCount / max(1, min(maxProviderCount, len(members.Validators)-1))
	return laneRateQuota{
		usedBytes:  peerbudget.New(peerbudget.Limits{Reserved: periodBytes, Period: laneRateQuotaPeriod}),
		pulledTips: map[pulledChain]pulledTip{},
	}
}

func (s *Server) tickLaneRateQuota(now time.Time) {
	quota := &s.laneRateQuota
	if quota.usedBytes.Renew(now); s.env.AreLinksCongested(now) {
		quota.congestedAt = now
	}
}

func (q *laneRateQuota) isCongested(now time.Time) bool {
	return now.Sub(q.congestedAt).Abs() < congestionHoldDuration
}

// isBundleMetered reports whether the bundle of checkpoint number counts against the laneRateQuota.
func (s *Server) isBundleMetered(now time.Time, number uint64) bool {
	return number+bundleWindow > s.env.GetHeader().Number || s.laneRateQuota.isCongested(now)
}

func (s *Server) isBundleOverQuota(now time.Time, peer protocol.ValidatorIndex, number uint64) bool {
	return s.isBundleMetered(now, number) && s.laneRateQuota.usedBytes.GetAvailable(peer) == 0
}

// AcquireBatch reports whether peer may pull batch, and if so charges it.
func (s *Server) AcquireBatch(now time.Time, peer protocol.ValidatorIndex, batch *lane.Batch) bool {
	quota, chain := &s.laneRateQuota, pulledChain{peer: peer, epochParity: int(batch.Epoch % 2), laneIndex: batch.Lane}
	tip := quota.pulledTips[chain]
	isRepeated := tip.epoch == batch.Epoch && batch.Height <= tip.height
	if isRepeated || quota.isCongested(now) {
		if quota.usedBytes.GetAvailable(peer) == 0 {
			return false
		}
		quota.usedBytes.Charge(peer, len(batch.Encoded))
	}
	if !isRepeated {
		quota.pulledTips[chain] = pulledTip{epoch: batch.Epoch, height: batch.Height}
	}
	return true
}
