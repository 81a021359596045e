package api

import (
	"bytes"
	"encoding/json"
	"flag"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/httplimit"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/payment"
)

var shouldUpdate = flag.Bool("update", false, "rewrite docs/openapi.json")

func TestOpenAPIDocumentIsCurrent(t *testing.T) {
	const path = "../../docs/openapi.json"
	var served bytes.Buffer
	if err := json.Indent(&served, newFixture(nil).sendRequest("GET", "/openapi.json", nil).Body.Bytes(), "", "  "); err != nil {
		t.Fatal(err)
	}
	served.WriteByte('\n')
	if *shouldUpdate {
		if err := os.WriteFile(path, served.Bytes(), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if stored, err := os.ReadFile(path); err != nil || !bytes.Equal(stored, served.Bytes()) {
		t.Errorf("%s differs from the handlers (%v); run: go test ./internal/api -run OpenAPI -update", path, err)
	}
}

func TestInvalidRequestsGetProblems(t *testing.T) {
	body, id := signPayment(0)
	valid := string(body)
	for _, test := range []struct {
		method, target, body string
		status               int
		code                 string
	}{
		{"POST", "/v1/payments", "", 400, "malformed_request"},
		{"POST", "/v1/payments", "{", 400, "malformed_payment"},
		{"POST", "/v1/payments", strings.Replace(valid, `"350"`, `"0"`, 1), 400, "malformed_payment"},
		{"POST", "/v1/payments", strings.Replace(valid, `"350"`, `"18446744073709551616"`, 1), 400, "malformed_payment"},
		{"POST", "/v1/payments", strings.Replace(valid, `"350"`, `"351"`, 1), 400, "invalid_signature"},
		{"POST", "/v1/payments", valid + strings.Repeat(" ", maxBodyBytes), 413, "body_too_large"},
		{"POST", "/v1/payments?wait_ms=-1", valid, 400, "malformed_request"},
		{"POST", "/v1/payments?wait_ms=soon", valid, 400, "malformed_request"},
		{"POST", "/v1/payments?attestors=" + payment.EncodeAttestors([]uint16{5}), valid, 400, "malformed_request"},
		{"GET", "/v1/payments/12", "", 400, "malformed_request"},
		{"GET", "/v1/payments/" + id.String() + "/receipt", "", 404, "receipt_not_found"},
		{"GET", "/v1/accounts/vlt1", "", 400, "malformed_request"},
		{"GET", "/v1/checkpoints/first", "", 400, "malformed_request"},
		{"GET", "/v1/checkpoints/latest", "", 404, "checkpoint_not_found"},
		{"GET", "/v1/checkpoints/3", "", 404, "checkpoint_not_found"},
		{"GET", "/v2/status", "", 404, "route_not_found"},
		{"GET", "/v1/payments", "", 405, "method_not_allowed"},
		{"DELETE", "/v1/status", "", 405, "method_not_allowed"},
	} {
		t.Run(test.method+test.target, func(t *testing.T) {
			f := newFixture(nil)
			expectProblem(t, f.sendRequest(test.method, test.target, []byte(test.body)), test.status, test.code)
			if len(f.submissions) != 0 || f.PaymentQuota.Waiting.GetTotal() != 0 {
				t.Error("an invalid request was submitted or counts as waiting")
			}
		})
	}
}

func TestValidatorThatIsNotReadyAnswersOnlyAboutItself(t *testing.T) {
	f := newFixture(nil)
	f.isReady.Store(false)
	body, id := signPayment(0)
	f.storedEpoch[id] = 1
	expectProblem(t, f.sendRequest("POST", "/v1/payments", body), 503, "not_ready")
	address := payment.NewKey([32]byte{1}).GetAddress().String()
	for _, target := range []string{"/readyz", "/v1/payments/" + id.String(), "/v1/accounts/" + address, "/v1/checkpoints/latest"} {
		expectProblem(t, f.sendRequest("GET", target, nil), 503, "not_ready")
	}
	for _, target := range []string{"/livez", "/v1/status", "/v1/genesis", "/metrics"} {
		if recorder := f.sendRequest("GET", target, nil); recorder.Code != http.StatusOK {
			t.Errorf("GET %s returned %d", target, recorder.Code)
		}
	}
}

func TestLedgerRoutesFollowTheInterface(t *testing.T) {
	f := newFixture(nil)
	f.headers[1] = &ledger.Header{Number: 1, PreviousTimeMillis: 1500, TimeMillis: 4000, TotalSupply: 700}
	root := payment.Hash(f.headers[1].ComputeRoot()).String()
	for target, expected := range map[string]string{
		"/v1/accounts/" + payment.NewKey([32]byte{1}).GetAddress().String(): `{"balance":"350","next_sequence":"2","exists":true}`,
		"/v1/checkpoints/latest": `{"number":1,"cutoff":"1970-01-01T00:00:01.5Z","snapshot_root":"` + root + `","total_supply":"700"}`,
		"/v1/genesis":            `{"version":1}`,
	} {
		recorder := f.sendRequest("GET", target, nil)
		if body := strings.TrimSpace(recorder.Body.String()); body != expected || recorder.Header().Get("Content-Type") != jsonContentType {
			t.Errorf("GET %s returned %s with %v, expected %s", target, body, recorder.Header(), expected)
		}
	}
}

func TestQueryFloodLeavesCapacityForPaymentsAndOtherClients(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(func(limits *config.API) { limits.QueriesPerSecond = 10 })
		for range 5 {
			decodeBody[Status](t, f.sendRequest("GET", "/v1/status", nil), 200)
		}
		for range 100 {
			expectProblem(t, f.sendRequest("GET", "/v1/status", nil), 429, "rate_limited")
		}
		if !f.QueryQuota.AdmitRequest(httplimit.ClientIndex(1)) {
			t.Error("one client has used up the total query rate")
		}
		body, _ := signPayment(0)
		result := f.startRequest("POST", "/v1/payments", body)
		f.answerSubmission(finalReply)
		decodeBody[payment.Response](t, <-result, 200)
		decodeBody[Probe](t, f.sendRequest("GET", "/readyz", nil), 200)
		time.Sleep(time.Second)
		decodeBody[Status](t, f.sendRequest("GET", "/v1/status", nil), 200)
	})
}

