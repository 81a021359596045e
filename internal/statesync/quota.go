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
)

// peerUsage is what one peer has drawn from a Server.
type peerUsage struct {
	// paidAt is the time by which the refill has covered all replies.
	paidAt          time.Time
	copyCounts      map[requestKey]int
	copyPeriodStart time.Time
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

// admitRequest reports whether the peer gets a reply.
func (q quota) admitRequest(now time.Time, usage *peerUsage, request message) bool {
	if usage.getDebt(now) > q.getMaxDebt() && (!q.isArchive || request.kind != kindCheckpointRequest) {
		return false
	}
	if now.Sub(usage.copyPeriodStart) >= copyPeriod {
		usage.copyCounts, usage.copyPeriodStart = map[requestKey]int{}, now
	}
	return request.kind == kindOfferRequest || usage.copyCounts[request.getKey()] < maxCopyCount
}

// chargeReply keeps the debt within twice the limit, which only exempt replies reach.
func (q quota) chargeReply(now time.Time, usage *peerUsage, request, reply message, costBytes int) {
	usage.paidAt = now.Add(min(usage.getDebt(now), 2*q.getMaxDebt()) + q.getRefillDuration(costBytes))
	if request.kind != kindOfferRequest && len(reply.payload) > 0 {
		usage.copyCounts[request.getKey()]++
	}
}

func (m message) getKey() requestKey {
	return requestKey{isChunk: m.kind == kindChunkRequest, number: m.number, chunkIndex: m.chunkIndex}
}
