package edverify

import (
	"crypto/rand"
	"encoding/binary"
	mathrand "math/rand/v2"
	"sync"
)

// A batch is valid if every key A and commitment R decompresses, no A has small order, every S is below l, and
//
//	8 * (sum of z*R + sum of (z*h)*A - (sum of z*S)*B) = 0, with h = SHA-512(R || A || message).
//
// Each z is 128 random bits minus a constant. If one signature fails the cofactored equation of
// ZIP-215, the sum is 0 for at most one value of its z.

const (
	// maxBatchLength bounds the workspace. A longer list is verified in parts.
	maxBatchLength  = 2048
	coefficientSize = 16
)

// workspace has no pointers, and its vectors come first so that they are aligned to cache lines.
type workspace struct {
	bucketSet
	decompressor
	hasher
	chunkMultiplier
	// points holds the keys of 8 items, then their commitments, and so on.
	points [2 * maxBatchLength / laneCount]affineVector
	// The scalars are biased as multiscalar_amd64.go describes.
	keyScalars, commitmentScalars [maxBatchLength]scalar
	baseScalar                    scalar
	randomness                    [coefficientSize * maxBatchLength]byte
	generator                     mathrand.ChaCha8
}

var workspacePool = sync.Pool{New: func() any { return new(workspace) }}

// Up to these item counts another verifier is faster than verifyBatch; see journal/cpu.md and journal/payment-pipeline.md.
const (
	maxPortableLengthAVX2 = 19
	maxDirectLength       = 4
)

// verifyFastest chooses the verifier. cache can be nil.
func verifyFastest(items []Item, cache *KeyCache) bool {
	switch length := len(items); {
	case length == 0 || !hasIFMA && length <= maxPortableLengthAVX2:
		return verifyPortably(items)
	case cache != nil && length <= maxDirectLength:
		return verifyDirectly(items, cache)
	case length == 1:
		return Verify(&items[0])
	default:
		return verifyBatch(items)
	}
}

func verifyBatch(items []Item) bool {
	if !hasVectorSupport || len(items) == 0 {
		return verifyPortably(items)
	}
	w := workspacePool.Get().(*workspace)
	defer workspacePool.Put(w)
	for partCount := (len(items) + maxBatchLength - 1) / maxBatchLength; partCount > 0; partCount-- {
		length := len(items) / partCount
		w.drawRandomness(length)
		if !w.verifyItems(items[:length]) {
			return false
		}
		items = items[length:]
	}
	return true
}

// drawRandomness expands a new seed with a cryptographically strong generator, at a quarter of the cost of crypto/rand.
func (w *workspace) drawRandomness(itemCount int) {
	var seed [32]byte
	_, _ = rand.Read(seed[:]) // Neither Read returns an error.
	w.generator.Seed(seed)
	_, _ = w.generator.Read(w.randomness[:coefficientSize*itemCount])
}

// verifyItems takes the coefficients from w.randomness.
func (w *workspace) verifyItems(items []Item) bool {
	halves := [2]*partition{choosePartition(2*len(items) + 1), choosePartition(len(items) + 1)}
	bias := scalar{halves[0].biasWord, halves[0].biasWord, halves[1].biasWord, halves[1].biasWord}
	if !w.computeScalars(items, &bias) || !w.decompressItems(items) {
		return false
	}
	w.multiplyTerms(halves, func(half int, window *window) {
		accumulateTerms(&w.rows[0], getBasePoint(), &w.baseScalar[2*half], 1, window)
		for first := 0; first < len(items); first += laneCount {
			count, vector := min(laneCount, len(items)-first), 2*first/laneCount
			accumulateTerms(&w.rows[0], &w.points[vector], &w.keyScalars[first][2*half], count, window)
			if half == 0 {
				accumulateTerms(&w.rows[0], &w.points[vector+1], &w.commitmentScalars[first][0], count, window)
			}
		}
	})
	doublePointVector(&w.total, 3)
	return w.total.isIdentity(0)
}

// decodeResponse returns S, and whether S is below l and the key has no small order.
func decodeResponse(item *Item) (response scalar, isAcceptable bool) {
	response = decodeWords((*[32]byte)(item.Signature[32:]))
	_, isBelowOrder := subtractScalars(&response, &groupOrder)
	return response, isBelowOrder == 1 && !hasSmallOrder(&item.PublicKey)
}

// computeScalars also checks each S and the order of each key. The bias is between 2^255 and 2^256 * 2/3,
// and a reduced scalar is below 2^254, so their sum and their difference fit in 256 bits.
func (w *workspace) computeScalars(items []Item, bias *scalar) bool {
	var responseSums [2]wideScalar // of |z|*S, for positive and for negative z
	lowBias := scalar{bias[0], bias[1]}
	for index := range items {
		item, lane := &items[index], index%laneCount
		if lane == 0 {
			w.hashChallenges(items[index:min(index+laneCount, len(items))])
		}
		response, isAcceptable := decodeResponse(item)
		if !isAcceptable {
			return false
		}
		random := w.randomness[coefficientSize*index:]
		w.commitmentScalars[index] = scalar{binary.LittleEndian.Uint64(random), binary.LittleEndian.Uint64(random[8:])}
		magnitude, isNegative := subtractScalars(&w.commitmentScalars[index], &lowBias)
		magnitude = negateIf(&magnitude, isNegative)
		responseSums[isNegative].addShortProduct(0, &response, &magnitude)

		var product wideScalar
		lowHash, highHash := w.getDigestHalf(lane, 0), w.getDigestHalf(lane, 1)
		product.addShortProduct(0, &lowHash, &magnitude)
		product.addShortProduct(len(lowHash), &highHash, &magnitude)
		reduced := product.reduceScalar()
		reduced = negateIf(&reduced, isNegative)
		w.keyScalars[index] = addScalars(bias, &reduced)
	}
	positive, negative := responseSums[0].reduceScalar(), responseSums[1].reduceScalar()
	w.baseScalar = addScalars(bias, &negative)
	w.baseScalar, _ = subtractScalars(&w.baseScalar, &positive)
	return true
}

func (w *workspace) decompressItems(items []Item) bool {
	const itemsPerBlock = blockLength / 2 * laneCount
	for first := 0; first < len(items); first += itemsPerBlock {
		block := items[first:min(first+itemsPerBlock, len(items))]
		vectorCount := 2 * ((len(block) + laneCount - 1) / laneCount)
		for index := range vectorCount / 2 * laneCount {
			key, commitment := &encodedIdentity, &encodedIdentity
			if index < len(block) {
				key, commitment = &block[index].PublicKey, (*[32]byte)(block[index].Signature[:32])
			}
			w.setEncoding(2*(index/laneCount), index%laneCount, key)
			w.setEncoding(2*(index/laneCount)+1, index%laneCount, commitment)
		}
		if !w.decompressPoints(w.points[2*first/laneCount:][:vectorCount]) {
			return false
		}
	}
	return true
}
