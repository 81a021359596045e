package payment

import (
	"encoding/hex"
	"fmt"
	"math"
	"slices"
	"strconv"
)

// RangedFields holds the JSON fields that version 2 adds to a payment. All are empty for KindExact.
type RangedFields struct {
	Kind        string `json:"kind,omitempty" enum:"transfer,lock,capture,release" doc:"Present in a payment of version 2"`
	MinSequence string `json:"min_sequence,omitempty" pattern:"^[0-9]+$" doc:"Version 2: the lowest sequence number that the payment can spend"`
	LastEpoch   string `json:"last_epoch,omitempty" pattern:"^[0-9]+$" doc:"Version 2: the last epoch in which the payment can apply"`
	Nonce       string `json:"nonce,omitempty" pattern:"^[0-9]+$" doc:"Version 2: a random number below 65536 that tells signatures of one request apart, or the number of a captured voucher"`
	Replaces    string `json:"replaces,omitempty" pattern:"^([0-9a-fA-F]{48}){1,4}$" doc:"Version 2: the payer's unpaid requests that the payment cancels"`
}

// GetRangedFields returns the JSON form of Kind and of the fields that depend on it.
func (p *Payment) GetRangedFields() RangedFields {
	if !p.IsRanged() {
		return RangedFields{}
	}
	return RangedFields{
		Kind: kindNames[p.Kind], MinSequence: strconv.FormatUint(p.MinSequence, 10), LastEpoch: strconv.FormatUint(p.LastEpoch, 10),
		Nonce: strconv.Itoa(int(p.Nonce)), Replaces: hex.EncodeToString([]byte(p.Replaced.encoded)),
	}
}

// SetRangedFields is the inverse of GetRangedFields, for a payment that has none of those fields yet. Its error is a *FieldError.
func (p *Payment) SetRangedFields(fields RangedFields) error {
	if fields == (RangedFields{}) {
		return nil
	}
	for _, field := range [...][2]string{
		{"kind", fields.Kind}, {"min_sequence", fields.MinSequence}, {"last_epoch", fields.LastEpoch}, {"nonce", fields.Nonce}, {"replaces", fields.Replaces},
	} {
		if err := p.setRangedField(field[0], []byte(field[1])); err != nil {
			return &FieldError{field[0], err}
		}
	}
	return p.ValidateKind()
}

func (p *Payment) setRangedField(name string, value []byte) (err error) {
	switch name {
	case "kind":
		index := slices.Index(kindNames, string(value))
		if p.Kind = Kind(max(index, int(KindTransfer))); index < int(KindTransfer) {
			return fmt.Errorf("is %.32q, expected one of %q", value, kindNames[KindTransfer:])
		}
	case "min_sequence":
		p.MinSequence, err = parseDecimal(string(value))
	case "last_epoch":
		p.LastEpoch, err = parseDecimal(string(value))
	case "nonce":
		var nonce uint64
		if nonce, err = parseDecimal(string(value)); nonce > math.MaxUint16 {
			return fmt.Errorf("is %d, expected at most %d", nonce, math.MaxUint16)
		}
		p.Nonce = uint16(nonce)
	case "replaces":
		encoded := make([]byte, min((len(value)+1)/2, MaxReplacedRequests*requestKeySize))
		err = decodeHex(encoded, value)
		p.Replaced.encoded = string(encoded)
	}
	return err
}

// appendRangedJSON appends the fields of GetRangedFields after an unterminated string, and leaves the last one unterminated.
func (p *Payment) appendRangedJSON(buffer []byte) []byte {
	buffer = append(append(buffer, `","kind":"`...), kindNames[p.Kind]...)
	buffer = strconv.AppendUint(append(buffer, `","min_sequence":"`...), p.MinSequence, 10)
	buffer = strconv.AppendUint(append(buffer, `","last_epoch":"`...), p.LastEpoch, 10)
	buffer = strconv.AppendUint(append(buffer, `","nonce":"`...), uint64(p.Nonce), 10)
	if p.Replaced.CountKeys() > 0 {
		buffer = hex.AppendEncode(append(buffer, `","replaces":"`...), []byte(p.Replaced.encoded))
	}
	return buffer
}
