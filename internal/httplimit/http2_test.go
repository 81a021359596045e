package httplimit

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// startHTTP2Server returns a server on loopback, whose client speaks only HTTP/2.
func (f *fixture) startHTTP2Server(t *testing.T, handler http.Handler, usesTLS bool) *httptest.Server {
	server := httptest.NewUnstartedServer(nil)
	limited := f.NewHTTPServer(handler)
	t.Cleanup(func() { require.NoError(t, limited.Close()) })
	server.Config, server.Listener, server.EnableHTTP2 = limited.Server, f.LimitConnections(server.Listener, 8), true
	if usesTLS {
		server.StartTLS()
	} else {
		server.Start()
	}
	t.Cleanup(server.Close)
	protocols := new(http.Protocols)
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	server.Client().Transport.(*http.Transport).Protocols = protocols
	return server
}

type httpAnswer struct {
	status int
	header http.Header
	body   string
}

// fetchAnswer requires a valid Date header, and returns the response without it.
func fetchAnswer(t *testing.T, server *httptest.Server, method, target string, header http.Header, requestBody io.Reader) httpAnswer {
	request, err := http.NewRequestWithContext(t.Context(), method, server.URL+target, requestBody)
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
	return httpAnswer{response.StatusCode, response.Header, string(body)}
}

func TestExcessSubmissionsGetTheHandlersAnswerWithoutAHandler(t *testing.T) {
	for name, usesTLS := range map[string]bool{"cleartext": false, "TLS": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(nil)
			var isBlocked atomic.Bool
			isBlocked.Store(true)
			var handledCount atomic.Int64
			server := f.startHTTP2Server(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				handledCount.Add(1)
				if (request.TLS != nil) != usesTLS || getConnection(request) == nil {
					t.Errorf("request over %s has the TLS state %v, or no connection", request.Proto, request.TLS)
				}
				setBlocked(getConnection(request), isBlocked.Load())
				f.ServeHTTP(writer, request)
			}), usesTLS)
			sendRequest := func(method, target string, header http.Header) httpAnswer {
				return fetchAnswer(t, server, method, target, header, bytes.NewReader([]byte("{")))
			}

			const requestCount = 100
			expected := sendRequest("POST", "/v1/voids", http.Header{})
			require.Equal(t, http.StatusTooManyRequests, expected.status)
			for range requestCount - 1 {
				require.Equal(t, expected, sendRequest("POST", "/v1/payments?wait_ms=1", http.Header{}))
			}
			require.EqualValues(t, 1, handledCount.Load())
			require.Contains(t, sendRequest("GET", "/metrics", http.Header{}).body, `{code="overloaded"} 100`+"\n")

			const origin = "https://shop.example"
			require.Equal(t, origin, sendRequest("POST", "/v1/payments", http.Header{"Origin": {origin}}).header.Get("Access-Control-Allow-Origin"))
			require.Equal(t, http.StatusOK, sendRequest("GET", "/v1/status", http.Header{}).status)
			require.Equal(t, http.StatusMethodNotAllowed, sendRequest("GET", "/v1/payments", http.Header{}).status)
			require.Equal(t, http.StatusMethodNotAllowed, sendRequest("POST", "/v1/status", http.Header{}).status)
			f.isReady.Store(false)
			require.Equal(t, http.StatusServiceUnavailable, sendRequest("POST", "/v1/payments", http.Header{}).status)
			isBlocked.Store(false)
			sendRequest("GET", "/v1/status", http.Header{})
			require.Equal(t, http.StatusBadRequest, sendRequest("POST", "/v1/payments", http.Header{}).status)
		})
	}
}

func TestInterceptedSubmissionsAreChargedToThePaymentQuota(t *testing.T) {
	f := newFixture(nil)
	const quotaSize = 10
	f.PaymentQuota = NewQuota(quotaSize, quotaSize, 100)
	f.PaymentQuota.startTime = time.Now().Add(time.Hour) // The rate does not decay during the test.
	server := f.startHTTP2Server(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		setBlocked(getConnection(request), true)
		f.ServeHTTP(writer, request)
	}), false)
	fetchAnswer(t, server, http.MethodGet, "/livez", http.Header{}, nil)
	for index := range 2 * quotaSize {
		body := fetchAnswer(t, server, http.MethodPost, submitPath, http.Header{}, nil).body
		require.Contains(t, body, []string{"overloaded", "rate_limited"}[index/quotaSize])
	}
}

func TestMalformedRequestsDoNotStallTheirConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, start := newFixture(nil).servePipes(t, 100).connectFrameClient(1, 1<<16), time.Now()
		for _, request := range [][2]string{{"GET", "/v1/accounts/100%"}, {"GET", ""}, {"GET", "livez"}, {"", "/"}, {"CONNECT", "/"}, {"OPTIONS", "*"}} {
			for range 50 {
				client.sendRequest(t, request[0], request[1])
				require.Equal(t, "200", client.getStatus(client.sendRequest(t, "GET", "/livez")))
			}
			require.Zero(t, time.Since(start), request)
		}
	})
}

func TestEachEventReachesAnIdleClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(nil)
		f.config.ServeAdmitted = func(_ http.ResponseWriter, request *http.Request) {
			for index := range byte(3) {
				time.Sleep(time.Minute)
				require.NoError(t, WriteEvent(request.Context(), []byte{index}))
			}
		}
		startTime := time.Now()
		response, err := f.startPipeServer(t, true).Get("http://validator/events")
		require.NoError(t, err)
		for index := range time.Duration(3) {
			_, err := io.ReadFull(response.Body, make([]byte, 1))
			require.NoError(t, err)
			require.Equal(t, (index+1)*time.Minute, time.Since(startTime))
		}
		require.NoError(t, response.Body.Close())
	})
}
