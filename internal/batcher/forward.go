package batcher

import (
	"slices"

	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

const (
	forwardSize     = 1 + payment.FieldsSize + len(payment.Signature{})
	voidForwardSize = forwardSize + 1 + len(payment.Void{}.Proof) + len(payment.Void{}.SignatureProof)
)

// EncodeForward returns the message that hands a payment to a batcher: its fields and its signature.
func EncodeForward(signed *payment.Signed) []byte {
	return append(signed.AppendFields(append(make([]byte, 0, forwardSize), byte(wire.KindForward))), signed.Signature[:]...)
}

// DecodeForward is the inverse of EncodeForward. It does not verify the signature.
func DecodeForward(message []byte) (payment.Signed, bool) {
	if len(message) != forwardSize {
		return payment.Signed{}, false
	}
	signed := payment.Signed{
		Payment:   payment.DecodeFields((*[payment.FieldsSize]byte)(message[1:])),
		Signature: payment.Signature(message[1+payment.FieldsSize:]),
	}
	return signed, signed.Validate() == nil
}

// EncodeVoidForward returns the message that hands a void to a batcher: the forward of its target, its authority and its proofs.
func EncodeVoidForward(void *payment.Void) []byte {
	return slices.Concat(EncodeForward(&void.Target), []byte{byte(void.Authority)}, void.Proof[:], void.SignatureProof[:])
}

// IsVoidForward tells a result of EncodeVoidForward from one of EncodeForward.
func IsVoidForward(message []byte) bool {
	return len(message) == voidForwardSize && wire.Kind(message[0]) == wire.KindForward
}

// DecodeVoidForward is the inverse of EncodeVoidForward. It verifies no signature.
func DecodeVoidForward(message []byte) (payment.Void, bool) {
	if !IsVoidForward(message) {
		return payment.Void{}, false
	}
	target, _ := DecodeForward(message[:forwardSize])
	void := payment.Void{Target: target, Authority: payment.Authority(message[forwardSize])}
	copy(void.Proof[:void.Authority.GetProofSize()], message[forwardSize+1:])
	copy(void.SignatureProof[:], message[forwardSize+1+len(void.Proof):])
	return void, void.ValidateForBatch() == nil
}
