package api

import (
	"errors"
	"fmt"
	"net/http"

	"github.com/danielgtaylor/huma/v2"

	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/payment"
)

const (
	problemContentType = "application/problem+json"
	codeMalformed      = "malformed_request"
)

// problem is a payment.Problem that huma can write. It is immutable.
type problem struct{ payment.Problem }

var (
	errRateLimited    = newProblem(http.StatusTooManyRequests, "rate_limited", "the request rate is over this validator's limit")
	errTooManyWaiting = newProblem(http.StatusTooManyRequests, "too_many_waiting", "the count of waiting requests is at this validator's limit")
	errOverloaded     = newProblem(http.StatusTooManyRequests, string(gateway.DeclineOverloaded), "this validator has no room for more work")
	errNotReady       = newProblem(http.StatusServiceUnavailable, string(gateway.DeclineNotReady), "this validator is starting or catching up; /v1/status has the cause")
)

var declineDetails = map[gateway.Decline]string{
	gateway.DeclineInsufficientFunds: "the payer's final balance does not cover the amount",
	gateway.DeclineExpired:           "expires_at has passed",
	gateway.DeclineSequenceTooFar:    "the sequence number is too far ahead of the payer's next_sequence",
	gateway.DeclineDepositTooSmall:   "the payee has no account, and the amount is below the network's minimum first deposit",
	gateway.DeclineAmountTooLarge:    "the amount exceeds the total supply",
}

func init() {
	// huma builds its own errors, which concern the syntax of a request, through this variable.
	huma.NewError = func(_ int, message string, causes ...error) huma.StatusError {
		if cause := errors.Join(causes...); cause != nil {
			message += ": " + cause.Error()
		}
		return newProblem(http.StatusBadRequest, codeMalformed, "%.300s", message)
	}
}

func newProblem(status int, code, format string, arguments ...any) *problem {
	return &problem{payment.Problem{Title: http.StatusText(status), Status: status, Code: code, Detail: fmt.Sprintf(format, arguments...)}}
}

// newDeclineProblem returns the answer to a declined admission.
func newDeclineProblem(decline gateway.Decline) *problem {
	switch decline {
	case gateway.DeclineOverloaded:
		return errOverloaded
	case gateway.DeclineNotReady:
		return errNotReady
	}
	return newProblem(http.StatusUnprocessableEntity, string(decline), "%s", declineDetails[decline])
}

// GetStatus implements huma.StatusError.
func (p *problem) GetStatus() int { return p.Status }

// ContentType implements huma.ContentTypeFilter.
func (p *problem) ContentType(string) string { return problemContentType }

// GetHeaders implements huma.HeadersError.
func (p *problem) GetHeaders() http.Header {
	if p.Status == http.StatusTooManyRequests || p.Status == http.StatusServiceUnavailable {
		return http.Header{"Retry-After": {"1"}}
	}
	return nil
}

// writeProblem answers a request that does not reach huma.
func (s *Server) writeProblem(writer http.ResponseWriter, failure *problem) {
	s.metrics.countProblem(failure)
	for name, values := range failure.GetHeaders() {
		writer.Header()[name] = values
	}
	writeJSON(writer, failure.Status, problemContentType, failure)
}

func writeJSON(writer http.ResponseWriter, status int, contentType string, body any) {
	writer.Header()["Content-Type"] = []string{contentType}
	writer.WriteHeader(status)
	_ = huma.DefaultJSONFormat.Marshal(writer, body) // A write fails only if the client has gone.
}
