package payment

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// KB1519. The TypeScript SDK reads these as URLSearchParams does.
func TestUnknownParameterOfARequestIsIgnoredWhateverItsText(t *testing.T) {
	expected := Request{Payee: NewKey([32]byte{1}).GetAddress(), Amount: 350, Reference: Reference{9}, ExpiresAt: 4e9}
	for _, suffix := range []string{"&label=Table;4", "&label=100%", "&la;bel=%zz%4", "&label=a;amount=1"} {
		parsed, err := ParseRequest(expected.FormatURI() + suffix)
		require.NoError(t, err, suffix)
		require.Equal(t, expected, parsed, suffix)
	}
	for _, suffix := range []string{";label=x", "%", "&req%2D%zz=1"} {
		_, err := ParseRequest(expected.FormatURI() + suffix)
		require.Error(t, err, suffix)
	}
}
