package api

import (
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"strconv"
	"sync"
	"time"

	"voltra.dev/voltra/internal/httplimit"
	"voltra.dev/voltra/payment"
)

const submitPath = "/v1/payments"

var (
	errInvalidSignature = newProblem(http.StatusBadRequest, "invalid_signature", "%v", payment.ErrInvalidSignature)
	errBodyTooLarge     = newProblem(http.StatusRequestEntityTooLarge, "body_too_large", "the request body is over %d bytes", maxBodyBytes)
	errCaptureCollision = newProblem(http.StatusUnprocessableEntity, payment.CodeCaptureCollision,
		"another capture of the reserve has the same amount, expiry, reference and last_epoch, so this one moves no money; sign it with another last_epoch")
	errBodyTimeout = newProblem(http.StatusRequestTimeout, "request_timeout", "request body read timeout")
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
}

// submissionHandler writes a response unless it returns a failure. isSaturated is that of requestSubmission.
type submissionHandler func(http.ResponseWriter, *http.Request, *httplimit.Submission) (failure *problem, isSaturated bool)

// applyWindow calls serve within the window of the request's connection, which a failure can reduce.
func (s *Server) applyWindow(serve submissionHandler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		passed, isPassed := s.StartSubmission(request)
		if !isPassed {
			s.writeProblem(writer, s.chooseRejection().problem)
			return
		}
		defer passed.FinishResponse()
		if failure, isSaturated := serve(writer, request, &passed); failure != nil {
			passed.RecordFailure(isSaturated)
			s.writeProblem(writer, failure)
		}
	}
}

// serveSubmission is not called by huma, whose deep call stack would double the
// stack of every waiting submission. See journal/api-cost.md.
func (s *Server) serveSubmission(writer http.ResponseWriter, request *http.Request, _ *httplimit.Submission) (failure *problem, isSaturated bool) {
	submitted := new(requestSubmission)
	if request.URL.Path == voidPath {
		submitted.void = new(payment.Void)
	}
	if submitted.failure = s.parseSubmission(request, &submitted.submitInput); submitted.failure == nil {
		s.submitAll(request.Context(), submitted)
	}
	if submitted.failure != nil {
		return submitted.failure, submitted.isSaturated
	}
	response := s.buildSingleResponse(request.Context(), submitted)
	if failure := checkCaptureStatus(&submitted.signed, response.Status); failure != nil {
		return failure, false
	}
	output := newPaymentOutput(response)
	body := responsePool.Get().(*[]byte)
	defer responsePool.Put(body)
	*body = append(output.Body.AppendJSON((*body)[:0]), '\n')
	writeBody(writer, output.Status, jsonContentType, *body)
	return nil, false
}

// checkCaptureStatus keeps a capture from reading as paid. A request omits the voucher's number, so its duplicate can be of another voucher.
func checkCaptureStatus(signed *payment.Signed, status payment.Status) *problem {
	if signed.Kind == payment.KindCapture && status == payment.StatusDuplicate {
		return errCaptureCollision
	}
	return nil
}

func (s *Server) parseSubmission(request *http.Request, input *submitInput) *problem {
	if failure := readPayment(request.Body, input); failure != nil {
		return failure
	}
	return s.parseParameters(request, input)
}

func (s *Server) parseParameters(request *http.Request, input *submitInput) (failure *problem) {
	var err error
	input.isLowPriority = httplimit.IsLowPriority(request.URL.RawQuery)
	query := request.URL.Query()
	if text := query.Get("wait_ms"); text != "" {
		if input.waitMillis, err = strconv.ParseInt(text, 10, 64); err != nil || input.waitMillis < 0 {
			return newProblem(http.StatusBadRequest, codeMalformed, "wait_ms is %.32q, expected an integer of at least 0", text)
		}
	}
	if input.attestors, failure = s.parseAttestors(request.Context(), query.Get("attestors")); failure != nil {
		return failure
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

// newReadProblem describes a body that is empty, or whose read has failed with err.
func newReadProblem(err error) *problem {
	switch {
	case errors.Is(err, os.ErrDeadlineExceeded):
		return errBodyTimeout
	case err != nil && !errors.Is(err, io.EOF):
		return newProblem(http.StatusBadRequest, codeMalformed, "cannot read request body: %.200v", err)
	}
	return newProblem(http.StatusBadRequest, codeMalformed, "request body is required")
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
	case !errors.Is(err, io.EOF) || length == 0:
		return newReadProblem(err)
	}
	if err := input.decodeBody(buffer[:length]); err != nil {
		return newProblem(http.StatusBadRequest, "malformed_payment", "%v", err)
	}
	return nil
}

// buildSingleResponse is completeResponse after resolveOldCoin, if the reply needs that.
func (s *Server) buildSingleResponse(ctx context.Context, submitted *requestSubmission) payment.Response {
	var rival *payment.Rival
	reply := &submitted.reply
	isUnattested := len(submitted.attestors) > 0 && reply.Attestations == nil && (reply.Outcome.Reason == payment.ReasonConflict ||
		reply.Outcome.Status == payment.StatusDuplicate || reply.Outcome.Status == payment.StatusRefused && s.isPastSettledSet(submitted.entry))
	if reply.IsForgotten || isUnattested {
		rival = s.resolveOldCoin(ctx, submitted.entry, &submitted.submitInput, reply)
	}
	response := s.completeResponse(submitted)
	response.Rival = rival
	response.IsForgotten = response.IsForgotten || isUnattested && reply.IsForgotten
	return response
}
