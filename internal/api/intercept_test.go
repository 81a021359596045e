package api

import (
	"bytes"
	"encoding/json"
	"io"
	"math"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/payment"
)

func TestEncodeResponseMatchesEncodingJSON(t *testing.T) {
	for _, response := range []payment.Response{{}, {
		PaymentID: payment.ID{0xab}, Status: payment.StatusRefused, Reason: payment.ReasonConflict, Epoch: math.MaxUint64,
		IsContested: true, IsForgotten: true, Attestations: []byte{0xfb, 0xff},
	}} {
		expected, err := json.Marshal(response)
		require.NoError(t, err)
		require.Equal(t, string(expected)+"\n", string(encodeResponse(&response)))
	}
}

func TestHTTP2SubmissionsGetTheAnswersOfTheHandler(t *testing.T) {
	body, _ := signPayment(0)
	valid, attestors := string(body), "attestors="+payment.EncodeAttestors([]uint16{3, 1})
	final := &gateway.Reply{Outcome: payment.Outcome{Status: payment.StatusFinal, Epoch: 7}, Attestations: []payment.Attestation{{Validator: 3}}}
	for name, test := range map[string]struct {
		query, body   string
		reply         *gateway.Reply
		isIntercepted bool
	}{
		"final":             {"?wait_ms=900&" + attestors, valid, final, true},
		"pending":           {"", valid, &gateway.Reply{IsForgotten: true}, true},
		"declined":          {"?" + attestors, valid, &gateway.Reply{Decline: gateway.DeclineExpired}, true},
		"overloaded":        {"?wait_ms=1", valid, &gateway.Reply{Decline: gateway.DeclineOverloaded}, true},
		"invalid signature": {"", strings.Replace(valid, `"350"`, `"351"`, 1), nil, true},
		"invalid JSON":      {"", "{", nil, true},
		"invalid attestors": {"?attestors=A", valid, nil, true},
		"other order":       {"?" + attestors + "&wait_ms=900", valid, final, false},
		"negative wait":     {"?wait_ms=-1", valid, nil, false},
		"no body":           {"", "", nil, false},
		"longest body":      {"", strings.Repeat(" ", maxBodyBytes), nil, false},
		"long body":         {"", strings.Repeat(" ", 3*maxBodyBytes), nil, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(nil)
			submissions := make(chan gateway.Submission, 2)
			if test.reply != nil {
				go func() { submissions <- f.answerSubmission(*test.reply); submissions <- f.answerSubmission(*test.reply) }()
			}
			expected := f.sendRequest(http.MethodPost, paymentsPath+test.query, []byte(test.body))
			var handlerCount atomic.Int64
			post := serveHTTP2(t, f, &handlerCount)
			status, header, content := post(test.query, test.body)
			require.Equal(t, expected.Code, status)
			require.Equal(t, expected.Body.String(), content)
			for _, name := range []string{"Content-Type", "Retry-After"} {
				require.Equal(t, expected.Header().Get(name), header.Get(name))
			}
			require.Equal(t, test.isIntercepted, handlerCount.Load() == 0)
			require.Zero(t, f.paymentQuota.waiting.totalCount.Load())
			if test.reply != nil {
				require.Equal(t, (<-submissions).Attestors, (<-submissions).Attestors)
			}
		})
	}
}

func TestHTTP2SubmissionsAreRateLimited(t *testing.T) {
	post := serveHTTP2(t, newFixture(func(limits *config.API) { limits.PaymentsPerSecond = 0 }), new(atomic.Int64))
	status, _, content := post("", "{")
	require.Equal(t, http.StatusTooManyRequests, status)
	require.Contains(t, content, errRateLimited.Code)
}

// serveHTTP2 returns a function that submits a body to f. handlerCount counts the requests that are not intercepted.
func serveHTTP2(t *testing.T, f *fixture, handlerCount *atomic.Int64) func(query, body string) (int, http.Header, string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := f.NewHTTPServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		handlerCount.Add(1)
		f.ServeHTTP(writer, request)
	}), f.InterceptSubmission)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { _ = server.Close() })
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	return func(query, body string) (int, http.Header, string) {
		response, err := (&http.Client{Transport: transport}).Post("http://"+listener.Addr().String()+paymentsPath+query, jsonContentType, bytes.NewBufferString(body))
		require.NoError(t, err)
		defer response.Body.Close()
		content, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		return response.StatusCode, response.Header, string(content)
	}
}
