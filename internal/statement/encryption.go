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

// EncryptResponse returns the EncryptedResponse of body for the response key of the Authorization header. Only the operator gets body itself.
func EncryptResponse(header string, body any) (any, error) {
	scheme, value, _ := strings.Cut(header, " ")
	if strings.EqualFold(scheme, schemeOperator) {
		return body, nil
	}
	encodedKey, err := hex.DecodeString(value[strings.LastIndex(value, ".")+1:])
	if err != nil {
		return nil, err
	}
	key, err := responseKEM.NewPublicKey(encodedKey)
	if err != nil {
		return nil, err
	}
	plaintext, err := json.Marshal(body)
	if err != nil {
		return nil, err
	}
	ciphertext, err := hpke.Seal(key, hpke.HKDFSHA256(), hpke.AES128GCM(), []byte(encryptionInfo), plaintext)
	return EncryptedResponse{Ciphertext: ciphertext}, err
}

// DecryptResponse returns the JSON of the body of a response with status 200.
func (a Authorization) DecryptResponse(body []byte) ([]byte, error) {
	if a.responseKey == nil {
		return body, nil
	}
	var response EncryptedResponse
	err := json.Unmarshal(body, &response)
	if err == nil {
		body, err = hpke.Open(a.responseKey, hpke.HKDFSHA256(), hpke.AES128GCM(), []byte(encryptionInfo), response.Ciphertext)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: the response is not encrypted to the key of the request: %w", ErrVerification, err)
	}
	return body, nil
}
