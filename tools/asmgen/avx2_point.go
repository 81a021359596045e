package main

import (
	"math"
	"slices"

	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// The formulas are those of point.go. All coordinates are in float form.

func readFloatPoint(address operand.Mem) point {
	read := func(coordinate int) element { return readFloats(address.Offset(coordinate * elementSize)) }
	return point{read(0), read(1), read(2), read(3)}
}

func (k *halfKernel) spillProduct(a, b element) element { return k.spillFloats(k.multiplyFloats(a, b)) }

// combineProducts adds p to a point, given the product z of their Z. No step directly follows one of its inputs, whose latency it would wait for.
func (k *halfKernel) combineProducts(p point, sum, difference, scaledT, z element) (result completedPoint) {
	c, a := k.spillProduct(p.t, scaledT), k.spillProduct(p.difference, difference)
	result.f = k.spillFloats(k.subtractFloats(2, z, c))
	b := k.spillProduct(p.sum, sum)
	result.g = k.spillFloats(k.addFloats(2, z, c))
	result.e, result.h = k.spillFloats(k.subtractFloats(1, b, a)), k.spillFloats(k.addFloats(1, b, a))
	return result
}

func (k *halfKernel) writeSumDifferenceZ(address operand.Mem, p completedPoint) {
	x, y := k.spillProduct(p.e, p.f), k.spillProduct(p.g, p.h)
	k.writeFloats(address.Offset(2*elementSize), k.multiplyFloats(p.f, p.g))
	k.writeFloats(address, k.addFloats(1, y, x))
	k.writeFloats(address.Offset(elementSize), k.subtractFloats(1, y, x))
}

func (k *halfKernel) writeT(address operand.Mem, p completedPoint) {
	k.writeFloats(address.Offset(3*elementSize), k.multiplyFloats(p.e, p.h))
}

func generateHalfPointKernels() {
	generateHalfAddPoints()
	generateHalfDoublePoints()
	generateDoubleCoordinates()
	generateAddTerm()
}

func generateHalfAddPoints() {
	k := beginHalfKernel("addFloatPoints", "func(out, a, b, doubleD *byte)")
	pointers := []operand.Mem{loadPointer("out"), loadPointer("a"), loadPointer("b"), loadPointer("doubleD")}
	emitHalves(pointers, func() {
		a, b := readFloatPoint(pointers[1]), readFloatPoint(pointers[2])
		completed := k.combineProducts(a, b.sum, b.difference, k.spillProduct(b.t, readFloats(pointers[3])), k.spillProduct(a.z, b.z))
		k.writeSumDifferenceZ(pointers[0], completed)
		k.writeT(pointers[0], completed)
	})
	emitReturn()
}

func generateHalfDoublePoints() {
	k := beginHalfKernel("doubleFloatPoints", "func(p *byte, count int)")
	address := loadPointer("p")
	p := readFloatPoint(address)
	emitHalves([]operand.Mem{address}, func() {
		var completed completedPoint
		emitLoop("next", loadParameter("count"), func() {
			product, sumSquared := k.spillProduct(p.sum, p.difference), k.spillProduct(p.sum, p.sum)
			completed.g = k.spillFloats(k.addFloats(1, product, product))
			differenceSquared, zSquared := k.spillProduct(p.difference, p.difference), k.spillProduct(p.z, p.z)
			completed.e = k.spillFloats(k.subtractFloats(1, sumSquared, differenceSquared))
			completed.f = k.spillFloats(k.subtractFloats(4, zSquared, completed.g))
			completed.h = k.spillFloats(k.addFloats(1, sumSquared, differenceSquared))
			k.writeSumDifferenceZ(address, completed)
		})
		k.writeT(address, completed)
	})
	emitReturn()
}

// permuteFloats returns an element whose lane i is lane sources[i] of value.
func (k *halfKernel) permuteFloats(value element, sources ...uint8) element {
	for index, source := range value {
		build.VPERMPD(operand.U8(sources[0]|sources[1]<<2|sources[2]<<4|sources[3]<<6), source.Op, firstTemporary)
		value[index] = k.storeLimb(firstTemporary, source.bound)
	}
	return value
}

// scaleLanes multiplies lane i by weights[i].
func (k *halfKernel) scaleLanes(value element, weights ...int64) element {
	var words []uint64
	for _, weight := range weights {
		words = append(words, math.Float64bits(float64(weight)))
	}
	build.VMOVUPD(getConstant(words...), secondTemporary)
	for index, source := range value {
		build.VMULPD(source.Op, secondTemporary, firstTemporary)
		value[index] = k.storeLimb(firstTemporary, source.bound*uint64(max(slices.Max(weights), -slices.Min(weights))))
		requireBound(value[index], maxExactInteger)
	}
	return value
}

// generateDoubleCoordinates is generateDoubleFirstPoint for an element whose first lanes hold S = Y+X, D = Y-X, Z and T.
func generateDoubleCoordinates() {
	k := beginHalfKernel("doubleFloatCoordinates", "func(coordinates *byte, count int)")
	address := loadPointer("coordinates")
	state := readFloats(address)
	emitLoop("next", loadParameter("count"), func() {
		// products holds SS, DD, ZZ and SD. completed holds e, f, g and h.
		products := k.spillProduct(k.permuteFloats(state, 0, 1, 2, 0), k.permuteFloats(state, 0, 1, 2, 1))
		completed := k.spillFloats(k.addFloats(1,
			k.scaleLanes(k.permuteFloats(products, 0, 2, 3, 0), 1, 4, 1, 1), k.scaleLanes(k.permuteFloats(products, 1, 3, 3, 1), -1, -2, 1, 1)))
		// products holds X = ef, Z = fg, Y = gh and T = he.
		products = k.spillProduct(completed, k.permuteFloats(completed, 1, 2, 3, 0))
		k.writeFloats(address, k.addFloats(1, k.permuteFloats(products, 2, 2, 1, 3), k.scaleLanes(k.permuteFloats(products, 0, 0, 0, 0), 1, -1, 0, 0)))
	})
	emitReturn()
}

// transposeLimbs copies a matrix of 4 by 4 words, so that row i of destination is column i of source.
func transposeLimbs(source, destination [halfLaneCount]operand.Mem) {
	rows, pairs := halfRegisters[:halfLaneCount], halfRegisters[halfLaneCount:]
	for row := range rows {
		build.VMOVDQU(source[row], rows[row])
	}
	for row := 0; row < halfLaneCount; row += 2 {
		build.VPUNPCKLQDQ(rows[row+1], rows[row], pairs[row])
		build.VPUNPCKHQDQ(rows[row+1], rows[row], pairs[row+1])
	}
	for row := range rows {
		build.VPERM2I128(operand.U8(0x20+0x11*(row/2)), pairs[2+row%2], pairs[row%2], rows[row])
		build.VMOVDQU(rows[row], destination[row])
	}
}

// broadcastTerm returns the lane of an affine point at address in all lanes, negated in those whose digit is negative.
// The negative of (y+x, y-x, 2dxy) is (y-x, y+x, -2dxy).
func (k *halfKernel) broadcastTerm(address, digits operand.Mem) (sum, difference, scaledT element) {
	isNegative, signs, changedBits := reg.Y0, reg.Y1, reg.Y2
	build.VMOVDQU(getHalfConstant(0), isNegative)
	build.VPCMPGTQ(digits, isNegative, isNegative)
	build.VPSLLQ(operand.U8(63), isNegative, signs)
	for index := range sum {
		source := address.Offset(index * vectorSize)
		build.VPBROADCASTQ(source, firstTemporary)
		build.VPBROADCASTQ(source.Offset(elementSize), secondTemporary)
		build.VPXOR(firstTemporary, secondTemporary, changedBits)
		build.VPAND(isNegative, changedBits, changedBits)
		build.VPXOR(changedBits, firstTemporary, firstTemporary)
		build.VPXOR(changedBits, secondTemporary, secondTemporary)
		sum[index], difference[index] = k.storeLimb(firstTemporary, maxFloatLimb), k.storeLimb(secondTemporary, maxFloatLimb)
		build.VPBROADCASTQ(source.Offset(2*elementSize), firstTemporary)
		build.VPXOR(signs, firstTemporary, firstTemporary)
		scaledT[index] = k.storeLimb(firstTemporary, maxFloatLimb)
	}
	return sum, difference, scaledT
}

// generateAddTerm emits the addition of one affine point to 4 buckets. A negative digit subtracts it.
func generateAddTerm() {
	k := beginHalfKernel("addTerm", "func(buckets, offsets, term, digits *byte)")
	buckets, offsets, term, bucketAddress := loadParameter("buckets"), loadPointer("offsets"), loadPointer("term"), k.allocateScratch(4*elementSize)
	var packed, vectors [pointLimbCount / halfLaneCount][halfLaneCount]operand.Mem
	for lane := range halfLaneCount {
		offset := build.GP64()
		build.MOVQ(offsets.Offset(8*lane), offset)
		for block := range packed {
			packed[block][lane] = operand.Mem{Base: buckets, Index: offset, Scale: 1, Disp: block * halfVectorSize}
			vectors[block][lane] = bucketAddress.Offset((block*halfLaneCount + lane) * vectorSize)
		}
	}
	for block := range packed {
		transposeLimbs(packed[block], vectors[block])
	}
	sum, difference, scaledT := k.broadcastTerm(term, loadPointer("digits"))
	bucket := readFloatPoint(bucketAddress)
	completed := k.combineProducts(bucket, sum, difference, scaledT, bucket.z)
	k.writeSumDifferenceZ(bucketAddress, completed)
	k.writeT(bucketAddress, completed)
	for block := range packed {
		transposeLimbs(vectors[block], packed[block])
	}
	emitReturn()
}
