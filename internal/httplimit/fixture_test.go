package httplimit

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/admission"
	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/finality"
	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/payment"
)

const (
	submitPath, genesisPath = "/v1/payments", "/v1/genesis"
	jsonContentType         = "application/json"
)

var testGenesisFile = make([]byte, 400_000)

// TestBackend is the validator behind the routes.
type TestBackend interface {
	GetReadiness() bool
	QueueSubmission(gateway.Submission) bool
}

// TestRoutes is the part of api.Server that completes submissions.
type TestRoutes interface {
	PublishReplies([]gateway.Reply)
	AbandonSubmissions()
	PublishFinalized([]finality.Finalized)
	SetAdmission(state admission.State, hasBacklog bool)
}

// NewTestRoutes returns an api.Server and its Limiter. routes_test.go sets it.
var NewTestRoutes func(limits config.API, genesisFile []byte, validator TestBackend) (*Limiter, TestRoutes)

// fixture is the Limiter of an api.Server whose validator is the test.
type fixture struct {
	*Limiter
	TestRoutes
	isReady     atomic.Bool
	submissions chan gateway.Submission
}

func newFixture(editLimits func(*config.API)) *fixture {
	f, limits := &fixture{submissions: make(chan gateway.Submission, 4)}, config.GetDefault().API
	if f.isReady.Store(true); editLimits != nil {
		editLimits(&limits)
	}
	f.Limiter, f.TestRoutes = NewTestRoutes(limits, testGenesisFile, f)
	return f
}

func (f *fixture) GetReadiness() bool { return f.isReady.Load() }

func (f *fixture) QueueSubmission(submission gateway.Submission) bool {
	select {
	case f.submissions <- submission:
		return true
	default:
		return false
	}
}

func (f *fixture) submitOver(connection *bufferedConnection, protocolMajor int, body []byte) *httptest.ResponseRecorder {
	ctx := context.WithValue(context.Background(), connectionKey{}, connection)
	request, recorder := httptest.NewRequestWithContext(ctx, "POST", submitPath, bytes.NewReader(body)), httptest.NewRecorder()
	request.ProtoMajor = protocolMajor
	f.ServeHTTP(recorder, request)
	return recorder
}

func (f *fixture) startRequest(method, target string, body []byte) <-chan *httptest.ResponseRecorder {
	result, recorder := make(chan *httptest.ResponseRecorder, 1), httptest.NewRecorder()
	go func() {
		f.ServeHTTP(recorder, httptest.NewRequest(method, target, bytes.NewReader(body)))
		result <- recorder
	}()
	return result
}

// answerSubmission waits for the next submission and publishes reply for it.
func (f *fixture) answerSubmission(reply gateway.Reply) gateway.Submission {
	submission := <-f.submissions
	reply.RequestID = submission.RequestID
	f.PublishReplies([]gateway.Reply{reply})
	return submission
}

func encodePayment(sequence uint64) []byte {
	key := payment.NewKey([32]byte{1})
	signed, _ := key.Sign(payment.NetworkID{}, payment.Payment{Sequence: sequence, Payee: key.GetAddress(), Amount: 350, ExpiresAt: 2_000_000_000})
	return signed.AppendJSON(nil)
}

func expectProblem(t *testing.T, recorder *httptest.ResponseRecorder, expectedStatus int, expectedCode string) {
	t.Helper()
	var problem payment.Problem
	require.NoError(t, json.Unmarshal(recorder.Body.Bytes(), &problem))
	require.Equal(t, []any{expectedStatus, expectedStatus, expectedCode}, []any{recorder.Code, problem.Status, problem.Code})
	require.Equal(t, "application/problem+json", recorder.Header().Get("Content-Type"))
	require.Equal(t, expectedStatus != http.StatusBadRequest, recorder.Header().Get("Retry-After") != "", "presence of Retry-After")
}

func (f *fixture) sendQuery(ctx context.Context, client ClientIndex, target string) *httptest.ResponseRecorder {
	recorder := httptest.NewRecorder()
	f.ServeHTTP(recorder, httptest.NewRequestWithContext(AttachClient(ctx, client), "GET", target, nil))
	return recorder
}
