package edverify

import "sync"

// pointVector holds 8 points in extended coordinates, x = X/Z, y = Y/Z and xy = T/Z, as Y+X, Y-X, Z and T.
type pointVector struct{ sum, difference, z, t fieldVector }

// affineVector holds 8 points as y+x, y-x and 2dxy.
type affineVector struct{ sum, difference, scaledT fieldVector }

// packedPoint is one lane of a pointVector, contiguous in memory.
type packedPoint [coordinateCount][limbCount]uint64

const (
	coordinateCount, affineCoordinateCount = 4, 3
	packedPointSize                        = coordinateCount * limbCount * 8
)

var (
	packedIdentity  = packedPoint{{1}, {1}, {1}, {}}
	identityVector  = pointVector{sum: fieldOne, difference: fieldOne, z: fieldOne}
	encodedIdentity = [32]byte{1}

	// smallOrderYs holds every 255-bit encoding of the y of a point of order 1, 2, 4 or 8, as little-endian words.
	smallOrderYs = [...][4]uint64{
		{0}, {1},
		{0xb027b2c28f95e826, 0xf098eff289f4c345, 0x3933c6d305acdfd5, 0x05fc536d880238b1},
		{0x4fd84d3d706a17c7, 0x0f67100d760b3cba, 0xc6cc392cfa53202a, 0x7a03ac9277fdc74e},
		{1<<64 - 20, 1<<64 - 1, 1<<64 - 1, 1<<63 - 1}, // p-1
		{1<<64 - 19, 1<<64 - 1, 1<<64 - 1, 1<<63 - 1}, // p
		{1<<64 - 18, 1<<64 - 1, 1<<64 - 1, 1<<63 - 1}, // p+1
	}
)

func hasSmallOrder(encoded *[32]byte) bool {
	y := decodeWords(encoded)
	y[3] &^= 1 << 63
	for index := range smallOrderYs {
		if y[0] == smallOrderYs[index][0] && y == smallOrderYs[index] {
			return true
		}
	}
	return false
}

func (p *pointVector) addPoints(other *pointVector) { addPointVectors(p, p, other) }

func (p *pointVector) packLane(lane int, packed *packedPoint) {
	for limb := range limbCount {
		packed[0][limb], packed[1][limb] = p.sum[limb][lane], p.difference[limb][lane]
		packed[2][limb], packed[3][limb] = p.z[limb][lane], p.t[limb][lane]
	}
}

// copyLane sets one lane of p to a lane of source.
func (p *pointVector) copyLane(lane int, source *pointVector, sourceLane int) {
	to, from := uint(lane)%laneCount, uint(sourceLane)%laneCount
	for limb := range limbCount {
		p.sum[limb][to], p.difference[limb][to] = source.sum[limb][from], source.difference[limb][from]
		p.z[limb][to], p.t[limb][to] = source.z[limb][from], source.t[limb][from]
	}
}

// setAffine uses Z = 2d, for which T is the scaledT of source.
func (p *pointVector) setAffine(source *affineVector) {
	multiplyVectors(&p.sum, &source.sum, &curveDoubleD, 1)
	multiplyVectors(&p.difference, &source.difference, &curveDoubleD, 1)
	p.z, p.t = curveDoubleD, source.scaledT
}

// isIdentity reports whether one lane has X = 0 and Y = Z, with Z not 0. It canonicalizes p.
func (p *pointVector) isIdentity(lane int) bool {
	for _, coordinate := range [...]*fieldVector{&p.sum, &p.difference, &p.z} {
		canonicalizeVectors(coordinate, coordinate, 1)
	}
	var packed packedPoint
	p.packLane(lane, &packed)
	return packed[0] == packed[2] && packed[1] == packed[2] && !p.z.isLaneZero(lane)
}

// decompressor decodes up to blockLength vectors of points at a time.
type decompressor struct {
	exponentiator
	x, y, u, v, temporary fieldBlock
	signs                 [blockLength][laneCount]uint64
}

func (d *decompressor) setEncoding(vector, lane int, encoded *[32]byte) {
	d.y[vector].decodeLane(lane, encoded)
	d.signs[vector][lane] = uint64(encoded[31] >> 7)
}

// decompressPoints solves x^2 = u/v, with u = y^2-1 and v = dy^2+1, for the first len(out) vectors, and
// reports whether every lane has a solution. By ZIP-215, x = 0 is accepted with either sign.
func (d *decompressor) decompressPoints(out []affineVector) bool {
	count := len(out)
	squareVectors(&d.u[0], &d.y[0], count)
	for index := range out {
		u, v := &d.u[index], &d.v[index]
		multiplyVectors(v, u, &curveD, 1)
		addVectors(v, v, &fieldOne, 1)
		subtractVectors(u, u, &fieldOne, 1)
	}
	// For the candidate x = u(uv)^((p-5)/8), v*x^2 is u if x is a solution, and -u if x*sqrt(-1) is one.
	multiplyVectors(&d.temporary[0], &d.u[0], &d.v[0], count)
	d.raiseToP58(&d.x[0], &d.temporary[0], count)
	multiplyVectors(&d.x[0], &d.x[0], &d.u[0], count)
	squareVectors(&d.temporary[0], &d.x[0], count)
	multiplyVectors(&d.temporary[0], &d.temporary[0], &d.v[0], count)
	difference, sum := &d.first, &d.second
	subtractVectors(&difference[0], &d.temporary[0], &d.u[0], count)
	addVectors(&sum[0], &d.temporary[0], &d.u[0], count)
	canonicalizeVectors(&difference[0], &difference[0], count)
	canonicalizeVectors(&sum[0], &sum[0], count)

	var mask laneMask
	var failures uint64
	for index := range out {
		for lane := range mask {
			mask[lane] = convertToMask(!difference[index].isLaneZero(lane))
			failures |= mask[lane] & convertToMask(!sum[index].isLaneZero(lane))
		}
		multiplyVectors(&d.temporary[index], &d.x[index], &sqrtMinusOne, 1)
		d.x[index].copyLanes(&d.temporary[index], &mask)
	}
	canonicalizeVectors(&d.x[0], &d.x[0], count)
	for index := range out {
		x, y := &d.x[index], &d.y[index]
		for lane := range mask {
			mask[lane] = -(x[0][lane]&1 ^ d.signs[index][lane])
		}
		subtractVectors(&d.temporary[index], &fieldZero, x, 1)
		x.copyLanes(&d.temporary[index], &mask)
		multiplyVectors(&d.temporary[index], y, &curveDoubleD, 1)
	}
	for index := range out {
		addVectors(&out[index].sum, &d.y[index], &d.x[index], 1)
		subtractVectors(&out[index].difference, &d.y[index], &d.x[index], 1)
		multiplyVectors(&out[index].scaledT, &d.temporary[index], &d.x[index], 1)
	}
	return failures == 0
}

func convertToMask(condition bool) (mask uint64) {
	if condition {
		mask = 1
	}
	return -mask
}

// getBasePoint returns the Ed25519 base point in every lane.
var getBasePoint = sync.OnceValue(func() *affineVector {
	encoded := encodeInteger(parseInteger("46316835694926478169428394003475163141307993866256225615783033603165251855960"))
	d, points := new(decompressor), make([]affineVector, 1)
	for lane := range laneCount {
		d.setEncoding(0, lane, &encoded)
	}
	if !d.decompressPoints(points) {
		panic("edverify: the vector kernels cannot decompress the base point")
	}
	return &points[0]
})
