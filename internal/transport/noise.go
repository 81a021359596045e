package transport

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"time"

	"github.com/flynn/noise"
	"github.com/oasisprotocol/curve25519-voi/primitives/x25519"

	"voltra.dev/voltra/internal/wire"
)

// A handshake packet is the packet header, a timestamp, one Noise KK message and a MAC. The message holds the sender's wire.VersionRange.
// This format is the same in every wire version from 9 on.
const (
	noiseMessageOffset = packetHeaderBytes + 8
	macOffset          = noiseMessageOffset + 32 + 2 + tagBytes
	handshakeBytes     = macOffset + macBytes
	macBytes           = 16
)

var cipherSuite = noise.NewCipherSuite(curve{}, noise.CipherAESGCM, noise.HashSHA256)

// curve is X25519 from curve25519-voi. noise.DH25519 derives the public key again in every DH call.
type curve struct{}

func (curve) GenerateKeypair(random io.Reader) (noise.DHKey, error) {
	var privateKey [32]byte
	if _, err := io.ReadFull(random, privateKey[:]); err != nil {
		return noise.DHKey{}, err
	}
	publicKey := derivePublicKey(privateKey)
	return noise.DHKey{Private: privateKey[:], Public: publicKey[:]}, nil
}

func (curve) DH(privateKey, publicKey []byte) ([]byte, error) {
	return x25519.X25519(privateKey, publicKey)
}
func (curve) DHLen() int     { return 32 }
func (curve) DHName() string { return "25519" }

func derivePublicKey(privateKey [32]byte) (publicKey [32]byte) {
	x25519.ScalarBaseMult(&publicKey, &privateKey)
	return publicKey
}

func (t *Transport) encodePrologue() []byte {
	return append([]byte("voltra/transport"), t.config.NetworkID[:]...)
}

// computeMAC authenticates the content of a packet outside a session with a key that only the two validators can derive,
// so that a forged packet costs one HMAC and consumes no peer's handshake allowance.
// The key depends on both peer IDs, so a peer that claims another's public key cannot relay its handshakes to that one.
func (t *Transport) computeMAC(remote *peer, content []byte) []byte {
	remote.macKeyOnce.Do(func() {
		secret, err := x25519.X25519(t.config.PrivateKey[:], t.config.Peers[remote.index].PublicKey[:])
		if err != nil {
			secret = []byte(rand.Text()) // a low-order public key: no handshake can succeed
		}
		input := binary.BigEndian.AppendUint16(t.encodePrologue(), min(t.config.Self, remote.index))
		key := sha256.Sum256(append(binary.BigEndian.AppendUint16(input, max(t.config.Self, remote.index)), secret...))
		remote.macKey = key[:]
	})
	mac := hmac.New(sha256.New, remote.macKey)
	mac.Write(content)
	return mac.Sum(nil)[:macBytes]
}

func (t *Transport) appendMAC(remote *peer, packet []byte) []byte {
	return append(packet, t.computeMAC(remote, packet)...)
}

// authenticateSender takes a packet that starts with appendSenderHeader and ends with appendMAC. It returns nil if the MAC is wrong.
func (t *Transport) authenticateSender(packet []byte) (remote *peer, content []byte) {
	size := len(packet) - macBytes
	if size < senderHeaderBytes || len(packet) > baseDatagramBytes {
		return nil, nil
	}
	if remote = t.findPeer(getSender(packet)); remote == nil || !hmac.Equal(packet[size:], t.computeMAC(remote, packet[:size])) {
		return nil, nil
	}
	return remote, packet[senderHeaderBytes:size]
}

// authenticateHandshake returns the sender of a handshake packet, or nil if its size or MAC is wrong.
func (t *Transport) authenticateHandshake(packet []byte) *peer {
	if len(packet) != handshakeBytes {
		return nil
	}
	remote, _ := t.authenticateSender(packet)
	return remote
}

func getTimestamp(packet []byte) uint64 { return binary.BigEndian.Uint64(packet[packetHeaderBytes:]) }

