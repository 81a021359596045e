package transport

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

func openStream(t *testing.T, from *Transport, to protocol.ValidatorIndex) *streamWriter {
	t.Helper()
	writer, err := from.streams.dialStream(from.lifetime, &from.peers[to])
	if err != nil {
		t.Fatal(err)
	}
	return writer
}

func TestStalledStreamsHoldOnlyWhatTheySent(t *testing.T) {
	const stalledCount = 24
	configs := createConfigs(t, 2+stalledCount)
	receiver, sender := startPair(t, configs)
	// streamTimeout runs from each write, so all handshakes and all encryption precede the first one.
	var stalled []*Transport
	for _, config := range configs[2:] {
		stalled = append(stalled, startTransport(t, config))
	}
	records, bundle := map[*streamWriter][]byte{}, createPayload(wire.KindBundle, 3<<20)
	for _, transport := range stalled {
		writer := openStream(t, transport, 0)
		records[writer] = writer.appendRecord(writer.appendRecord(nil, binary.BigEndian.AppendUint32(nil, MaxPayloadBytes)), createPayload(wire.KindBundle, maxRecordBytes))
	}
	for writer, content := range records {
		require.NoError(t, writer.connection.SetDeadline(time.Time{}))
		if _, err := writer.connection.Write(content); err != nil {
			t.Fatal(err)
		}
	}
	holdsStalledRecords := func() bool {
		storage := receiver.streams.storage
		storage.mutex.Lock()
		defer storage.mutex.Unlock()
		return storage.totalBytes == stalledCount*maxRecordBytes
	}
	waitUntil(t, "each stalled stream holds one record", holdsStalledRecords)
	sendPayloads(sender, 0, bundle)
	receiveMessages(t, receiver, 1)
	waitUntil(t, "the bundle has passed the streams that are still stalled", holdsStalledRecords)
}

func TestStorageEvictsUnrequestedAndStalledMessagesFirst(t *testing.T) {
	storage := newStreamStorage(1000)
	var evicted []protocol.ValidatorIndex
	receiveBytes := func(now time.Duration, from protocol.ValidatorIndex, byteCount int) {
		storage.growReservation(now, storage.openReservation(now, from, wire.KindBundle, func() { evicted = append(evicted, from) }), byteCount)
	}
	storage.recordRequest(0, protocol.Message{To: []protocol.ValidatorIndex{1, 5}, Payload: []byte{byte(wire.KindBundleRequest)}})
	storage.recordRequest(0, protocol.Message{To: []protocol.ValidatorIndex{2}, Payload: []byte{byte(wire.KindBatchRequest)}})
	receiveBytes(0, 1, 600)
	receiveBytes(time.Second, 2, 100)
	receiveBytes(9*time.Second, 3, 200)
	receiveBytes(10*time.Second, 4, 200)
	receiveBytes(11*time.Second, 5, 500)
	if expected := []protocol.ValidatorIndex{2, 3, 4, 1}; !slices.Equal(evicted, expected) || storage.totalBytes != 500 {
		t.Fatalf("evicted peers %v and holds %d bytes, expected %v and 500", evicted, storage.totalBytes, expected)
	}
}

func TestReceiverEnforcesSizeAndCarrier(t *testing.T) {
	receiver, sender := startPair(t, createConfigs(t, 2))
	for _, payload := range [][]byte{createPayload(wire.KindStatus, 100), createPayload(wire.KindShard, 1<<20), createPayload(255, 1)} {
		writer := openStream(t, sender, 0)
		_ = writer.writeMessage(payload, sender.counters) // It can fail, because the receiver closes the stream.
		waitUntil(t, "the receiver closes the stream", func() bool { return writer.connection.SetDeadline(time.Time{}) != nil })
		if traffic := receiver.GetStats().ReceivedByKind[wire.Kind(payload[0])]; traffic.Count > 0 {
			t.Errorf("a stream delivered kind %d with %d bytes", payload[0], len(payload))
		}
	}
	r := newReceiver(createOfflineTransport(0, 2))
	for _, invalid := range []frame{
		{data: createPayload(wire.KindBundle, 10)}, {data: createPayload(wire.KindLease, 1000)}, {data: createPayload(255, 1)},
		{data: []byte{1}, kind: wire.KindForward, isFragment: true, messageBytes: 1000},
	} {
		if r.handleFrames(&r.peers[1], appendFrame(nil, invalid)) || len(r.batch) > 0 || r.states[1].reassembly.totalBytes > 0 {
			t.Errorf("a datagram frame of kind %d was accepted", invalid.data[0])
		}
	}
}
