package api

import (
	"net/http"

	"voltra.dev/voltra/internal/edverify"
	"voltra.dev/voltra/internal/lane"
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

// verifySubmission checks the signatures of void, or that of submitted if void is nil.
// It conceals the credentials of a valid void, so that no other validator can turn a cancellation into its payment.
func (s *Server) verifySubmission(submitted *lane.Payment, void *payment.Void) *problem {
	if void == nil {
		for _, item := range submitted.AppendSignatureItems(make([]edverify.Item, 0, 2), s.config.NetworkID, submitted.ID) {
			if !s.verifier.verifySignature(item) {
				return errInvalidSignature
			}
		}
		return nil
	}
	for _, item := range void.AppendSignatureItems(nil, submitted.ID) {
		if !s.verifier.verifySignature(item) {
			return errInvalidProof
		}
	}
	concealed, err := void.ConcealCredentials(s.config.NetworkID)
	if err != nil {
		return errInvalidProof
	}
	*void, submitted.Signature = concealed, concealed.Target.Signature
	return nil
}
