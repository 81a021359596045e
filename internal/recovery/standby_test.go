package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// KB506: the first host would take that reservation for a proof of its own rollback.
func TestStandbyReservesNothingBeforeItsFirstStamp(t *testing.T) {
	const firstStampNumber = testStartNumber + 2
	f := newFixture(t, 5, Config{IsStale: true, FirstStampNumber: firstStampNumber})
	f.applyCheckpoint(firstStampNumber - 1)
	f.runFor(time.Second)
	require.Empty(t, f.actions.SyncedMessages)
	f.applyCheckpoint(firstStampNumber)
	f.runFor(time.Second)
	require.NotEmpty(t, f.actions.SyncedMessages)
}
