package payment

import (
	"errors"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"voltra.dev/voltra/internal/edverify"
)

// ErrInvalidSignature is the error of Signed.Verify.
var ErrInvalidSignature = errors.New("signature is not the payer's signature of this payment on this network")

// Key is the private key that signs for an account. It is safe for concurrent use.
type Key struct {
	privateKey ed25519.PrivateKey
	account    Address
}

// NewKey derives a key from its Ed25519 seed. Its account is its public key.
func NewKey(seed [32]byte) *Key {
	privateKey := ed25519.NewKeyFromSeed(seed[:])
	return &Key{privateKey: privateKey, account: Address(privateKey[ed25519.SeedSize:])}
}

// WithAccount returns the same key as the signer of account, whose own key it has replaced (R26).
func (k *Key) WithAccount(account Address) *Key {
	return &Key{privateKey: k.privateKey, account: account}
}

// GetSeed returns the secret from which NewKey has derived the key.
func (k *Key) GetSeed() [32]byte { return [32]byte(k.privateKey.Seed()) }

// GetAddress returns the address of the key's account.
func (k *Key) GetAddress() Address { return k.account }

// GetPublicKey differs from GetAddress only after WithAccount.
func (k *Key) GetPublicKey() Address { return Address(k.privateKey[ed25519.SeedSize:]) }

// SignDigest signs the SHA-256 of a message that starts with its own domain.
func (k *Key) SignDigest(digest Hash) Signature {
	return Signature(ed25519.Sign(k.privateKey, digest[:]))
}

// CreateSignature implements Signer. It never fails.
func (k *Key) CreateSignature(digest Hash) (Signature, error) { return k.SignDigest(digest), nil }

// Sign is SignPayment with the key.
func (k *Key) Sign(network NetworkID, fields Payment) (Signed, ID) {
	signed, id, _ := SignPayment(k, network, fields) // A Key never fails.
	return signed, id
}

func (k *Key) signPayment(network NetworkID, fields Payment, credentials Credentials) (Signed, ID) {
	signed, id, _ := signFields(k, network, fields, credentials) // A Key never fails.
	return signed, id
}

// Verify checks the signatures by ZIP-215, rejects a key of small order, and returns the payment ID.
// Only validators can tell whether GetSigner is the present signer of the account.
func (s *Signed) Verify(network NetworkID) (ID, error) {
	id := s.ComputeID(network)
	for _, item := range s.AppendSignatureItems(make([]edverify.Item, 0, 2), network, id) {
		if !edverify.Verify(&item) {
			return id, ErrInvalidSignature
		}
	}
	return id, nil
}
