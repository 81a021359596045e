package transport

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// KB2162. The peer sends 10,000 segments of one byte in a second.
func TestSegmentFloodGetsFewAcknowledgments(t *testing.T) {
	const segmentCount = 10_000
	for name, sequenceStep := range map[string]uint64{"repeated segment": 0, "new segments": 1} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				offline := createOfflineTransport(0, 2)
				lifetime, cancel := context.WithCancel(t.Context())
				defer cancel()
				offline.lifetime, offline.startTime = lifetime, time.Now()
				owner, remote := newTunnels(offline), &offline.peers[1]
				connection := owner.dialTunnel(remote)
				go func() { _, _ = io.Copy(io.Discard, connection) }()
				segment := tunnelFrame{tunnelID: owner.open[tunnelKey{remote, true}].id, data: []byte{1}}
				for index := range uint64(segmentCount) {
					segment.sequence = index * sequenceStep
					require.True(t, owner.handleFrame(offline.getUptime(), remote, segment.encode()))
					time.Sleep(time.Second / segmentCount)
				}
				time.Sleep(tunnelRetransmissionTimeout / 10)
				offline.sender.mutex.Lock()
				sent := offline.sender.submitted.control
				offline.sender.mutex.Unlock()
				require.Less(t, len(sent), 200, "acknowledgments")
				expected := tunnelFrame{isFromDialer: true, tunnelID: segment.tunnelID, consumedCount: segment.sequence + 1}
				require.Equal(t, expected.encode(), sent[len(sent)-1].frames, "last acknowledgment")
			})
		})
	}
}
