package edverify

import (
	"encoding/binary"
	"flag"
	"math/big"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"unsafe"

	"github.com/oasisprotocol/curve25519-voi/curve"
)

// TestMain repeats the tests with the AVX2 kernels. To fuzz or time those, set GODEBUG=cpu.avx512f=off.
func TestMain(m *testing.M) {
	code := m.Run()
	if isTestRun := flag.Lookup("test.fuzz").Value.String()+flag.Lookup("test.bench").Value.String() == ""; code == 0 && hasIFMA && isTestRun {
		hasIFMA = false
		code = m.Run()
	}
	os.Exit(code)
}

func requireVectorSupport(t testing.TB) {
	if !hasVectorSupport {
		t.Skip("the processor lacks AVX2")
	}
}

// drawVector returns limbs that are mostly at the edges of their range. In lane 0 all are at the upper bound,
// and lane 1 is within 32 of p.
func drawVector(random *rand.Rand) (vector fieldVector) {
	for limb := range vector {
		for lane := range laneCount {
			edges := [...]uint64{0, 1, limbMask - 19, limbMask - 18, limbMask, limbMask + 1, maxReducedLimb, random.Uint64N(maxReducedLimb)}
			vector[limb][lane] = edges[min(random.IntN(2*len(edges)), len(edges)-1)]
		}
		vector[limb][0], vector[limb][1] = maxReducedLimb, limbMask
	}
	vector[0][1] += random.Uint64N(64) - 50
	return vector
}

// readLane returns one lane as an integer, and fails if a limb is above limit.
func readLane(t *testing.T, vector *fieldVector, lane int, limit uint64) *big.Int {
	t.Helper()
	value := new(big.Int)
	for limb := limbCount - 1; limb >= 0; limb-- {
		if vector[limb][lane] > limit {
			t.Fatalf("limb %d is %#x, expected at most %#x", limb, vector[limb][lane], limit)
		}
		value.Lsh(value, limbBits).Add(value, new(big.Int).SetUint64(vector[limb][lane]))
	}
	return value
}

func addModP(a, b *big.Int) *big.Int { return new(big.Int).Mod(new(big.Int).Add(a, b), testPrime) }

func subtractModP(a, b *big.Int) *big.Int { return addModP(a, new(big.Int).Neg(b)) }

func multiplyModP(a, b *big.Int) *big.Int { return addModP(new(big.Int).Mul(a, b), new(big.Int)) }

func TestFieldKernelsHoldAtTheLimbBounds(t *testing.T) {
	requireVectorSupport(t)
	random := rand.New(rand.NewPCG(1, 1))
	for range 3000 {
		a, b := drawVector(random), drawVector(random)
		var product, square, sum, difference, canonical fieldVector
		multiplyVectors(&product, &a, &b, 1)
		squareVectors(&square, &a, 1)
		addVectors(&sum, &a, &b, 1)
		subtractVectors(&difference, &a, &b, 1)
		canonicalizeVectors(&canonical, &a, 1)
		for lane := range laneCount {
			x, y := readLane(t, &a, lane, maxReducedLimb), readLane(t, &b, lane, maxReducedLimb)
			for result, expected := range map[*fieldVector]*big.Int{
				&product: multiplyModP(x, y), &square: multiplyModP(x, x), &sum: addModP(x, y), &difference: subtractModP(x, y),
			} {
				if subtractModP(readLane(t, result, lane, maxReducedLimb), expected).Sign() != 0 {
					t.Fatalf("a kernel is wrong in lane %d for %x and %x", lane, a, b)
				}
			}
			if readLane(t, &canonical, lane, limbMask).Cmp(x.Mod(x, testPrime)) != 0 {
				t.Fatalf("canonicalizeVectors is wrong in lane %d for %x", lane, a)
			}
		}
	}
}

