package api

import (
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"net/http"
	"strconv"
	"strings"

	"golang.org/x/net/http2/hpack"

	"voltra.dev/voltra/internal/http2server"
	"voltra.dev/voltra/payment"
)

// maxResponseOverhead bounds the JSON of a payment.Response without its attestations.
const maxResponseOverhead = 224

var responseFields = []hpack.HeaderField{{Name: "content-type", Value: jsonContentType}}

// InterceptSubmission is an http2server.Interceptor. It answers a submission exactly as ServeHTTP does,
// but holds no goroutine while it waits. It leaves every unusual form of the request to ServeHTTP.
func (s *Server) InterceptSubmission(stream *http2server.Stream) bool {
	path, query, _ := strings.Cut(stream.Target, "?")
	if stream.Method != http.MethodPost || path != paymentsPath || len(stream.Body) == 0 || len(stream.Body) >= maxBodyBytes || stream.GetHeader("origin") != "" {
		return false
	}
	input := submitInput{RawBody: stream.Body}
	if !input.parsePlainQuery(query) {
		return false
	}
	respond := func(response payment.Response, failure *problem) {
		if failure != nil {
			s.respondWithProblem(stream, failure)
		} else {
			stream.Respond(getHTTPStatus(&response), responseFields, encodeResponse(&response))
		}
	}
	if client := getClient(stream.GetContext()); s.paymentQuota.admitRequest(client) {
		s.startSubmission(client, &input, respond)
	} else {
		s.respondWithProblem(stream, errRateLimited)
	}
	return true
}

// parsePlainQuery reports whether query is valid, needs no decoding, and has its parameters in the SDKs' order.
func (i *submitInput) parsePlainQuery(query string) bool {
	if rest, hasWait := strings.CutPrefix(query, "wait_ms="); hasWait {
		var digits string
		digits, query, _ = strings.Cut(rest, "&")
		waitMillis, err := strconv.ParseUint(digits, 10, 63)
		if i.WaitMillis = int64(waitMillis); err != nil {
			return false
		}
	}
	var hasAttestors bool
	i.Attestors, hasAttestors = strings.CutPrefix(query, "attestors=")
	return query == "" || hasAttestors && !strings.ContainsAny(i.Attestors, "&%+;#")
}

func (s *Server) respondWithProblem(stream *http2server.Stream, failure *problem) {
	s.metrics.countProblem(failure)
	fields := []hpack.HeaderField{{Name: "content-type", Value: problemContentType}}
	for name, values := range failure.GetHeaders() {
		fields = append(fields, hpack.HeaderField{Name: strings.ToLower(name), Value: values[0]})
	}
	body, _ := json.Marshal(failure) // It has only strings and integers.
	stream.Respond(failure.Status, fields, append(body, '\n'))
}

// encodeResponse returns what a json.Encoder writes, without reflection.
func encodeResponse(response *payment.Response) []byte {
	body := make([]byte, 0, maxResponseOverhead+base64.StdEncoding.EncodedLen(len(response.Attestations)))
	body = hex.AppendEncode(append(body, `{"payment_id":"`...), response.PaymentID[:])
	body = append(append(append(body, `","status":"`...), response.Status.String()...), '"')
	if response.Reason != payment.ReasonNone {
		body = append(append(append(body, `,"reason":"`...), response.Reason.String()...), '"')
	}
	if response.Epoch != 0 {
		body = strconv.AppendUint(append(body, `,"epoch":`...), response.Epoch, 10)
	}
	if response.IsContested {
		body = append(body, `,"contested":true`...)
	}
	if response.IsForgotten {
		body = append(body, `,"forgotten":true`...)
	}
	if len(response.Attestations) > 0 {
		body = append(base64.StdEncoding.AppendEncode(append(body, `,"attestations":"`...), response.Attestations), '"')
	}
	return append(body, "}\n"...)
}
