package transport

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// createOfflineTransport returns validator self of peerCount, without sockets or goroutines.
func createOfflineTransport(self protocol.ValidatorIndex, peerCount int) *Transport {
	offline := &Transport{socket: &datagramSocket{}, counters: &counters{}, config: Config{Self: self, PrivateKey: [32]byte{1: byte(self)}, Peers: make([]Peer, peerCount), MaxDatagramBytes: DefaultDatagramBytes, Versions: wire.GetSupportedVersions(), ReadInterval: defaultReadInterval},
		peers: make([]peer, peerCount), inbox: newInbox()}
	for index := range offline.peers {
		offline.peers[index].index = protocol.ValidatorIndex(index)
	}
	for index := range 2 {
		offline.config.Peers[index].PublicKey = derivePublicKey([32]byte{1: byte(index)})
	}
	offline.sender, offline.handshaker, offline.prober = newSender(offline), newHandshaker(offline), newProber(offline)
	offline.router, offline.tunnels = newRouter(offline), newTunnels(offline)
	return offline
}

func openOfflineSessions(t testing.TB, initiator, responder *Transport) (initiated, accepted *session) {
	own, err := initiator.createInitiation(&initiator.peers[responder.config.Self], packetInitiation)
	if err != nil {
		t.Fatal(err)
	}
	response, accepted, err := responder.acceptInitiation(responder.authenticateHandshake(own.packet), own.packet)
	if err != nil {
		t.Fatal(err)
	}
	if initiated, err = initiator.acceptResponse(&initiator.peers[responder.config.Self], own, response); err != nil {
		t.Fatal(err)
	}
	return initiated, accepted
}

// KB2326. The responder has dropped the session of its first response, and then gets a copy of the initiation.
func TestSessionOfARepeatedInitiationIsReplaced(t *testing.T) {
	initiator, responder := createOfflineTransport(0, 2), createOfflineTransport(1, 2)
	remote := &responder.peers[0]
	_, earlier := openOfflineSessions(t, initiator, responder)
	own, err := initiator.createInitiation(&initiator.peers[1], packetInitiation)
	require.NoError(t, err)
	event, progress := handshakeEvent{remote: remote, packet: own.packet, isFresh: true}, &handshakeProgress{}
	responder.handshaker.answerInitiation(0, event, progress)
	initiated, err := initiator.acceptResponse(&initiator.peers[1], own, progress.answered[0].response)
	require.NoError(t, err)
	remote.dropAlternates(&socketAddress{}, earlier)
	responder.handshaker.answerInitiation(0, event, progress)

	require.False(t, newReceiver(responder).handleDataPacket(initiated.sealPacket(make([]byte, dataHeaderBytes, 100), 0), false))
	require.True(t, remote.isHandshakeRequested.Load(), "a new handshake is requested")
}

func TestReplayWindowMatchesSet(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var window replayWindow
	var highest uint64
	isReceived := map[uint64]bool{}
	for range 200000 {
		nonce := uint64(max(0, int(highest)+random.IntN(2600)-2500))
		if random.IntN(5000) == 0 {
			nonce += 10000
		}
		isNew := window.isNew(nonce)
		if (isNew && isReceived[nonce]) || (!isNew && !isReceived[nonce] && nonce+64*(replayWindowWords-1) > highest) {
			t.Fatalf("isNew(%d) is %t with highest nonce %d", nonce, isNew, highest)
		}
		if isNew {
			window.markReceived(nonce)
			isReceived[nonce], highest = true, max(highest, nonce)
		}
	}
}

