package api

import (
	"cmp"
	"net/http"
	"time"

	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/payment"
)

func newResponse(outcome payment.Outcome) payment.Response {
	return payment.Response{PaymentID: outcome.ID, Status: outcome.Status, Reason: outcome.Reason, Epoch: outcome.Epoch}
}

func newPaymentOutput(response payment.Response) *paymentOutput {
	if response.Status == payment.StatusPending {
		return &paymentOutput{Status: http.StatusAccepted, Body: response}
	}
	return &paymentOutput{Status: http.StatusOK, Body: response}
}

// buildResponse returns the answer to a reply without a decline.
func (s *Server) buildResponse(reply *gateway.Reply) payment.Response {
	response := extractOutcome(reply).buildResponse()
	if response.Status == payment.StatusPending {
		response.IsContested, response.IsBehindGap, response.IsForgotten = reply.IsContested, reply.IsBehindGap, reply.IsForgotten
		return response
	}
	response.Attestations = reply.GetProof().Encode()
	if response.Status.IsPaid() && reply.Settlement.State != ledger.RequestUnsettled {
		response.Sequence = new(reply.Settlement.Sequence)
	}
	if reply.IsNewOutcome {
		return response
	}
	return s.addPaymentTime(response)
}

// addPaymentTime returns response with the time at which its request was paid, if it was and this validator knows when.
func (s *Server) addPaymentTime(response payment.Response) payment.Response {
	if !response.Status.IsPaid() {
		return response
	}
	age, isRecent := s.outcomes.findAge(*cmp.Or(response.FirstPaymentID, &response.PaymentID))
	if header := s.findAppliedHeader(response.Epoch); header != nil {
		if response.FinalAt = time.UnixMilli(int64(header.TimeMillis)).UTC(); !isRecent {
			age = time.Since(response.FinalAt)
		}
	} else if !isRecent {
		return response
	}
	response.AgeMillis = uint64(max(age.Milliseconds(), 0))
	return response
}

// findAppliedHeader returns nil for a checkpoint that is not applied yet or is past retention.
func (s *Server) findAppliedHeader(number uint64) *ledger.Header {
	if applied := s.appliedHeader.Load(); applied != nil && applied.Number == number {
		return applied
	}
	if header, _, isKnown := s.config.Backend.GetCertifiedHeader(number); isKnown {
		return header
	}
	return nil
}
