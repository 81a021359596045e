package transport

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"slices"
	"time"

	"voltra.dev/voltra/internal/wire"
)

const (
	// minStreamBytesPerSecond sets the deadline of a message, so that a slow sender releases the storage.
	// A requested message only needs one record in each streamTimeout, because this validator's own link can be the slow one.
	minStreamBytesPerSecond = 1 << 20
	inboxPollInterval       = 5 * time.Millisecond
)

// countMaxUnconfirmedStreams bounds the connections that have not yet delivered a valid record. The oldest is evicted.
func countMaxUnconfirmedStreams(peerCount int) int { return min(256+peerCount, 1024) }

// CountMaxStreams returns the most TCP connections, and so file descriptors, that a transport holds.
// A peer has a stream in each direction, and a reverse dial.
func CountMaxStreams(peerCount int) int { return 3*peerCount + countMaxUnconfirmedStreams(peerCount) }

// inboundStream is the receive state of one peer, guarded by streams.mutex. It outlives connections.
type inboundStream struct {
	cancel            context.CancelFunc // ends the current connection
	handshakes, bytes tokenBucket
}

// streamReader is an inbound connection whose handshake is complete.
type streamReader struct {
	connection io.Reader
	session    *session
	nextNonce  uint64
	record     []byte
}

// readRecord decrypts the next record, which must have the size of plaintext.
func (r *streamReader) readRecord(plaintext []byte) error {
	r.record = slices.Grow(r.record[:0], len(plaintext)+tagBytes)[:len(plaintext)+tagBytes]
	if _, err := io.ReadFull(r.connection, r.record); err != nil {
		return err
	}
	nonce := r.session.inbound.encodeNonce(r.nextNonce)
	r.nextNonce++
	_, err := r.session.inbound.aead.Open(plaintext[:0], nonce, r.record, nil)
	return err
}

func (r *streamReader) readMessageSize() (int, error) {
	var encoded [4]byte
	if err := r.readRecord(encoded[:]); err != nil {
		return 0, err
	}
	size := binary.BigEndian.Uint32(encoded[:])
	if size == 0 {
		return 0, errDialRequest
	}
	if size > MaxPayloadBytes {
		return 0, errInvalidStream
	}
	return int(size), nil
}

func (s *streams) acceptConnections() {
	for {
		connection, err := s.listener.Accept()
		if err != nil {
			if !sleepUnlessDone(s.lifetime, streamRetryInterval) { // the error can be temporary, such as EMFILE
				return
			}
			continue
		}
		s.startInbound(connection)
	}
}

// startInbound takes a TCP connection or a tunnel.
func (s *streams) startInbound(connection net.Conn) {
	s.mutex.Lock()
	if len(s.unconfirmed) == countMaxUnconfirmedStreams(len(s.peers)) {
		_ = s.unconfirmed[0].Close()
		s.unconfirmed = slices.Delete(s.unconfirmed, 0, 1)
	}
	s.unconfirmed = append(s.unconfirmed, connection)
	s.mutex.Unlock()
	s.goroutines.Go(func() {
		if err := s.serveInbound(connection); !errors.Is(err, io.EOF) && s.lifetime.Err() == nil {
			s.config.Logger.Debug("inbound stream ended", "address", connection.RemoteAddr(), "error", err)
		}
	})
}

func (s *streams) serveInbound(connection net.Conn) error {
	lifetime, cancel := context.WithCancel(s.lifetime)
	defer cancel()
	context.AfterFunc(lifetime, func() { _ = connection.Close() })

	size := 0
	remote, reader, err := s.acceptStream(connection)
	if err == nil {
		if _, isTCP := connection.(*net.TCPConn); isTCP {
			signalChannel(s.checker.inboundHandshakes)
		}
		size, err = reader.readMessageSize()
	}
	s.mutex.Lock()
	s.unconfirmed = slices.DeleteFunc(s.unconfirmed, func(other net.Conn) bool { return other == connection })
	if err == nil {
		// A valid record proves that the initiation was not replayed, so this stream replaces the peer's last one.
		stream := s.inbound[remote.index]
		if stream.cancel != nil {
			stream.cancel()
		}
		stream.cancel = cancel
	}
	s.mutex.Unlock()
	if errors.Is(err, errDialRequest) {
		cancel()
		s.checker.dialBack(remote)
		return io.EOF
	}

	for err == nil {
		if err = s.receiveMessage(lifetime, connection, remote, reader, size); err != nil {
			break
		}
		if err = connection.SetDeadline(time.Now().Add(2 * streamIdleTimeout)); err == nil {
			size, err = reader.readMessageSize()
		}
	}
	return err
}

