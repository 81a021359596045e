package statement

import (
	"crypto/ed25519"
	"crypto/hpke"
	"crypto/subtle"
	"encoding/hex"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"
	"unicode"

	"voltra.dev/voltra/internal/inputfile"
	"voltra.dev/voltra/payment"
)

const (
	// TokenFileName is the file in the archive directory that holds the operator's token.
	TokenFileName = "operator.token"

	// A client signs for half of maxSignatureLifetime, so its clock can be off by that much in either direction.
	maxSignatureLifetime         = 10 * time.Minute
	minTokenBytes, maxTokenBytes = 16, 256
	schemeAccount                = "Voltra"
	schemeGrant                  = "Voltra-Grant"
	schemeOperator               = "Bearer"
)

var errMalformedAuthorization = errors.New("an account's history needs the Authorization header 'Voltra EXPIRY.SIGNATURE.RESPONSE_KEY' by its key, " +
	"'Voltra-Grant' of a read grant, or 'Bearer TOKEN' of the archive's operator")

// Account is the subject of an authorization.
type Account struct {
	Network payment.NetworkID
	Address payment.Address
	// IsSigner reports whether key is its present signing key (R26).
	IsSigner func(key payment.Address) bool
}

// Authorization is the Authorization header of one request, and the key that decrypts its response.
type Authorization struct {
	Header      string
	responseKey hpke.PrivateKey // nil if the response is not encrypted
}

// Credential authorizes a request that is sent at now. target is its path, from /v1/archive on, with its query.
type Credential func(now time.Time, target string) (Authorization, error)

// getSignedText is ASCII, and no other signed message has its prefix.
func getSignedText(network payment.NetworkID, address payment.Address, expiresAtSeconds int64, responseKey, target string) []byte {
	return fmt.Appendf(nil, "voltra/history/2 %s %s %d %s %s", network, address, expiresAtSeconds, responseKey, target)
}

// NewAccountCredential grants access to the history of address, whose signing key is signerSeed. Whoever replays one of its headers cannot decrypt the response.
func NewAccountCredential(network payment.NetworkID, address payment.Address, signerSeed [32]byte) Credential {
	prefix := schemeAccount + " "
	if signer := payment.NewKey(signerSeed).GetAddress(); signer != address {
		prefix += fmt.Sprintf("%x.", signer[:])
	}
	return newSigningCredential(network, address, signerSeed, prefix)
}

func newSigningCredential(network payment.NetworkID, address payment.Address, seed [32]byte, headerPrefix string) Credential {
	key := ed25519.NewKeyFromSeed(seed[:])
	return func(now time.Time, target string) (Authorization, error) {
		responseKey, err := responseKEM.GenerateKey()
		if err != nil {
			return Authorization{}, err
		}
		expiresAt, publicKey := now.Add(maxSignatureLifetime/2).Unix(), hex.EncodeToString(responseKey.PublicKey().Bytes())
		signature := ed25519.Sign(key, getSignedText(network, address, expiresAt, publicKey, target))
		return Authorization{Header: fmt.Sprintf("%s%d.%x.%s", headerPrefix, expiresAt, signature, publicKey), responseKey: responseKey}, nil
	}
}

// NewOperatorCredential grants access to every account at the archive whose token it is.
func NewOperatorCredential(token string) Credential {
	return func(time.Time, string) (Authorization, error) {
		return Authorization{Header: schemeOperator + " " + token}, nil
	}
}

// ReadToken returns the operator token in the file at path.
func ReadToken(path string) (string, error) {
	content, err := inputfile.ReadText(path, 2*maxTokenBytes)
	if err != nil {
		return "", err
	}
	token := strings.TrimSpace(string(content))
	if len(token) < minTokenBytes || len(token) > maxTokenBytes || strings.ContainsFunc(token, func(character rune) bool { return !unicode.IsLetter(character) && !unicode.IsDigit(character) }) {
		return "", fmt.Errorf("%s is not an operator token, which has %d to %d letters and digits", path, minTokenBytes, maxTokenBytes)
	}
	return token, nil
}

// cutSigner removes the optional first field of the value of an Authorization header. No expiry has as many digits.
func cutSigner(value string, defaultSigner payment.Address) (signer payment.Address, rest string) {
	field, rest, _ := strings.Cut(value, ".")
	if key, err := hex.DecodeString(field); err == nil && len(key) == len(signer) {
		return payment.Address(key), rest
	}
	return defaultSigner, value
}

// verifyCredential returns the key that may sign a request, which is nil for the operator, and the fields of that signature.
func verifyCredential(header string, account Account, operatorToken string, now time.Time) (key []byte, rest string, err error) {
	scheme, value, _ := strings.Cut(header, " ")
	if strings.EqualFold(scheme, schemeOperator) {
		if operatorToken == "" || subtle.ConstantTimeCompare([]byte(value), []byte(operatorToken)) != 1 {
			return nil, "", errors.New("the token is not this archive's operator token")
		}
		return nil, "", nil
	}
	signer, value := cutSigner(value, account.Address)
	switch {
	case !account.IsSigner(signer):
		return nil, "", fmt.Errorf("the key %s is not the present key of account %s", signer, account.Address)
	case strings.EqualFold(scheme, schemeGrant):
		return verifyGrant(value, account, signer, now)
	case !strings.EqualFold(scheme, schemeAccount):
		return nil, "", errMalformedAuthorization
	}
	return signer[:], value, nil
}

// CheckAccess checks that the key, grant or token of a header that has passed VerifyAuthorization still has access at now.
func CheckAccess(header string, account Account, operatorToken string, now time.Time) error {
	_, _, err := verifyCredential(header, account, operatorToken, now)
	return err
}

// VerifyAuthorization checks that an Authorization header grants access to the history of account. An empty operatorToken matches nothing.
// The caller must pass its response through EncryptResponse.
func VerifyAuthorization(header, target string, account Account, operatorToken string, now time.Time) error {
	key, value, err := verifyCredential(header, account, operatorToken, now)
	if err != nil || isOperatorHeader(header) {
		return err
	}
	expiryText, signatureText, _ := strings.Cut(value, ".")
	signatureText, responseKey, _ := strings.Cut(signatureText, ".")
	expiresAt, expiryErr := strconv.ParseInt(expiryText, 10, 64)
	signature, signatureErr := hex.DecodeString(signatureText)
	switch {
	case expiryErr != nil || signatureErr != nil || responseKey == "":
		return errMalformedAuthorization
	case expiresAt < now.Unix() || expiresAt > now.Add(maxSignatureLifetime).Unix():
		return fmt.Errorf("the signature expires at Unix time %d, expected %d to %d; check this device's clock", expiresAt, now.Unix(), now.Add(maxSignatureLifetime).Unix())
	case !ed25519.Verify(key, getSignedText(account.Network, account.Address, expiresAt, responseKey, target), signature):
		return fmt.Errorf("the signature is not by account %s for network %s and this request", account.Address, account.Network)
	}
	if _, err := EncryptResponse(header, nil); err != nil {
		return fmt.Errorf("the response key is not 64 hex digits of an X25519 public key: %w", err)
	}
	return nil
}
