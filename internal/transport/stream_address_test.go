package transport

import (
	"net"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/wire"
)

// setRecords stores addresses as the records of peer 1 and uses the first, as after a lookup.
func setRecords(local *Transport, addresses ...string) {
	var records []*socketAddress
	for _, address := range addresses {
		records = append(records, local.socket.encodeAddress(netip.MustParseAddrPort(address)))
	}
	local.peers[1].records.Store(&records)
	local.peers[1].address.Store(records[0])
}

// KB1880: the first host keeps reading its stream after the host name has moved to the standby.
func TestStreamFollowsTheAddressInUse(t *testing.T) {
	configs := createConfigs(t, 2)
	configs[0].NeedsAlternates = func() bool { return false }
	local, firstHost := startPair(t, configs)
	streamed := createPayload(wire.KindBundle, 1<<20)
	sendPayloads(local, 1, streamed)
	receiveMessages(t, firstHost, 1)

	configs[1].ListenAddress = reserveAddress(t)
	standby := startTransport(t, configs[1])
	setRecords(local, configs[1].ListenAddress)
	sendPayloads(local, 1, streamed)
	require.Equal(t, streamed, receiveMessages(t, standby, 1)[0].Payload)
}

// The record in use is a relay that forwards only UDP, so the stream leads to the other record.
func TestStreamToAnotherRecordIsNotRedialed(t *testing.T) {
	configs := createConfigs(t, 2)
	local, _ := startPair(t, configs)
	remote, directAddress := &local.peers[1], configs[0].Peers[1].Address
	relayAddress := startRelay(t, directAddress, DefaultDatagramBytes)
	setRecords(local, relayAddress, directAddress)
	local.recordDial(remote, net.ErrClosed)
	writer, err := local.streams.dialStream(t.Context(), remote)
	require.NoError(t, err)
	require.Equal(t, directAddress, writer.connection.RemoteAddr().String())

	local.recordDial(remote, nil)
	setRecords(local, relayAddress, directAddress)
	require.False(t, writer.hasAddressChanged(remote), "a lookup with the same records must keep the stream")
	setRecords(local, reserveAddress(t))
	require.True(t, writer.hasAddressChanged(remote), "a stream that was dialed by name must follow the address in use")
}
