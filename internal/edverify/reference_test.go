package edverify

import (
	"crypto/sha512"
	"flag"
	"math/big"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"
)

var referenceCaseCount = flag.Int("reference-cases", 120, "number of signatures that TestVerifiersMatchTheReference draws")

// referencePoint is a point in projective coordinates. The reference shares no code with voi or the kernels.
type referencePoint struct{ x, y, z *big.Int }

var referenceD = multiplyIntegers(big.NewInt(-121665), new(big.Int).ModInverse(big.NewInt(121666), testPrime))

func multiplyIntegers(factors ...*big.Int) *big.Int {
	product := big.NewInt(1)
	for _, factor := range factors {
		product.Mul(product, factor).Mod(product, testPrime)
	}
	return product
}

// decodeReferencePoint follows ZIP-215: y can exceed p, and x = 0 can have either sign.
func decodeReferencePoint(encoded []byte) (referencePoint, bool) {
	y, one := convertToInteger(encoded), big.NewInt(1)
	sign := y.Bit(255)
	square := multiplyIntegers(y.SetBit(y, 255, 0), y)
	denominator := new(big.Int).Add(multiplyIntegers(referenceD, square), one)
	x := new(big.Int).ModSqrt(multiplyIntegers(square.Sub(square, one), denominator.ModInverse(denominator, testPrime)), testPrime)
	if x != nil && x.Bit(0) != sign {
		x.Neg(x)
	}
	return referencePoint{x, y, one}, x != nil
}

// addPoint uses the complete projective formulas for a = -1.
func (p referencePoint) addPoint(q referencePoint) referencePoint {
	zz, xx, yy := multiplyIntegers(p.z, q.z), multiplyIntegers(p.x, q.x), multiplyIntegers(p.y, q.y)
	square, twist := multiplyIntegers(zz, zz), multiplyIntegers(referenceD, xx, yy)
	f, g := new(big.Int).Sub(square, twist), new(big.Int).Add(square, twist)
	cross := new(big.Int).Add(multiplyIntegers(p.x, q.y), multiplyIntegers(p.y, q.x))
	return referencePoint{multiplyIntegers(zz, f, cross), multiplyIntegers(zz, g, yy.Add(yy, xx)), multiplyIntegers(f, g)}
}

func (p referencePoint) multiplyPoint(multiple *big.Int) referencePoint {
	result := referencePoint{big.NewInt(0), big.NewInt(1), big.NewInt(1)}
	for bit := multiple.BitLen() - 1; bit >= 0; bit-- {
		if result = result.addPoint(result); multiple.Bit(bit) == 1 {
			result = result.addPoint(p)
		}
	}
	return result
}

func (p referencePoint) hasSmallOrder() bool {
	cleared := p.multiplyPoint(big.NewInt(8))
	return cleared.x.Sign() == 0 && cleared.y.Cmp(cleared.z) == 0
}

// verifyByReference checks 8(R + hA - SB) = 0, S < l, and that A has no small order.
func verifyByReference(item *Item) bool {
	key, isKeyValid := decodeReferencePoint(item.PublicKey[:])
	commitment, isCommitmentValid := decodeReferencePoint(item.Signature[:32])
	response := convertToInteger(item.Signature[32:])
	if !isKeyValid || !isCommitmentValid || response.Cmp(testOrder) >= 0 || key.hasSmallOrder() {
		return false
	}
	encodedBase := convertToBytes(multiplyIntegers(big.NewInt(4), new(big.Int).ModInverse(big.NewInt(5), testPrime)))
	base, _ := decodeReferencePoint(encodedBase[:])
	digest := sha512.Sum512(slices.Concat(item.Signature[:32], item.PublicKey[:], item.Message[:]))
	challenge := convertToInteger(digest[:])
	sum := commitment.addPoint(key.multiplyPoint(challenge.Mod(challenge, testOrder)))
	return sum.addPoint(base.multiplyPoint(response.Sub(testOrder, response))).hasSmallOrder()
}

// drawEdgeItem combines torsion components, edge encodings and a changed S. About half the results are valid.
func drawEdgeItem(random *rand.Rand, edges [][32]byte) Item {
	secret, nonce := random.Uint64()>>random.IntN(72), random.Uint64()>>random.IntN(80)
	key, commitment := encodeMultiple(secret, random.IntN(8)), encodeMultiple(nonce, random.IntN(8))
	switch random.IntN(10) {
	case 0, 1:
		commitment, nonce = edges[random.IntN(len(edges))], 0
	case 2:
		key, secret = edges[random.IntN(len(edges))], 0
	case 3:
		commitment[31] ^= 0x80
	case 4:
		commitment, nonce = key, secret
	}
	item := signWithEncodings(key, commitment, secret, nonce)
	if random.IntN(6) == 0 {
		offset := []*big.Int{testOrder, new(big.Int).Lsh(testOrder, 3), big.NewInt(1), new(big.Int).Lsh(big.NewInt(1), 255)}[random.IntN(4)]
		encoded := convertToBytes(new(big.Int).Add(convertToInteger(item.Signature[32:]), offset))
		copy(item.Signature[32:], encoded[:])
	}
	return item
}

// Each batch consists of the edge cases that were valid so far, and runs on a new stack during garbage collection.
func TestVerifiersMatchTheReference(t *testing.T) {
	random, edges := rand.New(rand.NewPCG(5, 5)), listEdgeEncodings()
	validItems, validCount := slices.Clone(getValidItems()[:1]), 0
	var cache KeyCache
	for number := range *referenceCaseCount {
		item := drawEdgeItem(random, edges)
		expected := verifyByReference(&item)
		items := make([]Item, 1+random.IntN([]int{9, 40, 80, 500}[number%4]))
		for index := range items {
			items[index] = validItems[random.IntN(len(validItems))]
		}
		items[[]int{random.IntN(len(items)), len(items) - 1}[number/4%2]] = item
		var workers sync.WaitGroup
		for name, verify := range map[string]func([]Item) bool{
			"Verify": func([]Item) bool { return Verify(&item) }, "VerifyAll": VerifyAll, "verifyBatch": verifyBatch, "verifyPortably": verifyPortably,
			"KeyCache.VerifyAll": cache.VerifyAll, "verifyAsAggregates": verifyAsAggregates, "verifyAsAggregatesPortably": verifyAsAggregatesPortably,
		} {
			workers.Go(func() {
				if verify(items) != expected {
					t.Errorf("case %d: %s of %d items returns %t for %x", number, name, len(items), !expected, item)
				}
			})
		}
		runtime.GC()
		if workers.Wait(); expected {
			validItems, validCount = append(validItems, item), validCount+1
		}
	}
	if validCount < *referenceCaseCount/4 || validCount > *referenceCaseCount*3/4 {
		t.Errorf("%d of %d cases are valid, expected about half", validCount, *referenceCaseCount)
	}
}
