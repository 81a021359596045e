package transport

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"voltra.dev/voltra/internal/protocol"
)

const (
	// streamTimeout bounds a dial, a handshake and the transfer of one record.
	streamTimeout = 10 * time.Second
	// streamIdleTimeout ends an outbound stream. The receiver waits longer, so it never closes under a write.
	streamIdleTimeout   = 30 * time.Second
	streamRetryInterval = 250 * time.Millisecond
	maxRecordBytes      = 64 << 10

	// A peer's queue refuses messages while it exceeds maxStreamQueueBytes. While all queues together
	// exceed maxTotalStreamBytes, only empty queues accept one, so slow peers cannot block the others.
	maxStreamQueueBytes = 32 << 20
	maxTotalStreamBytes = 256 << 20

	// An emulated loss delays a stream message by one retransmission. A series of losses is an outage and drops it.
	emulatedRetransmissionDelay = 200 * time.Millisecond
	maxEmulatedTransmissions    = 4
)

var (
	errInvalidStream  = errors.New("stream has an unauthenticated or malformed handshake or record, or a message that its kind does not allow")
	errEvictedMessage = errors.New("stream message was evicted because all incomplete messages exceed maxStreamStorageBytes")
)

type streamMessage struct {
	payload []byte
	dueTime time.Duration
}

// outboundStream is the queue of one peer. It exists while a goroutine serves it.
type outboundStream struct {
	messages  queue[streamMessage]
	costBytes int
	wake      chan struct{}
}

// streams carries bulk messages. A stream has one direction: only the side that dials sends messages.
type streams struct {
	*Transport
	listener     net.Listener
	receiveLimit rateLimit
	storage      *streamStorage

	mutex         sync.Mutex
	isClosed      bool
	outbound      map[protocol.ValidatorIndex]*outboundStream
	outboundBytes int
	inbound       map[protocol.ValidatorIndex]*inboundStream
	unconfirmed   []net.Conn // oldest first
}

func newStreams(t *Transport, listener net.Listener) *streams {
	_, receiveLimit := computeReceiveLimits(t.countPeers())
	return &streams{Transport: t, listener: listener, receiveLimit: receiveLimit, storage: newStreamStorage(maxStreamStorageBytes),
		outbound: map[protocol.ValidatorIndex]*outboundStream{}, inbound: map[protocol.ValidatorIndex]*inboundStream{}}
}

func (s *streams) closeListener() error {
	s.mutex.Lock()
	s.isClosed = true
	s.mutex.Unlock()
	return s.listener.Close()
}

func (s *streams) enqueueMessage(message protocol.Message) {
	now, costBytes := s.getUptime(), max(len(message.Payload), minMessageCostBytes)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, index := range message.To {
		remote := s.findPeer(index)
		if remote == nil || s.isClosed {
			continue
		}
		stream := s.outbound[index]
		delay, isLost := s.planMessage(index)
		if isLost || (stream != nil && stream.costBytes > 0 && (stream.costBytes > maxStreamQueueBytes || s.outboundBytes > maxTotalStreamBytes)) {
			s.counters.sendDropCount.Add(1)
			continue
		}
		if stream == nil {
			stream = &outboundStream{wake: make(chan struct{}, 1)}
			s.outbound[index] = stream
			s.goroutines.Go(func() { s.serveOutbound(remote, stream) })
		}
		stream.messages.pushItem(streamMessage{message.Payload, now + delay})
		stream.costBytes += costBytes
		s.outboundBytes += costBytes
		signalChannel(stream.wake)
	}
}

func (s *streams) planMessage(index protocol.ValidatorIndex) (delay time.Duration, isLost bool) {
	if s.config.Link == nil || s.peers[index].findRoute() != nil {
		return 0, false
	}
	for attempt := range maxEmulatedTransmissions {
		if delay, isLost = s.planPacket(index); !isLost {
			return delay + time.Duration(attempt)*emulatedRetransmissionDelay, false
		}
	}
	return 0, true
}

// waitForMessage returns the next message of stream. After streamIdleTimeout it removes the stream instead.
func (s *streams) waitForMessage(remote *peer, stream *outboundStream) (message streamMessage, isFound bool) {
	for isIdle := false; ; {
		s.mutex.Lock()
		if isFound = stream.messages.countItems() > 0; isFound {
			message = stream.messages.popItem()
			costBytes := max(len(message.payload), minMessageCostBytes)
			stream.costBytes -= costBytes
			s.outboundBytes -= costBytes
		} else if isIdle {
			delete(s.outbound, remote.index)
		}
		s.mutex.Unlock()
		if isFound || isIdle {
			return message, isFound
		}
		select {
		case <-stream.wake:
		case <-time.After(streamIdleTimeout):
			isIdle = true
		case <-s.lifetime.Done():
			isIdle = true
		}
	}
}

