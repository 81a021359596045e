package payment

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
)

// Signer signs for an account with an Ed25519 key that can stay elsewhere, as in an HSM. *Key is one. It must be safe for concurrent use.
type Signer interface {
	// GetAddress returns the account. It differs from GetPublicKey if that has replaced the account's own key (R26).
	GetAddress() Address
	GetPublicKey() Address
	// CreateSignature returns the Ed25519 signature of the 32 bytes of digest, or an error within the signer's own timeout.
	CreateSignature(digest Hash) (Signature, error)
}

// ExternalKey is the Signer of a crypto.Signer, which libraries for PKCS #11 and key management services provide.
type ExternalKey struct {
	signer             crypto.Signer
	account, publicKey Address
}

// NewExternalKey requires an Ed25519 key. Its account is its public key.
func NewExternalKey(signer crypto.Signer) (*ExternalKey, error) {
	publicKey, isEd25519 := signer.Public().(ed25519.PublicKey)
	if !isEd25519 || len(publicKey) != ed25519.PublicKeySize {
		return nil, fmt.Errorf("the signer's public key is a %T, expected an ed25519.PublicKey of %d bytes", signer.Public(), ed25519.PublicKeySize)
	}
	return &ExternalKey{signer, Address(publicKey), Address(publicKey)}, nil
}

// WithAccount is like Key.WithAccount.
func (k *ExternalKey) WithAccount(account Address) *ExternalKey {
	return &ExternalKey{k.signer, account, k.publicKey}
}

// GetAddress implements Signer.
func (k *ExternalKey) GetAddress() Address { return k.account }

// GetPublicKey implements Signer.
func (k *ExternalKey) GetPublicKey() Address { return k.publicKey }

// CreateSignature implements Signer. It verifies the result, because a wallet would store an invalid payment as pending.
func (k *ExternalKey) CreateSignature(digest Hash) (Signature, error) {
	signature, err := k.signer.Sign(rand.Reader, digest[:], crypto.Hash(0))
	if err != nil {
		return Signature{}, err
	} else if !ed25519.Verify(k.publicKey[:], digest[:], signature) {
		return Signature{}, fmt.Errorf("the signer has returned an invalid signature for key %s", k.publicKey)
	}
	return Signature(signature), nil
}

// SignPayment sets fields.Payer to the address of signer and signs the payment. It raises Sequence to MinSequence.
func SignPayment(signer Signer, network NetworkID, fields Payment) (Signed, ID, error) {
	fields.Payer, fields.Sequence = signer.GetAddress(), max(fields.Sequence, fields.MinSequence)
	return signFields(signer, network, fields, Credentials{})
}

func signFields(signer Signer, network NetworkID, fields Payment, credentials Credentials) (Signed, ID, error) {
	id := fields.ComputeID(network)
	signature, err := signer.CreateSignature(Hash(id))
	if err != nil {
		return Signed{}, id, err
	}
	signed := Signed{Payment: fields, Signature: signature}
	credentials.Signer = getSignerCredential(signer)
	signed.SetCredentials(credentials)
	return signed, id, nil
}

// getSignerCredential returns the value of Credentials.Signer for signer.
func getSignerCredential(signer Signer) Address {
	if signer.GetAddress() == signer.GetPublicKey() {
		return Address{}
	}
	return signer.GetPublicKey()
}
