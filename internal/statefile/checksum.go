package statefile

// The checksum of a JSON object is its last field: ,"checksum":"HEX"} with the first 8 bytes of the SHA-256 of all bytes before that comma.

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
)

const (
	checksumPrefix = `,"checksum":"`
	checksumSize   = 8
	// checksumFieldSize counts the bytes from checksumPrefix to the end of the object.
	checksumFieldSize = len(checksumPrefix) + 2*checksumSize + len(`"}`)
)

// ErrChecksum means that an object has changed since EncodeObject.
var ErrChecksum = errors.New("its checksum does not match, so it is damaged or was edited")

func formatChecksumField(fields []byte) []byte {
	digest := sha256.Sum256(fields)
	return fmt.Appendf(nil, `%s%x"}`, checksumPrefix, digest[:checksumSize])
}

// EncodeObject returns value, which must be a JSON object with at least one field, followed by its checksum.
func EncodeObject(value any) ([]byte, error) {
	encoded, err := json.Marshal(value)
	if err != nil {
		return nil, err
	}
	fields := encoded[:len(encoded)-1]
	return append(fields, formatChecksumField(fields)...), nil
}

// DecodeObject is the inverse of EncodeObject. It also accepts an object without a checksum, and ignores surrounding white space.
func DecodeObject(encoded []byte, value any) (hasChecksum bool, err error) {
	encoded = bytes.TrimSpace(encoded)
	if err := json.Unmarshal(encoded, value); err != nil {
		return false, err
	}
	offset := max(len(encoded)-checksumFieldSize, 0)
	if hasChecksum = bytes.HasPrefix(encoded[offset:], []byte(checksumPrefix)); hasChecksum && !bytes.Equal(encoded[offset:], formatChecksumField(encoded[:offset])) {
		return true, ErrChecksum
	}
	return hasChecksum, nil
}
