package statement

import (
	"crypto/ecdh"
	"crypto/hpke"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"strings"
)

// encryptionInfo is the info parameter of HPKE (RFC 9180).
const encryptionInfo = "voltra/history/2"

var responseKEM = hpke.DHKEM(ecdh.X25519())

// EncryptedResponse replaces the body of a successful request that an account has signed.
type EncryptedResponse struct {
	Ciphertext []byte `json:"ciphertext"`
}

func isOperatorHeader(header string) bool {
	scheme, _, _ := strings.Cut(header, " ")
	return strings.EqualFold(scheme, schemeOperator)
}

// EncryptResponse returns the EncryptedResponse of body for the response key of the Authorization header. Only the operator gets body itself.
func EncryptResponse(header string, body any) (any, error) {
	if isOperatorHeader(header) {
		return body, nil
	}
	plaintext, err := json.Marshal(body)
	if err != nil {
		return nil, err
	}
	ciphertext, err := EncryptBytes(header, plaintext)
	return EncryptedResponse{Ciphertext: ciphertext}, err
}

// EncryptBytes is EncryptResponse for a binary body, which the ciphertext replaces without JSON.
func EncryptBytes(header string, body []byte) ([]byte, error) {
	if isOperatorHeader(header) {
		return body, nil
	}
	encodedKey, err := hex.DecodeString(header[strings.LastIndex(header, ".")+1:])
	if err != nil {
		return nil, err
	}
	key, err := responseKEM.NewPublicKey(encodedKey)
	if err != nil {
		return nil, err
	}
	return hpke.Seal(key, hpke.HKDFSHA256(), hpke.AES128GCM(), []byte(encryptionInfo), body)
}

// DecryptResponse returns the JSON of the body of a response with status 200.
func (a Authorization) DecryptResponse(body []byte) ([]byte, error) {
	if a.responseKey == nil {
		return body, nil
	}
	var response EncryptedResponse
	if err := json.Unmarshal(body, &response); err != nil {
		return nil, fmt.Errorf("the response is incomplete or not that of an archive: %w", err)
	}
	return a.decryptBytes(response.Ciphertext)
}

func (a Authorization) decryptBytes(body []byte) ([]byte, error) {
	if a.responseKey == nil {
		return body, nil
	}
	body, err := hpke.Open(a.responseKey, hpke.HKDFSHA256(), hpke.AES128GCM(), []byte(encryptionInfo), body)
	if err != nil {
		return nil, fmt.Errorf("%w: the response is not encrypted to the key of the request: %w", ErrVerification, err)
	}
	return body, nil
}
