package transport

import (
	"crypto/cipher"
	"encoding/binary"
	"sync"
	"sync/atomic"

	"voltra.dev/voltra/internal/protocol"
)

const (
	// rekeyNonce is the packet count after which the sender requests a new session.
	rekeyNonce = 1 << 24
	// maxNonce is the packet count after which a session cannot send.
	maxNonce = 1<<32 - 1

	replayWindowWords = 32
)

// directionCipher is the cipher of one direction, with the nonce encoding of Noise.
// The nonce is a field because a local array would escape to the heap on every call.
type directionCipher struct {
	aead   cipher.AEAD
	memory []byte // of aead, only for prefetching
	nonce  [nonceBytes]byte
}

func newDirectionCipher(aead cipher.AEAD) directionCipher {
	return directionCipher{aead: aead, memory: viewCipherMemory(aead)}
}

func (c *directionCipher) encodeNonce(counter uint64) []byte {
	binary.BigEndian.PutUint64(c.nonce[4:], counter)
	return c.nonce[:]
}

// session holds the keys of one completed handshake.
type session struct {
	id uint32
	// version is the highest wire version of both peers. It selects the cipher.
	version uint8

	// Owned by the sending goroutine.
	outbound  directionCipher
	nextNonce uint64

	// Owned by the receiving goroutine.
	inbound directionCipher
	window  replayWindow

	// searches describes the peer's searches which have named this session. The router owns it.
	searches searchHistory
}

// sealPacket fills in the header of packet, whose frames start at dataHeaderBytes, and encrypts it in place.
func (s *session) sealPacket(packet []byte, self protocol.ValidatorIndex) []byte {
	header := binary.BigEndian.AppendUint32(appendPacketHeader(packet[:0], packetData, self, s.id), uint32(s.nextNonce))
	nonce := s.outbound.encodeNonce(s.nextNonce)
	s.nextNonce++
	// Each header field selects the key or the nonce, so the header needs no separate authentication.
	return s.outbound.aead.Seal(header, nonce, packet[dataHeaderBytes:], nil)
}

// openPacket decrypts a data packet in place, unless it is forged or replayed.
func (s *session) openPacket(packet []byte) (frames []byte, isValid bool) {
	counter := uint64(binary.BigEndian.Uint32(packet[packetHeaderBytes:]))
	if !s.window.isNew(counter) {
		return nil, false
	}
	ciphertext := packet[dataHeaderBytes:]
	frames, err := s.inbound.aead.Open(ciphertext[:0], s.inbound.encodeNonce(counter), ciphertext, nil)
	if err != nil {
		return nil, false
	}
	s.window.markReceived(counter)
	return frames, true
}

func appendSenderHeader(buffer []byte, packetType byte, sender protocol.ValidatorIndex) []byte {
	return binary.BigEndian.AppendUint16(append(buffer, packetType), sender)
}

func appendPacketHeader(buffer []byte, packetType byte, sender protocol.ValidatorIndex, sessionID uint32) []byte {
	return binary.BigEndian.AppendUint32(appendSenderHeader(buffer, packetType, sender), sessionID)
}

func getSender(packet []byte) protocol.ValidatorIndex { return binary.BigEndian.Uint16(packet[1:]) }

func getSessionID(packet []byte) uint32 { return binary.BigEndian.Uint32(packet[3:]) }

// replayWindow is a ring bitmap of the most recent nonces.
type replayWindow struct {
	highestWord uint64
	words       [replayWindowWords]uint64
}

func (w *replayWindow) isNew(nonce uint64) bool {
	word := nonce / 64
	return word > w.highestWord ||
		(w.highestWord-word < replayWindowWords && w.words[word%replayWindowWords]&(1<<(nonce%64)) == 0)
}

