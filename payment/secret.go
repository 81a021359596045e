package payment

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
)

const (
	// secretReferenceDomain is the prefix of the bytes from which the reference of AuthoritySecret is computed.
	secretReferenceDomain = "voltra/reference/1"
	// referenceKeyDomain is that prefix for AuthorityReferenceKey.
	referenceKeyDomain = "voltra/reference/2"
	// KeySecretPrefix starts each result of NewSecret. It carries the format version.
	KeySecretPrefix = "voltra/2"
)

// Secret lets the author of a Request void its payments without the payee's key. It is the Ed25519 seed
// of the reference key, and no void reveals it. It must be random, apart from an optional KeySecretPrefix.
type Secret [32]byte

// NewSecret returns KeySecretPrefix followed by random bytes.
func NewSecret() (secret Secret) {
	_, _ = rand.Read(secret[copy(secret[:], KeySecretPrefix):]) // It never returns an error.
	return secret
}

// MarshalText implements encoding.TextMarshaler.
func (s Secret) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText accepts hex in either case.
func (s *Secret) UnmarshalText(text []byte) error { return decodeHex(s[:], text) }

// DeriveReference returns the reference of the payments that secret can void.
func DeriveReference(secret Secret) Reference {
	return hashReference(referenceKeyDomain, NewKey(secret).GetAddress())
}

func hashReference(domain string, preimage [32]byte) Reference {
	digest := sha256.Sum256(append([]byte(domain), preimage[:]...))
	return Reference(digest[:len(Reference{})])
}
