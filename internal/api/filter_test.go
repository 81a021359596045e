package api

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
)

func TestFilterRejectsExcessSubmissionsAsTheHandlerDoes(t *testing.T) {
	for name, usesTLS := range map[string]bool{"cleartext": false, "TLS": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(nil)
			f.shedder.limit = minLimit // No tick adds a token.
			var handledCount atomic.Int64
			server := httptest.NewUnstartedServer(nil)
			server.Config = f.NewHTTPServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				handledCount.Add(1)
				if (request.TLS != nil) != usesTLS || getHTTP2Connection(request) == nil {
					t.Errorf("request over %s has the TLS state %v, or no connection", request.Proto, request.TLS)
				}
				f.ServeHTTP(writer, request)
			}))
			isFiltered := !usesTLS || usesTLSNextProto(server.Config)
			server.Listener, server.EnableHTTP2 = f.LimitConnections(server.Listener, 8), true
			if usesTLS {
				server.StartTLS()
			} else {
				server.Start()
			}
			defer server.Close()
			protocols := new(http.Protocols)
			protocols.SetHTTP2(true)
			protocols.SetUnencryptedHTTP2(true)
			server.Client().Transport.(*http.Transport).Protocols = protocols
			type answer struct {
				status int
				header http.Header
				body   string
			}
			sendRequest := func(method, target string, header http.Header) answer {
				request, err := http.NewRequestWithContext(t.Context(), method, server.URL+target, bytes.NewReader([]byte("{")))
				require.NoError(t, err)
				request.Header = header
				response, err := server.Client().Do(request)
				require.NoError(t, err)
				body, err := io.ReadAll(response.Body)
				require.NoError(t, err)
				require.NoError(t, response.Body.Close())
				_, err = http.ParseTime(response.Header.Get("Date"))
				require.NoError(t, err)
				response.Header.Del("Date")
				return answer{response.StatusCode, response.Header, string(body)}
			}

			const requestCount = 100
			expected := sendRequest("POST", "/v1/payments", http.Header{})
			require.Equal(t, http.StatusTooManyRequests, expected.status)
			for range requestCount - 1 {
				require.Equal(t, expected, sendRequest("POST", "/v1/payments?wait_ms=1", http.Header{}))
			}
			if isFiltered {
				require.Less(t, handledCount.Load(), int64(5))
			}
			require.Contains(t, sendRequest("GET", "/metrics", http.Header{}).body, `{code="overloaded"} 100`+"\n")

			const origin = "https://shop.example"
			require.Equal(t, origin, sendRequest("POST", "/v1/payments", http.Header{"Origin": {origin}}).header.Get("Access-Control-Allow-Origin"))
			require.Equal(t, http.StatusOK, sendRequest("GET", "/v1/status", http.Header{}).status)
			require.Equal(t, http.StatusMethodNotAllowed, sendRequest("GET", "/v1/payments", http.Header{}).status)
			require.Equal(t, http.StatusMethodNotAllowed, sendRequest("POST", "/v1/status", http.Header{}).status)
			f.isReady.Store(false)
			require.Equal(t, http.StatusServiceUnavailable, sendRequest("POST", "/v1/payments", http.Header{}).status)
			f.AbandonSubmissions()
			require.Equal(t, http.StatusBadRequest, sendRequest("POST", "/v1/payments", http.Header{}).status)
		})
	}
}

func TestFilterChargesThePaymentQuota(t *testing.T) {
	f := newFixture(nil)
	f.shedder.limit = minLimit
	const quotaSize = 10
	f.paymentQuota.totalRate = rate.NewLimiter(0, quotaSize)
	server := httptest.NewUnstartedServer(nil)
	server.Config, server.Listener = f.NewHTTPServer(f), f.LimitConnections(server.Listener, 8)
	server.Start()
	defer server.Close()
	protocols := new(http.Protocols)
	protocols.SetUnencryptedHTTP2(true)
	server.Client().Transport.(*http.Transport).Protocols = protocols
	for index := range 2 * quotaSize {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, server.URL+submitPath, nil)
		require.NoError(t, err)
		response, err := server.Client().Do(request)
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, string([]*problem{errSaturated, errRateLimited}[index/quotaSize].body), string(body))
	}
}