func (s *streams) serveOutbound(remote *peer, stream *outboundStream) {
	var writer *streamWriter
	defer func() { writer.closeConnection() }()
	for {
		message, isFound := s.waitForMessage(remote, stream)
		if !isFound || !sleepUnlessDone(s.lifetime, message.dueTime-s.getUptime()) {
			return
		}
		// A connection that was open before can belong to the peer's previous process, so its failure is retried.
		err := net.ErrClosed
		if writer != nil && !writer.hasAddressChanged(remote) {
			err = writer.writeMessage(message.payload, s.counters)
		}
		if err != nil && s.getUptime()-message.dueTime < streamTimeout {
			writer.closeConnection()
			if writer, err = s.openStream(remote); err == nil {
				err = writer.writeMessage(message.payload, s.counters)
			}
			if err != nil {
				s.config.Logger.Debug("stream send failed", "peer", remote.index, "error", err)
				sleepUnlessDone(s.lifetime, streamRetryInterval)
			}
		}
		if err != nil {
			writer.closeConnection()
			writer = nil
			s.counters.sendDropCount.Add(1)
		}
	}
}

// streamWriter is an authenticated outbound connection.
type streamWriter struct {
	connection net.Conn
	session    *session
	record     []byte
	// usedAddress is the peer's address in use at the dial, or nil. After a dial by name, the connection can lead to another record.
	usedAddress *socketAddress
	isTunnel    bool
}

// hasAddressChanged reports whether the address in use has changed since the dial, or a route has begun or ended. A second process can still read the connection.
func (w *streamWriter) hasAddressChanged(remote *peer) bool {
	used := remote.address.Load()
	return w.isTunnel != (remote.findRoute() != nil) || used != nil && (w.usedAddress == nil || *w.usedAddress != *used)
}

// chooseDialAddress prefers used, the address that answers probes. After a failure of a record, the dialer tries all records in turn.
func (s *streams) chooseDialAddress(remote *peer, used *socketAddress) string {
	if used != nil && (!remote.isConfigured(used) || remote.streamFailureEnd.Load() == 0) {
		return used.String()
	}
	return s.config.Peers[remote.index].Address
}

// openStream uses a tunnel if remote has a route, and otherwise TCP.
func (s *streams) openStream(remote *peer) (*streamWriter, error) {
	if remote.findRoute() != nil {
		return s.startWriter(s.lifetime, remote, &streamWriter{connection: s.tunnels.dialTunnel(remote), usedAddress: remote.address.Load(), isTunnel: true})
	}
	writer, err := s.dialStream(s.lifetime, remote)
	s.recordDial(remote, err)
	return writer, err
}

// dialStream opens a TCP stream, which is closed when lifetime ends.
func (s *streams) dialStream(lifetime context.Context, remote *peer) (*streamWriter, error) {
	dialer := net.Dialer{Timeout: streamTimeout, Control: configureStream}
	used := remote.address.Load()
	connection, err := dialer.DialContext(lifetime, "tcp", s.chooseDialAddress(remote, used))
	if err != nil {
		return nil, err
	}
	return s.startWriter(lifetime, remote, &streamWriter{connection: connection, usedAddress: used})
}

// startWriter completes the handshake on the connection of writer.
func (s *streams) startWriter(lifetime context.Context, remote *peer, writer *streamWriter) (_ *streamWriter, err error) {
	connection := writer.connection
	stopClosing := context.AfterFunc(lifetime, writer.closeConnection)
	if writer.session, err = s.initiateStream(remote, connection); err != nil {
		stopClosing()
		writer.closeConnection()
		return nil, err
	}
	// The peer sends nothing more, so the read returns when it closes. Then the next write fails at once.
	s.goroutines.Go(func() {
		_, _ = connection.Read(make([]byte, 1))
		stopClosing()
		writer.closeConnection()
	})
	return writer, nil
}

func (s *streams) initiateStream(remote *peer, connection net.Conn) (*session, error) {
	own, err := s.createInitiation(remote, packetStreamInitiation)
	if err != nil {
		return nil, err
	}
	if err := connection.SetDeadline(time.Now().Add(streamTimeout)); err != nil {
		return nil, err
	}
	if _, err := connection.Write(own.packet); err != nil {
		return nil, err
	}
	response := make([]byte, handshakeBytes)
	if _, err := io.ReadFull(connection, response); err != nil {
		return nil, err
	}
	if response[0] != packetStreamResponse || s.authenticateHandshake(response) != remote {
		return nil, errInvalidStream
	}
	opened, err := s.acceptResponse(remote, own, response)
	return opened, errors.Join(err, connection.SetDeadline(time.Time{}))
}

// writeMessage writes a record with the size of payload, then payload in records of maxRecordBytes.
func (w *streamWriter) writeMessage(payload []byte, totals *counters) error {
	w.record = w.appendRecord(w.record[:0], binary.BigEndian.AppendUint32(nil, uint32(len(payload))))
	for offset := 0; offset < len(payload); offset += maxRecordBytes {
		w.record = w.appendRecord(w.record, payload[offset:min(offset+maxRecordBytes, len(payload))])
		if err := w.connection.SetWriteDeadline(time.Now().Add(streamTimeout)); err != nil {
			return err
		}
		if _, err := w.connection.Write(w.record); err != nil {
			return err
		}
		totals.sentStreamBytes.Add(uint64(len(w.record)))
		w.record = w.record[:0]
	}
	totals.sent[payload[0]].addMessage(len(payload))
	return nil
}

func (w *streamWriter) appendRecord(buffer, plaintext []byte) []byte {
	nonce := w.session.outbound.encodeNonce(w.session.nextNonce)
	w.session.nextNonce++
	return w.session.outbound.aead.Seal(buffer, nonce, plaintext, nil)
}

// closeConnection accepts a nil receiver.
func (w *streamWriter) closeConnection() {
	if w != nil {
		_ = w.connection.Close()
	}
}