func TestFloodOfRejectedQueriesIsPaced(t *testing.T) {
	for target, admittedCount := range map[string]int{"/v1/status": 5, "/metrics": scrapesPerSecond / 2} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(func(limits *config.API) { limits.QueriesPerSecond, limits.PaymentsPerSecond = 10, 2 })
			start := time.Now()
			for range admittedCount {
				if recorder := f.sendRequest("GET", target, nil); recorder.Code != http.StatusOK {
					t.Fatalf("GET %s returned %d within the rate limit", target, recorder.Code)
				}
			}
			for range immediateRejectionsPerSecond / 2 {
				expectProblem(t, f.sendRequest("GET", target, nil), 429, "rate_limited")
			}
			f.sendRequest("POST", "/v1/payments", nil)
			expectProblem(t, f.sendRequest("POST", "/v1/payments", nil), 429, "rate_limited")
			if elapsed := time.Since(start); elapsed != 0 {
				t.Errorf("%s: the first rejections and that of a payment took %v, expected no delay", target, elapsed)
			}
			expectProblem(t, f.sendRequest("GET", target, nil), 429, "rate_limited")
			if elapsed, waitingCount := time.Since(start), f.rejectionQuota.Waiting.GetTotal(); elapsed != rejectionDelay || waitingCount != 0 {
				t.Errorf("%s: a further rejection took %v and left %d slots taken, expected %v and 0", target, elapsed, waitingCount, rejectionDelay)
			}
		})
	}
}

func TestClientGetsOnlyItsShareOfConnections(t *testing.T) {
	f := newFixture(nil)
	server := httptest.NewUnstartedServer(f)
	server.Listener = f.LimitConnections(server.Listener, 2)
	server.Start()
	defer server.Close()
	first, second := &http.Client{Transport: &http.Transport{}}, &http.Client{Transport: &http.Transport{}}
	defer second.CloseIdleConnections()
	if _, err := FetchStatus(t.Context(), first, server.URL); err != nil {
		t.Fatal(err)
	}
	if _, err := FetchStatus(t.Context(), second, server.URL); err == nil {
		t.Fatal("a second connection was served, expected a limit of 1")
	}
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(time.Millisecond) {
		first.CloseIdleConnections()
		if _, err := FetchStatus(t.Context(), second, server.URL); err == nil {
			break
		} else if time.Now().After(deadline) {
			t.Fatalf("the first connection is closed, and the second still fails: %v", err)
		}
	}
}

func TestCORSFollowsAllowedOrigins(t *testing.T) {
	f := newFixture(func(limits *config.API) { limits.AllowedOrigins = []string{"https://shop.example"} })
	for origin, isAllowed := range map[string]bool{"https://shop.example": true, "https://other.example": false} {
		request, recorder := httptest.NewRequest("OPTIONS", "/v1/payments", nil), httptest.NewRecorder()
		request.Header.Set("Origin", origin)
		f.ServeHTTP(recorder, request)
		if (recorder.Header().Get("Access-Control-Allow-Origin") == origin) != isAllowed || (recorder.Code == http.StatusNoContent) != isAllowed {
			t.Errorf("preflight from %s returned %d with %v", origin, recorder.Code, recorder.Header())
		}
	}
}

func FuzzServeHTTP(f *testing.F) {
	body, id := signPayment(0)
	f.Add("POST", "/v1/payments", "attestors=AAE&wait_ms=1", body)
	f.Add("GET", "/v1/payments/"+id.String(), "wait_ms=%zz", []byte(nil))
	f.Add("CONNECT", "//v1/../checkpoints/", "", []byte(nil))
	server := newFixture(nil)
	server.isReady.Store(false) // No request waits.
	f.Fuzz(func(t *testing.T, method, path, query string, body []byte) {
		request, recorder := httptest.NewRequest("GET", "/", bytes.NewReader(body)), httptest.NewRecorder()
		request.Method, request.URL.Path, request.URL.RawQuery = method, path, query
		server.ServeHTTP(recorder, request)
		if recorder.Code == http.StatusInternalServerError {
			t.Errorf("response is 500 %s", recorder.Body)
		}
	})
}

func TestOpenScrapesOfOneClientLeaveCapacityForAnother(t *testing.T) {
	f := newFixture(nil)
	for range maxOpenScrapes {
		f.scrapeQuota.Waiting.AcquireSlot(1, func() {})
	}
	require.Equal(t, http.StatusOK, f.sendRequest("GET", "/metrics", nil).Code)
	for range maxOpenScrapes {
		f.scrapeQuota.Waiting.AcquireSlot(0, func() {})
	}
	expectProblem(t, f.sendRequest("GET", "/metrics", nil), 429, "too_many_waiting")
}
