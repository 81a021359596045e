package http2server

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	testMaxBodyBytes = 100
	testMaxStreams   = 50
	testTimeout      = 10 * time.Second
)

// handleTestRequest echoes the body ?repeat= times. The path /wait blocks until its context ends.
func handleTestRequest(writer http.ResponseWriter, request *http.Request) {
	body, err := io.ReadAll(request.Body)
	switch {
	case errors.Is(err, os.ErrDeadlineExceeded):
		writer.WriteHeader(http.StatusRequestTimeout)
	case err != nil:
		writer.WriteHeader(http.StatusRequestEntityTooLarge)
	case request.URL.Path == "/wait":
		<-request.Context().Done()
	case request.URL.Path == "/panic":
		panic("the handler failed")
	default:
		count, _ := strconv.Atoi(request.URL.Query().Get("repeat"))
		writer.Header().Set("Echo", request.Header.Get("Echo"))
		_, _ = writer.Write(body)
		_, _ = writer.Write(bytes.Repeat(body, max(count-1, 0)))
	}
}

func newTestServer(handler http.HandlerFunc, intercept Interceptor) *Server {
	return New(&http.Server{
		Handler: handler, MaxHeaderBytes: 64 << 10, ErrorLog: log.New(io.Discard, "", 0),
		ReadHeaderTimeout: testTimeout, WriteTimeout: 3 * testTimeout, IdleTimeout: 12 * testTimeout,
		ConnContext: func(ctx context.Context, _ net.Conn) context.Context { return ctx },
	}, Config{MaxBodyBytes: testMaxBodyBytes, MaxConcurrentStreams: testMaxStreams, Intercept: intercept})
}

// startServer returns the URL of server, and a client of net/http for one of its protocols.
func startServer(t *testing.T, server *Server, protocol string) (string, *http.Client) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	url, transport := "http://"+listener.Addr().String(), &http.Transport{Protocols: new(http.Protocols), MaxConnsPerHost: 1}
	transport.Protocols.SetHTTP1(protocol == "http/1.1")
	transport.Protocols.SetUnencryptedHTTP2(protocol == "h2c")
	if protocol == "h2" {
		issuer := httptest.NewTLSServer(nil)
		defer issuer.Close()
		listener = tls.NewListener(listener, &tls.Config{Certificates: issuer.TLS.Certificates, NextProtos: []string{"h2", "http/1.1"}})
		url, transport.TLSClientConfig = "https://"+listener.Addr().String(), issuer.Client().Transport.(*http.Transport).TLSClientConfig
		transport.Protocols.SetHTTP2(true)
	}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { _ = server.Close() })
	return url, &http.Client{Transport: transport}
}

type result struct {
	status, protoMajor int
	echo               string
	body               []byte
}

func sendRequest(client *http.Client, method, url, echo string, body []byte) (result, error) {
	request, err := http.NewRequest(method, url, bytes.NewReader(body))
	if err != nil {
		return result{}, err
	}
	request.Header.Set("Echo", echo)
	response, err := client.Do(request)
	if err != nil {
		return result{}, err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	return result{response.StatusCode, response.ProtoMajor, response.Header.Get("Echo"), content}, err
}

func TestConcurrentRequestsOfEverySizeAndProtocol(t *testing.T) {
	for protocol, protoMajor := range map[string]int{"http/1.1": 1, "h2c": 2, "h2": 2} {
		t.Run(protocol, func(t *testing.T) {
			url, client := startServer(t, newTestServer(handleTestRequest, nil), protocol)
			var requests sync.WaitGroup
			for index := range testMaxStreams / 2 {
				requests.Go(func() {
					body := bytes.Repeat([]byte{byte(index)}, testMaxBodyBytes-index)
					echo := string(bytes.Repeat([]byte{'!'}, 1+1000*index)) // up to two frames of headers
					for _, count := range []int{1, 41, 1000, 500 * index} {
						actual, err := sendRequest(client, http.MethodPost, url+"/?repeat="+strconv.Itoa(count), echo, body)
						assert.NoError(t, err)
						assert.True(t, assert.ObjectsAreEqual(result{http.StatusOK, protoMajor, echo, bytes.Repeat(body, max(count, 1))}, actual),
							"request %d with repeat=%d got status %d and %d bytes", index, count, actual.status, len(actual.body))
					}
				})
			}
			requests.Wait()
		})
	}
}

func TestUploadsContinueBeyondTheReceiveWindow(t *testing.T) {
	url, client := startServer(t, newTestServer(handleTestRequest, nil), "h2c")
	for range 100 {
		actual, err := sendRequest(client, http.MethodPost, url, "", make([]byte, receiveWindow/16))
		require.NoError(t, err)
		require.Equal(t, http.StatusRequestEntityTooLarge, actual.status)
	}
}

func TestPanicEndsOnlyItsStream(t *testing.T) {
	url, client := startServer(t, newTestServer(handleTestRequest, nil), "h2c")
	_, err := sendRequest(client, http.MethodGet, url+"/panic", "", nil)
	require.ErrorContains(t, err, "INTERNAL_ERROR")
	actual, err := sendRequest(client, http.MethodHead, url+"/?repeat=5000", "", []byte("body"))
	require.NoError(t, err)
	require.Equal(t, result{http.StatusOK, 2, "", []byte{}}, actual)
}

func TestShutdownWaitsForAnInterceptedRequest(t *testing.T) {
	streams := make(chan *Stream, 1)
	server := newTestServer(handleTestRequest, func(stream *Stream) bool { streams <- stream; return true })
	url, client := startServer(t, server, "h2c")
	stopped := make(chan error, 1)
	go func() {
		stream := <-streams
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
		defer cancel()
		assert.ErrorIs(t, server.Shutdown(ctx), context.DeadlineExceeded)
		stream.Respond(http.StatusAccepted, nil, stream.Body)
		stopped <- server.Shutdown(t.Context())
	}()
	actual, err := sendRequest(client, http.MethodPost, url, "", []byte("body"))
	require.NoError(t, err)
	require.Equal(t, result{http.StatusAccepted, 2, "", []byte("body")}, actual)
	require.NoError(t, <-stopped)
}
