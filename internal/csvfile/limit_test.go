package csvfile

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOversizedRowIsRefusedBeforeItsEnd(t *testing.T) {
	for _, test := range []struct{ start, filler string }{{"", "x"}, {"", "\n"}, {`"`, "x\n"}} {
		input := strings.NewReader("name\nfirst\n" + test.start + strings.Repeat(test.filler, 2*maxRowBytes))
		reader, err := NewReader(input, []string{"name"})
		require.NoError(t, err)
		require.NoError(t, reader.ReadRow())
		require.ErrorContains(t, reader.ReadRow(), "the row after line 2 exceeds its size limit")
		require.Positive(t, input.Len())
	}
}
