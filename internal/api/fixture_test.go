package api

import (
	"bytes"
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/governance"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/payment"
)

var testNetwork = payment.NetworkID{7}

// fixture is a Server whose Backend is the test: it reads the submissions and publishes the replies.
type fixture struct {
	*Server
	isReady     atomic.Bool
	submissions chan gateway.Submission
	storedEpoch map[payment.ID]uint64
	headers     map[uint64]*ledger.Header
	state       *ledger.State
}

func newFixture(editLimits func(*config.API)) *fixture {
	f := &fixture{submissions: make(chan gateway.Submission, 4), storedEpoch: map[payment.ID]uint64{}, headers: map[uint64]*ledger.Header{}}
	f.isReady.Store(true)
	limits := config.GetDefault().API
	if editLimits != nil {
		editLimits(&limits)
	}
	f.Server = NewServer(Config{
		Limits: limits, NetworkID: testNetwork, ValidatorCount: 5, GenesisFile: []byte(`{"version":1}`),
		Membership: membership.NewHistory(&genesis.Genesis{}), Governance: f, Backend: f, Registry: prometheus.NewRegistry(), Logger: slog.New(slog.DiscardHandler),
	})
	return f
}

func (f *fixture) IsReady() bool     { return f.isReady.Load() }
func (f *fixture) GetStatus() Status { return Status{IsReady: f.IsReady()} }

func (f *fixture) StartStopCheck() (<-chan struct{}, func() StopCheck) {
	done := make(chan struct{})
	close(done)
	return done, func() StopCheck { return StopCheck{} }
}

func (f *fixture) Submit(submission gateway.Submission) bool {
	select {
	case f.submissions <- submission:
		return true
	default:
		return false
	}
}

func (f *fixture) QueryAccount(query AccountQuery) bool {
	query.Result <- &Account{Account: payment.Account{Balance: 350, NextSequence: 2}, Exists: true}
	return true
}

func (f *fixture) FindPayment(id payment.ID) (uint64, bool) {
	epoch, isKnown := f.storedEpoch[id]
	return epoch, isKnown
}

func (*fixture) FindLeafSequence(payment.ID) *uint64 { return nil }

func (f *fixture) GetPaymentPath(id payment.ID) (uint64, int, [][32]byte, bool) {
	epoch, isKnown := f.storedEpoch[id]
	return epoch, 0, nil, isKnown
}

func (f *fixture) GetCertifiedHeader(number uint64) (*ledger.Header, []byte, bool) {
	return f.headers[number], []byte("certificate"), f.headers[number] != nil
}

func (f *fixture) GetLatestCertifiedNumber() (uint64, bool) {
	return uint64(len(f.headers)), len(f.headers) > 0
}

func (f *fixture) sendRequest(method, target string, body []byte) *httptest.ResponseRecorder {
	recorder := httptest.NewRecorder()
	f.ServeHTTP(recorder, httptest.NewRequest(method, target, bytes.NewReader(body)))
	return recorder
}

func (f *fixture) startRequest(method, target string, body []byte) <-chan *httptest.ResponseRecorder {
	result := make(chan *httptest.ResponseRecorder, 1)
	go func() { result <- f.sendRequest(method, target, body) }()
	return result
}

// answerSubmission waits for the next submission and publishes reply for it.
func (f *fixture) answerSubmission(reply gateway.Reply) gateway.Submission {
	submission := <-f.submissions
	reply.RequestID, reply.Outcome.ID = submission.RequestID, submission.Payment.ID
	f.PublishReplies([]gateway.Reply{reply})
	return submission
}

func signPayment(sequence uint64) (body []byte, id payment.ID) {
	payee := payment.NewKey([32]byte{2}).GetAddress()
	signed, id := payment.NewKey([32]byte{1}).Sign(testNetwork, payment.Payment{Sequence: sequence, Payee: payee, Amount: 350, ExpiresAt: 2_000_000_000})
	return signed.AppendJSON(nil), id
}

func decodeBody[T any](t *testing.T, recorder *httptest.ResponseRecorder, expectedStatus int) (body T) {
	t.Helper()
	if err := json.Unmarshal(recorder.Body.Bytes(), &body); err != nil || recorder.Code != expectedStatus {
		t.Fatalf("response is %d %s (%v), expected status %d", recorder.Code, recorder.Body, err, expectedStatus)
	}
	return body
}

func expectProblem(t *testing.T, recorder *httptest.ResponseRecorder, expectedStatus int, expectedCode string) {
	t.Helper()
	body := decodeBody[payment.Problem](t, recorder, expectedStatus)
	if body.Code != expectedCode || body.Status != expectedStatus || body.Title == "" || body.Detail == "" {
		t.Errorf("problem is %+v, expected code %s", body, expectedCode)
	}
	if contentType := recorder.Header().Get("Content-Type"); contentType != problemContentType {
		t.Errorf("Content-Type of %s is %q", expectedCode, contentType)
	}
	needsRetryAfter := expectedStatus == http.StatusTooManyRequests || expectedStatus == http.StatusServiceUnavailable
	if retryAfter := recorder.Header().Get("Retry-After"); needsRetryAfter != (retryAfter != "") {
		t.Errorf("Retry-After of %s is %q", expectedCode, retryAfter)
	}
}

func (*fixture) GetGovernance() (*governance.State, uint64) {
	return governance.NewState(&genesis.Genesis{}), 1
}
func (*fixture) SubmitOperation([]byte) bool { return false }
func (*fixture) ProvePeer() *PeerProof       { return nil }
