package statement

import (
	"crypto/ed25519"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"voltra.dev/voltra/payment"
)

const grantPrefix = "voltra-grant:"

// Grant is a secret that reads the history of one account until it expires, and cannot spend. It holds a reader key that the account's signer has signed.
type Grant struct {
	Address    payment.Address
	ExpiresAt  time.Time
	network    payment.NetworkID
	signer     payment.Address
	readerSeed [32]byte
	signature  []byte
}

// getGrantText is ASCII, and no other signed message has its prefix.
func getGrantText(network payment.NetworkID, address payment.Address, expiresAtSeconds int64, readerKey []byte) []byte {
	return fmt.Appendf(nil, "voltra/grant/1 %s %s %d %x", network, address, expiresAtSeconds, readerKey)
}

// NewGrant returns a Grant with a new reader key. signerSeed is the present signing key of address.
func NewGrant(network payment.NetworkID, address payment.Address, signerSeed [32]byte, expiresAt time.Time) *Grant {
	grant := &Grant{Address: address, ExpiresAt: time.Unix(expiresAt.Unix(), 0).UTC(), network: network, signer: payment.NewKey(signerSeed).GetAddress()}
	_, _ = rand.Read(grant.readerSeed[:]) // It never returns an error.
	grant.signature = ed25519.Sign(ed25519.NewKeyFromSeed(signerSeed[:]), getGrantText(network, address, expiresAt.Unix(), grant.getReaderKey()))
	return grant
}

func (g *Grant) getReaderKey() []byte {
	key := payment.NewKey(g.readerSeed).GetAddress()
	return key[:]
}

// Encode returns one line of text, which includes the secret.
func (g *Grant) Encode() string {
	return fmt.Sprintf("%s%s.%s.%d.%x.%x.%x", grantPrefix, g.network, g.Address, g.ExpiresAt.Unix(), g.readerSeed, g.signature, g.signer[:])
}

// ParseGrant is the inverse of Grant.Encode for a grant of network. It ignores surrounding white space, and checks no signature.
func ParseGrant(network payment.NetworkID, text string) (*Grant, error) {
	text, hasPrefix := strings.CutPrefix(strings.TrimSpace(text), grantPrefix)
	fields := strings.Split(text, ".")
	if !hasPrefix || len(fields) != 6 {
		return nil, fmt.Errorf("the text is no read grant, which starts with %s and has 6 fields", grantPrefix)
	}
	if fields[0] != network.String() {
		return nil, fmt.Errorf("the read grant is for the network %.64q, expected %s", fields[0], network)
	}
	address, addressErr := payment.ParseAddress(fields[1])
	expiresAt, expiryErr := strconv.ParseInt(fields[2], 10, 64)
	seed, seedErr := hex.DecodeString(fields[3])
	signature, signatureErr := hex.DecodeString(fields[4])
	signer, signerErr := hex.DecodeString(fields[5])
	if errors.Join(addressErr, expiryErr, seedErr, signatureErr, signerErr) != nil || len(signer) != ed25519.PublicKeySize || len(seed) != ed25519.SeedSize || len(signature) != ed25519.SignatureSize {
		return nil, errors.New("the read grant is incomplete or damaged")
	}
	return &Grant{Address: address, ExpiresAt: time.Unix(expiresAt, 0).UTC(), network: network, signer: payment.Address(signer), readerSeed: [32]byte(seed), signature: signature}, nil
}

// NewCredential returns the Credential that signs with the reader key.
func (g *Grant) NewCredential() Credential {
	return newSigningCredential(g.network, g.Address, g.readerSeed, fmt.Sprintf("%s %x.%d.%x.%x.", schemeGrant, g.signer[:], g.ExpiresAt.Unix(), g.getReaderKey(), g.signature))
}

// verifyGrant checks the three fields of an Authorization header that follow signer, and returns the reader key and the other fields.
func verifyGrant(value string, account Account, signer payment.Address, now time.Time) (readerKey []byte, rest string, err error) {
	fields := strings.SplitN(value, ".", 4)
	if len(fields) != 4 {
		return nil, "", errMalformedAuthorization
	}
	expiresAt, expiryErr := strconv.ParseInt(fields[0], 10, 64)
	readerKey, keyErr := hex.DecodeString(fields[1])
	signature, signatureErr := hex.DecodeString(fields[2])
	switch {
	case errors.Join(expiryErr, keyErr, signatureErr) != nil || len(readerKey) != ed25519.PublicKeySize:
		return nil, "", errMalformedAuthorization
	case !ed25519.Verify(signer[:], getGrantText(account.Network, account.Address, expiresAt, readerKey), signature):
		return nil, "", fmt.Errorf("the read grant is not signed for account %s for network %s", account.Address, account.Network)
	case expiresAt < now.Unix():
		return nil, "", fmt.Errorf("the read grant has expired at %s", formatInstant(time.Unix(expiresAt, 0)))
	}
	return readerKey, fields[3], nil
}
