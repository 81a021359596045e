package agreement

import (
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// A list of signatures is whole, or half-aggregated: the first half of each, and one response for all second halves.
// In these functions a nil response means whole signatures.

// AppendSignature appends what a list with response holds of signature.
func AppendSignature(buffer []byte, signature *payment.Signature, response *protocol.Response) []byte {
	return append(buffer, signature[:getSignatureSize(response)]...)
}

// ReadSignature is the inverse of AppendSignature.
func ReadSignature(reader *wire.Reader, signature *payment.Signature, response *protocol.Response) {
	reader.ReadInto(signature[:getSignatureSize(response)])
}

// ReadResponse reads the response of a half-aggregate.
func ReadResponse(reader *wire.Reader) *protocol.Response {
	response := new(protocol.Response)
	reader.ReadInto(response[:])
	return response
}

// VerifySignatures reports whether every signer of the list has signed its digest.
func VerifySignatures(keyring protocol.Keyring, signatures []protocol.SignedDigest, response *protocol.Response) bool {
	if response == nil {
		return keyring.Verify(signatures...)
	}
	return keyring.VerifyAggregate(signatures, response)
}

func getSignatureSize(response *protocol.Response) int {
	if response == nil {
		return signatureSize
	}
	return signatureSize / 2
}