func (s *streams) acceptStream(connection net.Conn) (*peer, *streamReader, error) {
	if err := connection.SetDeadline(time.Now().Add(streamTimeout)); err != nil {
		return nil, nil, err
	}
	packet := make([]byte, handshakeBytes)
	if _, err := io.ReadFull(connection, packet); err != nil {
		return nil, nil, err
	}
	remote := s.authenticateHandshake(packet)
	if remote == nil || packet[0] != packetStreamInitiation {
		s.counters.invalidPacketCount.Add(1)
		return nil, nil, errInvalidStream
	}
	s.mutex.Lock()
	if s.inbound[remote.index] == nil {
		s.inbound[remote.index] = &inboundStream{}
	}
	isAllowed := s.inbound[remote.index].handshakes.takeTokens(s.getUptime(), handshakeLimit, 1)
	s.mutex.Unlock()
	if !isAllowed {
		s.counters.rateLimitDropCount.Add(1)
		return nil, nil, io.EOF
	}
	response, accepted, err := s.acceptInitiation(remote, packet)
	if err == nil {
		_, err = connection.Write(response)
	}
	return remote, &streamReader{connection: connection, session: accepted}, err
}

// receiveMessage reads and delivers a message of size bytes. It allocates one record at a time, as they arrive.
func (s *streams) receiveMessage(lifetime context.Context, connection net.Conn, remote *peer, reader *streamReader, size int) error {
	var records [][]byte
	var held *reservation
	startTime := time.Now()
	for offset := 0; offset < size; offset += maxRecordBytes {
		deadline := startTime.Add(streamTimeout + time.Duration(offset)*time.Second/minStreamBytesPerSecond)
		if held != nil && held.isRequested && time.Until(deadline) < streamTimeout {
			deadline = time.Now().Add(streamTimeout)
		}
		if err := connection.SetDeadline(deadline); err != nil {
			return err
		}
		record := make([]byte, min(maxRecordBytes, size-offset))
		if err := reader.readRecord(record); err != nil {
			return err
		}
		s.counters.receivedStreamBytes.Add(uint64(len(reader.record)))
		if held == nil {
			kind := wire.Kind(record[0])
			if !kind.IsAllowed(size, wire.CarrierStream) {
				s.counters.invalidPacketCount.Add(1)
				return errInvalidStream
			}
			held = s.storage.openReservation(s.getUptime(), remote.index, kind, func() { _ = connection.Close() })
			defer s.storage.releaseReservation(held)
		}
		if !s.storage.growReservation(s.getUptime(), held, len(record)) {
			return errEvictedMessage
		}
		records = append(records, record)
		s.mutex.Lock()
		delay := s.inbound[remote.index].bytes.borrowTokens(s.getUptime(), s.receiveLimit, max(len(record), 16*minMessageCostBytes))
		s.mutex.Unlock()
		if !sleepUnlessDone(lifetime, max(delay, s.config.chargeInbound(len(reader.record)))) {
			return lifetime.Err()
		}
	}
	return s.deliverMessage(lifetime, held, Received{From: remote.index, Payload: slices.Concat(records...)})
}

// deliverMessage waits for capacity in the inbox, which delays the next read and so the sender.
func (s *streams) deliverMessage(lifetime context.Context, held *reservation, message Received) error {
	s.counters.received[message.Payload[0]].addMessage(len(message.Payload))
	for {
		if _, occupancy := s.inbox.measureOccupancy(); occupancy < maxStreamOccupancy && s.inbox.pushBatch([]Received{message}, true) {
			return nil
		}
		if !sleepUnlessDone(lifetime, inboxPollInterval) {
			return lifetime.Err()
		}
		if !s.storage.growReservation(s.getUptime(), held, 0) {
			return errEvictedMessage
		}
	}
}
