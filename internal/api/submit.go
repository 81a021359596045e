package api

import (
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/httplimit"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/payment"
)

const submitPath = "/v1/payments"

var (
	errInvalidSignature = newProblem(http.StatusBadRequest, "invalid_signature", "%v", payment.ErrInvalidSignature)
	errBodyTooLarge     = newProblem(http.StatusRequestEntityTooLarge, "body_too_large", "the request body is over %d bytes", maxBodyBytes)
	errBodyTimeout      = newProblem(http.StatusRequestTimeout, "request_timeout", "request body read timeout")
)

// bodyBuffer has one byte more than the largest valid body, which detects a larger one.
type bodyBuffer [maxBodyBytes + 1]byte

var (
	bodyPool     = sync.Pool{New: func() any { return new(bodyBuffer) }}
	responsePool = sync.Pool{New: func() any { return new([]byte) }}
)

type submitInput struct {
	signed           payment.Signed
	void             *payment.Void // nil unless the route is voidPath; its target is signed
	attestors        []uint16
	certificateClock time.Time
	waitMillis       int64
	isLowPriority    bool
	// isSaturated is a result: the gateway is at a limit that its processors have caused.
	isSaturated bool
}

// serveSubmission is the only handler that huma does not call. Its deep call stack would double the
// stack of every waiting submission. See journal/api-cost.md.
func (s *Server) serveSubmission(writer http.ResponseWriter, request *http.Request) {
	passed, isPassed := s.StartSubmission(request)
	if !isPassed {
		s.writeProblem(writer, s.chooseRejection().problem)
		return
	}
	defer passed.FinishResponse()
	input := submitInput{isLowPriority: httplimit.IsLowPriority(request.URL.RawQuery)}
	if request.URL.Path == voidPath {
		input.void = new(payment.Void)
	}
	var output *paymentOutput
	failure := s.parseSubmission(request, &input)
	if failure == nil {
		output, failure = s.submitPayment(request.Context(), &input)
	}
	if failure != nil {
		passed.RecordFailure(input.isSaturated)
		s.writeProblem(writer, failure)
		return
	}
	body := responsePool.Get().(*[]byte)
	defer responsePool.Put(body)
	*body = append(output.Body.AppendJSON((*body)[:0]), '\n')
	writeBody(writer, output.Status, jsonContentType, *body)
}

func (s *Server) parseSubmission(request *http.Request, input *submitInput) *problem {
	failure := readPayment(request.Body, input)
	if failure != nil {
		return failure
	}
	var err error
	query := request.URL.Query()
	if text := query.Get("wait_ms"); text != "" {
		if input.waitMillis, err = strconv.ParseInt(text, 10, 64); err != nil || input.waitMillis < 0 {
			return newProblem(http.StatusBadRequest, codeMalformed, "wait_ms is %.32q, expected an integer of at least 0", text)
		}
	}
	if input.attestors, err = payment.DecodeAttestors(query.Get("attestors"), s.getAttestorLimit()); err != nil {
		return newProblem(http.StatusBadRequest, codeMalformed, "%v", err)
	}
	input.certificateClock, failure = parseCertificateClock(query.Get("certificate_clock"))
	return failure
}

// parseCertificateClock returns the zero time for an absent parameter.
func parseCertificateClock(text string) (time.Time, *problem) {
	if text == "" {
		return time.Time{}, nil
	}
	seconds, err := strconv.ParseUint(text, 10, 40)
	if err != nil {
		return time.Time{}, newProblem(http.StatusBadRequest, codeMalformed, "certificate_clock is %.32q, expected Unix seconds", text)
	}
	return time.Unix(int64(seconds), 0), nil
}

func readPayment(body io.Reader, input *submitInput) *problem {
	buffer := bodyPool.Get().(*bodyBuffer)
	defer bodyPool.Put(buffer)
	// io.ReadFull would not tell the end of the body from a truncated one.
	var length int
	var err error
	for err == nil && length < len(buffer) {
		var count int
		count, err = body.Read(buffer[length:])
		length += count
	}
	switch {
	case length > maxBodyBytes:
		return errBodyTooLarge
	case errors.Is(err, os.ErrDeadlineExceeded):
		return errBodyTimeout
	case !errors.Is(err, io.EOF):
		return newProblem(http.StatusBadRequest, codeMalformed, "cannot read request body: %.200v", err)
	case length == 0:
		return newProblem(http.StatusBadRequest, codeMalformed, "request body is required")
	}
	if err := input.decodeBody(buffer[:length]); err != nil {
		return newProblem(http.StatusBadRequest, "malformed_payment", "%v", err)
	}
	return nil
}

// awaitReply queues submission, and returns the zero Reply, which is pending, if none arrives.
// completeSubmission releases slot, also if the client disconnects first.
func (s *Server) awaitReply(ctx context.Context, submission gateway.Submission, slot *httplimit.ClientReservation, wait time.Duration) (reply gateway.Reply, isQueued bool) {
	now := time.Now()
	requestID, replies := s.submissions.addRequest(now, submission.Payment, slot)
	submission.RequestID, submission.Deadline, submission.IsCancelled = requestID, now.Add(wait), new(atomic.Bool)
	defer submission.IsCancelled.Store(true)
	if !s.config.Backend.Submit(submission) {
		s.completeSubmission(now, &gateway.Reply{RequestID: requestID}, false)
		return reply, false
	}
	reply, isReceived := httplimit.ReceiveValue(ctx, replies, wait+replyTimeout)
	if !isReceived && httplimit.IsWaitPreempted(ctx) {
		s.metrics.recordRejection(errTooManyWaiting) // The answer is pending, because the payment is admitted.
	}
	return reply, true
}

func (s *Server) submitPayment(ctx context.Context, input *submitInput) (*paymentOutput, *problem) {
	if !s.config.Backend.IsReady() {
		return nil, errNotReady
	}
	slot := httplimit.AcquireWaitingSlot(ctx, s.PaymentQuota.Waiting)
	if slot == nil {
		return nil, errTooManyWaiting
	}
	submitted := lane.NewPayment(s.config.NetworkID, &input.signed)
	if failure := s.verifySubmission(&submitted, input.void); failure != nil {
		slot.ReleaseAmount()
		return nil, failure
	}
	submission := gateway.Submission{Payment: &submitted, Void: input.void, Attestors: input.attestors, CertificateClock: input.certificateClock, IsLowPriority: input.isLowPriority}
	reply, isQueued := s.awaitReply(ctx, submission, slot, s.limitWait(input.waitMillis))
	if !isQueued {
		return nil, errOverloaded
	}
	if reply.Decline != "" {
		input.isSaturated = reply.IsAtLimit && reply.Overload == gateway.OverloadProcessors
		return nil, s.chooseDecline(&reply)
	}
	reply.Outcome.ID = submitted.ID
	var rival *payment.Rival
	isUnattested := (reply.Outcome.Reason == payment.ReasonConflict || reply.Outcome.Status == payment.StatusDuplicate) && len(input.attestors) > 0 && reply.Attestations == nil
	if reply.IsForgotten || isUnattested {
		rival = s.resolveOldCoin(ctx, &submitted, input, &reply)
	}
	response := s.buildResponse(&reply)
	response.Rival = rival
	s.metrics.countSubmission(response.Status)
	return newPaymentOutput(response), nil
}
