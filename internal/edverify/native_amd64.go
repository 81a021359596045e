package edverify

import "math"

// Long computations keep their vectors in the native form, which is the one that the kernels multiply: the usual
// integer limbs with IFMA, and the float form of avx2_amd64.go otherwise. Only these functions, gatherPoints and
// accumulateTerms take that form.

// convertToNative converts count consecutive vectors in place.
func convertToNative(vectors *fieldVector, count int) {
	if !hasIFMA {
		convertToFloatsAVX2(vectors, vectors, count)
	}
}

// convertFromNative is the inverse of convertToNative.
func convertFromNative(vectors *fieldVector, count int) {
	if !hasIFMA {
		convertToIntegersAVX2(vectors, vectors, count)
	}
}

func getNativeIdentity() packedPoint {
	if hasIFMA {
		return packedIdentity
	}
	one := math.Float64bits(1)
	return packedPoint{{one}, {one}, {one}, {}}
}

func multiplyNative(out, a, b *fieldVector, count int) {
	if hasIFMA {
		multiplyVectorsIFMA(out, a, b, count)
	} else {
		multiplyFloatsAVX2(out, a, b, count)
	}
}

func squareNative(out, a *fieldVector, count int) {
	if hasIFMA {
		squareVectorsIFMA(out, a, count)
	} else {
		squareFloatsAVX2(out, a, count)
	}
}

func (p *pointVector) addNativePoints(other *pointVector) {
	if hasIFMA {
		p.addPoints(other)
	} else {
		addFloatPointsAVX2(p, p, other, getFloatDoubleD())
	}
}
