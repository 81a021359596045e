package edverify

import (
	"crypto/sha256"
	"crypto/sha512"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve"
	voiscalar "github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

const nonceDomain = "voltra/signature-proof/1"

// SignatureProof proves knowledge of a signature (R, S) without revealing S. It is R, followed by
// an Ed25519 signature under the key 8(R + hA), whose private scalar is 8S. docs/safety.md has the argument.
type SignatureProof [96]byte

// ProveSignature returns a proof of signed.Signature that is bound to message. isValid is the result of Verify(signed).
// Each signature must be used with only one message: the nonce is a clamped scalar, and so each proof can reveal one bit of S.
func ProveSignature(signed *Item, message [32]byte) (proof SignatureProof, isValid bool) {
	if !Verify(signed) {
		return proof, false
	}
	item := Item{PublicKey: signed.deriveProofKey(), Message: message}
	// The nonce is the private scalar of an Ed25519 seed, because WebCrypto multiplies the base point by no other.
	seed := sha256.Sum256(slices.Concat([]byte(nonceDomain), signed.Signature[:], item.PublicKey[:], message[:]))
	expanded := sha512.Sum512(seed[:])
	expanded[0], expanded[31] = expanded[0]&248, expanded[31]&127|64
	nonce := reduceBytes(expanded[:32])
	(*curve.CompressedEdwardsY)(item.Signature[:32]).SetEdwardsPoint(new(curve.EdwardsPoint).MulBasepoint(curve.ED25519_BASEPOINT_TABLE, nonce))

	challenge, response := item.hashChallenge(), reduceBytes(signed.Signature[32:])
	response.Mul(response, voiscalar.NewFromUint64(8)).Mul(response, reduceBytes(challenge[:])).Add(response, nonce)
	_ = response.ToBytes(item.Signature[32:]) // It fails only for another length.
	return SignatureProof(slices.Concat(signed.Signature[:32], item.Signature[:])), true
}

// GetItem returns an Item that is valid exactly if p proves a signature of signedMessage by publicKey, and is bound to message.
func (p *SignatureProof) GetItem(publicKey, signedMessage, message [32]byte) Item {
	signed := Item{PublicKey: publicKey, Message: signedMessage}
	copy(signed.Signature[:], p[:32])
	return Item{PublicKey: signed.deriveProofKey(), Message: message, Signature: [64]byte(p[32:])}
}

// deriveProofKey returns the canonical encoding of 8(R + hA). For an A or R with which Verify
// accepts no signature, it returns zero, which encodes a key of small order that every verifier rejects.
func (item *Item) deriveProofKey() [32]byte {
	key, keyErr := new(curve.EdwardsPoint).SetCompressedY((*curve.CompressedEdwardsY)(&item.PublicKey))
	commitment, commitmentErr := new(curve.EdwardsPoint).SetCompressedY((*curve.CompressedEdwardsY)(item.Signature[:32]))
	if keyErr != nil || commitmentErr != nil || key.IsSmallOrder() {
		return [32]byte{}
	}
	challenge := item.hashChallenge()
	sum := new(curve.EdwardsPoint).DoubleScalarMulBasepointVartime(reduceBytes(challenge[:]), key, voiscalar.New())
	return *new(curve.CompressedEdwardsY).SetEdwardsPoint(sum.MulByCofactor(sum.Add(sum, commitment)))
}

// reduceBytes returns a little-endian integer of up to 64 bytes modulo the group order.
func reduceBytes(littleEndian []byte) *voiscalar.Scalar {
	var wide [voiscalar.ScalarWideSize]byte
	copy(wide[:], littleEndian)
	reduced, _ := voiscalar.NewFromBytesModOrderWide(wide[:]) // It fails only for another length.
	return reduced
}
