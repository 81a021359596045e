// Package edverify verifies Ed25519 signatures over 32-byte messages by ZIP-215, whole or half-aggregated,
// and also rejects public keys of small order.
//
// Verify, which uses curve25519-voi, defines the set of valid signatures. The files for amd64 hold
// verifiers for AVX-512 IFMA and AVX2 that must accept exactly that set, because any difference splits the network.
package edverify

import (
	"crypto/sha512"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// Item is one signature to verify.
type Item struct {
	PublicKey [32]byte
	Message   [32]byte
	Signature [64]byte
}

// hashChallenge returns SHA-512(R || A || message).
func (item *Item) hashChallenge() [sha512.Size]byte {
	var storage [3 * 32]byte
	return sha512.Sum512(append(append(append(storage[:0], item.Signature[:32]...), item.PublicKey[:]...), item.Message[:]...))
}

var options = &ed25519.Options{Verify: &ed25519.VerifyOptions{
	AllowSmallOrderR:   true,
	AllowNonCanonicalA: true,
	AllowNonCanonicalR: true,
}}

// Verify reports whether one signature is valid.
func Verify(item *Item) bool {
	return ed25519.VerifyWithOptions(item.PublicKey[:], item.Message[:], item.Signature[:], options)
}

// VerifyAll reports whether every signature is valid. It is safe for concurrent use.
func VerifyAll(items []Item) bool { return verifyFastest(items, nil) }

// KeyCache speeds up short lists of signatures by keys that recur, such as those of validators. It keeps 1.3 KB for
// each key and evicts none, so its user bounds the number of keys. The zero value is ready, and safe for concurrent use.
type KeyCache struct{ table keyTable }

// VerifyAll reports whether every signature is valid.
func (c *KeyCache) VerifyAll(items []Item) bool { return verifyFastest(items, c) }

// verifyPortably uses curve25519-voi, which runs on every processor.
func verifyPortably(items []Item) bool {
	switch len(items) {
	case 0:
		return true
	case 1:
		return Verify(&items[0])
	}
	verifier := ed25519.NewBatchVerifierWithCapacity(len(items))
	verifier.ForceNoPublicKeyExpansion()
	for index := range items {
		item := &items[index]
		verifier.AddWithOptions(item.PublicKey[:], item.Message[:], item.Signature[:], options)
	}
	return verifier.VerifyBatchOnly(nil)
}
