package transport

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash"
	"slices"
)

const nonceBytes = 12

var errInvalidTag = errors.New("ciphertext is shorter than its tag, or the tag does not match")

// sivCipher is the SIV construction of Rogaway and Shrimpton with HMAC-SHA256 and AES-256-CTR: the tag of the plaintext is the IV.
// A process that resumes from a memory snapshot repeats its nonces, which here reveals only whether the plaintexts are equal.
// It implements cipher.AEAD, and is not safe for concurrent use.
type sivCipher struct {
	block cipher.Block
	mac   hash.Hash
	// scratch is a field because a local array would escape to the heap on every call.
	scratch [sha256.Size]byte
}

func newSIVCipher(key []byte) (cipher.AEAD, error) {
	keys, err := hkdf.Expand(sha256.New, key, "voltra/transport/siv", 64)
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(keys[32:])
	return &sivCipher{block: block, mac: hmac.New(sha256.New, keys[:32])}, err
}

func (*sivCipher) NonceSize() int { return nonceBytes }

func (*sivCipher) Overhead() int { return tagBytes }

// computeTag returns a slice of c.scratch.
func (c *sivCipher) computeTag(nonce, plaintext, additionalData []byte) []byte {
	c.mac.Reset()
	c.mac.Write(binary.BigEndian.AppendUint32(append(c.scratch[:0], nonce...), uint32(len(additionalData))))
	c.mac.Write(additionalData)
	c.mac.Write(plaintext)
	return c.mac.Sum(c.scratch[:0])[:tagBytes]
}

// appendEncrypted appends input, combined with the keystream of tag. It also decrypts.
func (c *sivCipher) appendEncrypted(buffer, tag, input []byte) []byte {
	output := slices.Grow(buffer, len(input))[:len(buffer)+len(input)]
	cipher.NewCTR(c.block, tag).XORKeyStream(output[len(buffer):], input)
	return output
}

func (c *sivCipher) Seal(buffer, nonce, plaintext, additionalData []byte) []byte {
	tag := c.computeTag(nonce, plaintext, additionalData)
	return append(c.appendEncrypted(buffer, tag, plaintext), tag...)
}

func (c *sivCipher) Open(buffer, nonce, ciphertext, additionalData []byte) ([]byte, error) {
	size := len(ciphertext) - tagBytes
	if size < 0 {
		return nil, errInvalidTag
	}
	output := c.appendEncrypted(buffer, ciphertext[size:], ciphertext[:size])
	if !hmac.Equal(ciphertext[size:], c.computeTag(nonce, output[len(buffer):], additionalData)) {
		clear(output[len(buffer):])
		return nil, errInvalidTag
	}
	return output, nil
}
