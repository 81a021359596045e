package edverify

import (
	"sync"
	"unsafe"
)

// This file completes the kernels for AVX2. Those that take little time are plain Go.
//
// AVX2 multiplies in float form: each limb is a signed integer of about 50 bits, stored as the bits of a float64.
// All results are exact, which tools/asmgen proves.

//go:noescape
func addVectorsAVX2(out, a, b *fieldVector, count int)

//go:noescape
func subtractVectorsAVX2(out, a, b *fieldVector, count int)

//go:noescape
func convertToFloatsAVX2(out, a *fieldVector, count int)

//go:noescape
func convertToIntegersAVX2(out, a *fieldVector, count int)

//go:noescape
func multiplyFloatsAVX2(out, a, b *fieldVector, count int)

//go:noescape
func squareFloatsAVX2(out, a *fieldVector, count int)

//go:noescape
func addFloatPointsAVX2(out, a, b *pointVector, doubleD *fieldVector)

//go:noescape
func doubleFloatPointsAVX2(p *pointVector, count int)

// doubleFloatCoordinatesAVX2 multiplies one point by 2^count. The first 4 lanes hold the fields of a pointVector.
//
//go:noescape
func doubleFloatCoordinatesAVX2(coordinates *fieldVector, count int)

var getFloatDoubleD = sync.OnceValue(func() *fieldVector {
	converted := new(fieldVector)
	convertToFloatsAVX2(converted, &curveDoubleD, 1)
	return converted
})

func multiplyVectorsAVX2(out, a, b *fieldVector, count int) {
	var left, right fieldVector
	for index := range count {
		convertToFloatsAVX2(&left, &unsafe.Slice(a, count)[index], 1)
		convertToFloatsAVX2(&right, &unsafe.Slice(b, count)[index], 1)
		multiplyFloatsAVX2(&left, &left, &right, 1)
		convertToIntegersAVX2(&unsafe.Slice(out, count)[index], &left, 1)
	}
}

func addPointVectorsAVX2(out, a, b *pointVector) {
	var right pointVector
	convertToFloatsAVX2(&right.sum, &b.sum, coordinateCount)
	convertToFloatsAVX2(&out.sum, &a.sum, coordinateCount)
	addFloatPointsAVX2(out, out, &right, getFloatDoubleD())
	convertToIntegersAVX2(&out.sum, &out.sum, coordinateCount)
}

func doublePointVectorAVX2(p *pointVector, count int) {
	convertToFloatsAVX2(&p.sum, &p.sum, coordinateCount)
	doubleFloatPointsAVX2(p, count)
	convertToIntegersAVX2(&p.sum, &p.sum, coordinateCount)
}

func doubleFirstPointAVX2(p *pointVector, count int) {
	var coordinates fieldVector
	for limb := range coordinates {
		coordinates[limb] = [laneCount]uint64{p.sum[limb][0], p.difference[limb][0], p.z[limb][0]}
	}
	convertToFloatsAVX2(&coordinates, &coordinates, 1)
	doubleFloatCoordinatesAVX2(&coordinates, count)
	convertToIntegersAVX2(&coordinates, &coordinates, 1)
	for limb, lanes := range &coordinates {
		p.sum[limb][0], p.difference[limb][0], p.z[limb][0], p.t[limb][0] = lanes[0], lanes[1], lanes[2], lanes[3]
	}
}

// addTermAVX2 adds the lane of an affineVector that starts at term to the 4 points that are offsets bytes after buckets.
// It subtracts instead where the digit is negative.
//
//go:noescape
func addTermAVX2(buckets *bucketRow, offsets, term *uint64, digits *int64)

func accumulateTermsAVX2(buckets *bucketRow, points *affineVector, digits *uint64, count int, window *window) {
	var signedDigits [laneCount]int64
	var offsets [laneCount]uint64
	for term := range count {
		words := (*[laneCount]uint16)(unsafe.Add(unsafe.Pointer(digits), uintptr(term)*unsafe.Sizeof(scalar{})))
		for lane, word := range words {
			digit := int64(uint64(word)>>window.shift&window.mask - window.bias)
			signedDigits[lane], offsets[lane] = digit, uint64(max(digit, -digit)*laneCount+int64(lane))*packedPointSize
		}
		for lane := 0; lane < laneCount; lane += laneCount / 2 {
			addTermAVX2(buckets, &offsets[lane], &points.sum[0][term], &signedDigits[lane])
		}
	}
}

func gatherPointsAVX2(out *pointVector, points *packedPoint, offsets *[laneCount]uint64) {
	for lane, offset := range offsets {
		packed := (*packedPoint)(unsafe.Add(unsafe.Pointer(points), offset))
		for limb := range limbCount {
			out.sum[limb][lane], out.difference[limb][lane] = packed[0][limb], packed[1][limb]
			out.z[limb][lane], out.t[limb][lane] = packed[2][limb], packed[3][limb]
		}
	}
}

// canonicalizeVectorsAVX2 uses that a reduced element is below 2p, so that it is at least p exactly
// if adding 19 carries out of bit 255.
func canonicalizeVectorsAVX2(out, a *fieldVector, count int) {
	results, inputs := unsafe.Slice(out, count), unsafe.Slice(a, count)
	for index := range inputs {
		for lane := range laneCount {
			carry := uint64(19)
			for limb := range limbCount {
				carry = (inputs[index][limb][lane] + carry) >> limbBits
			}
			carry *= 19
			for limb := range limbCount {
				sum := inputs[index][limb][lane] + carry
				results[index][limb][lane], carry = sum&limbMask, sum>>limbBits
			}
		}
	}
}
