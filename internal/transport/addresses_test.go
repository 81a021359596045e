package transport

import (
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

func waitForAlternate(t *testing.T, from, to *Transport, expectedAddress string) {
	t.Helper()
	waitUntil(t, "the peer answers at the expected address", func() bool {
		path := from.GetReport().Paths[to.config.Self]
		return path.IsAnswering && path.AlternateAddress == expectedAddress
	})
}

// KB1412.
func TestReplacementIsReachedUntilTheConfiguredAddressAnswers(t *testing.T) {
	configs := createConfigs(t, 2)
	survivor, lost := startPair(t, configs)
	closeTransport(t, lost)
	moved := configs[1]
	moved.ListenAddress = reserveAddress(t)
	replacement := startTransport(t, moved)
	waitForAlternate(t, survivor, replacement, moved.ListenAddress)
	exchangeMessages(t, survivor, replacement)
	streamed := createPayload(wire.KindBundle, 1<<20)
	sendPayloads(survivor, 1, streamed)
	require.Equal(t, streamed, receiveMessages(t, replacement, 1)[0].Payload)

	closeTransport(t, survivor)
	survivor = startTransport(t, configs[0])
	waitForAlternate(t, survivor, replacement, moved.ListenAddress)

	closeTransport(t, replacement)
	returned := startTransport(t, configs[1])
	waitForAlternate(t, survivor, returned, "")
	exchangeMessages(t, survivor, returned)
	waitUntil(t, "the alternate is dropped", func() bool { return len(survivor.peers[1].listAlternates()) == 0 })
}

func TestHintConnectsTwoMovedPeersAcrossAChangeOfPeers(t *testing.T) {
	configs := createConfigs(t, 3)
	peers := configs[0].Peers
	configs[0].Peers, configs[0].ListenAddress, configs[1].ListenAddress = peers[:2], reserveAddress(t), reserveAddress(t)
	endpoint, err := ListenEndpoint(configs[0])
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, endpoint.Close()) })
	other := startTransport(t, configs[1])
	require.NoError(t, endpoint.SuggestAddress(t.Context(), 1, configs[1].ListenAddress))
	waitForAlternate(t, endpoint.current.Load(), other, configs[1].ListenAddress)

	peers = slices.Clone(peers)
	peers[1].Address = reserveAddress(t) // A replay of the ledger passes earlier addresses.
	require.NoError(t, endpoint.SetPeers(peers, 0))
	exchangeMessages(t, endpoint.current.Load(), other)
}

// KB1402: the hint is a relay, so it works, but its owner could drop any packet.
func TestHintYieldsToAConfiguredAddressThatAnswers(t *testing.T) {
	configs := createConfigs(t, 2)
	first, relayAddress := startTransport(t, configs[0]), startRelay(t, configs[0].Peers[1].Address, DefaultDatagramBytes)
	require.NoError(t, first.SuggestAddress(t.Context(), 1, relayAddress))
	remote := &first.peers[1]
	remote.address.Store(remote.alternates[alternateHint].Load())
	second := startTransport(t, configs[1])
	waitUntil(t, "the hint is dropped", func() bool { return len(remote.listAlternates()) == 0 })
	require.Equal(t, configs[0].Peers[1].Address, remote.address.Load().String())

	require.NoError(t, first.SuggestAddress(t.Context(), 1, relayAddress))
	require.Empty(t, remote.listAlternates())
	exchangeMessages(t, first, second)
}

// KB1810.
func TestSourceIsAnAlternateOnlyWhileAlternatesAreNeeded(t *testing.T) {
	config, needsAlternates := createConfigs(t, 2)[0], &atomic.Bool{}
	config.NeedsAlternates = needsAlternates.Load
	started := startTransport(t, config)
	inbound, remote, source := newReceiver(started), &started.peers[1], netip.MustParseAddrPort(reserveAddress(t))
	inbound.now = minSourceUptime
	inbound.recordSource(remote, source)
	require.Empty(t, remote.listAlternates())
	needsAlternates.Store(true)
	inbound.recordSource(remote, source)
	require.Len(t, remote.listAlternates(), 1)
}

// KB1810: the second process keeps running, and its handshakes complete faster than those at the configured address.
func TestConfiguredAddressDisplacesARunningSecondProcess(t *testing.T) {
	configs := createConfigs(t, 2)
	survivor, stopped := startPair(t, configs)
	closeTransport(t, stopped)
	moved := configs[1]
	moved.ListenAddress = reserveAddress(t)
	second := startTransport(t, moved)
	sendPayloads(second, 0, wire.NewMessage(wire.KindProgress, 1)) // Waiting traffic shortens the interval of the initiations.
	waitForAlternate(t, survivor, second, moved.ListenAddress)
	streamed := createPayload(wire.KindBundle, 1<<20)
	sendPayloads(survivor, 1, streamed)
	receiveMessages(t, second, 1)

	configs[1].Link = linkFunction(func(protocol.ValidatorIndex) (time.Duration, bool) { return 100 * time.Millisecond, false })
	returned := startTransport(t, configs[1])
	waitUntil(t, "the alternate is dropped", func() bool {
		sendPayloads(survivor, 1, wire.NewMessage(wire.KindProgress, 1))
		return len(survivor.peers[1].listAlternates()) == 0
	})
	exchangeMessages(t, survivor, returned)
	sendPayloads(survivor, 1, streamed)
	require.Equal(t, streamed, receiveMessages(t, returned, 1)[0].Payload)

	secondSession := second.peers[0].current.Load()
	found, _ := survivor.peers[1].findSession(secondSession.id)
	require.Nil(t, found, "the survivor still accepts the session of the second process")
	require.Empty(t, survivor.GetReport().Paths[1].AlternateAddress)
}
