package api

import (
	"net/http"

	"voltra.dev/voltra/internal/edverify"
	"voltra.dev/voltra/payment"
)

const voidPath = "/v1/voids"

var errInvalidProof = newProblem(http.StatusBadRequest, errInvalidSignature.Code, "%v", payment.ErrInvalidProof)

// decodeBody decodes a void if the input has one, else a payment.
func (i *submitInput) decodeBody(body []byte) error {
	if i.void == nil {
		return i.signed.UnmarshalJSON(body)
	}
	err := i.void.UnmarshalJSON(body)
	i.signed = i.void.Target
	return err
}

// appendSignatureItems appends the signatures of the void of submitted, or else those of its payment.
func (s *Server) appendSignatureItems(items []edverify.Item, submitted *requestSubmission) []edverify.Item {
	if submitted.void != nil {
		return submitted.void.AppendSignatureItems(items, submitted.entry.ID)
	}
	return submitted.entry.AppendSignatureItems(items, s.config.NetworkID, submitted.entry.ID)
}

// acceptSignatures takes the result of their verification. It conceals the credentials of a valid void, so that no other
// validator can turn a cancellation into its payment.
func (s *Server) acceptSignatures(submitted *requestSubmission, areValid bool) *problem {
	switch {
	case !areValid && submitted.void == nil:
		return errInvalidSignature
	case !areValid:
		return errInvalidProof
	case submitted.void == nil:
		return nil
	}
	concealed, err := submitted.void.ConcealCredentials(s.config.NetworkID)
	if err != nil {
		return errInvalidProof
	}
	*submitted.void, submitted.entry.Signature = concealed, concealed.Target.Signature
	return nil
}
