package transport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/wire"
)

func TestChangeOfPeersKeepsOnlyTheUnchangedSessions(t *testing.T) {
	configs := createConfigs(t, 4)
	peers := configs[0].Peers
	configs[0].Peers = peers[:3]
	endpoint, err := ListenEndpoint(configs[0])
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, endpoint.Close()) })
	kept, removed, added := startTransport(t, configs[1]), startTransport(t, configs[2]), startTransport(t, configs[3])
	first := endpoint.current.Load()
	exchangeMessages(t, first, kept)
	exchangeMessages(t, first, removed)

	require.NoError(t, endpoint.SetPeers([]Peer{peers[0], peers[1], {}, peers[3]}, 0))
	second := endpoint.current.Load()
	session, _ := second.peers[1].findSession(first.peers[1].current.Load().id)
	require.NotNil(t, session)
	exchangeMessages(t, second, added)
	sendPayloads(removed, 0, createPayload(wire.KindLease, 10))
	sendPayloads(kept, 0, createPayload(wire.KindLease, 10))
	waitUntil(t, "the packet of the removed peer is rejected", func() bool { return endpoint.GetStats().InvalidPacketCount > 0 })
	received := receiveMessages(t, second, 1)
	require.Len(t, received, 1)
	require.EqualValues(t, 1, received[0].From)
}
