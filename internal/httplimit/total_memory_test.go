package httplimit

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/knownbug"
)

func TestManyClientsHoldBoundedMemory(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB185", "memory of all clients") {
		return
	}
	const clientCount, clientSideBytes, totalMemoryPercent = 200, 8 << 20, 150
	openConnections := func(count int, input string) func(*pipeServer, ClientIndex) {
		return func(server *pipeServer, client ClientIndex) {
			for range count {
				server.sendRawInput(client, input)
			}
		}
	}
	holdRequests := func(submissionCount, waitCount int) func(*pipeServer, ClientIndex) {
		return func(server *pipeServer, index ClientIndex) {
			client := server.connectFrameClient(index, 1<<16)
			for range submissionCount {
				client.sendHeldSubmission(server.t)
			}
			for range waitCount {
				client.sendRequest(server.t, "GET", heldSalePath)
			}
			time.Sleep(10 * time.Millisecond)
		}
	}
	for name, test := range map[string]struct {
		clientCount ClientIndex
		flood       func(*pipeServer, ClientIndex)
	}{
		"submissions":      {40, holdRequests(100, 0)},
		"waits for a sale": {40, holdRequests(0, 100)},
		"both":             {40, holdRequests(50, 50)},
		"held HTTP/1":      {clientCount, openConnections(6, "GET "+heldSalePath+" HTTP/1.1\r\nHost: a\r\n\r\n")},
		"idle HTTP/2":      {clientCount, openConnections(6, encodeHTTP2Probe(t, 1))},
		"large field":      {clientCount, openConnections(2, encodeHTTP2Probe(t, 60_000))},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newSmallClientFixture()
				f.submissions = make(chan gateway.Submission, 8192)
				server, initialBytes := f.servePipes(t, 10_000), readLiveBytes()
				for client := range test.clientCount {
					test.flood(server, client)
				}
				for range 20 { // In virtual time, a stopped timer keeps its closed connection reachable until it is the earliest.
					time.Sleep(time.Second)
				}
				require.Less(t, readLiveBytes()-initialBytes, testClientMemoryMiB<<20*totalMemoryPercent/100+clientSideBytes, "memory of all clients")
				other := server.connectFrameClient(clientCount, 1<<16)
				other.sendHeldSubmission(t)
				other.sendRequest(t, "GET", heldSalePath)
				for client := range test.clientCount / 2 {
					test.flood(server, client)
				}
				require.Equal(t, 2, other.countOpenStreams())
				require.NoError(t, other.framer.WritePing(false, [8]byte{}))
				time.Sleep(2 * idleTimeout)
				synctest.Wait()
				require.Empty(t, f.clientMemory.usages)
			})
		})
	}
}