func TestFloodStarvesNoOtherClassOrPeer(t *testing.T) {
	r := newReceiver(createOfflineTransport(0, 2000))
	isAccepted := func(from int, kind wire.Kind) bool {
		countBefore := len(r.batch)
		r.handleFrames(&r.peers[from], appendFrame(nil, frame{data: createPayload(kind, 1024)}))
		return len(r.batch) > countBefore
	}
	for range 5000 {
		isAccepted(1, wire.KindShard)
		isAccepted(2, wire.KindStatus)
	}
	if len(r.batch) != 4096+256 {
		t.Errorf("accepted %d messages, expected the bursts of 4096 shards and 256 statuses", len(r.batch))
	}
	if !isAccepted(1, wire.KindStatus) || !isAccepted(2, wire.KindShard) || !isAccepted(3, wire.KindShard) {
		t.Error("a flood consumed the allowance of another class or peer")
	}
	r.now, r.occupancy = time.Second, 0.5
	if isAccepted(1, wire.KindShard) || !isAccepted(3, wire.KindShard) {
		t.Error("at occupancy 0.5, expected only the flooding peer's shard to be dropped")
	}
	if r.occupancy = 0.9; isAccepted(3, wire.KindShard) || !isAccepted(3, wire.KindStatus) {
		t.Error("at occupancy 0.9, expected only statuses to be accepted")
	}
}

func TestShuffledFragmentsAreReassembled(t *testing.T) {
	s, r := createOfflineTransport(0, 2).sender, newReceiver(createOfflineTransport(1, 2))
	var source outbox
	expected := map[int][]byte{}
	for size := 1400; size < 20000; size += 611 {
		expected[size] = createPayload(wire.KindBatch, size)
		source.pushMessage(queuedMessage{payload: expected[size]})
	}
	var packets [][]byte
	for source.messages.countItems() > 0 {
		// The size of the path changes within messages.
		packets = append(packets, s.appendFrames(make([]byte, dataHeaderBytes), &source, []int{baseDatagramBytes, DefaultDatagramBytes}[len(packets)%2]))
	}
	for _, index := range rand.New(rand.NewPCG(3, 4)).Perm(len(packets)) {
		if len(packets[index])+tagBytes > DefaultDatagramBytes || !r.handleFrames(&r.peers[0], packets[index][dataHeaderBytes:]) {
			t.Fatalf("packet %d of %d bytes is oversized or malformed", index, len(packets[index]))
		}
	}
	for _, message := range r.batch {
		if bytes.Equal(message.Payload, expected[len(message.Payload)]) {
			delete(expected, len(message.Payload))
		}
	}
	if len(expected) > 0 {
		t.Fatalf("%d messages are missing or altered", len(expected))
	}
}

func TestReassemblyIsBounded(t *testing.T) {
	r := newReceiver(createOfflineTransport(0, 2))
	state := &r.states[1].reassembly
	for id := range 1000 {
		size := []int{maxFragmentedBytes, 10}[id/500]
		r.handleFrames(&r.peers[1], appendFrame(nil, frame{data: []byte{1}, kind: wire.KindBatch, isFragment: true, messageID: uint16(id), messageBytes: size}))
		if state.totalBytes > maxPartialBytes || len(state.partials) > maxPartialMessages {
			t.Fatalf("reassembly holds %d bytes in %d messages", state.totalBytes, len(state.partials))
		}
	}
	if state.dropExpired(2 * maxPartialAge); state.totalBytes != 0 {
		t.Fatalf("%d bytes remain after expiry, expected 0", state.totalBytes)
	}
}

func TestQueueWithoutSessionIsBounded(t *testing.T) {
	s := createOfflineTransport(0, 2).sender
	for range 1000 {
		s.enqueueMessages([]protocol.Message{{To: []protocol.ValidatorIndex{1}, Payload: createPayload(wire.KindShard, 1024)}})
	}
	s.takeSubmissions(0)
	if count := s.outboxes[1][classOther].messages.countItems(); count != maxHandshakeOutboxBytes/1024 || !s.peers[1].isHandshakeRequested.Load() {
		t.Fatalf("%d messages wait, expected %d and a handshake request", count, maxHandshakeOutboxBytes/1024)
	}
}

