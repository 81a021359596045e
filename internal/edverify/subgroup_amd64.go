package edverify

import (
	"math/big"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
)

// The order check takes three exponentiations instead of a multiplication by l.
//
// With n = 1+y and m = 1-y, the point P has u = n/m on the Montgomery curve v^2 = u(u^2+Au+1), whose group is Z/8 x Z/l.
// P is on the curve and a multiple of 2 exactly if w^2 = nm and s^2 = n^2+Anm+m^2 have solutions. It is then the image of
//
//	Q = (N/m, 2wN/m^2), with N = Am+2n+2s,
//
// under the 2-isogeny from Y^2 = X(X-A-2)(X-A+2). P is a multiple of 8 exactly if the Tate pairing of order 4 of Q
// with the point T is 1, where 2T = (A+2, 0) and T pairs to 1 with the kernel. Up to fourth powers, Miller's function is
//
//	f = (2wN - slope*D*m)^2 * D^3 * m, with D = N-(A+2)m = 2(n-m+s),
//
// where slope is that of the tangent at T. The pairing is f^((p-1)/4), and the signs of w and s do not change it.
var (
	montgomeryA  = broadcastInteger(big.NewInt(486662))
	tangentSlope = broadcastInteger(parseInteger("48802004052532134862652268456126542835229456083994414501085850622543968879635"))
)

// Each point needs two square roots, which share one block.
const orderVectorCount = blockLength / 2

type orderChecker struct {
	exponentiator
	n, m                       [orderVectorCount]fieldVector
	radicands, roots, residues fieldBlock
}

var orderCheckerPool = sync.Pool{New: func() any { return new(orderChecker) }}

func checkOrdersFastest(encodings [][32]byte) bool {
	if !hasVectorSupport {
		return checkOrdersPortably(encodings)
	}
	for index := range encodings {
		if hasSmallOrder(&encodings[index]) || !(*curve.CompressedEdwardsY)(&encodings[index]).IsCanonicalVartime() {
			return false
		}
	}
	c := orderCheckerPool.Get().(*orderChecker)
	defer orderCheckerPool.Put(c)
	for first := 0; first < len(encodings); first += orderVectorCount * laneCount {
		block := encodings[first:min(first+orderVectorCount*laneCount, len(encodings))]
		vectorCount := (len(block) + laneCount - 1) / laneCount
		c.computeRadicands(block, vectorCount)
		if !c.computeRoots(2*vectorCount) || !c.checkPairings(vectorCount) {
			return false
		}
	}
	return true
}

// computeRadicands sets w^2 and s^2 of vector i at the indexes 2i and 2i+1. Spare lanes repeat the last encoding.
func (c *orderChecker) computeRadicands(encodings [][32]byte, vectorCount int) {
	var y, term fieldVector
	for index := range vectorCount {
		n, m, wSquared, sSquared := &c.n[index], &c.m[index], &c.radicands[2*index], &c.radicands[2*index+1]
		for lane := range laneCount {
			y.decodeLane(lane, &encodings[min(index*laneCount+lane, len(encodings)-1)])
		}
		addVectors(n, &fieldOne, &y, 1)
		subtractVectors(m, &fieldOne, &y, 1)
		multiplyVectors(wSquared, n, m, 1)
		multiplyVectors(sSquared, wSquared, &montgomeryA, 1)
		squareVectors(&term, n, 1)
		addVectors(sSquared, sSquared, &term, 1)
		squareVectors(&term, m, 1)
		addVectors(sSquared, sSquared, &term, 1)
	}
}

// computeRoots reports whether every radicand is a square. Then a^((p+3)/8), or that times sqrt(-1), is a root of a.
func (c *orderChecker) computeRoots(count int) bool {
	c.raiseToP58(&c.roots[0], &c.radicands[0], count)
	multiplyVectors(&c.roots[0], &c.roots[0], &c.radicands[0], count)
	c.computeResidues(count)
	var mask laneMask
	var rotated fieldVector
	for index := range count {
		for lane := range mask {
			mask[lane] = convertToMask(!c.residues[index].isLaneZero(lane))
		}
		multiplyVectors(&rotated, &c.roots[index], &sqrtMinusOne, 1)
		c.roots[index].copyLanes(&rotated, &mask)
	}
	c.computeResidues(count)
	return areAllEqual(c.residues[:count], &fieldZero)
}

// computeResidues sets each residue to root^2 - radicand.
func (c *orderChecker) computeResidues(count int) {
	squareVectors(&c.residues[0], &c.roots[0], count)
	subtractVectors(&c.residues[0], &c.residues[0], &c.radicands[0], count)
	canonicalizeVectors(&c.residues[0], &c.residues[0], count)
}

func (c *orderChecker) checkPairings(vectorCount int) bool {
	var bigN, bigD, line, term fieldVector
	values, pairings := &c.radicands, &c.residues
	for index := range vectorCount {
		n, m, w, s := &c.n[index], &c.m[index], &c.roots[2*index], &c.roots[2*index+1]
		addVectors(&term, n, s, 1)
		subtractVectors(&bigD, &term, m, 1)
		addVectors(&bigD, &bigD, &bigD, 1)
		multiplyVectors(&bigN, m, &montgomeryA, 1)
		addVectors(&term, &term, &term, 1)
		addVectors(&bigN, &bigN, &term, 1)

		multiplyVectors(&line, w, &bigN, 1)
		addVectors(&line, &line, &line, 1)
		multiplyVectors(&values[index], &bigD, m, 1)
		multiplyVectors(&term, &values[index], &tangentSlope, 1)
		subtractVectors(&line, &line, &term, 1)
		multiplyVectors(&line, &line, &bigD, 1)
		squareVectors(&line, &line, 1)
		multiplyVectors(&values[index], &values[index], &line, 1)
	}
	// (p-1)/4 = 2(p-5)/8 + 1
	c.raiseToP58(&pairings[0], &values[0], vectorCount)
	squareVectors(&pairings[0], &pairings[0], vectorCount)
	multiplyVectors(&pairings[0], &pairings[0], &values[0], vectorCount)
	canonicalizeVectors(&pairings[0], &pairings[0], vectorCount)
	return areAllEqual(pairings[:vectorCount], &fieldOne)
}

// areAllEqual requires canonical vectors.
func areAllEqual(vectors []fieldVector, expected *fieldVector) bool {
	for index := range vectors {
		if vectors[index] != *expected {
			return false
		}
	}
	return true
}
