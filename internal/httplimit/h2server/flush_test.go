package h2server

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFlushSendsAPartOfAnOpenResponse(t *testing.T) {
	const event = "data: 1\n\n"
	listening := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		time.Sleep(200 * time.Millisecond) // The client's first frames would start a flush.
		_, _ = io.WriteString(writer, event)
		_ = http.NewResponseController(writer).Flush()
		<-request.Context().Done()
	}))
	base := listening.Config
	base.MaxHeaderBytes, base.ReadTimeout, base.WriteTimeout, base.IdleTimeout = testMaxHeaderBytes, testTimeout, testTimeout, testTimeout
	server := NewServer(base, func(net.Conn) Limits { return testLimits{} })
	defer func() { _ = server.Close() }()
	listening.Start()

	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout/2)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, listening.URL, nil)
	require.NoError(t, err)
	response, err := transport.RoundTrip(request)
	require.NoError(t, err)
	defer func() { _ = response.Body.Close() }()
	_, err = io.ReadFull(response.Body, make([]byte, len(event)))
	require.NoError(t, err)
}
