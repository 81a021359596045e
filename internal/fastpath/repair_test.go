package fastpath

import (
	"bytes"
	"crypto/subtle"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/wire"
)

// FuzzRequestedBatch checks that no answer to a pull reaches a panic, and that only the signed batch extends a chain.
func FuzzRequestedBatch(fuzzer *testing.F) {
	fuzzer.Add([]byte{})
	fuzzer.Add([]byte{0, 0, 0, 1})
	fuzzer.Fuzz(func(t *testing.T, bitMask []byte) {
		f := newFixture(t)
		batch := f.sealNextBatch(1, *f.CreatePayment(1))
		encoded := slices.Clone(batch.Encoded)
		subtle.XORBytes(encoded, encoded, bitMask)
		f.lanes.expectedBatches[2], f.epochs[1].lanes[1].pulledLength = 1, 1
		f.HandleMessage(f.Now, 2, append(wire.NewMessage(wire.KindBatch), encoded...))
		f.RunJobs()
		require.Equal(t, bytes.Equal(encoded, batch.Encoded), len(f.epochs[1].GetBatches(1)) == 1)
	})
}
