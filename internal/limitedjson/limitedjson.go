// Package limitedjson decodes JSON from untrusted servers. A decoded element can be 50 times as large as its JSON,
// so a limit on the bytes does not bound the memory.
package limitedjson

import (
	"bytes"
	"encoding/json"
	"fmt"
)

// Unmarshal is json.Unmarshal for at most maxElementCount elements. The count is an upper bound, because it includes the characters in strings.
func Unmarshal(content []byte, value any, maxElementCount int) error {
	if bytes.Count(content, []byte(","))+bytes.Count(content, []byte("["))+bytes.Count(content, []byte("{")) > maxElementCount {
		return fmt.Errorf("response exceeds %d JSON elements", maxElementCount)
	}
	return json.Unmarshal(content, value)
}
