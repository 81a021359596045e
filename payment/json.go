package payment

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
)

// MaxExpiresAt is 9999-12-31T23:59:59Z, the last time that RFC 3339 can express.
const MaxExpiresAt = 253402300799

// maxJSONSize bounds the output of Signed.AppendJSON for a payment that replaces no request.
const maxJSONSize = 512

// FieldError names the field of a payment that is invalid, and the cause.
type FieldError struct {
	Field string
	Err   error
}

// Error implements error.
func (e *FieldError) Error() string { return fmt.Sprintf("field %.64q: %v", e.Field, e.Err) }

// Unwrap returns the cause.
func (e *FieldError) Unwrap() error { return e.Err }

// Validate checks the ranges of all fields.
func (p *Payment) Validate() error {
	if p.Amount == 0 {
		return &FieldError{"amount", errors.New("is 0, expected at least 1")}
	}
	if p.ExpiresAt > MaxExpiresAt {
		return &FieldError{"expires_at", fmt.Errorf("is %d Unix seconds, expected at most %d", p.ExpiresAt, uint64(MaxExpiresAt))}
	}
	return p.ValidateKind()
}

// AppendJSON appends the JSON form of a payment for which Validate returns nil.
func (s *Signed) AppendJSON(buffer []byte) []byte {
	buffer = slices.Grow(buffer, maxJSONSize)
	buffer = s.Payer.appendBech32m(append(buffer, `{"payer":"`...))
	if s.IsRanged() {
		buffer = s.appendRangedJSON(buffer)
	} else {
		buffer = strconv.AppendUint(append(buffer, `","sequence":"`...), s.Sequence, 10)
	}
	buffer = s.Payee.appendBech32m(append(buffer, `","payee":"`...))
	buffer = strconv.AppendUint(append(buffer, `","amount":"`...), s.Amount, 10)
	buffer = time.Unix(int64(s.ExpiresAt), 0).UTC().AppendFormat(append(buffer, `","expires_at":"`...), time.RFC3339)
	buffer = hex.AppendEncode(append(buffer, `","reference":"`...), s.Reference[:])
	buffer = hex.AppendEncode(append(buffer, `","signature":"`...), s.Signature[:])
	if s.HasCredentials() {
		buffer = s.appendCredentialsJSON(buffer)
	}
	return append(buffer, `"}`...)
}

// MarshalJSON implements json.Marshaler.
func (s Signed) MarshalJSON() ([]byte, error) {
	if err := s.Validate(); err != nil {
		return nil, err
	}
	return s.AppendJSON(nil), nil
}

// fieldNames lists the JSON fields.
var fieldNames = append([]string{
	"payer", "sequence", "payee", "amount", "expires_at", "reference", "signature", "payment_id", "kind", "min_sequence", "last_epoch", "nonce", "replaces",
}, credentialNames[:]...)

// These are indexes in fieldNames. Only version 2 has the fields from kindField to replacesField.
const sequenceField, paymentIDField, kindField, replacesField, firstCredentialField = 1, 7, 8, 12, 13

// fieldSet tells which of fieldNames are present.
type fieldSet [firstCredentialField + len(credentialNames)]bool

// checkPresence returns an error unless the present fields are those of one version.
func checkPresence(isPresent *fieldSet, isRanged bool) error {
	switch {
	case isRanged && isPresent[sequenceField]:
		return &FieldError{"sequence", errors.New(`is not allowed with the field "kind", which takes min_sequence`)}
	case !isRanged && slices.Contains(isPresent[kindField:firstCredentialField], true):
		return &FieldError{"kind", errors.New("is missing")}
	}
	for index, name := range fieldNames[:replacesField] {
		isOfOtherVersion := isRanged && index == sequenceField || !isRanged && index >= kindField
		if !isPresent[index] && index != paymentIDField && !isOfOtherVersion {
			return &FieldError{name, errors.New("is missing")}
		}
	}
	return nil
}

// UnmarshalJSON decodes one JSON object. It rejects missing, unknown and duplicate fields with a
// *FieldError. An optional payment_id must be well-formed and is otherwise ignored, because the ID
// is always computed. It validates the whole input, so a direct call can replace json.Unmarshal.
func (s *Signed) UnmarshalJSON(data []byte) error {
	var decoded Signed
	var isPresent fieldSet
	scanner := jsonScanner{data: data}
	if !scanner.skipToken('{') {
		return scanner.newSyntaxError("a JSON object")
	}
	for isFirst := true; !scanner.skipToken('}'); isFirst = false {
		if !isFirst && !scanner.skipToken(',') {
			return scanner.newSyntaxError("',' or '}'")
		}
		name, isString := scanner.readString()
		if !isString || !scanner.skipToken(':') {
			return scanner.newSyntaxError("a field name and ':'")
		}
		index := slices.Index(fieldNames, string(name))
		if index < 0 {
			return &FieldError{string(name), errors.New("is an unknown field")}
		}
		if isPresent[index] {
			return &FieldError{fieldNames[index], errors.New("is a duplicate field")}
		}
		isPresent[index] = true
		value, isString := scanner.readString()
		if !isString {
			return &FieldError{fieldNames[index], errors.New("is not a JSON string")}
		}
		if err := decoded.setField(fieldNames[index], value); err != nil {
			return &FieldError{fieldNames[index], err}
		}
	}
	if scanner.skipSpace(); scanner.offset < len(data) {
		return scanner.newSyntaxError("the end of the input")
	}
	if err := checkPresence(&isPresent, decoded.IsRanged()); err != nil {
		return err
	}
	decoded.Sequence = max(decoded.Sequence, decoded.MinSequence)
	if err := decoded.Validate(); err != nil {
		return err
	}
	*s = decoded
	return nil
}

