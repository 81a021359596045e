package api

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"strconv"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/payment"
)

const (
	problemContentType = "application/problem+json"
	codeMalformed      = "malformed_request"
)

// problem is a payment.Problem that huma can write. It is immutable.
type problem struct {
	payment.Problem
	body       []byte
	header     http.Header
	retryAfter time.Duration
}

var (
	errRateLimited    = newProblem(http.StatusTooManyRequests, "rate_limited", "the request rate is over this validator's limit")
	errTooManyWaiting = newProblem(http.StatusTooManyRequests, "too_many_waiting", "the count of waiting requests is at this validator's limit")
	errMemoryLimit    = newProblem(http.StatusTooManyRequests, errTooManyWaiting.Code, "the memory of open requests is at this validator's limit")
	errOverloaded     = newProblem(http.StatusTooManyRequests, string(gateway.DeclineOverloaded), "this validator has no capacity for more work")
	errNotReady       = newProblem(http.StatusServiceUnavailable, string(gateway.DeclineNotReady), "this validator is starting, catching up, or cannot confirm that its state is current; retry, or ask another validator")
)

var declineDetails = map[gateway.Decline]string{
	gateway.DeclineInsufficientFunds: "the payer's final balance does not cover the amount",
	gateway.DeclineExpired:           "expires_at or last_epoch has passed",
	gateway.DeclineLastEpochTooFar:   fmt.Sprintf("last_epoch, or that of a replaced request, is over %d epochs ahead", payment.MaxLifetimeEpochs),
	gateway.DeclineSequenceTooFar:    "sequence or min_sequence is too far ahead of the payer's next_sequence",
	gateway.DeclineDepositTooSmall:   "the payee has no account, and the amount is below the network's minimum first deposit",
	gateway.DeclineUnknownPayer:      "the payer has no account, so the payment has no sequence number that a void could spend",
	gateway.DeclineWrongSigner:       "the key that has signed is not the present signer of the account",
	gateway.DeclineKeyRecordDenied:   "the payee is a key record that exists, or the payer is not the recovery account, or the account has one already",
	gateway.DeclineReserveLocked:     "the network's time floor has not reached the deadline of the reserve",
	gateway.DeclineVoucherUsed:       "an earlier capture has used the number of the voucher",
	gateway.DeclineAmountTooLarge:    "the amount exceeds the total supply",
}

func init() {
	// huma builds its own errors, which concern the syntax of a request, through this variable.
	huma.NewError = func(status int, message string, causes ...error) huma.StatusError {
		switch status {
		case http.StatusRequestTimeout:
			return errBodyTimeout
		case http.StatusRequestEntityTooLarge:
			return newProblem(status, errBodyTooLarge.Code, "%s", message)
		}
		if cause := errors.Join(causes...); cause != nil {
			message += ": " + cause.Error()
		}
		return newProblem(http.StatusBadRequest, codeMalformed, "%.300s", message)
	}
}

func newProblem(status int, code, format string, arguments ...any) *problem {
	created := &problem{Problem: payment.Problem{Title: http.StatusText(status), Status: status, Code: code, Detail: fmt.Sprintf(format, arguments...)}}
	var body bytes.Buffer
	_ = huma.DefaultJSONFormat.Marshal(&body, &created.Problem) // It has only strings and an integer.
	if created.body = body.Bytes(); status == http.StatusTooManyRequests || status == http.StatusServiceUnavailable {
		return created.setRetryAfter(time.Second)
	}
	return created
}

// setRetryAfter completes the construction of p.
func (p *problem) setRetryAfter(delay time.Duration) *problem {
	p.retryAfter, p.header = delay, http.Header{"Retry-After": {strconv.Itoa(int((delay + time.Second - 1) / time.Second))}}
	return p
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
func (p *problem) GetHeaders() http.Header { return p.header }

// writeProblem answers a request that does not reach huma.
func (s *Server) writeProblem(writer http.ResponseWriter, failure *problem) {
	s.metrics.countProblem(failure)
	maps.Copy(writer.Header(), failure.header)
	writeBody(writer, failure.Status, problemContentType, failure.body)
}

func writeBody(writer http.ResponseWriter, status int, contentType string, body []byte) {
	header := writer.Header()
	header["Content-Type"], header["Content-Length"] = []string{contentType}, []string{strconv.Itoa(len(body))}
	writer.WriteHeader(status)
	_, _ = writer.Write(body) // A write fails only if the client has gone.
}
