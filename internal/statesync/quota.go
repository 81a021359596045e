package statesync

import "time"

// A faulty peer can act like one that needs an image, so each peer has a quota. A client turns to other servers
// when one stops answering, so the quota is one server's share of an amount for the network.
const (
	networkBurstBytes           = 16 << 30
	minBurstBytes               = 16 << 20
	networkRefillBytesPerSecond = 2 << 20
	// A peer gets maxCopyCount copies of one chunk or checkpoint in each copyPeriod.
	maxCopyCount = 4
	copyPeriod   = time.Minute
	// Beyond its quota, a peer gets as many checkpoints of each range of historyRangeLength as maxHistoryCopyCount new archives need.
	historyRangeLength  = 1024
	maxHistoryCopyCount = 3
)

// peerUsage is what one peer has drawn from a Server.
type peerUsage struct {
	// paidAt is the time by which the refill has covered all replies.
	paidAt          time.Time
	copyCounts      map[requestKey]int
	copyPeriodStart time.Time
	// exemptCounts holds the number of checkpoints sent beyond the quota, by range.
	exemptCounts []uint16
}

type requestKey struct {
	isChunk    bool
	number     uint64
	chunkIndex int
}

// quota holds the limits of each peerUsage.
type quota struct {
	validatorCount int
	// isArchive exempts checkpoints from the burst limit, because no other server need have them.
	isArchive bool
}

func (q quota) getRefillDuration(byteCount int) time.Duration {
	return time.Duration(float64(byteCount) * float64(q.validatorCount) / networkRefillBytesPerSecond * float64(time.Second))
}

func (q quota) getMaxDebt() time.Duration {
	return q.getRefillDuration(max(networkBurstBytes/q.validatorCount, minBurstBytes))
}

func (u *peerUsage) getDebt(now time.Time) time.Duration { return max(u.paidAt.Sub(now), 0) }

// isExempt reports whether request gets a reply beyond the quota.
func (q quota) isExempt(usage *peerUsage, request message) bool {
	rangeIndex := request.number / historyRangeLength
	return q.isArchive && request.kind == kindCheckpointRequest &&
		(rangeIndex >= uint64(len(usage.exemptCounts)) || usage.exemptCounts[rangeIndex] < maxHistoryCopyCount*historyRangeLength)
}

// admitRequest reports whether the peer gets a reply.
func (q quota) admitRequest(now time.Time, usage *peerUsage, request message) bool {
	if usage.getDebt(now) > q.getMaxDebt() && !q.isExempt(usage, request) {
		return false
	}
	if now.Sub(usage.copyPeriodStart) >= copyPeriod {
		usage.copyCounts, usage.copyPeriodStart = map[requestKey]int{}, now
	}
	return request.kind == kindOfferRequest || usage.copyCounts[request.getKey()] < maxCopyCount
}

// chargeReply keeps the debt within twice the limit, which only exempt replies reach.
func (q quota) chargeReply(now time.Time, usage *peerUsage, request, reply message, costBytes int) {
	if usage.getDebt(now) > q.getMaxDebt() && len(reply.payload) > 0 { // The checkpoint exists, which bounds rangeIndex.
		rangeIndex := int(request.number / historyRangeLength)
		usage.exemptCounts = append(usage.exemptCounts, make([]uint16, max(rangeIndex+1-len(usage.exemptCounts), 0))...)
		usage.exemptCounts[rangeIndex]++
	}
	usage.paidAt = now.Add(min(usage.getDebt(now), 2*q.getMaxDebt()) + q.getRefillDuration(costBytes))
	if request.kind != kindOfferRequest && len(reply.payload) > 0 {
		usage.copyCounts[request.getKey()]++
	}
}

func (m message) getKey() requestKey {
	return requestKey{isChunk: m.kind == kindChunkRequest, number: m.number, chunkIndex: m.chunkIndex}
}
