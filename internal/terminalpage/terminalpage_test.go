package terminalpage

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/payment"
)

func TestRoutes(t *testing.T) {
	validator := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = fmt.Fprint(writer, "validator received ", request.URL)
	}))
	defer validator.Close()
	handler, err := NewHandler([]byte(`{"version":1}`), []string{validator.URL})
	if err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct {
		target, content string
		status          int
	}{
		{"/", "<title>Voltra terminal</title>", http.StatusOK},
		{"/generated/page/main.js", "import", http.StatusOK},
		{"/genesis.json", `{"version":1}`, http.StatusOK},
		{"/qr.png?uri=" + url.QueryEscape(payment.Request{Amount: 1}.FormatURI()), "PNG", http.StatusOK},
		{"/qr.png?uri=text", "payment request", http.StatusBadRequest},
		{"/validators/0/v1/status?wait_ms=1", "validator received /v1/status?wait_ms=1", http.StatusOK},
		{"/validators/1/v1/status", "not found", http.StatusNotFound},
	} {
		recorder := httptest.NewRecorder()
		handler.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, test.target, nil))
		if recorder.Code != test.status || !strings.Contains(recorder.Body.String(), test.content) {
			t.Errorf("%s: status %d, body %.80q", test.target, recorder.Code, recorder.Body)
		}
	}
}

// The browser applies the headers of a proxied response to the page's origin, which holds the sales and the shop's key.
func TestValidatorSetsOnlyTheHeadersThatTheSDKReads(t *testing.T) {
	validator := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		for name, value := range map[string]string{"Clear-Site-Data": `"storage"`, "Set-Cookie": "a=b", "Content-Type": "text/html", "Retry-After": "4"} {
			writer.Header().Set(name, value)
		}
		writer.WriteHeader(http.StatusEarlyHints)
		writer.WriteHeader(http.StatusTooManyRequests)
	}))
	defer validator.Close()
	handler, err := NewHandler(nil, []string{validator.URL})
	require.NoError(t, err)
	page := httptest.NewServer(handler)
	defer page.Close()
	response, err := http.Get(page.URL + "/validators/0/v1/status")
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusTooManyRequests, response.StatusCode)
	for name, expected := range map[string]string{
		"Clear-Site-Data": "", "Set-Cookie": "", "Content-Type": "text/plain", "Retry-After": "4", "Content-Security-Policy": contentSecurityPolicy,
	} {
		require.Equal(t, expected, response.Header.Get(name), name)
	}
}