// markReceived records a nonce for which isNew is true.
func (w *replayWindow) markReceived(nonce uint64) {
	word := nonce / 64
	for cleared := word; cleared > w.highestWord && word-cleared < replayWindowWords; cleared-- {
		w.words[cleared%replayWindowWords] = 0
	}
	w.highestWord = max(w.highestWord, word)
	w.words[word%replayWindowWords] |= 1 << (nonce % 64)
}

// peer is the state of one remote validator that the goroutines share.
type peer struct {
	index    protocol.ValidatorIndex
	isUnused bool
	address  atomic.Pointer[socketAddress] // nil until the host name is resolved
	// records holds the configured IP address, or those of the host name.
	records          atomic.Pointer[[]*socketAddress]
	alternates       [alternateCount]atomic.Pointer[socketAddress]
	streamFailureEnd atomic.Int64 // an uptime

	macKeyOnce sync.Once
	macKey     []byte

	hasLoggedMismatch atomic.Bool

	// isHandshakeRequested asks the handshaker for a session ahead of its eager schedule.
	isHandshakeRequested atomic.Bool
	// isSessionDoubted is set from an unanswered check until an answered one or a new session. The peer can have restarted
	// without the alternate at which it reached this validator, and learns that only from an initiation.
	isSessionDoubted atomic.Bool
	// initiationID is the session ID of the last own initiation, or 0 once it is answered.
	initiationID atomic.Uint32

	// datagramBytes is 0 until the first probe; see getDatagramBytes.
	datagramBytes atomic.Int32
	// isUnanswered is set while the last check of the path got no acknowledgment.
	isUnanswered           atomic.Bool
	isLosingLargeDatagrams atomic.Bool
	// unansweredCount is the number of data packets that were sent to the peer since the last one from it.
	unansweredCount atomic.Uint32

	// route is the last one that the peer has echoed; see findRoute.
	route atomic.Pointer[hopList]
	// hasRelayedHandshake means that a session can belong to a process that no configured address reaches; see relayHandshake.
	hasRelayedHandshake atomic.Bool
	// isSessionUnshared means that the process at the end of the route has none of the sessions, as after its restart.
	isSessionUnshared atomic.Bool
	// relayedSentCount and relayedReceivedCount count the data packets in envelopes.
	relayedSentCount, relayedReceivedCount atomic.Uint64

	promotionMutex sync.Mutex
	// current encrypts outbound packets. previous still decrypts, which resolves a simultaneous open.
	current, previous atomic.Pointer[session]
	// unconfirmed holds sessions in which this validator is the responder. One becomes current only when
	// it decrypts a packet, which a replayed initiation cannot achieve. Slot 0 is for initiations with a
	// new highest timestamp. Slot 1 is for the others: replays, or a peer whose clock was set back.
	unconfirmed [2]atomic.Pointer[session]
}

func (p *peer) findSession(id uint32) (found *session, isConfirmed bool) {
	for index, slot := range [...]*atomic.Pointer[session]{&p.current, &p.previous, &p.unconfirmed[0], &p.unconfirmed[1]} {
		if candidate := slot.Load(); candidate != nil && candidate.id == id {
			return candidate, index < 2
		}
	}
	return nil, false
}

// promoteSession makes confirmed the current session of remote and releases the messages that wait for it.
func (t *Transport) promoteSession(remote *peer, confirmed *session) {
	remote.promotionMutex.Lock()
	if replaced := remote.current.Load(); replaced != nil {
		remote.previous.Store(replaced)
	} else {
		t.counters.sessionCount.Add(1)
	}
	remote.current.Store(confirmed)
	for index := range remote.unconfirmed {
		remote.unconfirmed[index].CompareAndSwap(confirmed, nil)
	}
	remote.promotionMutex.Unlock()
	remote.isHandshakeRequested.Store(false)
	remote.isSessionDoubted.Store(false)
	remote.isSessionUnshared.Store(false)
	t.counters.handshakeCount.Add(1)
	t.sender.enqueueControl(remote.index, nil)
	t.probeRecords(remote)
	t.prober.offerEvent(pathEvent{remote: remote})
}
