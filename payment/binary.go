package payment

import (
	"encoding/binary"
	"errors"
)

const (
	// FieldsSize is the length in bytes of the output of Payment.AppendFields.
	FieldsSize = 32 + 8 + 32 + 8 + 8 + 16
	// MaxExtensionSize is the greatest length in bytes of the output of Payment.AppendExtension.
	MaxExtensionSize = RangedFieldsSize + MaxReplacedRequests*requestKeySize + 8
	// MaxEncodedSize is the greatest length in bytes of the output of Payment.AppendEncoded.
	MaxEncodedSize = FieldsSize + MaxExtensionSize
)

var errTruncated = errors.New("the encoded payment is truncated")

// AppendFields appends the FieldsSize bytes that all payments have. They are all fields of a payment of KindExact.
func (p *Payment) AppendFields(buffer []byte) []byte { return p.appendFieldsWith(buffer, p.Sequence) }

func (p *Payment) appendFieldsWith(buffer []byte, sequence uint64) []byte {
	buffer = append(buffer, p.Payer[:]...)
	buffer = binary.BigEndian.AppendUint64(buffer, sequence)
	buffer = append(buffer, p.Payee[:]...)
	buffer = binary.BigEndian.AppendUint64(buffer, p.Amount)
	buffer = binary.BigEndian.AppendUint64(buffer, p.ExpiresAt)
	return append(buffer, p.Reference[:]...)
}

// DecodeFields is the inverse of Payment.AppendFields.
func DecodeFields(fields *[FieldsSize]byte) Payment {
	return Payment{
		Payer:     Address(fields[0:32]),
		Sequence:  binary.BigEndian.Uint64(fields[32:]),
		Payee:     Address(fields[40:72]),
		Amount:    binary.BigEndian.Uint64(fields[72:]),
		ExpiresAt: binary.BigEndian.Uint64(fields[80:]),
		Reference: Reference(fields[88:]),
	}
}

// AppendExtension appends what AppendFields omits: a zero byte for KindExact, or the further signed bytes and MinSequence.
func (p *Payment) AppendExtension(buffer []byte) []byte {
	if !p.IsRanged() {
		return append(buffer, byte(KindExact))
	}
	return binary.BigEndian.AppendUint64(p.appendRangedFields(buffer), p.MinSequence)
}

// DecodeExtension is the inverse of AppendExtension, for a payment that has none of those fields yet. It returns the bytes that follow.
func (p *Payment) DecodeExtension(encoded []byte) (rest []byte, err error) {
	if len(encoded) > 0 && Kind(encoded[0]) == KindExact {
		return encoded[1:], nil
	}
	if len(encoded) < RangedFieldsSize {
		return nil, errTruncated
	}
	dataEnd := RangedFieldsSize + int(encoded[RangedFieldsSize-1])
	if len(encoded) < dataEnd+8 {
		return nil, errTruncated
	}
	p.Kind, p.LastEpoch, p.Nonce = Kind(encoded[0]), binary.BigEndian.Uint64(encoded[1:]), binary.BigEndian.Uint16(encoded[9:])
	p.Replaced.encoded, p.MinSequence = string(encoded[RangedFieldsSize:dataEnd]), binary.BigEndian.Uint64(encoded[dataEnd:])
	return encoded[dataEnd+8:], p.ValidateKind()
}

// AppendEncoded appends every field of the payment, including the Sequence of a ranged one.
func (p *Payment) AppendEncoded(buffer []byte) []byte {
	return p.AppendExtension(p.AppendFields(buffer))
}

// DecodePayment is the inverse of Payment.AppendEncoded. It returns the bytes that follow.
func DecodePayment(encoded []byte) (decoded Payment, rest []byte, err error) {
	if len(encoded) < FieldsSize {
		return Payment{}, nil, errTruncated
	}
	decoded = DecodeFields((*[FieldsSize]byte)(encoded))
	rest, err = decoded.DecodeExtension(encoded[FieldsSize:])
	return decoded, rest, err
}
