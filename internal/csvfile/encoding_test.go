package csvfile

import (
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

// KB221
func TestBytesThatAreNotUTF8AreReadAsWindows1252(t *testing.T) {
	const repeatCount = 3000 // exceeds the buffers of the decoder
	for field, expected := range map[string]string{"\x80": "€", "a\xa3\x92": "a£’", "caf\xe9": "café", "a€é😀": "a€é😀"} {
		content := "note\n" + strings.Repeat(field, repeatCount)
		for _, input := range []io.Reader{strings.NewReader(content), iotest.OneByteReader(strings.NewReader(content))} {
			reader, err := NewReader(input, []string{"note"})
			require.NoError(t, err)
			require.NoError(t, reader.ReadRow())
			require.True(t, reader.GetText(0) == strings.Repeat(expected, repeatCount), "field %q is not read as %q", field, expected)
		}
	}
}
