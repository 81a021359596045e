package csvfile

import (
	"errors"
	"unicode/utf8"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/transform"
)

// fallbackDecoder copies valid UTF-8, and decodes every other byte as Windows-1252, in which Excel saves a plain CSV file.
type fallbackDecoder struct{ transform.NopResetter }

// Transform implements transform.Transformer.
func (fallbackDecoder) Transform(output, input []byte, isAtEnd bool) (outputBytes, inputBytes int, err error) {
	for inputBytes < len(input) {
		if len(output)-outputBytes < utf8.UTFMax {
			return outputBytes, inputBytes, transform.ErrShortDst
		}
		validBytes, _, err := encoding.UTF8Validator.Transform(output[outputBytes:], input[inputBytes:], isAtEnd)
		outputBytes, inputBytes = outputBytes+validBytes, inputBytes+validBytes
		if validBytes > 0 {
			continue
		} else if !errors.Is(err, encoding.ErrInvalidUTF8) {
			return outputBytes, inputBytes, err
		}
		outputBytes += utf8.EncodeRune(output[outputBytes:], charmap.Windows1252.DecodeByte(input[inputBytes]))
		inputBytes++
	}
	return outputBytes, inputBytes, nil
}
