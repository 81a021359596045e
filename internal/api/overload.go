package api

import (
	"maps"
	"net/http"
	"strconv"
	"strings"

	"voltra.dev/voltra/internal/admission"
	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/httplimit"
	"voltra.dev/voltra/internal/httplimit/h2server"
	"voltra.dev/voltra/payment"
)

// rejection is a problem together with the form that the HTTP/2 server writes without a handler.
type rejection struct {
	*problem
	response *h2server.Response
}

var (
	rateLimitRejection, notReadyRejection = newRejection(errRateLimited), newRejection(errNotReady)
	// overloadRejections has one element for each multiple of admission.MinRetryAfter.
	overloadRejections = listOverloadRejections()
)

func newRejection(failure *problem) rejection {
	header := http.Header{"Content-Type": {problemContentType}}
	maps.Copy(header, failure.header)
	return rejection{failure, httplimit.NewResponse(failure.Status, header, failure.body)}
}

func listOverloadRejections() (rejections []rejection) {
	for delay := admission.MinRetryAfter; delay <= admission.MaxRetryAfter; delay += admission.MinRetryAfter {
		failure := newProblem(http.StatusTooManyRequests, errOverloaded.Code, "%s", errOverloaded.Detail).setRetryAfter(delay)
		failure.header.Set(payment.RetryAfterMillisHeader, strconv.FormatInt(delay.Milliseconds(), 10))
		rejections = append(rejections, newRejection(failure))
	}
	return rejections
}

// SetAdmission publishes the gateway's state at a tick. hasBacklog is replica.Status.HasBacklog.
func (s *Server) SetAdmission(state admission.State, hasBacklog bool) {
	s.SetSaturation(hasBacklog, state.IsSaturated && state.HasDeclined)
	s.rejectionIndex.Store(int64(max(state.RetryAfter/admission.MinRetryAfter, 1) - 1))
}

// chooseDecline returns the answer to a reply with a decline.
func (s *Server) chooseDecline(reply *gateway.Reply) *problem {
	if reply.Overload != gateway.OverloadNone {
		return s.chooseRejection().problem
	}
	return newDeclineProblem(reply.Decline)
}

// chooseRejection returns the answer to a request beyond the admission limit.
func (s *Server) chooseRejection() rejection {
	if !s.config.Backend.IsReady() {
		return notReadyRejection
	}
	return overloadRejections[s.rejectionIndex.Load()]
}

// rejectExcess is httplimit.Config.RejectExcess. As in routeRequest, the rate limit comes first.
func (s *Server) rejectExcess(isWithinQuota bool) *h2server.Response {
	chosen := rateLimitRejection
	if isWithinQuota {
		chosen = s.chooseRejection()
	}
	s.metrics.countProblem(chosen.problem)
	return chosen.response
}

// isUnpaidSale reports whether path is that of a wait for a sale without a final payment. In an overload most such
// waits are for declined payments, and holding one costs as much as a submission.
func (s *Server) isUnpaidSale(path string) bool {
	parameters, isSale := strings.CutPrefix(path, "/v1/sales/")
	if !isSale {
		return false
	}
	payeeText, referenceText, _ := strings.Cut(parameters, "/")
	payee, err := payment.ParseAddress(payeeText)
	awaited := sale{payee: payee}
	return err == nil && awaited.reference.UnmarshalText([]byte(referenceText)) == nil && !s.sales.hasFinalPayment(awaited)
}
