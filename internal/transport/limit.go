package transport

import "time"

// minMessageCostBytes is the least that a message counts in any byte limit, which bounds message counts too.
const minMessageCostBytes = 256

// rateLimit is the configuration of a token bucket.
type rateLimit struct {
	perSecond, burst float64
}

var (
	// handshakeLimit applies to each peer, separately to fresh initiations, repeated ones and streams.
	handshakeLimit = rateLimit{perSecond: 1, burst: 8}
	// probeLimit applies to each peer's probes and acknowledgments. Its burst holds two searches in each direction.
	probeLimit = rateLimit{perSecond: 8, burst: 12 * maxMissCount}
	// hintLimit applies to the packets of a peer with an unanswered path, which suggest that the path is back.
	hintLimit = rateLimit{perSecond: 1, burst: 1}
	// recoveryLimit applies to each peer's packets with an unknown session ID.
	recoveryLimit = rateLimit{perSecond: 10, burst: 1}
)

// computeReceiveLimits returns the byte limits of one peer's datagram classes and of its stream.
// In a small network each peer carries a larger share of the traffic.
func computeReceiveLimits(peerCount int) (datagrams [classCount]rateLimit, stream rateLimit) {
	statusRate := max(128<<10, float64(16<<20)/float64(peerCount))
	otherRate := max(512<<10, float64(512<<20)/float64(peerCount))
	datagrams[classStatus] = rateLimit{perSecond: statusRate, burst: 2 * statusRate}
	datagrams[classOther] = rateLimit{perSecond: otherRate, burst: max(4<<20, otherRate/2)}
	return datagrams, rateLimit{perSecond: max(32<<20, 2*otherRate), burst: 16 << 20}
}

// tokenBucket counts used tokens, so that its zero value is a full bucket.
type tokenBucket struct {
	usedTokens float64
	updateTime time.Duration
}

func (b *tokenBucket) refillTokens(now time.Duration, limit rateLimit) {
	if now > b.updateTime {
		b.usedTokens = max(0, b.usedTokens-float64(now-b.updateTime)*1e-9*limit.perSecond)
		b.updateTime = now
	}
}

// takeTokens takes count tokens if the bucket holds them.
func (b *tokenBucket) takeTokens(now time.Duration, limit rateLimit, count int) bool {
	b.refillTokens(now, limit)
	if b.usedTokens+float64(count) > limit.burst {
		return false
	}
	b.usedTokens += float64(count)
	return true
}

// borrowTokens always takes count tokens, and returns how long the caller must wait to repay them.
func (b *tokenBucket) borrowTokens(now time.Duration, limit rateLimit, count int) time.Duration {
	b.refillTokens(now, limit)
	b.usedTokens += float64(count)
	return time.Duration(max(0, b.usedTokens-limit.burst) / limit.perSecond * 1e9)
}
