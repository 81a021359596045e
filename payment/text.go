package payment

import (
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
)

// Hash is a SHA-256 digest. Its text form is hex.
type Hash [32]byte

func decodeHex(destination, text []byte) error {
	if len(text) != 2*len(destination) {
		return fmt.Errorf("has %d characters, expected %d hex digits", len(text), 2*len(destination))
	}
	if _, err := hex.Decode(destination, text); err != nil {
		return errors.New("has a character that is not a hex digit")
	}
	return nil
}

// ParseID decodes a payment ID from hex.
func ParseID(text string) (ID, error) {
	var id ID
	if err := id.UnmarshalText([]byte(text)); err != nil {
		return ID{}, fmt.Errorf("payment_id %w", err)
	}
	return id, nil
}

// String returns lower-case hex.
func (id ID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText implements encoding.TextMarshaler.
func (id ID) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, id[:]), nil }

// UnmarshalText accepts hex in either case.
func (id *ID) UnmarshalText(text []byte) error { return decodeHex(id[:], text) }

// String returns lower-case hex.
func (n NetworkID) String() string { return hex.EncodeToString(n[:]) }

// MarshalText implements encoding.TextMarshaler.
func (n NetworkID) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, n[:]), nil }

// UnmarshalText accepts hex in either case.
func (n *NetworkID) UnmarshalText(text []byte) error { return decodeHex(n[:], text) }

// String returns lower-case hex.
func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText accepts hex in either case.
func (h *Hash) UnmarshalText(text []byte) error { return decodeHex(h[:], text) }

// String returns lower-case hex.
func (r Reference) String() string { return hex.EncodeToString(r[:]) }

// MarshalText implements encoding.TextMarshaler.
func (r Reference) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, r[:]), nil }

// UnmarshalText accepts hex in either case.
func (r *Reference) UnmarshalText(text []byte) error { return decodeHex(r[:], text) }

// String returns lower-case hex.
func (s Signature) String() string { return hex.EncodeToString(s[:]) }

// MarshalText implements encoding.TextMarshaler.
func (s Signature) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText accepts hex in either case.
func (s *Signature) UnmarshalText(text []byte) error { return decodeHex(s[:], text) }

var (
	statusNames = []string{StatusPending: "pending", StatusFinal: "final", StatusRefused: "refused", StatusDuplicate: "duplicate"}
	reasonNames = []string{ReasonNone: "", ReasonConflict: "conflict", ReasonExpired: "expired", ReasonCancelled: "cancelled"}
)

func formatEnum(names []string, value uint8) string {
	if int(value) >= len(names) {
		return fmt.Sprintf("invalid(%d)", value)
	}
	return names[value]
}

func parseEnum[T ~uint8](destination *T, field string, names []string, text []byte) error {
	index := slices.Index(names, string(text))
	if index < 0 {
		return fmt.Errorf("%s is %.32q, expected one of %q", field, text, names)
	}
	*destination = T(index)
	return nil
}

// String returns the name that the HTTP API uses.
func (s Status) String() string { return formatEnum(statusNames, uint8(s)) }

// MarshalText implements encoding.TextMarshaler.
func (s Status) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Status) UnmarshalText(text []byte) error { return parseEnum(s, "status", statusNames, text) }

// String returns the name that the HTTP API uses.
func (r Reason) String() string { return formatEnum(reasonNames, uint8(r)) }

// MarshalText implements encoding.TextMarshaler.
func (r Reason) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *Reason) UnmarshalText(text []byte) error { return parseEnum(r, "reason", reasonNames, text) }
