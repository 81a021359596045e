package transport

import (
	"bytes"
	"crypto/subtle"
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/wire"
)

// KB1444. A copy of a session stands for a resumed memory snapshot, which repeats the key and the nonce.
func TestResumedSnapshotRepeatsNoKeystream(t *testing.T) {
	for name, seal := range map[string]func(*session, []byte) []byte{
		"datagram": func(sender *session, plaintext []byte) []byte {
			return sender.sealPacket(append(make([]byte, dataHeaderBytes), plaintext...), 0)[dataHeaderBytes:]
		},
		"stream": func(sender *session, plaintext []byte) []byte {
			return (&streamWriter{session: sender}).appendRecord(nil, plaintext)
		},
	} {
		original, _ := openOfflineSessions(t, createOfflineTransport(0, 2), createOfflineTransport(1, 2))
		snapshot, difference := *original, make([]byte, 64)
		subtle.XORBytes(difference, seal(original, make([]byte, 64))[:64], seal(&snapshot, append(make([]byte, 63), 1)))
		require.NotContains(t, string(difference), string(make([]byte, 8)), "%s: the ciphertexts of the original and the snapshot share 8 bytes", name)
	}
}

func TestSIVCipherMatchesItsFormatAndRejectsEveryChange(t *testing.T) {
	aead, err := newSIVCipher(bytes.Repeat([]byte{1}, 32))
	require.NoError(t, err)
	nonce, plaintext := bytes.Repeat([]byte{2}, nonceBytes), []byte("a plaintext of two blocks")
	ciphertext := aead.Seal(nil, nonce, plaintext, nil)
	// The value is from the OpenSSL bindings of Node.js.
	require.Equal(t, "1f24a0818ac3dd8c76874b4156183e27ac20c02781383fa09dce3ea76634f8f5e48b34ac929b193663", hex.EncodeToString(ciphertext))
	opened, err := aead.Open(nil, nonce, ciphertext, nil)
	require.NoError(t, err)
	require.Equal(t, plaintext, opened)

	for index := range ciphertext {
		changed := bytes.Clone(ciphertext)
		changed[index] ^= 1
		_, err = aead.Open(nil, nonce, changed, nil)
		require.ErrorIs(t, err, errInvalidTag)
		_, err = aead.Open(nil, nonce, ciphertext[:index], nil)
		require.ErrorIs(t, err, errInvalidTag)
	}
	_, err = aead.Open(nil, make([]byte, nonceBytes), ciphertext, nil)
	require.ErrorIs(t, err, errInvalidTag)
}

func TestPeerOfVersion9ExchangesDatagramsAndStreams(t *testing.T) {
	configs := createConfigs(t, 2)
	configs[1].Versions = wire.VersionRange{Min: wire.Version9, Max: wire.Version9}
	first, second := startPair(t, configs)
	payload := createPayload(wire.KindBundle, 1<<20)
	sendPayloads(first, 1, payload)
	require.Equal(t, payload, receiveMessages(t, second, 1)[0].Payload)
}