func (s *Signed) setField(name string, value []byte) (err error) {
	switch name {
	case "payer":
		err = s.Payer.UnmarshalText(value)
	case "sequence":
		s.Sequence, err = parseDecimal(string(value))
	case "payee":
		err = s.Payee.UnmarshalText(value)
	case "amount":
		s.Amount, err = parseDecimal(string(value))
	case "expires_at":
		s.ExpiresAt, err = ParseTime(string(value))
	case "reference":
		err = s.Reference.UnmarshalText(value)
	case "signature":
		err = s.Signature.UnmarshalText(value)
	case "payment_id":
		err = new(ID).UnmarshalText(value)
	default:
		if index := slices.Index(credentialNames[:], name); index >= 0 {
			return s.setCredential(index, value)
		}
		err = s.setRangedField(name, value)
	}
	return err
}

func parseDecimal(text string) (uint64, error) {
	value, err := strconv.ParseUint(text, 10, 64)
	if errors.Is(err, strconv.ErrRange) {
		return 0, fmt.Errorf("overflows 64 bits, expected at most %d", uint64(math.MaxUint64))
	}
	if err != nil {
		return 0, fmt.Errorf("is %.32q, expected an unsigned decimal integer", strings.Clone(text))
	}
	return value, nil
}

// ParseTime converts an RFC 3339 time with any offset to Unix seconds. A fraction must be zero.
func ParseTime(text string) (uint64, error) {
	const secondsEnd = len("2006-01-02T15:04:05")
	parsed, err := time.Parse(time.RFC3339, strings.ToUpper(text))
	// time.Parse also accepts a one-digit hour and a comma before the fraction.
	if err != nil || text[secondsEnd-3] != ':' || text[secondsEnd] == ',' {
		return 0, fmt.Errorf("is %.40q, expected an RFC 3339 time such as 2030-01-02T15:04:05Z", strings.Clone(text))
	}
	if text[secondsEnd] == '.' && strings.TrimLeft(text[secondsEnd+1:], "0")[0]-'1' < 9 {
		return 0, errors.New("has a fractional second, expected whole seconds")
	}
	if seconds := parsed.Unix(); seconds >= 0 && seconds <= MaxExpiresAt {
		return uint64(seconds), nil
	}
	return 0, errors.New("is out of range, expected a time in the years 1970 to 9999 UTC")
}

// FormatTime converts Unix seconds, at most MaxExpiresAt, to RFC 3339 in UTC.
func FormatTime(seconds uint64) string {
	return time.Unix(int64(seconds), 0).UTC().Format(time.RFC3339)
}

// jsonScanner reads a flat JSON object of strings. Unlike encoding/json it exposes duplicate
// fields, matches names by case, and does not allocate.
type jsonScanner struct {
	data   []byte
	offset int
}

func (s *jsonScanner) newSyntaxError(expected string) error {
	return fmt.Errorf("invalid JSON at byte %d: expected %s", s.offset, expected)
}

func (s *jsonScanner) skipSpace() {
	for s.offset < len(s.data) && s.data[s.offset] <= ' ' && strings.IndexByte(" \t\r\n", s.data[s.offset]) >= 0 {
		s.offset++
	}
}

func (s *jsonScanner) skipToken(token byte) bool {
	if s.skipSpace(); s.offset == len(s.data) || s.data[s.offset] != token {
		return false
	}
	s.offset++
	return true
}

// readString leaves control characters to the field parsers, all of which reject them.
func (s *jsonScanner) readString() ([]byte, bool) {
	if !s.skipToken('"') {
		return nil, false
	}
	value, _, isTerminated := bytes.Cut(s.data[s.offset:], []byte{'"'})
	if isTerminated && bytes.IndexByte(value, '\\') < 0 {
		s.offset += len(value) + 1
		return value, true
	}
	var unescaped string
	decoder := json.NewDecoder(bytes.NewReader(s.data[s.offset-1:]))
	if decoder.Decode(&unescaped) != nil {
		return nil, false
	}
	s.offset += int(decoder.InputOffset()) - 1
	return []byte(unescaped), true
}