// TestPointKernelsHoldAtTheLimbBounds treats the formulas as polynomials, so its inputs need not be on the curve.
func TestPointKernelsHoldAtTheLimbBounds(t *testing.T) {
	requireVectorSupport(t)
	random := rand.New(rand.NewPCG(2, 2))
	readPoint := func(p *pointVector, lane int) (coordinates [4]*big.Int) {
		for index, vector := range []*fieldVector{&p.sum, &p.difference, &p.z, &p.t} {
			coordinates[index] = readLane(t, vector, lane, maxReducedLimb)
		}
		return coordinates
	}
	checkPoint := func(name string, actual [4]*big.Int, e, f, g, h *big.Int) {
		x, y := multiplyModP(e, f), multiplyModP(g, h)
		for index, expected := range []*big.Int{addModP(y, x), subtractModP(y, x), multiplyModP(f, g), multiplyModP(e, h)} {
			if subtractModP(actual[index], expected).Sign() != 0 {
				t.Fatalf("coordinate %d of %s is wrong", index, name)
			}
		}
	}
	checkSum := func(name string, actual, p [4]*big.Int, sum, difference, z, scaledT *big.Int) {
		a, b, c, d := multiplyModP(p[1], difference), multiplyModP(p[0], sum), multiplyModP(p[3], scaledT), multiplyModP(p[2], addModP(z, z))
		checkPoint(name, actual, subtractModP(b, a), subtractModP(d, c), addModP(d, c), addModP(b, a))
	}
	for range 500 {
		first := pointVector{drawVector(random), drawVector(random), drawVector(random), drawVector(random)}
		second := pointVector{drawVector(random), drawVector(random), drawVector(random), drawVector(random)}
		added, doubled := first, first
		added.addPoints(&second)
		doublePointVector(&doubled, 1)

		// The digits are -1 in the even lanes and +1 in the odd ones.
		var rows [2]bucketRow
		accumulated, terms := first, affineVector{second.sum, second.difference, second.t}
		convertToNative(&accumulated.sum, coordinateCount)
		convertToNative(&terms.sum, affineCoordinateCount)
		for lane := range laneCount {
			accumulated.packLane(lane, &rows[1][lane])
		}
		digits := scalar{0x0002000000020000, 0x0002000000020000}
		accumulateTerms(&rows[0], &terms, &digits[0], 1, &window{mask: 3, bias: 1})
		gatherPoints(&accumulated, &rows[1][0], &rowOffsets)
		convertFromNative(&accumulated.sum, coordinateCount)

		for lane := range laneCount {
			p, q, term := readPoint(&first, lane), readPoint(&second, lane), readPoint(&second, 0)
			checkSum("addPointVectors", readPoint(&added, lane), p, q[0], q[1], q[2], multiplyModP(q[3], readLane(t, &curveDoubleD, 0, limbMask)))
			if lane%2 == 0 {
				term[0], term[1], term[3] = term[1], term[0], term[3].Neg(term[3])
			}
			checkSum("accumulateTerms", readPoint(&accumulated, lane), p, term[0], term[1], big.NewInt(1), term[3])
			a, b, g, doubleZ := multiplyModP(p[1], p[1]), multiplyModP(p[0], p[0]), multiplyModP(addModP(p[0], p[0]), p[1]), addModP(p[2], p[2])
			checkPoint("doublePointVector", readPoint(&doubled, lane), subtractModP(b, a), subtractModP(multiplyModP(doubleZ, doubleZ), g), g, addModP(b, a))
		}
	}
}

func TestDecompressionMatchesVoi(t *testing.T) {
	requireVectorSupport(t)
	encodings, stream := listEdgeEncodings(), rand.NewChaCha8([32]byte{3})
	for range 500 {
		encodings = append(encodings, [32]byte{})
		_, _ = stream.Read(encodings[len(encodings)-1][:])
	}
	d, points := new(decompressor), make([]affineVector, 2)
	for number, encoding := range encodings {
		vector, lane := number/laneCount%2, number%laneCount
		for index := range 2 * laneCount {
			d.setEncoding(index/laneCount, index%laneCount, &encodedIdentity)
		}
		d.setEncoding(vector, lane, &encoding)
		expected, err := new(curve.EdwardsPoint).SetCompressedY((*curve.CompressedEdwardsY)(&encoding))
		if d.decompressPoints(points) != (err == nil) || hasSmallOrder(&encoding) != (err == nil && expected.IsSmallOrder()) {
			t.Fatalf("the validity or the order of %x differs from that of voi, whose error is %v", encoding, err)
		}
		if err != nil {
			continue
		}
		sum, difference := readLane(t, &points[vector].sum, lane, maxReducedLimb), readLane(t, &points[vector].difference, lane, maxReducedLimb)
		half := new(big.Int).ModInverse(big.NewInt(2), testPrime)
		x, y := multiplyModP(subtractModP(sum, difference), half), multiplyModP(addModP(sum, difference), half)
		if actual := convertToBytes(y.SetBit(y, 255, x.Bit(0))); actual != *new(curve.CompressedEdwardsY).SetEdwardsPoint(expected) {
			t.Fatalf("%x decompresses to %x", encoding, actual)
		}
	}
}

func convertWords(words []uint64) *big.Int {
	encoded, _ := binary.Append(nil, binary.LittleEndian, words)
	return convertToInteger(encoded)
}

func TestScalarArithmeticMatchesBigIntegers(t *testing.T) {
	random := rand.New(rand.NewPCG(4, 4))
	drawWords := func(words []uint64) {
		for index := range words {
			words[index] = [...]uint64{0, 1<<64 - 1, 1<<64 - 1, random.Uint64()}[random.IntN(4)]
		}
	}
	for range 20000 {
		var wide wideScalar
		var factor, coefficient scalar
		drawWords(wide[:])
		reduced := wide.reduceScalar()
		difference := new(big.Int).Sub(convertWords(wide[:]), convertWords(reduced[:]))
		if difference.Mod(difference, testOrder).Sign() != 0 || reduced[3] >= 1<<62 {
			t.Fatalf("%x reduces to %x", wide, reduced)
		}
		drawWords(factor[:])
		drawWords(coefficient[:2])
		offset := 4 * random.IntN(2)
		clear(wide[11-offset/4*3:])
		expected := new(big.Int).Mul(convertWords(factor[:]), convertWords(coefficient[:]))
		expected.Lsh(expected, uint(64*offset)).Add(expected, convertWords(wide[:]))
		if wide.addShortProduct(offset, &factor, &coefficient); convertWords(wide[:]).Cmp(expected) != 0 {
			t.Fatalf("the product of %x and %x at offset %d is wrong", factor, coefficient, offset)
		}
		drawWords(wide[:8])
		drawWords(coefficient[:])
		reduced = multiplyDigest((*scalar)(wide[:]), (*scalar)(wide[4:]), &coefficient)
		expected.Mul(convertWords(wide[:8]), convertWords(coefficient[:])).Sub(expected, convertWords(reduced[:]))
		if expected.Mod(expected, testOrder).Sign() != 0 || reduced[3] >= 1<<62 {
			t.Fatalf("the product of the digest %x and %x is %x", wide[:8], coefficient, reduced)
		}
	}
}

