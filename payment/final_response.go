package payment

import (
	"bytes"
	"encoding/base64"
	"strconv"
)

// ParseFinalResponse parses what Response.AppendJSON makes of a payment that has just become final. Any other response needs
// encoding/json, whose scanner reads the attestations twice and whose call stack makes each request's goroutine grow.
func ParseFinalResponse(content []byte) (response Response, isParsed bool) {
	rest, hasStart := bytes.CutPrefix(content, []byte(`{"payment_id":"`))
	id, rest, _ := bytes.Cut(rest, []byte(`","status":"final","epoch":`))
	epoch, rest, _ := bytes.Cut(rest, []byte(`,"attestations":"`))
	attestations, rest, _ := bytes.Cut(rest, []byte(`"`))
	if sequence, after, isFound := cutInteger(rest, `,"sequence":"`, `"`); isFound {
		response.Sequence, rest = &sequence, after
	}
	if ageMillis, after, isFound := cutInteger(rest, `,"age_ms":`, ""); isFound {
		response.AgeMillis, rest = ageMillis, after
	}
	if !hasStart || string(bytes.TrimSuffix(rest, []byte("\n"))) != "}" || response.PaymentID.UnmarshalText(id) != nil {
		return response, false
	}
	var epochError, attestationsError error
	response.Status = StatusFinal
	response.Epoch, epochError = strconv.ParseUint(string(epoch), 10, 64)
	response.Attestations, attestationsError = base64.StdEncoding.AppendDecode(nil, attestations)
	return response, epochError == nil && attestationsError == nil
}

// cutInteger parses the decimal number between prefix and suffix at the start of text, and returns the text after them.
func cutInteger(text []byte, prefix, suffix string) (value uint64, after []byte, isFound bool) {
	text, hasPrefix := bytes.CutPrefix(text, []byte(prefix))
	if !hasPrefix {
		return 0, nil, false
	}
	after = bytes.TrimLeft(text, "0123456789")
	value, err := strconv.ParseUint(string(text[:len(text)-len(after)]), 10, 64)
	after, hasSuffix := bytes.CutPrefix(after, []byte(suffix))
	return value, after, err == nil && hasSuffix
}