// newHandshakeState binds the network and the header of the initiation to the handshake.
func (t *Transport) newHandshakeState(remote *peer, initiation []byte, isInitiator bool) (*noise.HandshakeState, error) {
	return noise.NewHandshakeState(noise.Config{
		CipherSuite:   cipherSuite,
		Pattern:       noise.HandshakeKK,
		Initiator:     isInitiator,
		Prologue:      append(t.encodePrologue(), initiation[:noiseMessageOffset]...),
		StaticKeypair: noise.DHKey{Private: t.config.PrivateKey[:], Public: t.config.Peers[t.config.Self].PublicKey[:]},
		PeerStatic:    t.config.Peers[remote.index].PublicKey[:],
	})
}

func (t *Transport) newHandshakeHeader(packetType byte, sessionID uint32) []byte {
	header := appendPacketHeader(make([]byte, 0, handshakeBytes), packetType, t.config.Self, sessionID)
	return binary.BigEndian.AppendUint64(header, uint64(time.Now().UnixNano()))
}

// initiation is an own handshake that awaits its response.
type initiation struct {
	packet []byte
	state  *noise.HandshakeState
}

func (t *Transport) createInitiation(remote *peer, packetType byte) (*initiation, error) {
	var random [4]byte
	if _, err := rand.Read(random[:]); err != nil {
		return nil, err
	}
	header := t.newHandshakeHeader(packetType, binary.BigEndian.Uint32(random[:])|1) // an ID is never 0
	state, err := t.newHandshakeState(remote, header, true)
	if err != nil {
		return nil, err
	}
	packet, _, _, err := state.WriteMessage(header, t.encodeVersions())
	if err != nil {
		return nil, err
	}
	return &initiation{packet: t.appendMAC(remote, packet), state: state}, nil
}

// acceptInitiation answers an initiation that passed authenticateHandshake.
func (t *Transport) acceptInitiation(remote *peer, packet []byte) (response []byte, accepted *session, err error) {
	state, err := t.newHandshakeState(remote, packet, false)
	if err != nil {
		return nil, nil, err
	}
	payload, _, _, err := state.ReadMessage(nil, packet[noiseMessageOffset:macOffset])
	if err != nil {
		return nil, nil, err
	}
	version, err := t.negotiateVersion(remote, payload)
	if err != nil {
		return nil, nil, err
	}
	response, inbound, outbound, err := state.WriteMessage(t.newHandshakeHeader(packet[0]+1, getSessionID(packet)), t.encodeVersions())
	if err != nil {
		return nil, nil, err
	}
	accepted, err = newSession(getSessionID(packet), version, outbound, inbound)
	return t.appendMAC(remote, response), accepted, err
}

// acceptResponse completes the handshake with a response that passed authenticateHandshake.
func (t *Transport) acceptResponse(remote *peer, own *initiation, packet []byte) (*session, error) {
	payload, outbound, inbound, err := own.state.ReadMessage(nil, packet[noiseMessageOffset:macOffset])
	if err != nil {
		return nil, err
	}
	version, err := t.negotiateVersion(remote, payload)
	if err != nil {
		return nil, err
	}
	return newSession(getSessionID(own.packet), version, outbound, inbound)
}

func (t *Transport) encodeVersions() []byte {
	return []byte{t.config.Versions.Min, t.config.Versions.Max}
}

// negotiateVersion takes the result of remote's encodeVersions. It logs the first mismatch with each peer.
func (t *Transport) negotiateVersion(remote *peer, payload []byte) (uint8, error) {
	version, err := t.config.Versions.Negotiate(wire.VersionRange{Min: payload[0], Max: payload[1]})
	if err != nil && !remote.hasLoggedMismatch.Swap(true) {
		t.config.Logger.Warn("a peer has no common wire version", "peer", remote.index, "error", err)
	}
	return version, err
}

func newSession(id uint32, version uint8, outbound, inbound *noise.CipherState) (*session, error) {
	outboundAEAD, outboundError := newAEAD(outbound, version)
	inboundAEAD, inboundError := newAEAD(inbound, version)
	return &session{id: id, version: version, outbound: newDirectionCipher(outboundAEAD), inbound: newDirectionCipher(inboundAEAD)},
		errors.Join(outboundError, inboundError)
}

// newAEAD takes the key out of state, because datagrams need explicit nonces.
func newAEAD(state *noise.CipherState, version uint8) (cipher.AEAD, error) {
	key := state.UnsafeKey()
	if version >= wire.Version10 {
		return newSIVCipher(key[:])
	}
	block, err := aes.NewCipher(key[:])
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}
