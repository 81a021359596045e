package snow

import (
	"testing"

	"voltra.dev/voltra/internal/lane"
)

func TestStepIsReadyOnceMostRisingBatchesCanRiseAgain(t *testing.T) {
	f := newFixture(t)
	expectReady := func(expected bool, state string) {
		t.Helper()
		if actual := f.IsStepReady(); actual != expected {
			t.Fatalf("IsStepReady() = %v with %s; expected %v", actual, state, expected)
		}
	}
	var batches []*lane.Batch
	for laneIndex := range 3 {
		batches = append(batches, f.addBatch(2, laneIndex, createPayment(byte(laneIndex), 0)))
	}
	expectReady(true, "only new batches")
	for _, batch := range batches {
		f.countAnswers(testParameters.Alpha, batch, Preferred)
	}
	f.Step()
	expectReady(false, "no answer to the last step")
	f.countAnswers(testParameters.Alpha, batches[0], Voted)
	f.countAnswers(testParameters.Alpha-1, batches[1], Voted)
	expectReady(false, "1 of 3 batches ready")
	f.countAnswers(testParameters.Alpha, batches[1], Voted)
	expectReady(true, "2 of 3 batches ready")
	f.Step()
	f.Step()
	expectReady(true, "batches that the last step did not raise")
}
