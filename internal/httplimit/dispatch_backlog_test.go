package httplimit

import (
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2/hpack"

	"voltra.dev/voltra/internal/config"
)

func TestConnectionIsNotDecodedFarAheadOfItsHandlers(t *testing.T) {
	t.Run("terminal", func(t *testing.T) { checkDispatchBacklog(t, nil) })
	t.Run("trusted proxy", func(t *testing.T) { checkDispatchBacklog(t, trustPipeClients) })
}

func checkDispatchBacklog(t *testing.T, editLimits func(*config.API)) {
	synctest.Test(t, func(t *testing.T) {
		const startDelay, headerBytes = 500 * time.Millisecond, 60_000
		f := newFixture(editLimits)
		server := f.serveHandler(t, 100, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			time.Sleep(startDelay)
			f.ServeHTTP(writer, request)
		}))
		client, start := server.connectFrameClient(1, 1<<16), time.Now()
		for range maxTotalBacklogBytes/headerBytes + 1 {
			client.sendRequest(t, "GET", "/livez", slices.Repeat([]hpack.HeaderField{{Name: "x", Value: strings.Repeat("a", headerBytes/20)}}, 20)...)
		}
		require.Equal(t, startDelay, time.Since(start))
		time.Sleep(2 * startDelay)
		require.Zero(t, f.dispatchedBytes.Load())
	})
}

func TestRequestsWithoutAHandlerLeaveTheBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(nil)
		client := f.serveHandler(t, 100, http.NotFoundHandler()).connectFrameClient(1, 1<<16)
		for range 2 {
			client.sendRequest(t, "GET", "/livez")
			require.Positive(t, f.dispatchedBytes.Load())
			time.Sleep(dispatchTimeout)
			synctest.Wait()
			require.Zero(t, f.dispatchedBytes.Load())
		}
	})
}

func TestMalformedRequestsDoNotStallTheirConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(nil)
		f.dispatchedBytes.Store(maxTotalBacklogBytes)
		client, start := f.servePipes(t, 100).connectFrameClient(1, 1<<16), time.Now()
		for _, request := range [][2]string{{"GET", "/v1/accounts/100%"}, {"GET", ""}, {"GET", "livez"}, {"", "/"}, {"CONNECT", "/"}, {"OPTIONS", "*"}} {
			for range 2 * maxConnectionBacklogBytes / dispatchedRequestBytes {
				client.sendRequest(t, request[0], request[1])
				require.Equal(t, "200", client.getStatus(client.sendRequest(t, "GET", "/livez")))
			}
			require.Zero(t, time.Since(start), request)
		}
		require.Equal(t, "200", client.getStatus(client.sendRequest(t, "OPTIONS", "*")))
	})
}

func TestOneRequestWithoutAHandlerDoesNotProlongTheWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backlog, start := dispatchBacklog{totalBytes: new(atomic.Int64)}, time.Now()
		backlog.totalBytes.Store(maxTotalBacklogBytes)
		backlog.addRequest(0)
		for range maxConnectionBacklogBytes/dispatchedRequestBytes + 1 {
			backlog.addRequest(0)
			time.AfterFunc(time.Millisecond, backlog.recordHandlerStart)
		}
		require.Equal(t, time.Millisecond, time.Since(start))
	})
}
