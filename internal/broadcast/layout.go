package broadcast

import (
	"math"
	"sort"

	"voltra.dev/voltra/internal/params"
)

// The code is sized for this fault model; see journal/broadcast.md.
const (
	faultyRelayShare = 0.2
	// maxFailedRelayShare is the largest share of the validators without which a checkpoint still forms.
	maxFailedRelayShare = 0.39
	hopLossRate         = 0.01
	// directLossRate is the loss that the latency promise covers. With relays, the parity for faulty ones covers it.
	directLossRate = 0.05
	// maxDecodeFailureRate is the accepted probability that one validator cannot decode one payload.
	maxDecodeFailureRate = 0.003
)

const (
	// shardAlignment is a requirement of the Leopard codec.
	shardAlignment = 64
	// maxStripeDataCount and maxStripeParityCount keep a stripe within GF(2^8).
	maxStripeDataCount   = 128
	maxStripeParityCount = 128
	// minShardCapacity limits the shard count of a payload, whatever the datagram size.
	minShardCapacity = 512
	// maxShardBytes limits what a relay forwards in one message.
	maxShardBytes = 1 << 16
	maxTreeDepth  = 16
)

// layout is the erasure code of one payload. The payload is padded with zeros and cut into stripeCount
// stripes of dataCount shards. Each stripe gets parityCount more shards, and any dataCount of its
// shards decode it. If dataCount is 1, every shard is the payload itself.
type layout struct {
	payloadSize uint32
	stripeCount uint16
	dataCount   uint8
	parityCount uint8
	// isCauchy selects a Cauchy matrix instead of Leopard. It needs no alignment, and decodes few of many shards faster.
	isCauchy bool
}

// getShardLossRate returns the probability that a shard does not reach a given validator.
// Faulty relays can look responsive, so they add to silentShare.
func getShardLossRate(usesRelays bool, silentShare float64) float64 {
	if !usesRelays {
		return directLossRate
	}
	return getRelayedLossRate(min(faultyRelayShare+silentShare, maxFailedRelayShare))
}

func getRelayedLossRate(faultyShare float64) float64 {
	return 1 - (1-faultyShare)*(1-hopLossRate)*(1-hopLossRate)
}

// chooseLayout sets the layout with the fewest shards that each fit maxMessageBytes.
func (h *shardHeader) chooseLayout(payloadSize, maxMessageBytes int, shardLossRate float64) {
	for capacity := min(maxMessageBytes-headerOffset, maxShardBytes) / shardAlignment * shardAlignment; ; capacity -= shardAlignment {
		h.layout = newLayout(payloadSize, max(1, divideUp(payloadSize, max(capacity, minShardCapacity))), shardLossRate)
		if capacity <= minShardCapacity || h.getMessageSize() <= maxMessageBytes {
			return
		}
	}
}

// newLayout returns the layout with at least minDataCount data shards and the least parity that
// meets maxDecodeFailureRate.
func newLayout(payloadSize, minDataCount int, shardLossRate float64) layout {
	stripeCount := divideUp(minDataCount, maxStripeDataCount)
	dataCount := divideUp(minDataCount, stripeCount)
	logStripeLimit := math.Log(maxDecodeFailureRate / float64(stripeCount))
	parityCount := sort.Search(maxStripeParityCount, func(parityCount int) bool {
		return params.LogBinomialTail(dataCount+parityCount, math.Log(shardLossRate), parityCount+1) <= logStripeLimit
	})
	return layout{uint32(payloadSize), uint16(stripeCount), uint8(dataCount), uint8(parityCount), false}
}

// isValid reports whether a layout from a peer can be decoded, with work that is proportional to
// payloadSize. It accepts every result of chooseLayout, and uses no floating point.
func (l layout) isValid() bool {
	stripeCount, dataCount, parityCount := int(l.stripeCount), int(l.dataCount), int(l.parityCount)
	maxDataCount := max(1, divideUp(int(l.payloadSize), minShardCapacity))
	return stripeCount >= 1 && dataCount >= 1 && parityCount >= 1 &&
		dataCount <= maxStripeDataCount && parityCount <= min(maxStripeParityCount, dataCount+10) &&
		(stripeCount == 1 || 2*dataCount > maxStripeDataCount) &&
		stripeCount*(dataCount-1) < maxDataCount &&
		l.countShards() <= 1<<maxTreeDepth && l.getShardSize() <= maxShardBytes
}

func (l layout) isRepetition() bool { return l.dataCount == 1 }

func (l layout) countShards() int {
	return int(l.stripeCount) * (int(l.dataCount) + int(l.parityCount))
}

func (l layout) countDataShards() int { return int(l.stripeCount) * int(l.dataCount) }

func (l layout) countDataBytes() int { return l.countDataShards() * l.getShardSize() }

func (l layout) getShardSize() int {
	if l.isRepetition() || l.isCauchy {
		return divideUp(int(l.payloadSize), l.countDataShards())
	}
	return divideUp(int(l.payloadSize), l.countDataShards()*shardAlignment) * shardAlignment
}

// getStripe returns the stripe of a shard. Stripes are interleaved, which spreads a burst of loss.
func (l layout) getStripe(shardIndex int) int { return shardIndex % int(l.stripeCount) }

func divideUp(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }
