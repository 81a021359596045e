package refundservice

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"strings"

	"voltra.dev/voltra/payment"
)

// readRefund requires that body is one JSON value, with known fields that each occur once.
func readRefund(body io.Reader) (refund payment.Refund, err error) {
	content, err := io.ReadAll(body)
	if err != nil {
		return refund, err
	}
	if err := json.Unmarshal(content, new(json.RawMessage)); err != nil { // It rejects trailing data, and limits the depth.
		return refund, err
	}
	if err := checkUniqueFields(json.NewDecoder(bytes.NewReader(content))); err != nil {
		return refund, err
	}
	decoder := json.NewDecoder(bytes.NewReader(content))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&refund); err != nil {
		return refund, err
	}
	return refund, refund.Validate()
}

// checkUniqueFields reads one value. It ignores the case of names, as encoding/json does.
func checkUniqueFields(decoder *json.Decoder) error {
	start, err := decoder.Token()
	if _, isComposite := start.(json.Delim); !isComposite {
		return err
	}
	for isPresent := map[string]bool{}; decoder.More(); {
		if start == json.Delim('{') {
			token, err := decoder.Token()
			name, _ := token.(string)
			foldedName := strings.ToLower(strings.ToUpper(name))
			if err != nil {
				return err
			} else if isPresent[foldedName] {
				return fmt.Errorf("%.70q is a duplicate field", name)
			}
			isPresent[foldedName] = true
		}
		if err := checkUniqueFields(decoder); err != nil {
			return err
		}
	}
	_, err = decoder.Token()
	return err
}
