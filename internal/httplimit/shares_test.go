package httplimit

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/config"
)

func TestClientsThatArriveInTurnGetEqualWaitingSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clientCount, slotCount = 30, 310
		f := newFixture(func(limits *config.API) { limits.MaxWaitingQueries = slotCount })
		var openCounts [clientCount]atomic.Int64
		for client := range ClientIndex(clientCount) {
			for range slotCount / 2 {
				openCounts[client].Add(1)
				go func() {
					if recorder := f.sendQuery(t.Context(), client, heldLookupPath); t.Context().Err() == nil {
						expectProblem(t, recorder, http.StatusTooManyRequests, "too_many_waiting")
					}
					openCounts[client].Add(-1)
				}()
				synctest.Wait()
			}
		}
		for client := range openCounts {
			require.InDelta(t, slotCount/(clientCount+1), openCounts[client].Load(), 1, "client %d", client)
		}
	})
}

func TestClientsDoNotShareALimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limited, address := NewQuota(100_000, 1, 50), netip.MustParseAddr("198.18.0.0")
		for limited.AdmitRequest(hashAddress(address)) {
		}
		for range 20_000 {
			address = address.Next()
			require.True(t, limited.AdmitRequest(hashAddress(address)), address)
		}
	})
}

func TestBodiesOfHeldQueriesDoNotBlockTheirConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := newFixture(nil).startPipeServer(t, true)
		for range 40 {
			request, err := http.NewRequestWithContext(t.Context(), "GET", "http://validator"+heldLookupPath, bytes.NewReader(make([]byte, 1<<20)))
			require.NoError(t, err)
			go func() {
				if response, err := client.Do(request); err == nil {
					_ = response.Body.Close()
				}
			}()
			synctest.Wait()
		}
		response, err := client.Post("http://validator"+submitPath, jsonContentType, strings.NewReader(strings.Repeat("{", 400)))
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusBadRequest, response.StatusCode)
	})
}

func TestBusyConnectionIsDisplacedAfterIdleOnes(t *testing.T) {
	for name, clientStep := range map[string]ClientIndex{"one client": 0, "one connection per client": 1} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				server := newFixture(nil).servePipes(t, 16)
				busy := server.connectFrameClient(0, 1<<16)
				streamID := busy.sendRequest(t, "GET", heldLookupPath)
				for index := range ClientIndex(7) {
					server.connectFrameClient((index+1)*clientStep, 1<<16).sendRequest(t, "GET", "/livez")
				}
				for index := range ClientIndex(40) {
					server.connectFrameClient(100+index, 1<<16).sendRequest(t, "GET", "/livez")
				}
				time.Sleep(31 * time.Second)
				require.Equal(t, "404", busy.getStatus(streamID))
			})
		})
	}
}

func TestIncompleteHeadersHaveBoundedMemory(t *testing.T) {
	const emptySettings, incompleteHeaders = "\x00\x00\x00\x04\x00\x00\x00\x00\x00", "\x00\x00\x01\x01\x00\x00\x00\x00\x01\x82"
	for name, input := range map[string]string{
		"HTTP/1.1": "GET / HTTP/1.1\r\n" + strings.Repeat("a: bcdefgh\r\n", 2000),
		"HTTP/2":   "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + emptySettings + incompleteHeaders,
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				server := newFixture(nil).servePipes(t, 10_000)
				sendInput := func(socket net.Conn, openCount *atomic.Int64) {
					openCount.Add(1)
					go func() { _, _ = io.Copy(io.Discard, socket); openCount.Add(-1) }()
					_, _ = io.WriteString(socket, input) // It fails if the server closes the connection.
					synctest.Wait()
				}
				var floodingCount, otherCount atomic.Int64
				for range 400 {
					sendInput(server.dialClient(1), &floodingCount)
				}
				sendInput(server.dialClient(2), &otherCount)
				time.Sleep(time.Second)
				require.Less(t, floodingCount.Load(), int64(300))
				require.EqualValues(t, 1, otherCount.Load())
			})
		})
	}
}

func TestPreemptedSubmissionIsPendingAndEndsInTheGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(func(limits *config.API) { limits.MaxWaitingPayments, limits.ClientSharePercent = 2, 100 })
		body := encodePayment(0)
		const target = submitPath + "?wait_ms=30000"
		oldestResult := f.startRequest("POST", target, body)
		oldest := <-f.submissions
		f.startRequest("POST", target, body)
		kept := <-f.submissions

		ctx, disconnect := context.WithCancel(AttachClient(t.Context(), ClientIndex(1)))
		go f.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, "POST", target, bytes.NewReader(body)))
		newest := <-f.submissions
		require.Equal(t, http.StatusAccepted, (<-oldestResult).Code)
		require.Equal(t, []bool{true, false, false}, []bool{oldest.IsCancelled.Load(), kept.IsCancelled.Load(), newest.IsCancelled.Load()})
		disconnect()
		synctest.Wait()
		require.True(t, newest.IsCancelled.Load())
		f.AbandonSubmissions()
		require.Zero(t, f.PaymentQuota.Waiting.GetTotal())
		require.Empty(t, f.PaymentQuota.Waiting.usages)
	})
}
