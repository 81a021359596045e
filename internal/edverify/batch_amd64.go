package edverify

import "sync"

// maxBatchLength bounds the workspace. A longer equation is summed in parts.
const maxBatchLength = 2048

// workspace has no pointers, and its vectors come first so that they are aligned to cache lines.
type workspace struct {
	bucketSet
	decompressor
	hasher
	chunkMultiplier
	equationSum pointVector // lane 0 is the sum of the parts so far
	// points holds the keys of 8 items, then their commitments, and so on.
	points    [2 * maxBatchLength / laneCount]affineVector
	basePoint affineVector
	// The scalars are biased as multiscalar_amd64.go describes.
	keyScalars, commitmentScalars [maxBatchLength]scalar
	baseScalar                    scalar
}

var workspacePool = sync.Pool{New: func() any { return new(workspace) }}

// Up to these item counts another verifier is faster than verifyBatch; see journal/processor-slack.md and journal/payment-pipeline.md.
const (
	maxPortableLengthAVX2 = 7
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
	sum := equationPool.Get().(*equation)
	defer equationPool.Put(sum)
	sum.resetEquation(items)
	return sum.addSignatures(0) && checkInVectors(sum)
}

// checkFastest reports whether e holds.
func checkFastest(e *equation) bool {
	if !hasVectorSupport || !hasIFMA && len(e.items) <= maxPortableLengthAVX2 {
		return e.checkPortably()
	}
	return checkInVectors(e)
}

func checkInVectors(e *equation) bool {
	w := workspacePool.Get().(*workspace)
	defer workspacePool.Put(w)
	return w.checkEquation(e)
}

// checkEquation takes an equation with at least one item.
func (w *workspace) checkEquation(e *equation) bool {
	w.equationSum = identityVector
	response, first := e.response.reduceScalar(), 0
	for partCount := (len(e.items) + maxBatchLength - 1) / maxBatchLength; partCount > 0; partCount-- {
		end := first + (len(e.items)-first)/partCount
		if !w.multiplyPart(e.items[first:end], e.coefficients[first:end], min(max(e.longCount, first), end)-first, &response) {
			return false
		}
		w.equationSum.addPoints(&w.total)
		response, first = scalar{}, end
	}
	doublePointVector(&w.equationSum, 3)
	return w.equationSum.isIdentity(0)
}

// multiplyPart sets lane 0 of w.total to the sum of the terms of items, less response*B.
// It reports whether every key and commitment is acceptable.
func (w *workspace) multiplyPart(items []Item, coefficients []scalar, longCount int, response *scalar) bool {
	halves := [2]*partition{choosePartition(2*len(items) + 1), choosePartition(len(items) + longCount + 1)}
	bias := scalar{halves[0].biasWord, halves[0].biasWord, halves[1].biasWord, halves[1].biasWord}
	if !w.computeScalars(items, coefficients, &bias) || !w.decompressItems(items) {
		return false
	}
	w.baseScalar, _ = subtractScalars(&bias, response)
	w.basePoint = *getBasePoint()
	convertToNative(&w.basePoint.sum, affineCoordinateCount)
	convertToNative(&w.points[0].sum, affineCoordinateCount*2*((len(items)+laneCount-1)/laneCount))
	commitmentCounts := [2]int{len(items), longCount}
	w.multiplyTerms(halves, func(half int, window *window) {
		accumulateTerms(&w.rows[0], &w.basePoint, &w.baseScalar[2*half], 1, window)
		for first := 0; first < len(items); first += laneCount {
			vector := 2 * first / laneCount
			accumulateTerms(&w.rows[0], &w.points[vector], &w.keyScalars[first][2*half], min(laneCount, len(items)-first), window)
			if count := min(laneCount, commitmentCounts[half]-first); count > 0 {
				accumulateTerms(&w.rows[0], &w.points[vector+1], &w.commitmentScalars[first][2*half], count, window)
			}
		}
	})
	return true
}

// computeScalars also checks the order of each key. Each half of the bias is between 1/2 and 2/3 of its range, and a
// reduced scalar is below 2^254, so their sum and their difference fit in 256 bits. A short coefficient stays in the low half.
func (w *workspace) computeScalars(items []Item, coefficients []scalar, bias *scalar) bool {
	for index := range items {
		lane := index % laneCount
		if lane == 0 {
			w.hashChallenges(items[index:min(index+laneCount, len(items))])
		}
		if hasSmallOrder(&items[index].PublicKey) {
			return false
		}
		lowHash, highHash := w.getDigestHalf(lane, 0), w.getDigestHalf(lane, 1)
		product := multiplyDigest(&lowHash, &highHash, &coefficients[index])
		w.keyScalars[index], w.commitmentScalars[index] = addScalars(bias, &product), addScalars(bias, &coefficients[index])
	}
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
