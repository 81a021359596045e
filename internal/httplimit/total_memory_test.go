package httplimit

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/gateway"
)

const totalMemoryPercent = 150

func newSmallTotalFixture() *fixture {
	f := newFixture(func(limits *config.API) {
		limits.MaxClientMemoryMiB, limits.MaxTotalClientMemoryMiB = testClientMemoryMiB, testClientMemoryMiB*totalMemoryPercent/100
	})
	f.submissions = make(chan gateway.Submission, 8192)
	return f
}

func TestManyClientsHoldBoundedMemory(t *testing.T) {
	const clientCount, clientSideBytes = 200, 8 << 20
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
				f := newSmallTotalFixture()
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
				require.Zero(t, f.clientMemory.classBytes)
			})
		})
	}
}

func TestIdleConnectionsOfOtherClientsYieldTheirMemoryBeforeBusyOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := newSmallTotalFixture().servePipes(t, 10_000)
		for client := range ClientIndex(200) {
			server.sendRawInput(client, encodeHTTP2Probe(t, 60_000))
		}
		time.Sleep(minUnusedDuration)
		var tills []*frameClient
		for range 20 {
			till := server.connectFrameClient(200, 1<<16)
			till.sendRequest(t, "GET", heldSalePath)
			tills = append(tills, till)
		}
		for _, till := range tills {
			require.Equal(t, 1, till.countOpenStreams())
			require.NoError(t, till.framer.WritePing(false, [8]byte{}))
		}
	})
}

// KB1861: the connections of the tills are the largest class, and one client within its own limit exceeds the total.
func TestRequestsOfALargerClientYieldBeforeBusyConnections(t *testing.T) {
	const tillCount, requestCount = 180, 400
	for name, sendRequest := range map[string]func(*testing.T, *frameClient){
		"waits for a sale": func(t *testing.T, client *frameClient) { client.sendRequest(t, "GET", heldSalePath) },
		"submissions":      func(t *testing.T, client *frameClient) { client.sendHeldSubmission(t) },
		"missing bodies":   func(t *testing.T, client *frameClient) { client.sendRequest(t, "POST", submitPath) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newSmallTotalFixture()
				server := f.servePipes(t, 10_000)
				var tills []*frameClient
				for index := range ClientIndex(tillCount) {
					tills = append(tills, server.connectFrameClient(index, 1<<16))
					tills[index].sendRequest(t, "GET", heldSalePath)
				}
				time.Sleep(minUnusedDuration)
				largeClient := server.connectFrameClient(tillCount, 1<<16)
				for range requestCount {
					sendRequest(t, largeClient)
					synctest.Wait()
				}
				for _, till := range tills {
					require.NoError(t, till.framer.WritePing(false, [8]byte{}))
					require.Equal(t, 1, till.countOpenStreams())
				}
				require.Less(t, largeClient.countOpenStreams(), requestCount)
				require.InDelta(t, f.clientMemory.maxTotalBytes, f.GetClientMemoryBytes(), openQueryBytes)
				time.Sleep(2 * idleTimeout)
			})
		})
	}
}

// KB1861: the last input of such a till is as old as its wait was long.
func TestConnectionBetweenTwoWaitsIsInUse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := newSmallTotalFixture().servePipes(t, 10_000)
		var tills []*frameClient
		for index := range ClientIndex(200) {
			tills = append(tills, server.connectFrameClient(index, 1<<16))
			tills[index].sendRequest(t, "GET", heldSalePath)
		}
		time.Sleep(31 * time.Second)
		largeClient := server.connectFrameClient(200, 1<<16)
		for range 400 {
			largeClient.sendRequest(t, "GET", heldSalePath)
			synctest.Wait()
		}
		for _, till := range tills {
			require.NoError(t, till.framer.WritePing(false, [8]byte{}))
			require.Zero(t, till.countOpenStreams())
		}
		require.Less(t, largeClient.countOpenStreams(), 400)
		time.Sleep(2 * idleTimeout)
	})
}

// The estimates cover the live memory. The manual's host has 1.7 GiB free, which must also hold the fixed limits and the collector's headroom.
func TestDefaultTotalMemoryFitsTheSmallestHost(t *testing.T) {
	fixedBytes := maxPaymentMemoryBytes + maxQueryMemoryBytes + 2*maxHeaderMemoryBytes
	require.Less(t, config.GetDefault().API.MaxTotalClientMemoryMiB<<20+fixedBytes, 1400<<20)
}
