package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/protocol"
)

// An observer can take an image far past the boundary, so the lag of its disk proves nothing.
func TestDiskWithoutReservationsIsTestedAsOfTheBoundary(t *testing.T) {
	for boundary, expectedPhase := range map[uint64]Phase{testStartNumber - 2: PhaseDeferred, testStartNumber - 1: PhasePassed} {
		f := newFixture(t, 6, Config{})
		f.members.Number, f.members.FirstEpoch = 1, boundary+1
		f.startMachine(Config{})
		f.sendReplies(1, 5, Progress{HighestNumber: testStartNumber, Bound: ReservationRank{LastEpoch: testStartNumber + reservedEpochCount}})
		f.runFor(time.Second)
		require.Equal(t, expectedPhase, f.GetPhase(), "boundary %d", boundary)
	}
}

func TestReservationOfAnotherConfigurationProvesNoRollback(t *testing.T) {
	f := newFixture(t, 6, Config{})
	earlier := f.signReservation(EpochReservation{LastEpoch: testStartNumber + 2})
	f.members.Number, f.members.FirstEpoch, f.members.Hash = 1, testStartNumber+1, protocol.Hash{1}
	f.startMachine(Config{})
	f.sendReplies(1, 1, Progress{HighestNumber: testStartNumber, Logged: earlier})
	require.False(t, f.GetPhase().IsStale())
}
