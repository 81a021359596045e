package edverify

import (
	"crypto/rand"
	mathrand "math/rand/v2"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve"
	voiscalar "github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// coefficientBits is the size of a random or hashed coefficient. Guessing one costs as much as a discrete
// logarithm, 2^125.8 steps, and the product of two is below the group order.
const coefficientBits = 126

// equation is a linear combination of signatures. It holds if every key A and commitment R decompresses,
// no A has small order, and
//
//	8 * (sum of z*R + sum of (z*h)*A - response*B) = 0, with h = SHA-512(R || A || message).
//
// It does not read the S of an item.
type equation struct {
	items        []Item
	coefficients []scalar // z, by item
	// longCount is the number of leading coefficients that are below 2^252. The others are below 2^126.
	longCount int
	response  wideScalar
	generator mathrand.ChaCha8
}

// resetEquation leaves the coefficients of items to the caller. It expands a new seed with a cryptographically
// strong generator, at a quarter of the cost of crypto/rand.
func (e *equation) resetEquation(items []Item) {
	var seed [32]byte
	_, _ = rand.Read(seed[:]) // It returns no error.
	e.generator.Seed(seed)
	e.items, e.coefficients = items, slices.Grow(e.coefficients[:0], len(items))[:len(items)]
	e.longCount, e.response = 0, wideScalar{}
}

func newCoefficient(low, high uint64) scalar {
	return scalar{low, high & (1<<(coefficientBits-64) - 1)}
}

func (e *equation) drawCoefficient() scalar {
	return newCoefficient(e.generator.Uint64(), e.generator.Uint64())
}

// addResponse adds coefficient times an encoded S, and reports whether S is below l.
func (e *equation) addResponse(encoded *[32]byte, coefficient *scalar) bool {
	response, isCanonical := decodeResponse(encoded)
	e.response.addShortProduct(0, &response, coefficient)
	return isCanonical
}

// addSignatures gives a random coefficient to each item from index first on. If one of them fails the
// cofactored equation of ZIP-215, e holds for at most one value of its coefficient.
func (e *equation) addSignatures(first int) (areCanonical bool) {
	for index := first; index < len(e.items); index++ {
		e.coefficients[index] = e.drawCoefficient()
		if !e.addResponse((*[32]byte)(e.items[index].Signature[32:]), &e.coefficients[index]) {
			return false
		}
	}
	return true
}

// checkPortably reports whether e holds, by curve25519-voi.
func (e *equation) checkPortably() bool {
	response := convertScalar(e.response.reduceScalar())
	scalars := append(make([]*voiscalar.Scalar, 0, 2*len(e.items)+1), response.Neg(response))
	points := append(make([]*curve.EdwardsPoint, 0, cap(scalars)), curve.ED25519_BASEPOINT_POINT)
	for index := range e.items {
		item := &e.items[index]
		key, keyErr := new(curve.EdwardsPoint).SetCompressedY((*curve.CompressedEdwardsY)(&item.PublicKey))
		commitment, commitmentErr := new(curve.EdwardsPoint).SetCompressedY((*curve.CompressedEdwardsY)(item.Signature[:32]))
		if keyErr != nil || commitmentErr != nil || key.IsSmallOrder() {
			return false
		}
		digest, coefficient := item.hashChallenge(), convertScalar(e.coefficients[index])
		challenge, _ := voiscalar.NewFromBytesModOrderWide(digest[:]) // Only another size is an error.
		scalars, points = append(scalars, coefficient, challenge.Mul(challenge, coefficient)), append(points, commitment, key)
	}
	return new(curve.EdwardsPoint).MultiscalarMulVartime(scalars, points).IsSmallOrder()
}

// convertScalar returns value modulo l.
func convertScalar(value scalar) *voiscalar.Scalar {
	encoded := encodeWords(&value)
	converted, _ := voiscalar.NewFromBytesModOrder(encoded[:]) // Only another size is an error.
	return converted
}
