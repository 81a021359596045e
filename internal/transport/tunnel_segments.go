package transport

import (
	"context"
	"net"
	"time"
)

// tunnel moves the bytes of one connection. Its goroutine owns the fields after frames.
type tunnel struct {
	owner  *tunnels
	key    tunnelKey
	id     uint32
	cancel context.CancelFunc
	frames chan tunnelFrame

	// unacknowledged holds the segments from firstSequence on, of which sentCount have been sent since the last timeout.
	unacknowledged        [][]byte
	firstSequence         uint64
	sentCount, sendWindow int
	timeoutCount          int

	// early holds the received segments from consumedCount on.
	early         map[uint64][]byte
	consumedCount uint64
	// acknowledgmentDue is nil unless an acknowledgment waits for tunnelAcknowledgmentLimit.
	acknowledgmentDue <-chan time.Time
}

// startPumps returns the channels of the segments that are written to and read from the other end of pipe. The first closes with pipe.
func (t *tunnel) startPumps(lifetime context.Context, pipe net.Conn) (outbound, inbound chan []byte) {
	outbound, inbound = make(chan []byte), make(chan []byte)
	t.owner.goroutines.Go(func() {
		defer close(outbound)
		for {
			segment := make([]byte, t.owner.getEnvelopeBytes()-envelopeOverheadBytes-DatagramOverheadBytes-tunnelFrameOverheadBytes)
			size, err := pipe.Read(segment)
			if err != nil || !t.owner.waitForRate(lifetime, size) {
				return
			}
			select {
			case outbound <- segment[:size]:
			case <-lifetime.Done():
				return
			}
		}
	})
	t.owner.goroutines.Go(func() {
		for segment := range inbound {
			_, _ = pipe.Write(segment) // After a failure, the read above fails too.
		}
	})
	return outbound, inbound
}

// run returns once the connection is closed and its segments are acknowledged, after a reset, or after streamTimeout without progress.
func (t *tunnel) run(lifetime context.Context, pipe net.Conn) {
	outbound, inbound := t.startPumps(lifetime, pipe)
	defer close(inbound)
	timer := time.NewTimer(tunnelRetransmissionTimeout)
	defer timer.Stop()
	defer t.sendFrame(tunnelFrame{isReset: true})
	for outbound != nil || len(t.unacknowledged) > 0 {
		source, destination := outbound, inbound
		if len(t.unacknowledged) >= t.sendWindow {
			source = nil
		}
		if t.early[t.consumedCount] == nil {
			destination = nil
		}
		if len(t.unacknowledged) == 0 {
			timer.Reset(tunnelRetransmissionTimeout)
		}
		select {
		case <-lifetime.Done():
			return
		case segment, isOpen := <-source:
			if !isOpen {
				outbound = nil
			} else {
				t.unacknowledged = append(t.unacknowledged, segment)
			}
		case destination <- t.early[t.consumedCount]:
			delete(t.early, t.consumedCount)
			t.consumedCount++
			t.scheduleAcknowledgment()
		case <-t.acknowledgmentDue:
			t.acknowledgmentDue = nil
			t.sendFrame(tunnelFrame{})
		case received := <-t.frames:
			if received.isReset {
				return
			}
			if t.storeSegment(received); t.applyAcknowledgment(received.consumedCount) {
				timer.Reset(tunnelRetransmissionTimeout)
			}
		case <-timer.C:
			if !t.handleTimeout() {
				return
			}
			timer.Reset(tunnelRetransmissionTimeout)
		}
		for ; t.sentCount < min(len(t.unacknowledged), t.sendWindow); t.sentCount++ {
			t.sendFrame(tunnelFrame{sequence: t.firstSequence + uint64(t.sentCount), data: t.unacknowledged[t.sentCount]})
		}
	}
}

func (t *tunnel) sendFrame(frame tunnelFrame) {
	frame.isFromDialer, frame.tunnelID, frame.consumedCount = t.key.isDialer, t.id, t.consumedCount
	t.owner.sender.enqueueFrames(t.key.remote.index, frame.encode())
}

func (t *tunnel) scheduleAcknowledgment() {
	if t.acknowledgmentDue == nil {
		t.acknowledgmentDue = time.After(t.owner.reserveAcknowledgment(t.key.remote))
	}
}

func (t *tunnel) storeSegment(received tunnelFrame) {
	switch {
	case len(received.data) == 0:
	case received.sequence < t.consumedCount: // The acknowledgment was lost.
		t.scheduleAcknowledgment()
	case received.sequence-t.consumedCount < uint64(t.owner.window):
		t.early[received.sequence] = received.data
	}
}

func (t *tunnel) applyAcknowledgment(consumedCount uint64) (hasProgress bool) {
	if consumedCount <= t.firstSequence || consumedCount-t.firstSequence > uint64(len(t.unacknowledged)) {
		return false
	}
	count := int(consumedCount - t.firstSequence)
	t.unacknowledged, t.firstSequence, t.timeoutCount = t.unacknowledged[count:], consumedCount, 0
	t.sentCount, t.sendWindow = max(0, t.sentCount-count), min(t.sendWindow+count, t.owner.window)
	return true
}

// handleTimeout starts a retransmission with a smaller window, and reports whether the tunnel goes on.
func (t *tunnel) handleTimeout() bool {
	if len(t.unacknowledged) > 0 {
		t.sentCount, t.sendWindow = 0, max(minTunnelWindow, t.sendWindow/2)
		t.timeoutCount++
	}
	return time.Duration(t.timeoutCount)*tunnelRetransmissionTimeout < streamTimeout
}
