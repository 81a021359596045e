package batcher

import (
	"slices"

	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

const (
	signatureSize  = len(payment.Signature{})
	maxForwardSize = 1 + payment.FieldsSize + signatureSize + maxOptionalSize
	// maxOptionalSize bounds the extension and the credentials together. Those of a capture are the largest.
	maxOptionalSize = payment.RangedFieldsSize + 8 + payment.MaxCredentialsSize
	_               = uint(maxOptionalSize - (payment.MaxExtensionSize + 1 + 2*len(payment.Address{})))
	// voidTailSize exceeds maxOptionalSize, so the length of a forward tells a void from a payment.
	voidTailSize = 1 + len(payment.Void{}.Proof) + len(payment.Void{}.SignatureProof)
	_            = uint(voidTailSize - maxOptionalSize)
)

// EncodeForward returns the message that hands a payment to a batcher: its fields, its signature and any credentials.
func EncodeForward(signed *payment.Signed) []byte {
	message := signed.AppendEncoded(append(make([]byte, 0, 1+payment.MaxEncodedSize+signatureSize), byte(wire.KindForward)))
	return signed.AppendCredentials(append(message, signed.Signature[:]...))
}

// DecodeForward is the inverse of EncodeForward. It does not verify the signature.
func DecodeForward(message []byte) (payment.Signed, bool) {
	signed, isValid := decodeSigned(message)
	return signed, isValid && signed.Validate() == nil
}

// decodeSigned discards the unsigned Sequence of a ranged payment, which the batcher chooses.
func decodeSigned(message []byte) (signed payment.Signed, isValid bool) {
	fields, rest, err := payment.DecodePayment(message[min(len(message), 1):])
	if err != nil || len(rest) < signatureSize {
		return signed, false
	}
	if fields.IsRanged() {
		fields.Sequence = fields.MinSequence
	}
	signed = payment.Signed{Payment: fields, Signature: payment.Signature(rest)}
	err = signed.DecodeCredentials(rest[signatureSize:])
	return signed, err == nil && signed.ValidateCredentials() == nil
}

// EncodeVoidForward returns the message that hands a void to a batcher: the forward of its target, its authority and its proofs.
func EncodeVoidForward(void *payment.Void) []byte {
	return slices.Concat(EncodeForward(&void.Target), []byte{byte(void.Authority)}, void.Proof[:], void.SignatureProof[:])
}

// IsVoidForward tells a result of EncodeVoidForward from one of EncodeForward.
func IsVoidForward(message []byte) bool {
	return len(message) > maxForwardSize && wire.Kind(message[0]) == wire.KindForward
}

// DecodeVoidForward is the inverse of EncodeVoidForward. It verifies no signature.
func DecodeVoidForward(message []byte) (payment.Void, bool) {
	if !IsVoidForward(message) {
		return payment.Void{}, false
	}
	tail := message[len(message)-voidTailSize:]
	target, isValid := decodeSigned(message[:len(message)-voidTailSize])
	void := payment.Void{Target: target, Authority: payment.Authority(tail[0])}
	copy(void.Proof[:void.Authority.GetProofSize()], tail[1:])
	copy(void.SignatureProof[:], tail[1+len(void.Proof):])
	return void, isValid && void.ValidateForBatch() == nil
}
