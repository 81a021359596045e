package replica

import (
	"fmt"
	"testing"
	"time"

	"voltra.dev/voltra/internal/knownbug"
)

func requireRightTimeAfterAnOutage(t *testing.T, validatorCount, aheadCount int) {
	n := newTestNetwork(t, validatorCount)
	n.restartWithOffsets(time.Hour, validatorCount, aheadCount, 24*time.Hour)
	n.requireCheckpointLead(0)
}

func TestLargestMinorityOfClocksMovesNoCheckpointTimeInSampledNetwork(t *testing.T) {
	t.Parallel()
	requireRightTimeAfterAnOutage(t, sampledValidatorCount, (sampledValidatorCount-1)/2)
}

func TestThreeFifthsOfTheClocksMoveNoCheckpointTime(t *testing.T) {
	for _, validatorCount := range []int{5, sampledValidatorCount} {
		t.Run(fmt.Sprint(validatorCount), func(t *testing.T) {
			t.Parallel()
			if !knownbug.ExpectFailure(t, "KB255", "seconds by which the checkpoint time is ahead") {
				requireRightTimeAfterAnOutage(t, validatorCount, validatorCount*3/5)
			}
		})
	}
}
