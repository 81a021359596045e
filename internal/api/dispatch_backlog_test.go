package api

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2/hpack"
)

func TestConnectionIsNotDecodedFarAheadOfItsHandlers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const startDelay, headerBytes = 500 * time.Millisecond, 60_000
		f := newFixture(nil)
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
