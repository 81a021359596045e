package transport

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"voltra.dev/voltra/internal/wire"
)

// TCP needs both directions of one link. So a stream to a peer with a route uses a *tunnel*: a connection whose segments are
// frames of the datagram session, with cumulative acknowledgments and retransmission. A peer has one tunnel for each dialing side.
const (
	tunnelRetransmissionTimeout = 600 * time.Millisecond
	// The window of a tunnel, in segments, is between these bounds. maxTunnelSegments limits the sum for all peers.
	minTunnelWindow, maxTunnelWindow = 4, 256
	maxTunnelSegments                = 64 << 10
	// tunnelFrameOverheadBytes bounds a tunnelFrame without its data.
	tunnelFrameOverheadBytes = 2 + 5 + 1 + 5 + 5
)

// tunnelRateLimit applies to the sum of all tunnels, and leaves most of a relay's budget to the votes.
var tunnelRateLimit = rateLimit{perSecond: 4 << 20, burst: 128 << 10}

// tunnelAcknowledgmentLimit applies to each peer. Acknowledgments are cumulative, so one that waits also covers the later segments.
var tunnelAcknowledgmentLimit = rateLimit{perSecond: 100, burst: 64}

// tunnelFrame is the only frame of its packet. One without data only acknowledges.
type tunnelFrame struct {
	isFromDialer, isReset bool
	tunnelID              uint32
	// consumedCount is the number of segments that the sender has read, and sequence the number of segments before data.
	consumedCount, sequence uint64
	data                    []byte
}

func (f *tunnelFrame) encode() []byte {
	frameType := byte(frameAcceptorSegment)
	if f.isFromDialer {
		frameType = frameDialerSegment
	}
	encoded := wire.AppendBool(wire.AppendUvarint([]byte{pathFrameMarker, frameType}, f.tunnelID), f.isReset)
	return append(wire.AppendUvarint(wire.AppendUvarint(encoded, f.consumedCount), f.sequence), f.data...)
}

func isTunnelFrame(frames []byte) bool {
	return len(frames) > 1 && frames[0] == pathFrameMarker && (frames[1] == frameDialerSegment || frames[1] == frameAcceptorSegment)
}

type tunnelKey struct {
	remote   *peer
	isDialer bool
}

// tunnels holds the open tunnels.
type tunnels struct {
	*Transport
	window int

	mutex     sync.Mutex
	open      map[tunnelKey]*tunnel
	sentBytes tokenBucket
	// openings and acknowledgments are indexed by peer.
	openings, acknowledgments []tokenBucket
}

func newTunnels(t *Transport) *tunnels {
	return &tunnels{Transport: t, window: max(minTunnelWindow, min(maxTunnelWindow, maxTunnelSegments/len(t.peers))),
		open: map[tunnelKey]*tunnel{}, openings: make([]tokenBucket, len(t.peers)), acknowledgments: make([]tokenBucket, len(t.peers))}
}

// dialTunnel returns a connection that sends nothing before its first write.
func (t *tunnels) dialTunnel(remote *peer) net.Conn {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.startTunnel(tunnelKey{remote, true}, rand.Uint32())
}

// startTunnel replaces the tunnel of key. The caller holds t.mutex.
func (t *tunnels) startTunnel(key tunnelKey, id uint32) net.Conn {
	if replaced := t.open[key]; replaced != nil {
		replaced.cancel()
	}
	connection, pipe := net.Pipe()
	lifetime, cancel := context.WithCancel(t.lifetime)
	started := &tunnel{owner: t, key: key, id: id, cancel: cancel, frames: make(chan tunnelFrame, t.window), early: map[uint64][]byte{}, sendWindow: minTunnelWindow}
	t.open[key] = started
	t.goroutines.Go(func() {
		started.run(lifetime, pipe)
		cancel()
		_ = pipe.Close()
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if t.open[key] == started {
			delete(t.open, key)
		}
	})
	return connection
}

// handleFrame takes frames for which isTunnelFrame holds, and does not retain them.
func (t *tunnels) handleFrame(now time.Duration, remote *peer, frames []byte) (isValid bool) {
	reader := wire.NewReader(frames[2:])
	received := tunnelFrame{isFromDialer: frames[1] == frameDialerSegment, tunnelID: uint32(reader.ReadUvarint()), isReset: reader.ReadBool(),
		consumedCount: reader.ReadUvarint(), sequence: reader.ReadUvarint(), data: reader.ReadRemaining()}
	if reader.HasFailed() || len(frames) > baseDatagramBytes {
		return false
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	key := tunnelKey{remote, !received.isFromDialer}
	if found := t.open[key]; found == nil || found.id != received.tunnelID {
		if received.isReset || !t.openings[remote.index].takeTokens(now, probeLimit, 1) {
			return true
		}
		if !received.isFromDialer || received.sequence > 0 || received.consumedCount > 0 {
			t.sender.enqueueFrames(remote.index, (&tunnelFrame{isFromDialer: key.isDialer, isReset: true, tunnelID: received.tunnelID}).encode())
			return true
		}
		connection := t.startTunnel(key, received.tunnelID)
		t.goroutines.Go(func() { t.streams.startInbound(connection) })
	}
	received.data = bytes.Clone(received.data)
	select {
	case t.open[key].frames <- received:
	default:
	}
	return true
}

// reserveAcknowledgment returns the delay before the next acknowledgment to remote.
func (t *tunnels) reserveAcknowledgment(remote *peer) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.acknowledgments[remote.index].borrowTokens(t.getUptime(), tunnelAcknowledgmentLimit, 1)
}

// waitForRate reports false if lifetime has ended.
func (t *tunnels) waitForRate(lifetime context.Context, byteCount int) bool {
	t.mutex.Lock()
	delay := t.sentBytes.borrowTokens(t.getUptime(), tunnelRateLimit, byteCount)
	t.mutex.Unlock()
	return sleepUnlessDone(lifetime, delay)
}
