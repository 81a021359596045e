package transport

import (
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A relay forwards only UDP, so an address behind one has blocked TCP.
func TestStreamCheckFindsTheBlockedDirectionOfTCP(t *testing.T) {
	for relayedIndex, expected := range map[int][2]BlockedTraffic{-1: {}, 0: {InboundTCP, OutboundTCP}, 1: {OutboundTCP, InboundTCP}} {
		configs := createConfigs(t, 2)
		if relayedIndex >= 0 {
			dialer := &configs[1-relayedIndex]
			dialer.Peers = slices.Clone(dialer.Peers)
			dialer.Peers[relayedIndex].Address = startRelay(t, dialer.Peers[relayedIndex].Address, DefaultDatagramBytes)
		}
		first, second := startPair(t, configs)
		for index, side := range []*Transport{first, second} {
			timeout := testTimeout
			if expected[index] == InboundTCP {
				timeout = 500 * time.Millisecond
			}
			for range minFailedCheckCount {
				require.Empty(t, side.GetReport().Blocked)
				candidates, isIsolated := side.checker.listCandidates()
				side.checker.checkPeers(candidates, isIsolated, timeout)
			}
			require.Equal(t, expected[index], side.GetReport().Blocked, "validator %d, with a relay in front of %d", index, relayedIndex)
		}
	}
}

func TestStreamCheckFindsTheBlockedDirectionOfUDP(t *testing.T) {
	configs := createConfigs(t, 2)
	configs[0].Peers = slices.Clone(configs[0].Peers)
	configs[0].Peers[1].Address = reserveAddress(t)
	first, second := startTransport(t, configs[0]), startTransport(t, configs[1])
	checkStreams := func(side *Transport) {
		candidates, isIsolated := side.checker.listCandidates()
		side.checker.checkPeers(candidates, isIsolated, 500*time.Millisecond)
	}
	const lateTime = 2 * maxEagerRetryInterval

	// Nothing from the first side reaches the second.
	checkStreams(second)
	require.Empty(t, second.findBlockedTraffic(time.Second, false), "an initiation can still arrive")
	require.Equal(t, InboundUDP, second.findBlockedTraffic(lateTime, false))
	checkStreams(first)
	require.Empty(t, first.findBlockedTraffic(lateTime, false), "no stream proves that the peer runs")

	// Now only its datagrams are lost.
	startStreamRelay(t, configs[0].Peers[1].Address, configs[1].Peers[1].Address)
	checkStreams(first)
	waitUntil(t, "outbound UDP is reported", func() bool { return first.GetReport().Blocked == OutboundUDP })
}

// startStreamRelay forwards the TCP connections of address to target.
func startStreamRelay(t *testing.T, address, target string) {
	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	copyStream := func(to, from net.Conn) {
		_, _ = io.Copy(to, from)
		_ = to.Close()
	}
	go func() {
		for {
			inbound, err := listener.Accept()
			if err != nil {
				return
			}
			if outbound, err := net.Dial("tcp", target); err == nil {
				go copyStream(outbound, inbound)
				go copyStream(inbound, outbound)
			}
		}
	}()
}
