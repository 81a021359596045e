package edverify

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"
)

// A half-aggregate of signatures (R, S) keeps each R, and replaces all S by one response:
//
//	response = sum of z*S modulo l
//	seed     = SHA-256(aggregateDomain, then A, message and R of each item)
//	z        = the low 126 bits of block i of the AES-256-CTR keystream of seed from counter 0, little-endian
//
// It is valid if the response is below l and the equation with these z holds. docs/safety.md has the argument.
// Stored batches hold such responses, so none of this can change.
const aggregateDomain = "voltra/half-aggregate/1"

// deriveCoefficients sets the z of each item. It does not read any S.
func deriveCoefficients(coefficients []scalar, items []Item) {
	const itemSize, chunkLength = 3 * 32, 32
	buffer := make([]byte, 0, itemSize*chunkLength)
	transcript := sha256.New()
	transcript.Write(append(buffer, aggregateDomain...))
	for chunk := range slices.Chunk(items, chunkLength) {
		encoded := buffer[:itemSize*len(chunk)]
		for index := range chunk {
			item, fields := &chunk[index], (*[itemSize]byte)(encoded[itemSize*index:])
			*(*[32]byte)(fields[:]), *(*[32]byte)(fields[32:]), *(*[32]byte)(fields[64:]) = item.PublicKey, item.Message, [32]byte(item.Signature[:])
		}
		transcript.Write(encoded)
	}
	block, err := aes.NewCipher(transcript.Sum(buffer))
	if err != nil {
		panic("edverify: AES rejects a key of 32 bytes")
	}
	stream := cipher.NewCTR(block, make([]byte, aes.BlockSize))
	for chunk := range slices.Chunk(coefficients, cap(buffer)/aes.BlockSize) {
		keystream := buffer[:aes.BlockSize*len(chunk)]
		clear(keystream)
		stream.XORKeyStream(keystream, keystream)
		for index := range chunk {
			words := keystream[aes.BlockSize*index:]
			chunk[index] = newCoefficient(binary.LittleEndian.Uint64(words), binary.LittleEndian.Uint64(words[8:]))
		}
	}
}

// AggregateSignatures returns the response of the half-aggregate of items, which is valid if every item is.
func AggregateSignatures(items []Item) [32]byte {
	sum := equation{coefficients: make([]scalar, len(items))}
	deriveCoefficients(sum.coefficients, items)
	for index := range items {
		if response := (*[32]byte)(items[index].Signature[32:]); !sum.addResponse(response, &sum.coefficients[index]) {
			return *response // A reduction would make the signature valid.
		}
	}
	var response [32]byte
	_ = convertScalar(sum.response.reduceScalar()).ToBytes(response[:]) // Only another size is an error.
	return response
}

// Group collects half-aggregates and whole signatures for one verification. The zero value is empty.
type Group struct {
	aggregated []Item
	aggregates []aggregate
	signatures []Item
}

// aggregate covers Group.aggregated from the end of the previous one.
type aggregate struct {
	end      int
	response [32]byte
}

// AddSignatures adds whole signatures.
func (g *Group) AddSignatures(items ...Item) { g.signatures = append(g.signatures, items...) }

// AddAggregate adds a half-aggregate of itemCount items, at least 1. The caller must fill the
// result before its next call of a method. The S of each item is ignored.
func (g *Group) AddAggregate(itemCount int, response *[32]byte) []Item {
	first := len(g.aggregated)
	g.aggregated = slices.Grow(g.aggregated, itemCount)[:first+itemCount]
	g.aggregates = append(g.aggregates, aggregate{end: len(g.aggregated), response: *response})
	return g.aggregated[first:]
}

// Reset empties the group and keeps its memory.
func (g *Group) Reset() {
	g.aggregated, g.aggregates, g.signatures = g.aggregated[:0], g.aggregates[:0], g.signatures[:0]
}

var equationPool = sync.Pool{New: func() any { return new(equation) }}

// Verify reports whether every half-aggregate and every signature is valid.
func (g *Group) Verify() bool {
	if len(g.aggregates) == 0 {
		return VerifyAll(g.signatures)
	}
	return g.verifyBy(checkFastest)
}

// verifyBy checks one equation for the whole group. It multiplies each half-aggregate by a random weight, because
// the errors of two chosen responses could otherwise cancel. One weight can be 1, which keeps those coefficients short.
func (g *Group) verifyBy(check func(*equation) bool) bool {
	sum := equationPool.Get().(*equation)
	defer equationPool.Put(sum)
	aggregatedCount, first := len(g.aggregated), 0
	sum.resetEquation(append(g.aggregated, g.signatures...))
	g.aggregated = sum.items[:aggregatedCount]
	for index := range g.aggregates {
		next, weight := &g.aggregates[index], scalar{1}
		coefficients := sum.coefficients[first:next.end]
		deriveCoefficients(coefficients, sum.items[first:next.end])
		if index < len(g.aggregates)-1 {
			weight, sum.longCount = sum.drawCoefficient(), next.end
			for position := range coefficients {
				coefficients[position] = multiplyShortScalars(&coefficients[position], &weight)
			}
		}
		if !sum.addResponse(&next.response, &weight) {
			return false
		}
		first = next.end
	}
	return sum.addSignatures(aggregatedCount) && check(sum)
}
