package edverify

import "sync"

// The direct verifier checks 8(R + hA - SB) = 0 for each of up to 8 signatures, without random coefficients.
//
// The batch verifier has a fixed cost for its buckets and for a chain of 256 doublings. Here a point P is expanded
// to 2^(32j) * P in lane j, and lane j multiplies by bits 32j to 32j+31 of the scalar, which takes 28 doublings.
// The expansion takes the other 224, for 8 keys at once, and a KeyCache stores its result.
//
// Digits are signed as in multiscalar_amd64.go: a scalar k is stored as k + chunkBias.
const (
	chunkBits     = 32
	digitBits     = 4
	digitBias     = 1 << (digitBits - 1)
	chunkBiasWord = 0x8888888888888888
)

var chunkBias = scalar{chunkBiasWord, chunkBiasWord, chunkBiasWord, chunkBiasWord}

// keyTable holds expanded keys, which are immutable, by their encoding.
type keyTable struct {
	mutex    sync.RWMutex
	expanded map[[32]byte]*pointVector
}

func (t *keyTable) findKey(key *[32]byte) *pointVector {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.expanded[*key]
}

func (t *keyTable) addKey(key *[32]byte, expanded pointVector) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.expanded == nil {
		t.expanded = map[[32]byte]*pointVector{}
	}
	t.expanded[*key] = &expanded
}

// multipleTable[i] is i - digitBias times an expanded point.
type multipleTable [2 * digitBias]pointVector

func (t *multipleTable) computeMultiples(expanded *pointVector) {
	t[digitBias] = identityVector
	for multiple := 1; multiple <= digitBias; multiple++ {
		positive, negative := &t[(digitBias+multiple)%len(t)], &t[digitBias-multiple] // the same element for the last multiple
		if multiple == 1 {
			*positive = *expanded
		} else {
			addPointVectors(positive, &t[digitBias+multiple-1], expanded)
		}
		negative.sum, negative.difference, negative.z = positive.difference, positive.sum, positive.z
		subtractVectors(&negative.t, &fieldZero, &positive.t, 1)
	}
}

var getBaseMultiples = sync.OnceValue(func() *multipleTable {
	m := new(chunkMultiplier)
	m.expandPoints(getBasePoint(), 1)
	m.keyMultiples.computeMultiples(&m.expandedKeys[0])
	return &m.keyMultiples
})

// chunkMultiplier is the working memory of the direct verifier.
type chunkMultiplier struct {
	keyMultiples multipleTable
	expandedKeys [laneCount]pointVector
	// Lane i of chunkProducts[j] is lane j of the product of item i.
	chunkProducts [laneCount]pointVector
	product, term pointVector
}

// expandPoints sets the first count elements of m.expandedKeys from the lanes of points.
func (m *chunkMultiplier) expandPoints(points *affineVector, count int) {
	m.term.setAffine(points)
	for chunk := range laneCount {
		if chunk > 0 {
			doublePointVector(&m.term, chunkBits)
		}
		for index := range count {
			m.expandedKeys[index].copyLane(chunk, &m.term, index)
		}
	}
}

// multiplyChunks sets m.product so that its lanes add up to keyScalar*A + baseScalar*B.
func (m *chunkMultiplier) multiplyChunks(expandedKey *pointVector, keyScalar, baseScalar *scalar) {
	m.keyMultiples.computeMultiples(expandedKey)
	m.product = identityVector
	for shift := chunkBits - digitBits; shift >= 0; shift -= digitBits {
		m.addMultiples(&m.keyMultiples, keyScalar, shift)
		m.addMultiples(getBaseMultiples(), baseScalar, shift)
		if shift > 0 {
			doublePointVector(&m.product, digitBits)
		}
	}
}

func (m *chunkMultiplier) addMultiples(table *multipleTable, biased *scalar, shift int) {
	for lane := range laneCount {
		m.term.copyLane(lane, &table[biased[lane/2]>>(lane%2*chunkBits+shift)%uint64(len(table))], lane)
	}
	m.product.addPoints(&m.term)
}

// findExpandedKeys takes the keys from cache. It adds those that are missing from w.points.
func (w *workspace) findExpandedKeys(items []Item, cache *KeyCache) (keys [laneCount]*pointVector) {
	isExpanded := false
	for index := range items {
		if keys[index] = cache.table.findKey(&items[index].PublicKey); keys[index] != nil {
			continue
		}
		if !isExpanded {
			w.expandPoints(&w.points[0], len(items))
		}
		keys[index], isExpanded = &w.expandedKeys[index], true
		cache.table.addKey(&items[index].PublicKey, *keys[index])
	}
	return keys
}

// verifyDirectly takes 1 to 8 items.
func verifyDirectly(items []Item, cache *KeyCache) bool {
	w := workspacePool.Get().(*workspace)
	defer workspacePool.Put(w)
	if !w.decompressItems(items) {
		return false
	}
	w.hashChallenges(items)
	keys := w.findExpandedKeys(items, cache)
	for index := range items {
		response, isCanonical := decodeResponse((*[32]byte)(items[index].Signature[32:]))
		if !isCanonical || hasSmallOrder(&items[index].PublicKey) {
			return false
		}
		var digest wideScalar
		*(*scalar)(digest[:]), *(*scalar)(digest[len(scalar{}):]) = w.getDigestHalf(index, 0), w.getDigestHalf(index, 1)
		challenge := digest.reduceScalar()
		keyScalar := addScalars(&chunkBias, &challenge)
		baseScalar, _ := subtractScalars(&chunkBias, &response)
		w.multiplyChunks(keys[index], &keyScalar, &baseScalar)
		for chunk := range w.chunkProducts {
			w.chunkProducts[chunk].copyLane(index, &w.product, chunk)
		}
	}
	w.total.setAffine(&w.points[1])
	for chunk := range w.chunkProducts {
		w.total.addPoints(&w.chunkProducts[chunk])
	}
	doublePointVector(&w.total, 3)
	for index := range items {
		if !w.total.isIdentity(index) {
			return false
		}
	}
	return true
}
