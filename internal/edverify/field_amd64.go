package edverify

import (
	"encoding/binary"
	"math/big"
	"unsafe"
)

const (
	laneCount = 8
	limbCount = 5
	limbBits  = 51
	limbMask  = 1<<limbBits - 1
	// maxReducedLimb bounds every limb in memory. VPMADD52 reads only 52 bits of a factor.
	maxReducedLimb = 1<<limbBits + 1<<18

	// blockLength vectors are processed together, which hides the latency of the exponentiation.
	blockLength = 8
)

// fieldVector holds 8 elements of GF(p), p = 2^255-19, in radix 2^51, indexed by limb and then lane.
type fieldVector [limbCount][laneCount]uint64

type fieldBlock [blockLength]fieldVector

// laneMask is all ones in the lanes that it selects and zero in the others.
type laneMask [laneCount]uint64

var (
	fieldZero    = fieldVector{}
	fieldOne     = broadcastInteger(big.NewInt(1))
	curveD       = broadcastInteger(parseInteger("37095705934669439343138083508754565189542113879843219016388785533085940283555"))
	curveDoubleD = broadcastInteger(parseInteger("16295367250680780974490674513165176452449235426866156013048779062215315747161"))
	sqrtMinusOne = broadcastInteger(parseInteger("19681161376707505956807079304988542015446066515923890162744021073123829784752"))
)

func broadcastInteger(value *big.Int) (vector fieldVector) {
	encoded := encodeInteger(value)
	for lane := range laneCount {
		vector.decodeLane(lane, &encoded)
	}
	return vector
}

// decodeLane ignores bit 255 and accepts values from p to 2^255-1, as ZIP-215 requires.
func (v *fieldVector) decodeLane(lane int, encoded *[32]byte) {
	v[0][lane] = binary.LittleEndian.Uint64(encoded[0:]) & limbMask
	v[1][lane] = binary.LittleEndian.Uint64(encoded[6:]) >> 3 & limbMask
	v[2][lane] = binary.LittleEndian.Uint64(encoded[12:]) >> 6 & limbMask
	v[3][lane] = binary.LittleEndian.Uint64(encoded[19:]) >> 1 & limbMask
	v[4][lane] = binary.LittleEndian.Uint64(encoded[24:]) >> 12 & limbMask
}

// encodeLane requires a canonical vector.
func (v *fieldVector) encodeLane(lane int, encoded *[32]byte) {
	binary.LittleEndian.PutUint64(encoded[0:], v[0][lane]|v[1][lane]<<51)
	binary.LittleEndian.PutUint64(encoded[8:], v[1][lane]>>13|v[2][lane]<<38)
	binary.LittleEndian.PutUint64(encoded[16:], v[2][lane]>>26|v[3][lane]<<25)
	binary.LittleEndian.PutUint64(encoded[24:], v[3][lane]>>39|v[4][lane]<<12)
}

// isLaneZero requires a canonical vector.
func (v *fieldVector) isLaneZero(lane int) bool {
	return v[0][lane]|v[1][lane]|v[2][lane]|v[3][lane]|v[4][lane] == 0
}

// copyLanes copies the lanes of source that mask selects, without branches that would be mispredicted.
func (v *fieldVector) copyLanes(source *fieldVector, mask *laneMask) {
	for lane, selection := range mask {
		v[0][lane] ^= (v[0][lane] ^ source[0][lane]) & selection
		v[1][lane] ^= (v[1][lane] ^ source[1][lane]) & selection
		v[2][lane] ^= (v[2][lane] ^ source[2][lane]) & selection
		v[3][lane] ^= (v[3][lane] ^ source[3][lane]) & selection
		v[4][lane] ^= (v[4][lane] ^ source[4][lane]) & selection
	}
}

// exponentiator holds the temporaries of raiseToP58.
type exponentiator struct{ base, first, second, third fieldBlock }

// raiseToP58 sets count vectors of out to base^((p-5)/8) = base^(2^252-3), with 251 squarings and
// 11 multiplications. out must differ from base.
func (e *exponentiator) raiseToP58(out, base *fieldVector, count int) {
	// step sets result to value^(2^squaringCount) * factor, with out as its temporary.
	step := func(result, value *fieldVector, squaringCount int, factor *fieldVector) {
		squareNative(out, value, count)
		for range squaringCount - 1 {
			squareNative(out, out, count)
		}
		multiplyNative(result, out, factor, count)
	}
	copy(e.base[:], unsafe.Slice(base, count))
	base = &e.base[0]
	convertToNative(base, count)
	a, b, c := &e.first[0], &e.second[0], &e.third[0]
	squareNative(a, base, count)   // 2
	step(b, a, 2, base)            // 9
	multiplyNative(a, a, b, count) // 11
	step(a, a, 1, b)               // 2^5-1
	step(a, a, 5, a)               // 2^10-1
	step(b, a, 10, a)              // 2^20-1
	step(b, b, 20, b)              // 2^40-1
	step(b, b, 10, a)              // 2^50-1
	step(c, b, 50, b)              // 2^100-1
	step(c, c, 100, c)             // 2^200-1
	step(c, c, 50, b)              // 2^250-1
	step(out, c, 2, base)          // 2^252-3
	convertFromNative(out, count)
}
