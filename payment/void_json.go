package payment

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
)

// MarshalJSON implements json.Marshaler. The result is the body of POST /v1/voids.
func (v Void) MarshalJSON() ([]byte, error) {
	if err := v.Validate(); err != nil {
		return nil, err
	}
	buffer := fmt.Appendf(v.Target.AppendJSON([]byte(`{"payment":`)), `,"authority":"%s"`, v.Authority)
	if size := v.Authority.GetProofSize(); size > 0 {
		buffer = append(hex.AppendEncode(append(buffer, `,"proof":"`...), v.Proof[:size]), '"')
	}
	if v.HasSignatureProof() {
		buffer = append(hex.AppendEncode(append(buffer, `,"signature_proof":"`...), v.SignatureProof[:]), '"')
	}
	return append(buffer, '}'), nil
}

// UnmarshalJSON decodes one JSON object, as strictly as Signed.UnmarshalJSON. It verifies no signature.
func (v *Void) UnmarshalJSON(data []byte) error {
	fields, err := splitObject(data, "payment", "authority", "proof", "signature_proof")
	if err != nil {
		return err
	}
	if fields["payment"] == nil {
		return &FieldError{"payment", errors.New("is missing")}
	}
	var decoded Void
	if err := decoded.Target.UnmarshalJSON(fields["payment"]); err != nil {
		return &FieldError{"payment", err}
	}
	if err := decodeStringField(fields, "authority", decoded.Authority.UnmarshalText); err != nil {
		return err
	}
	if proof := decoded.Proof[:decoded.Authority.GetProofSize()]; len(proof) > 0 || fields["proof"] != nil {
		if err := decodeStringField(fields, "proof", func(text []byte) error { return decodeHex(proof, text) }); err != nil {
			return err
		}
	}
	if fields["signature_proof"] != nil {
		if err := decodeStringField(fields, "signature_proof", func(text []byte) error { return decodeHex(decoded.SignatureProof[:], text) }); err != nil {
			return err
		}
	}
	if err := decoded.Validate(); err != nil {
		return err
	}
	*v = decoded
	return nil
}

// splitObject returns the fields of a JSON object, each of which must be in names and occur once.
func splitObject(data []byte, names ...string) (map[string]json.RawMessage, error) {
	decoder := json.NewDecoder(bytes.NewReader(data))
	if token, _ := decoder.Token(); token != json.Delim('{') || !json.Valid(data) {
		return nil, errors.New("invalid JSON: expected one JSON object")
	}
	fields := map[string]json.RawMessage{}
	for decoder.More() {
		var value json.RawMessage
		token, err := decoder.Token()
		if err = errors.Join(err, decoder.Decode(&value)); err != nil {
			return nil, err
		}
		switch name, _ := token.(string); {
		case !slices.Contains(names, name):
			return nil, &FieldError{name, errors.New("is an unknown field")}
		case fields[name] != nil:
			return nil, &FieldError{name, errors.New("is a duplicate field")}
		default:
			fields[name] = value
		}
	}
	return fields, nil
}

func decodeStringField(fields map[string]json.RawMessage, name string, decode func(text []byte) error) error {
	if fields[name] == nil {
		return &FieldError{name, errors.New("is missing")}
	}
	scanner := jsonScanner{data: fields[name]}
	text, isString := scanner.readString()
	if !isString {
		return &FieldError{name, errors.New("is not a JSON string")}
	}
	if err := decode(text); err != nil {
		return &FieldError{name, err}
	}
	return nil
}