// newUniformEquation returns the equation of itemCount valid items that all have one coefficient.
func newUniformEquation(itemCount int, coefficient scalar) *equation {
	sum := &equation{items: getValidItems()[:itemCount], coefficients: slices.Repeat([]scalar{coefficient}, itemCount)}
	if coefficient[2]|coefficient[3] != 0 {
		sum.longCount = itemCount
	}
	for index := range sum.items {
		response := scalar(decodeWords((*[32]byte)(sum.items[index].Signature[32:])))
		sum.response.addShortProduct(0, &response, &coefficient)
		sum.response.addShortProduct(2, &response, &scalar{coefficient[2], coefficient[3]})
	}
	return sum
}

func TestExtremeCoefficients(t *testing.T) {
	requireVectorSupport(t)
	const ones = 1<<64 - 1
	for _, length := range []int{1, 5, 20, 100, maxBatchLength} {
		for _, coefficient := range []scalar{{}, newCoefficient(ones, ones), {ones, ones, ones, 1<<60 - 1}} {
			if !checkInVectors(newUniformEquation(length, coefficient)) {
				t.Errorf("%d valid items were rejected with the coefficient %x", length, coefficient)
			}
		}
	}
}

// Every lane is tested with an invalid item, with keys that are all, partly or not cached.
func TestDirectVerifierChecksEveryLane(t *testing.T) {
	requireVectorSupport(t)
	for length := 1; length <= laneCount; length++ {
		items, cache := slices.Clone(getValidItems()[:length]), new(KeyCache)
		for position := range items {
			if !verifyDirectly(items[position:][:1], cache) || !verifyDirectly(items, new(KeyCache)) {
				t.Fatalf("item %d of %d valid ones was rejected", position, length)
			}
			if items[position].Message[0]++; verifyDirectly(items, new(KeyCache)) || verifyDirectly(items, cache) {
				t.Fatalf("an invalid item at position %d of %d was accepted", position, length)
			}
			if items[position].Message[0]--; !verifyDirectly(items, cache) {
				t.Fatalf("%d valid items were rejected with cached keys", length)
			}
		}
	}
}

// The other lanes must stay within the limb bounds too, because later kernels read them.
func TestDoubleFirstPointMatchesTheVectorKernel(t *testing.T) {
	requireVectorSupport(t)
	random := rand.New(rand.NewPCG(6, 6))
	for number := range 2000 {
		drawn := pointVector{drawVector(random), drawVector(random), drawVector(random), drawVector(random)}
		actual, expected, sourceLane := drawn, drawn, number%laneCount
		actual.copyLane(0, &drawn, sourceLane)
		doubleFirstPoint(&actual, 1+number%3)
		doublePointVector(&expected, 1+number%3)
		for result, reference := range map[*fieldVector]*fieldVector{
			&actual.sum: &expected.sum, &actual.difference: &expected.difference, &actual.z: &expected.z, &actual.t: &expected.t,
		} {
			for lane := range laneCount {
				value := readLane(t, result, lane, maxReducedLimb)
				if lane == 0 && subtractModP(value, readLane(t, reference, sourceLane, maxReducedLimb)).Sign() != 0 {
					t.Fatalf("%d doublings of lane %d of %x are wrong", 1+number%3, sourceLane, drawn)
				}
			}
		}
	}
}

func TestLayoutsMatchTheKernels(t *testing.T) {
	var w workspace
	if unsafe.Sizeof(packedPoint{}) != packedPointSize || unsafe.Sizeof(scalar{}) != 32 || unsafe.Offsetof(w.points)%64 != 0 {
		t.Error("a size or an alignment differs from what tools/asmgen assumes")
	}
	for _, p := range partitions {
		if last := p.windows[len(p.windows)-1]; last.shift != 0 || p.biasWord < 1<<63 || p.biasWord > 0xaaaaaaaaaaaaaaaa || int(last.bias) >= len(w.rows) {
			t.Errorf("partition %+v does not cover 16 bits or has a bias out of range", p)
		}
	}
}

func TestCheckEquationDoesNotAllocate(t *testing.T) {
	requireVectorSupport(t)
	w, sum := new(workspace), newUniformEquation(100, scalar{3})
	if count := testing.AllocsPerRun(5, func() { w.checkEquation(sum) }); count != 0 {
		t.Errorf("checkEquation allocates %v times, expected 0", count)
	}
}
