package payment

// The parsers of this file accept only the bytes that a validator writes for a payment that has just become final. Any other response
// needs encoding/json, whose scanner reads the attestations three times and whose call stack makes each request's goroutine grow.

import (
	"bytes"
	"encoding/base64"
	"strconv"
)

// ParseFinalResponse parses what Response.AppendJSON makes of a payment that has just become final.
func ParseFinalResponse(content []byte) (response Response, isParsed bool) {
	r := fieldReader{rest: content}
	r.checkError(response.PaymentID.UnmarshalText(r.readString(`{"payment_id":"`)))
	response.Status, response.Epoch = StatusFinal, r.requireInteger(`,"status":"final","epoch":`, "")
	response.Attestations = r.readAttestations()
	if sequence, isFound := r.readInteger(`,"sequence":"`, `"`); isFound {
		response.Sequence = new(sequence)
	}
	response.AgeMillis, _ = r.readInteger(`,"age_ms":`, "")
	return response, r.finishObject()
}

// ParseSaleResponse parses what encoding/json makes of a SaleResponse with at most one payment.
func ParseSaleResponse(content []byte) (response SaleResponse, isParsed bool) {
	r := fieldReader{rest: content}
	if response.Payments = []SalePayment{}; !r.skipPrefix(`{"payments":[]`) {
		response.Payments = append(response.Payments, r.readSalePayment(`{"payments":[{"payer":"`))
		r.hasFailed = r.hasFailed || !r.skipPrefix("}]")
	}
	if first, isFound := r.readInteger(`,"indexed_epochs":{"first":`, ""); isFound {
		response.IndexedEpochs = EpochRange{First: first, Last: r.requireInteger(`,"last":`, "}")}
	}
	return response, r.finishObject()
}

// fieldReader reads the fields of compact JSON in a known order. Each prefix runs up to the first byte of a value.
type fieldReader struct {
	rest      []byte
	hasFailed bool
}

func (r *fieldReader) readSalePayment(payerPrefix string) (read SalePayment) {
	r.checkError(read.Payer.UnmarshalText(r.readString(payerPrefix)))
	read.Sequence, read.Amount = r.requireInteger(`,"sequence":"`, `"`), r.requireInteger(`,"amount":"`, `"`)
	read.ExpiresAt = r.readText(`,"expires_at":"`)
	r.checkError(read.PaymentID.UnmarshalText(r.readString(`,"payment_id":"`)))
	read.Epoch, read.Attestations = r.requireInteger(`,"epoch":`, ""), r.readAttestations()
	read.AgeMillis, _ = r.readInteger(`,"age_ms":`, "")
	read.RangedFields = RangedFields{
		Kind: r.readText(`,"kind":"`), MinSequence: r.readText(`,"min_sequence":"`), LastEpoch: r.readText(`,"last_epoch":"`),
		Nonce: r.readText(`,"nonce":"`), Replaces: r.readText(`,"replaces":"`),
	}
	return read
}

func (r *fieldReader) checkError(err error) { r.hasFailed = r.hasFailed || err != nil }

func (r *fieldReader) skipPrefix(prefix string) (isFound bool) {
	if isFound = len(r.rest) >= len(prefix) && string(r.rest[:len(prefix)]) == prefix; isFound {
		r.rest = r.rest[len(prefix):]
	}
	return isFound
}

// readString returns nil for an absent field. The caller must reject a value with an escape sequence.
func (r *fieldReader) readString(prefix string) (value []byte) {
	if r.skipPrefix(prefix) {
		value, r.rest, _ = bytes.Cut(r.rest, []byte{'"'}) // An unterminated string leaves no closing brace.
	}
	return value
}

// readText is readString for printable ASCII.
func (r *fieldReader) readText(prefix string) string {
	value := r.readString(prefix)
	r.hasFailed = r.hasFailed || bytes.ContainsFunc(value, func(character rune) bool { return character < ' ' || character > '~' || character == '\\' })
	return string(value)
}

func (r *fieldReader) readAttestations() []byte {
	attestations, err := base64.StdEncoding.AppendDecode(nil, r.readString(`,"attestations":"`))
	r.checkError(err)
	return attestations
}

// readInteger reads the decimal number between prefix and suffix, unless the field is absent.
func (r *fieldReader) readInteger(prefix, suffix string) (value uint64, isFound bool) {
	if !r.skipPrefix(prefix) {
		return 0, false
	}
	after := bytes.TrimLeft(r.rest, "0123456789")
	value, err := strconv.ParseUint(string(r.rest[:len(r.rest)-len(after)]), 10, 64)
	r.rest = after
	r.hasFailed = r.hasFailed || err != nil || !r.skipPrefix(suffix)
	return value, true
}

func (r *fieldReader) requireInteger(prefix, suffix string) uint64 {
	value, isFound := r.readInteger(prefix, suffix)
	r.hasFailed = r.hasFailed || !isFound
	return value
}

func (r *fieldReader) finishObject() (isParsed bool) {
	return !r.hasFailed && string(bytes.TrimSuffix(r.rest, []byte("\n"))) == "}"
}
