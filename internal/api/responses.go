package api

import (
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

// buildResponse returns the answer to a reply without a decline. knownFinalTime is the result of findFinalTime at requestedAt.
func (s *Server) buildResponse(reply *gateway.Reply, requestedAt, knownFinalTime time.Time) payment.Response {
	response := extractOutcome(reply).buildResponse()
	if response.Status == payment.StatusPending {
		response.IsContested, response.IsBehindGap, response.IsForgotten = reply.IsContested, reply.IsBehindGap, reply.IsForgotten
		return response
	}
	response.Attestations = reply.GetProof().Encode()
	if response.Status.IsPaid() && reply.Settlement.State != ledger.RequestUnsettled {
		response.Sequence = new(reply.Settlement.Sequence)
	}
	if reply.IsNewOutcome && reply.AttestedAge == 0 && !s.wasFinalBefore(&response, requestedAt) {
		return response
	}
	if response = s.addPaymentTime(response); !response.IsRepeat {
		response.AgeMillis = max(raiseAge(response, knownFinalTime), uint64(reply.AttestedAge.Milliseconds()))
	}
	return response
}
