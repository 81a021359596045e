package api

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"net/http"
	"reflect"
	"slices"

	"github.com/danielgtaylor/huma/v2"

	"voltra.dev/voltra/internal/httplimit"
	"voltra.dev/voltra/payment"
)

const (
	batchPath            = submitPath + "/batch"
	jsonLinesContentType = "application/x-ndjson"
	maxBatchBodyBytes    = payment.MaxBatchPayments * maxBodyBytes
)

var (
	errTooManyPayments = newProblem(http.StatusRequestEntityTooLarge, errBodyTooLarge.Code, "the request body has over %d payments or %d bytes", payment.MaxBatchPayments, maxBatchBodyBytes)
	byteOrderMark      = []byte("\uFEFF")
)

// serveBatch answers each line of the request with one line, in the same order. It resolves no old coin, which can take a second each.
func (s *Server) serveBatch(writer http.ResponseWriter, request *http.Request, passed *httplimit.Submission) (failure *problem, isSaturated bool) {
	submissions, failure := s.readBatch(request)
	if failure != nil {
		return failure, false
	}
	passed.AddPayments(len(submissions) - 1)
	// In the order of their sequence numbers, no payment waits behind a gap.
	s.submitAll(request.Context(), slices.SortedStableFunc(slices.Values(submissions), func(first, second *requestSubmission) int {
		return payment.CompareBySequence(&first.signed.Payment, &second.signed.Payment)
	})...)
	if slices.ContainsFunc(submissions, func(submitted *requestSubmission) bool { return submitted.isSaturated }) {
		passed.RecordFailure(true)
	}
	body := responsePool.Get().(*[]byte)
	defer responsePool.Put(body)
	writer.Header().Set("Content-Type", jsonLinesContentType)
	for _, submitted := range submissions {
		*body = append(s.appendBatchLine((*body)[:0], submitted), '\n')
		if _, err := writer.Write(*body); err != nil {
			break // The client has gone.
		}
	}
	return nil, false
}

// readBatch submits nothing, so a malformed line fails the whole request.
func (s *Server) readBatch(request *http.Request) (submissions []*requestSubmission, failure *problem) {
	var parameters submitInput
	if failure = s.parseParameters(request, &parameters); failure != nil {
		return nil, failure
	}
	buffer := bodyPool.Get().(*bodyBuffer)
	defer bodyPool.Put(buffer)
	lines := bufio.NewScanner(http.MaxBytesReader(nil, request.Body, maxBatchBodyBytes))
	lines.Buffer(buffer[:], len(buffer))
	lineNumber, batch := 1, new(batchWait)
	for ; lines.Scan(); lineNumber++ {
		line := bytes.TrimSpace(bytes.TrimPrefix(lines.Bytes(), byteOrderMark))
		switch {
		case len(line) == 0, lines.Err() != nil: // The line before a read error is truncated.
			continue
		case len(submissions) == payment.MaxBatchPayments:
			return nil, errTooManyPayments
		case len(submissions) > 0 && !s.ReservePayment(request.Context()):
			return nil, errMemoryLimit
		}
		submitted := &requestSubmission{submitInput: parameters, batch: batch}
		if err := submitted.decodeBody(line); err != nil {
			return nil, newProblem(http.StatusBadRequest, "malformed_payment", "line %d: %v", lineNumber, err)
		}
		submissions = append(submissions, submitted)
	}
	switch err := lines.Err(); {
	case errors.Is(err, bufio.ErrTooLong):
		return nil, newProblem(http.StatusRequestEntityTooLarge, errBodyTooLarge.Code, "line %d is over %d bytes, expected one payment in each line", lineNumber, maxBodyBytes)
	case errors.As(err, new(*http.MaxBytesError)):
		return nil, errTooManyPayments
	case err != nil || len(submissions) == 0:
		return nil, newReadProblem(err)
	}
	return submissions, nil
}

func (s *Server) appendBatchLine(line []byte, submitted *requestSubmission) []byte {
	failure := submitted.failure
	if failure == nil {
		response := s.completeResponse(submitted)
		if failure = checkCaptureStatus(&submitted.signed, response.Status); failure == nil {
			return response.AppendJSON(line)
		}
	}
	s.metrics.countProblem(failure)
	encoded, _ := json.Marshal(payment.BatchProblem{PaymentID: submitted.entry.ID, Problem: failure.Problem, RetryAfterMillis: failure.retryAfter.Milliseconds()}) // No field can fail to encode.
	return append(line, encoded...)
}

func describeBatchRoute(document *huma.OpenAPI) {
	operation := *document.Paths[submitPath].Post
	operation.OperationID, operation.Path, operation.Summary = "submit-payments", batchPath, "Submit up to 256 signed payments, in any order"
	operation.Description = "Both bodies are JSON Lines. Each line of the response is the result of the same line of the request."
	operation.RequestBody = &huma.RequestBody{Required: true, Content: map[string]*huma.MediaType{jsonLinesContentType: operation.RequestBody.Content[jsonContentType]}}
	document.Components.Schemas.RegisterTypeAlias(reflect.TypeFor[payment.Problem](), reflect.TypeFor[problem]())
	lineSchema := &huma.Schema{OneOf: []*huma.Schema{
		operation.Responses["200"].Content[jsonContentType].Schema, document.Components.Schemas.Schema(reflect.TypeFor[payment.BatchProblem](), true, ""),
	}}
	operation.Responses = map[string]*huma.Response{
		"200":     {Description: "One line for each payment", Content: map[string]*huma.MediaType{jsonLinesContentType: {Schema: lineSchema}}},
		"default": operation.Responses["default"],
	}
	document.AddOperation(&operation)
}
