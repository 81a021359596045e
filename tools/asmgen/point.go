package main

import (
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// These sizes mirror the types of package edverify, whose tests check them.
const (
	laneCount       = 8
	pointLimbCount  = 4 * limbCount
	packedPointSize = 8 * pointLimbCount
	scalarSize      = 32
)

// point holds extended coordinates (Hisil, Wong, Carter and Dawson, 2008) as Y+X, Y-X, Z and T. Those
// are the factors of the next addition, so each product needs one carry, after the sums that follow it.
type point struct{ sum, difference, z, t element }

func readPoint(address operand.Mem) point {
	return point{
		readElement(address), readElement(address.Offset(elementSize)),
		readElement(address.Offset(2 * elementSize)), readElement(address.Offset(3 * elementSize)),
	}
}

// completedPoint is the point (e/g, h/f), with reduced coordinates.
type completedPoint struct{ e, f, g, h element }

func (k *kernel) spillReduced(value element) element { return k.spill(k.carry(value)) }

// combineProducts finishes an addition from the products (Y1+X1)(Y2+X2), (Y1-X1)(Y2-X2), Z1*Z2 and 2d*T1*T2.
// The formulas are complete: they hold for all points of the curve.
func (k *kernel) combineProducts(computeB, computeA, computeZ, computeC func() element) (result completedPoint) {
	b, a := computeB(), computeA()
	result.e, result.h = k.spillReduced(subtractElements(b, a)), k.spillReduced(addElements(b, a))
	z, c := computeZ().loadRegisters(), computeC()
	d := addElements(z, z)
	result.f, result.g = k.spillReduced(subtractElements(d, c)), k.spillReduced(addElements(d, c))
	return result
}

// writeSumDifferenceZ writes all coordinates but T, which a doubling does not read.
func (k *kernel) writeSumDifferenceZ(write func(element), p completedPoint) {
	x, y := k.multiply(p.e, p.f), k.multiply(p.g, p.h)
	write(k.carry(addElements(y, x)))
	write(k.carry(subtractElements(y, x)))
	write(k.carry(k.multiply(p.f, p.g)))
}

// writeCompleted computes T first, because that product need not wait for the carries of f and g.
func (k *kernel) writeCompleted(write func(element), p completedPoint) {
	t := k.spillReduced(k.multiply(p.e, p.h))
	k.writeSumDifferenceZ(write, p)
	write(t.loadRegisters())
}

// newElementWriter returns a function that writes consecutive elements from address on.
func newElementWriter(address operand.Mem) func(element) {
	return func(value element) {
		writeElement(address, value)
		address = address.Offset(elementSize)
	}
}

func generatePointKernels() {
	generateAddPoints()
	generateDoublePoints()
	generateDoubleFirstPoint()
	generateGatherPoints()
	generateAccumulateTerms()
}

func generateAddPoints() {
	k := beginKernel("addPointVectors", "func(out, a, b, doubleD *byte)", 6*elementSize)
	out, a, b := newElementWriter(loadPointer("out")), readPoint(loadPointer("a")), readPoint(loadPointer("b"))
	scaledT := k.spillReduced(k.multiply(b.t, readElement(loadPointer("doubleD"))))
	completed := k.combineProducts(
		func() element { return k.multiply(a.sum, b.sum) },
		func() element { return k.multiply(a.difference, b.difference) },
		func() element { return k.multiply(a.z, b.z) },
		func() element { return k.multiply(a.t, scaledT) })
	k.writeCompleted(out, completed)
	emitReturn()
}

// generateDoublePoints uses, with S = Y+X and D = Y-X: 4XY = S^2-D^2, 2(Y^2+X^2) = S^2+D^2 and Y^2-X^2 = SD.
func generateDoublePoints() {
	k := beginKernel("doublePointVector", "func(p *byte, count int)", 4*elementSize)
	address := loadPointer("p")
	p, out := readPoint(address), newElementWriter(address)
	var completed completedPoint
	emitLoop("next", loadParameter("count"), func() {
		sumSquared, differenceSquared := k.square(p.sum), k.square(p.difference)
		completed.e = k.spillReduced(subtractElements(sumSquared, differenceSquared))
		completed.h = k.spillReduced(addElements(sumSquared, differenceSquared))
		product, zSquared := k.multiply(p.sum, p.difference), k.square(p.z)
		g, doubleZSquared := addElements(product, product), addElements(zSquared, zSquared)
		completed.g = k.spillReduced(g)
		completed.f = k.spillReduced(subtractElements(addElements(doubleZSquared, doubleZSquared), g))
		k.writeSumDifferenceZ(out, completed)
	})
	out(k.carry(k.multiply(completed.e, completed.h)))
	emitReturn()
}

// packedPoints holds the address of one packed point for each lane.
type packedPoints [laneCount]operand.Mem

func loadPackedAddresses(base reg.Register, offsets operand.Mem) (addresses packedPoints) {
	for lane := range addresses {
		offset := build.GP64()
		build.MOVQ(offsets.Offset(8*lane), offset)
		addresses[lane] = operand.Mem{Base: base, Index: offset, Scale: 1}
	}
	return addresses
}

// rowLanes names the lanes whose four limbs are in the low and the high half of each row of a transposition.
var rowLanes = [4][2]int{{0, 2}, {1, 3}, {4, 6}, {5, 7}}

// limbGroupLength limbs are transposed at a time.
const limbGroupLength = 4

// gatherLimbs transposes one group of limbs of packed points into registers.
func (addresses packedPoints) gatherLimbs(first int) []limb {
	var rows [limbGroupLength]reg.VecVirtual
	for row, lanes := range rowLanes {
		rows[row] = emit(build.VBROADCASTI64X4, addresses[lanes[0]].Offset(8*first))
		build.VINSERTI64X4(operand.U8(1), addresses[lanes[1]].Offset(8*first), rows[row], rows[row])
	}
	limbs := make([]limb, limbGroupLength)
	for parity, unpack := range []func(...operand.Op){build.VPUNPCKLQDQ, build.VPUNPCKHQDQ} {
		low, high := emit(unpack, rows[1], rows[0]), emit(unpack, rows[3], rows[2])
		limbs[parity] = limb{emit(build.VSHUFI64X2, operand.U8(0x88), high, low), maxReducedLimb}
		limbs[parity+2] = limb{emit(build.VSHUFI64X2, operand.U8(0xdd), high, low), maxReducedLimb}
	}
	return limbs
}

// scatterLimbs is the inverse of gatherLimbs.
func (addresses packedPoints) scatterLimbs(first int, limbs []limb) {
	for _, value := range limbs {
		requireBound(value, maxReducedLimb)
	}
	for half, permutation := range []operand.Mem{getConstant(0, 1, 8, 9, 2, 3, 10, 11), getConstant(4, 5, 12, 13, 6, 7, 14, 15)} {
		even, odd := loadVector(permutation), loadVector(permutation)
		build.VPERMI2Q(limbs[2].Op, limbs[0].Op, even)
		build.VPERMI2Q(limbs[3].Op, limbs[1].Op, odd)
		for parity, unpack := range []func(...operand.Op){build.VPUNPCKLQDQ, build.VPUNPCKHQDQ} {
			row, lanes := emit(unpack, odd, even), rowLanes[2*half+parity]
			build.VMOVDQU64(row.AsY(), addresses[lanes[0]].Offset(8*first))
			build.VEXTRACTI64X4(operand.U8(1), row, addresses[lanes[1]].Offset(8*first))
		}
	}
}

// packedCursor reads or writes the coordinates of packed points in their order in memory. It transposes
// as few limbs at a time as it can, so that the shuffles overlap with the multiplications around them.
type packedCursor struct {
	addresses packedPoints
	nextLimb  int
	buffered  []limb
}

func (c *packedCursor) readElement() element {
	for ; len(c.buffered) < limbCount; c.nextLimb += limbGroupLength {
		c.buffered = append(c.buffered, c.addresses.gatherLimbs(c.nextLimb)...)
	}
	result := element(c.buffered)
	c.buffered = c.buffered[limbCount:]
	return result
}

func (c *packedCursor) writeElement(value element) {
	for c.buffered = append(c.buffered, value[:]...); len(c.buffered) >= limbGroupLength; c.nextLimb += limbGroupLength {
		c.addresses.scatterLimbs(c.nextLimb, c.buffered[:limbGroupLength])
		c.buffered = c.buffered[limbGroupLength:]
	}
}

func generateGatherPoints() {
	build.TEXT("gatherPointsIFMA", 0, "func(out, points, offsets *byte)")
	out, source := loadPointer("out"), packedCursor{addresses: loadPackedAddresses(loadParameter("points"), loadPointer("offsets"))}
	for coordinate := range pointLimbCount / limbCount {
		writeElement(out.Offset(coordinate*elementSize), source.readElement())
	}
	emitReturn()
}

// broadcastAffine loads one lane of an element in memory into all lanes. Lanes in mask, if it is not nil, load from alternative.
func broadcastAffine(address, alternative operand.Mem, mask reg.Register) element {
	result := readElement(address)
	for index := range result {
		result[index].Op = broadcastWord(result[index].Op)
		if mask != nil {
			build.VPBROADCASTQ(alternative.Offset(index*vectorSize), mask, result[index].Op)
		}
	}
	return result
}

// generateAccumulateTerms emits the inner loop of the bucket method. Each lane is one window with
// its own buckets, so one term is added to 8 buckets at once and lanes never conflict.
func generateAccumulateTerms() {
	k := beginKernel("accumulateTerms", "func(buckets, points, digits *byte, count int, window *byte)", 5*elementSize+2*laneCount*vectorSize)
	offsets := k.allocateScratch(2 * laneCount * vectorSize)
	computeBucketOffsets(offsets)
	buckets, affine := loadParameter("buckets"), loadPointer("points")
	offsets = copyAddress(offsets)
	emitLoop("next", loadParameter("count"), func() {
		addresses, isNegative := loadPackedAddresses(buckets, offsets), build.K()
		build.VPMOVQ2M(loadVector(offsets.Offset(vectorSize)), isNegative)

		// The negative of (y+x, y-x, 2dxy) is (y-x, y+x, -2dxy).
		source, sum, difference, scaledT := packedCursor{addresses: addresses}, affine, affine.Offset(elementSize), affine.Offset(2*elementSize)
		completed := k.combineProducts(
			func() element { return k.multiply(source.readElement(), broadcastAffine(sum, difference, isNegative)) },
			func() element { return k.multiply(source.readElement(), broadcastAffine(difference, sum, isNegative)) },
			source.readElement,
			func() element {
				return negateLanes(k.multiply(source.readElement(), broadcastAffine(scaledT, scaledT, nil)), isNegative)
			})
		destination := packedCursor{addresses: addresses}
		k.writeCompleted(destination.writeElement, completed)
		build.ADDQ(operand.U8(8), affine.Base)
		build.ADDQ(operand.U32(2*vectorSize), offsets.Base)
	})
	emitReturn()
}

func copyAddress(address operand.Mem) operand.Mem {
	base := build.GP64()
	build.LEAQ(address, base)
	return operand.Mem{Base: base}
}

// computeBucketOffsets writes two vectors for each term: the offsets of its buckets in bytes, and its digits.
// It has a loop of its own so that no addition waits for its addresses.
func computeBucketOffsets(destination operand.Mem) {
	digits, window := loadPointer("digits"), loadPointer("window")
	shift, digitMask, digitBias := window, window.Offset(8), window.Offset(16)
	var laneOffsets [laneCount]uint64
	for lane := range laneOffsets {
		laneOffsets[lane] = uint64(lane * packedPointSize)
	}
	destination = copyAddress(destination)
	emitLoop("digits", loadParameter("count"), func() {
		shifted := emit(build.VPSRLVQ_BCST, shift, emit(build.VPMOVZXWQ, digits))
		digit := emit(build.VPSUBQ_BCST, digitBias, emit(build.VPANDQ_BCST, digitMask, shifted))
		offsets := loadVector(getConstant(laneOffsets[:]...))
		build.VPMADD52LUQ_BCST(getConstant(laneCount*packedPointSize), emit(build.VPABSQ, digit), offsets)
		build.VMOVDQU64(offsets, destination)
		build.VMOVDQU64(digit, destination.Offset(vectorSize))
		build.ADDQ(operand.U8(scalarSize), digits.Base)
		build.ADDQ(operand.U32(2*vectorSize), destination.Base)
	})
}
