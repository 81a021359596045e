package edverify

import (
	"crypto/ed25519"
	"crypto/sha512"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

var proofMessage = [32]byte{9}

func deriveReferenceProofKey(item *Item) [32]byte {
	key, _ := decodeReferencePoint(item.PublicKey[:])
	commitment, _ := decodeReferencePoint(item.Signature[:32])
	digest := sha512.Sum512(slices.Concat(item.Signature[:32], item.PublicKey[:], item.Message[:]))
	sum := commitment.addPoint(key.multiplyPoint(convertToInteger(digest[:]))).multiplyPoint(big.NewInt(8))
	inverse := new(big.Int).ModInverse(sum.z, testPrime)
	y := multiplyIntegers(sum.y, inverse)
	return convertToBytes(y.SetBit(y, 255, multiplyIntegers(sum.x, inverse).Bit(0)))
}

func TestExactlyTheValidSignaturesHaveAProof(t *testing.T) {
	random, edges := rand.New(rand.NewPCG(6, 6)), listEdgeEncodings()
	items := slices.Clone(getValidItems()[:10])
	for number, encoding := range edges {
		items = append(items, signWithEncodings(encodeMultiple(5, number%8), encoding, 5, 0), drawEdgeItem(random, edges))
	}
	for number, signed := range items {
		proof, isValid := ProveSignature(&signed, proofMessage)
		require.Equal(t, verifyByReference(&signed), isValid, "%x", signed)
		if isValid {
			item := proof.GetItem(signed.PublicKey, signed.Message, proofMessage)
			require.Equal(t, deriveReferenceProofKey(&signed), item.PublicKey)
			require.True(t, checkAgreement(t, item, 9, number) && ed25519.Verify(item.PublicKey[:], item.Message[:], item.Signature[:]), "%x", signed)
		}
	}
}

// With a key of small order, anyone knows S: it is the logarithm of R.
func TestKeyThatCannotSignHasNoProof(t *testing.T) {
	commitment, forged := encodeMultiple(3, 0), signWithEncodings(encodeMultiple(8*3, 0), encodeMultiple(4, 0), 8*3, 4)
	require.True(t, Verify(&forged))
	proof := SignatureProof(slices.Concat(commitment[:], forged.Signature[:]))
	for number, encoding := range listEdgeEncodings() {
		require.False(t, checkAgreement(t, proof.GetItem(encoding, proofMessage, forged.Message), 9, number), "key %x", encoding)
		// This signature satisfies the equation for every proof key of small order.
		trivial := signWithEncodings([32]byte{}, commitment, 0, 3)
		edgeProof := SignatureProof(slices.Concat(encoding[:], trivial.Signature[:]))
		for _, key := range [][32]byte{encoding, commitment} {
			require.False(t, checkAgreement(t, edgeProof.GetItem(key, proofMessage, trivial.Message), 9, number), "R %x", encoding)
		}
	}
}

func TestProofIsBoundToEveryInputBit(t *testing.T) {
	signed, message := getValidItems()[0], proofMessage
	proof, _ := ProveSignature(&signed, message)
	for _, input := range [][]byte{proof[:], signed.PublicKey[:], signed.Message[:], message[:]} {
		for bit := range 8 * len(input) {
			input[bit/8] ^= 1 << (bit % 8)
			require.False(t, Verify(new(proof.GetItem(signed.PublicKey, signed.Message, message))), "bit %d of %d bytes", bit, len(input))
			input[bit/8] ^= 1 << (bit % 8)
		}
	}
	require.True(t, Verify(new(proof.GetItem(signed.PublicKey, signed.Message, message))))
}
