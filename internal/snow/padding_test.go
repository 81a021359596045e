package snow

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A pattern keeps a copy of its encoding, so padding would cost memory for each member and open batch.
func TestPaddedExceptionsAreNotRetained(t *testing.T) {
	for name, test := range map[string]struct {
		claim         run
		isKeptPattern bool
	}{
		"bitmap":        {run{isBitmap: true, exceptions: []byte{1}}, true},
		"padded bitmap": {run{isBitmap: true, exceptions: []byte{1, 0}}, false},
		"list":          {run{exceptions: []byte{1, 1}}, true},
		"padded list":   {run{exceptions: []byte{0x81, 0x80, 0}}, false},
	} {
		f := newFixture(t)
		f.addBatch(openEpoch, 0, createPayment(1, 1), createPayment(2, 1))
		batch := f.findEpoch(openEpoch).lanes[0].batches[0]
		require.Equal(t, test.isKeptPattern, f.findPattern(batch, &test.claim) != 0, name)
		require.Equal(t, test.isKeptPattern, len(batch.answers.patterns) > 0, name)
	}
}
