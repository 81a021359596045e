package api

import (
	"context"
	"math"
	"net/http"

	"voltra.dev/voltra/payment"
)

// parseAttestors decodes the parameter attestors. A list that is valid in a larger configuration is malformed only at a validator whose checkpoint is current.
func (s *Server) parseAttestors(ctx context.Context, text string) ([]uint16, *problem) {
	attestors, err := payment.DecodeAttestors(text, s.getAttestorLimit())
	if err == nil {
		return attestors, nil
	}
	if _, syntaxErr := payment.DecodeAttestors(text, math.MaxUint16+1); syntaxErr == nil {
		if failure := s.checkCheckpointCurrent(ctx); failure != nil {
			return nil, failure
		}
		if attestors, err = payment.DecodeAttestors(text, s.getAttestorLimit()); err == nil { // The validator has caught up during the check.
			return attestors, nil
		}
	}
	return nil, newProblem(http.StatusBadRequest, codeMalformed, "%v", err)
}
