package edverify

import (
	"math"
	"math/big"
	"math/rand/v2"
	"testing"
)

// maxFloatLimb is the magnitude that tools/asmgen assumes of every float input, and proves of every float output.
const maxFloatLimb = 1<<50 + 1<<11

// drawFloatVector returns limbs near both ends of their range, with enough random bits for every rounding error.
// All limbs of lane 0 are positive, and all of lane 1 have the sign of lowSign.
func drawFloatVector(random *rand.Rand, lowSign float64) (vector fieldVector) {
	spread := uint64(1) << [...]int{0, 12, 30, 50}[random.IntN(4)]
	for limb := range vector {
		for lane := range laneCount {
			sign := [...]float64{1, lowSign, random.NormFloat64()}[min(lane, 2)]
			vector[limb][lane] = math.Float64bits(math.Copysign(float64(maxFloatLimb-random.Uint64N(spread)), sign))
		}
	}
	return vector
}

func readFloatLane(t *testing.T, vector *fieldVector, lane int) *big.Int {
	t.Helper()
	value := new(big.Int)
	for limb := limbCount - 1; limb >= 0; limb-- {
		content := math.Float64frombits(vector[limb][lane])
		if content != math.Trunc(content) || math.Abs(content) > maxFloatLimb {
			t.Fatalf("limb %d is %f, expected an integer of magnitude at most %d", limb, content, maxFloatLimb)
		}
		value.Lsh(value, limbBits).Add(value, big.NewInt(int64(content)))
	}
	return value
}

func TestFloatKernelsAreExactAtTheLimbBounds(t *testing.T) {
	requireVectorSupport(t)
	random := rand.New(rand.NewPCG(7, 7))
	for range 10_000 {
		a, b := drawFloatVector(random, -1), drawFloatVector(random, 1)
		var product, square, converted fieldVector
		multiplyFloatsAVX2(&product, &a, &b, 1)
		squareFloatsAVX2(&square, &a, 1)
		convertToIntegersAVX2(&converted, &a, 1)
		for lane := range laneCount {
			x, y := readFloatLane(t, &a, lane), readFloatLane(t, &b, lane)
			if subtractModP(readFloatLane(t, &product, lane), multiplyModP(x, y)).Sign() != 0 ||
				subtractModP(readFloatLane(t, &square, lane), multiplyModP(x, x)).Sign() != 0 ||
				subtractModP(readLane(t, &converted, lane, maxReducedLimb), x).Sign() != 0 {
				t.Fatalf("a kernel is wrong in lane %d for %x and %x", lane, a, b)
			}
		}
	}
}
