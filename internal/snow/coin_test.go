package snow

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/lane"
)

// A batcher asks for each queued forward in each tick, so the answer must not read the copies in a faulty lane.
func TestRivalCheckReadsNoCopyInAnotherChain(t *testing.T) {
	f := newFixture(t)
	copied, rival := createPayment(1, 1), createPayment(1, 2)
	f.addBatch(closingEpoch, 0, rival)
	copies := f.addBatch(openEpoch, 1, slices.Repeat([]lane.Payment{copied}, 1000)...)
	f.addBatch(openEpoch, 1, copied)
	sealed := copies.Sealed
	copies.Sealed = nil // A read of its epoch or lane panics.
	require.True(t, f.HasRivalInChain(closingEpoch, 0, &copied))
	require.True(t, f.HasRivalInChain(openEpoch, 1, &rival))
	require.False(t, f.HasRivalInChain(openEpoch, 1, &copied))
	require.False(t, f.HasRivalInChain(openEpoch, 0, &copied))
	copies.Sealed = sealed
	f.Advance()
	require.False(t, f.HasRivalInChain(closingEpoch, 0, &copied))
	require.True(t, f.HasRivalInChain(openEpoch, 1, &rival))
}
