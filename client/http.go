package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode"

	"voltra.dev/voltra/internal/failover"
	"voltra.dev/voltra/payment"
)

const (
	// maxResponseBytes exceeds the receipt of a network of 10,000 validators.
	maxResponseBytes = 2 << 20
	maxProblemLength = 300
)

// codePattern matches the code of every validator's error. The TypeScript SDK has the same rule.
var codePattern = regexp.MustCompile(`^\w{1,64}$`)

// Every successful response of a gateway has one of gatewayFields, and the page of a captive portal has none.
var gatewayFields = bytes.Fields([]byte(`"payment_id" "payments" "network_id" "header" "next_sequence" "ranges"`))

var errNotAGateway = errors.New("the response is not that of a gateway; the network can have a captive portal")

// statusError is an HTTP response other than 200 and 202.
type statusError struct {
	payment.Problem
	retryAfter time.Duration
}

func (e *statusError) Error() string {
	return strings.TrimSpace(fmt.Sprintf("HTTP %d %s", e.Status, e.Problem.Error()))
}

// showsConnection is true for a validator's error, which has a code, and for any rate limit. A proxy's other errors can mean that no validator is reachable.
func (e *statusError) showsConnection() bool {
	return e.Code != "" || e.Status == http.StatusTooManyRequests
}

// sendRequest returns the body of a gateway's response, and an error unless its status is 200 or 202. A nil body selects GET.
// After a success, Config.Network has the configuration that the response names.
func (c *Client) sendRequest(ctx context.Context, target string, body []byte) ([]byte, error) {
	content, header, err := c.exchangeMessages(ctx, target, body)
	if err == nil {
		err = c.followConfiguration(ctx, getBaseURL(target), header)
	}
	return content, err
}

func getBaseURL(target string) string { return target[:max(strings.LastIndex(target, "/v1/"), 0)] }

// exchangeMessages is sendRequest without the update of Config.Network.
func (c *Client) exchangeMessages(ctx context.Context, target string, body []byte) ([]byte, http.Header, error) {
	method, reader := http.MethodGet, io.Reader(nil)
	if body != nil {
		method, reader = http.MethodPost, bytes.NewReader(body)
	}
	request, err := http.NewRequestWithContext(ctx, method, target, reader)
	if err != nil {
		return nil, nil, err
	}
	if body != nil {
		request.Header["Content-Type"] = []string{"application/json"}
	}
	sendTime := time.Now()
	response, err := c.httpClient.Do(request)
	if urlError, isURLError := errors.AsType[*url.Error](err); isURLError {
		return nil, nil, cmp.Or(context.Cause(ctx), urlError.Err) // Callers name the gateway, and the URL is long.
	} else if err != nil {
		return nil, nil, err
	}
	defer func() { _ = response.Body.Close() }() // The body is read-only.
	headerTime := time.Now()
	if response.StatusCode == http.StatusOK && strings.Contains(target, "&attestors=") {
		recordProofStart(ctx)
	}
	var content bytes.Buffer
	content.Grow(int(min(max(response.ContentLength, 0), unthrottledBytes)) + bytes.MinRead)
	throttled := &throttledBody{ReadCloser: response.Body, ctx: ctx, client: c, target: target}
	maxBytes := maxResponseBytes
	if strings.HasSuffix(target, governanceStatePath) {
		maxBytes = MaxGovernanceBytes
	}
	if _, err := content.ReadFrom(io.LimitReader(throttled, int64(maxBytes)+1)); err != nil {
		c.link.recordResponse(request.URL.Host, sendTime, headerTime, 0)
		return nil, nil, cmp.Or(context.Cause(ctx), err)
	}
	if content.Len() > maxBytes {
		return nil, nil, fmt.Errorf("response exceeds %d bytes", maxBytes)
	}
	isFromGateway := slices.ContainsFunc(gatewayFields, func(field []byte) bool { return bytes.Contains(content.Bytes(), field) })
	if response.StatusCode != http.StatusOK && response.StatusCode != http.StatusAccepted {
		failure := newStatusError(response, content.Bytes())
		isFromGateway, err = failure.Code != "", failure
	}
	if !isFromGateway {
		return nil, nil, cmp.Or(err, errNotAGateway)
	}
	c.checks.recordDate(request.URL.Host, dateSample{response.Header.Get("Date"), sendTime, headerTime})
	c.link.recordResponse(request.URL.Host, sendTime, headerTime, content.Len())
	return content.Bytes(), response.Header, err
}

func newStatusError(response *http.Response, content []byte) *statusError {
	var problem payment.Problem
	if decodeJSON(content, &problem) != nil {
		problem = payment.Problem{}
	}
	problem.Status = response.StatusCode
	return sanitizeProblem(problem, failover.ParseRetryAfter(response.Header.Get("Retry-After"), response.Header.Get(payment.RetryAfterMillisHeader)))
}

func sanitizeProblem(problem payment.Problem, retryAfter time.Duration) *statusError {
	if !codePattern.MatchString(problem.Code) {
		problem.Code = ""
	}
	return &statusError{payment.Problem{Status: problem.Status, Code: problem.Code, Detail: sanitizeText(problem.Detail)}, retryAfter}
}

// sanitizeText keeps a gateway from writing escape sequences or extra lines into a log.
func sanitizeText(text string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsPrint(character) {
			return character
		}
		return ' '
	}, text[:min(len(text), maxProblemLength)])
}

// isDialError reports whether no connection was made, so that the gateway received nothing.
func isDialError(err error) bool {
	operation, isOperation := errors.AsType[*net.OpError](err)
	return isOperation && operation.Op == "dial"
}

func fetchJSON[T any](ctx context.Context, c *Client, target string) (value T, err error) {
	content, err := c.sendRequest(ctx, target, nil)
	if err == nil {
		err = decodeJSON(content, &value)
	}
	return value, err
}

func decodeResponse(content []byte) (payment.Response, error) {
	return decodeUsualForm(content, payment.ParseFinalResponse)
}

// decodeUsualForm is decodeJSON for a response that parse usually accepts.
func decodeUsualForm[T any](content []byte, parse func([]byte) (T, bool)) (T, error) {
	if response, isParsed := parse(content); isParsed {
		return response, nil
	}
	var response T
	err := decodeJSON(content, &response)
	return response, err
}
