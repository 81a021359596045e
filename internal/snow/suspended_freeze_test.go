package snow

import (
	"testing"

	"voltra.dev/voltra/internal/knownbug"
)

// The chain of a frozen epoch takes no late batch, so no entry may resume in it either.
func TestSuspendedEntryDoesNotResumeInAFrozenEpoch(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB780", "has confidence 0, expected -1") {
		return
	}
	f := newFixture(t)
	batch, isAccepted := f.addSuspendedBatch(closingEpoch, createPayment(1, 1))
	f.Freeze()
	*isAccepted = true
	f.Step()
	f.expectConfidence(batch, 0, None)
}