func TestOldSessionRequestsNewKeys(t *testing.T) {
	first := createOfflineTransport(0, 2)
	initiated, _ := openOfflineSessions(t, first, createOfflineTransport(1, 2))
	first.peers[1].current.Store(initiated)
	initiated.nextNonce = maxNonce
	first.sender.sendDataPacket(0, 1)
	if initiated.nextNonce != maxNonce || !first.peers[1].isHandshakeRequested.Load() {
		t.Fatal("a session at maxNonce must request a handshake and send nothing")
	}
}

func TestHandshakeForAPeerWithTheSamePublicKeyIsRejected(t *testing.T) {
	first, second := createOfflineTransport(0, 3), createOfflineTransport(1, 3)
	first.config.Peers[2].PublicKey = first.config.Peers[1].PublicKey
	own, err := first.createInitiation(&first.peers[2], packetInitiation)
	if err != nil || second.authenticateHandshake(own.packet) != nil {
		t.Fatalf("peer 1 accepts an initiation for peer 2 (error %v)", err)
	}
}

func TestHandshakeSelectsTheHighestCommonVersion(t *testing.T) {
	first, second := createOfflineTransport(0, 2), createOfflineTransport(1, 2)
	first.config.Versions, second.config.Versions = wire.VersionRange{Min: 9, Max: 11}, wire.VersionRange{Min: 10, Max: 12}
	if initiated, accepted := openOfflineSessions(t, first, second); initiated.version != 11 || accepted.version != 11 {
		t.Fatalf("the versions are %d and %d, expected 11", initiated.version, accepted.version)
	}
	second.config.Versions.Min, second.config.Logger = 12, slog.New(slog.DiscardHandler)
	own, _ := first.createInitiation(&first.peers[1], packetInitiation)
	if _, _, err := second.acceptInitiation(&second.peers[0], own.packet); err == nil {
		t.Fatal("versions 9 to 11 and version 12 have a session")
	}
}

// FuzzHandlePacket passes the input as a raw datagram and as the frames of an authenticated one.
func FuzzHandlePacket(f *testing.F) {
	first, second := createOfflineTransport(0, 2), createOfflineTransport(1, 2)
	initiated, accepted := openOfflineSessions(f, first, second)
	second.peers[0].current.Store(accepted)
	own, _ := first.createInitiation(&first.peers[1], packetInitiation)
	f.Add(own.packet)
	f.Add(appendPathFrame(make([]byte, dataHeaderBytes), pathFrame{frameType: frameProbe, sizeBytes: minDatagramBytes})[dataHeaderBytes:])
	f.Add(appendFrame(nil, frame{data: []byte{1, 2, 3}}))
	f.Add(appendFrame(nil, frame{data: []byte{1, 2}, kind: 4, isFragment: true, messageID: 9, messageBytes: 4, offset: 2}))
	f.Fuzz(func(t *testing.T, input []byte) {
		r := newReceiver(second)
		r.handlePacket(bytes.Clone(input))
		if len(r.batch) > 0 {
			t.Fatal("an unauthenticated packet was delivered")
		}
		r.handlePacket(initiated.sealPacket(append(make([]byte, dataHeaderBytes), input...), 0))
		for _, message := range r.batch {
			if len(message.Payload) == 0 || len(message.Payload) > maxFragmentedBytes {
				t.Fatalf("delivered a message of %d bytes", len(message.Payload))
			}
		}
	})
}

// FuzzReadMessageSize passes the input as the plaintext of a stream's first record, and as its raw bytes.
func FuzzReadMessageSize(f *testing.F) {
	initiated, accepted := openOfflineSessions(f, createOfflineTransport(0, 2), createOfflineTransport(1, 2))
	f.Add([]byte{0, 0, 0, 1})
	f.Add([]byte{255, 0, 0, 0})
	f.Fuzz(func(t *testing.T, input []byte) {
		initiated.nextNonce = 0
		for _, record := range [][]byte{input, (&streamWriter{session: initiated}).appendRecord(nil, input)} {
			reader := streamReader{connection: bytes.NewReader(record), session: accepted}
			if size, err := reader.readMessageSize(); err == nil && (size < 1 || size > MaxPayloadBytes) {
				t.Fatalf("accepted message size %d", size)
			}
		}
	})
}
