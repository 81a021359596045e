package snow

import (
	"testing"
)

// KB780. The chain of a frozen epoch takes no late batch, so an entry resumes in it only to be adopted.
func TestSuspendedEntryDoesNotResumeInAFrozenEpoch(t *testing.T) {
	f := newFixture(t)
	batch, isAccepted := f.addSuspendedBatch(closingEpoch, createPayment(1, 1))
	f.Freeze()
	*isAccepted = true
	f.Step()
	f.expectConfidence(batch, 0, None)
	f.deliverAnswers(testParameters.AdoptThreshold, batch, testBeta)
	f.expectConfidence(batch, 0, testBeta)
}
