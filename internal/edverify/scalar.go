package edverify

import (
	"encoding/binary"
	"math/big"
	"math/bits"
	"slices"
)

// scalar is an integer below 2^256, as little-endian words.
type scalar [4]uint64

// wideScalar holds the product of a 512-bit hash and a scalar.
type wideScalar [12]uint64

// groupOrder is l = 2^252 + delta, where delta fills the first two words.
var groupOrder = scalar{0x5812631a5cf5d3ed, 0x14def9dea2f79cd6, 0, 1 << 60}

// wordResidues[i] is 2^(64(i+4)) mod l.
var wordResidues = func() (residues [len(wideScalar{}) - len(scalar{})]scalar) {
	order := parseInteger("7237005577332262213973186563042994240857116359379907606001950938285454250989")
	for index := range residues {
		power := new(big.Int).Lsh(big.NewInt(1), uint(64*(index+4)))
		encoded := encodeInteger(power.Mod(power, order))
		residues[index] = decodeWords(&encoded)
	}
	return residues
}()

func parseInteger(decimal string) *big.Int {
	value, _ := new(big.Int).SetString(decimal, 10)
	return value
}

// encodeInteger returns the little-endian encoding of a value below 2^256.
func encodeInteger(value *big.Int) (encoded [32]byte) {
	slices.Reverse(value.FillBytes(encoded[:]))
	return encoded
}

func decodeWords(encoded *[32]byte) [4]uint64 {
	return [4]uint64{
		binary.LittleEndian.Uint64(encoded[0:]), binary.LittleEndian.Uint64(encoded[8:]),
		binary.LittleEndian.Uint64(encoded[16:]), binary.LittleEndian.Uint64(encoded[24:]),
	}
}

func encodeWords(value *scalar) (encoded [32]byte) {
	for index, word := range value {
		binary.LittleEndian.PutUint64(encoded[8*index:], word)
	}
	return encoded
}

// decodeResponse returns S, and whether it is below l.
func decodeResponse(encoded *[32]byte) (response scalar, isCanonical bool) {
	response = decodeWords(encoded)
	_, borrow := subtractScalars(&response, &groupOrder)
	return response, borrow == 1
}

// addScalars returns a+b modulo 2^256.
func addScalars(a, b *scalar) (sum scalar) {
	var carry uint64
	sum[0], carry = bits.Add64(a[0], b[0], 0)
	sum[1], carry = bits.Add64(a[1], b[1], carry)
	sum[2], carry = bits.Add64(a[2], b[2], carry)
	sum[3], _ = bits.Add64(a[3], b[3], carry)
	return sum
}

// subtractScalars returns a-b modulo 2^256, and 1 if a is below b.
func subtractScalars(a, b *scalar) (difference scalar, borrow uint64) {
	difference[0], borrow = bits.Sub64(a[0], b[0], 0)
	difference[1], borrow = bits.Sub64(a[1], b[1], borrow)
	difference[2], borrow = bits.Sub64(a[2], b[2], borrow)
	difference[3], borrow = bits.Sub64(a[3], b[3], borrow)
	return difference, borrow
}

// addProduct adds factor*word to the five words of sum, and returns the carry.
func addProduct(sum *[5]uint64, factor *scalar, word uint64) (carry uint64) {
	high0, low0 := bits.Mul64(factor[0], word)
	high1, low1 := bits.Mul64(factor[1], word)
	high2, low2 := bits.Mul64(factor[2], word)
	high3, low3 := bits.Mul64(factor[3], word)
	low1, carry = bits.Add64(low1, high0, 0)
	low2, carry = bits.Add64(low2, high1, carry)
	low3, carry = bits.Add64(low3, high2, carry)
	high3, _ = bits.Add64(high3, 0, carry)
	sum[0], carry = bits.Add64(sum[0], low0, 0)
	sum[1], carry = bits.Add64(sum[1], low1, carry)
	sum[2], carry = bits.Add64(sum[2], low2, carry)
	sum[3], carry = bits.Add64(sum[3], low3, carry)
	sum[4], carry = bits.Add64(sum[4], high3, carry)
	return carry
}

// addShortProduct adds factor * coefficient * 2^(64*offset), for a coefficient below 2^128. The sum must fit.
func (w *wideScalar) addShortProduct(offset int, factor, coefficient *scalar) {
	for position := offset; position < offset+2; position++ {
		carry := addProduct((*[5]uint64)(w[position:]), factor, coefficient[position-offset])
		for index := position + 5; carry != 0 && index < len(w); index++ {
			w[index], carry = bits.Add64(w[index], 0, carry)
		}
	}
}

// reduceScalar returns a value below 2^254 that is congruent to w modulo l. A full reduction is not needed,
// because a multiple of l changes a term only by a point of small order, which the cofactor clears.
func (w *wideScalar) reduceScalar() scalar {
	// The sum is below 2^256 + 8 * 2^64 * l, so it fits in five words.
	sum := [5]uint64(w[:])
	sum[4] = 0
	for index := range wordResidues {
		addProduct(&sum, &wordResidues[index], w[index+4])
	}
	// sum = low + 2^252*high is congruent to low + l - delta*high, and delta*high is below 2^193.
	low, high := scalar{sum[0], sum[1], sum[2], sum[3] & (1<<60 - 1)}, scalar{sum[3]>>60 | sum[4]<<4, sum[4] >> 60}
	var product wideScalar
	product.addShortProduct(0, &high, &groupOrder) // reads only the two words of delta
	low = addScalars(&low, &groupOrder)
	result, _ := subtractScalars(&low, (*scalar)(product[:]))
	return result
}

// multiplyShortScalars returns a*b, for factors below 2^128.
func multiplyShortScalars(a, b *scalar) scalar {
	var product wideScalar
	product.addShortProduct(0, a, b)
	return scalar(product[:])
}

// multiplyDigest returns a value below 2^254 that is congruent to (low + 2^256*high) * coefficient modulo l.
func multiplyDigest(low, high, coefficient *scalar) scalar {
	var product wideScalar
	for index, word := range coefficient {
		if word == 0 {
			continue
		}
		// The words from index+8 on are still 0, and the sum so far is below 2^(64(index+9)).
		carry := addProduct((*[5]uint64)(product[index:]), low, word)
		upper := (*[5]uint64)(product[index+4:])
		addProduct(upper, high, word)
		for position := 1; carry != 0 && position < len(upper); position++ {
			upper[position], carry = bits.Add64(upper[position], 0, carry)
		}
	}
	return product.reduceScalar()
}
