package recovery

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (f *fixture) requirePhase(expected Phase, canStore bool) {
	f.t.Helper()
	require.Equal(f.t, expected, f.GetPhase())
	require.Equal(f.t, canStore, f.GetPermissions().CanStore)
	require.Equal(f.t, expected == PhaseVoting, f.GetPermissions().CanVote)
}

func (f *fixture) proveRollback() {
	f.sendReplies(1, 1, Progress{Logged: f.signReservation(EpochReservation{LastEpoch: 2 * testStartNumber})})
}

func TestPhasesOfARolledBackDisk(t *testing.T) {
	f := newFixture(t, 7, Config{})
	f.requirePhase(PhaseTesting, false)
	f.proveRollback()
	f.requirePhase(PhaseMarkingStale, false)
	f.completeJobs()
	f.requirePhase(PhaseStale, true)
	require.True(t, f.store.isStale)

	f.sendReplies(1, 5, Progress{HighestNumber: testStartNumber, IsVoting: true})
	f.applyCheckpoint(testStartNumber + 2)
	f.runFor(2 * StalledNetworkTimeout)
	f.requirePhase(PhaseStale, true)
	f.applyCheckpoint(testStartNumber + 3)
	f.TickRestart(f.now)
	f.requirePhase(PhaseClearingMark, true)
	f.runFor(2 * tableTimeout)
	f.requirePhase(PhasePassed, true)
	require.False(t, f.store.isStale)

	f.ackReservation()
	f.TickRestart(f.now)
	require.Equal(t, Permissions{CanStore: true, CanVote: true, HasAllLiveVotes: true, FirstOwnEpoch: testStartNumber + 3}, f.GetPermissions())
	f.StopVoting()
	f.requirePhase(PhasePassed, true)
}

func TestFailedWriteOfTheMarkPermitsNothing(t *testing.T) {
	f := newFixture(t, 7, Config{})
	f.store.err = errors.New("disk full")
	f.proveRollback()
	f.runFor(time.Second)
	f.requirePhase(PhaseMarkingStale, false)
	require.ErrorIs(t, f.fatalError, f.store.err)
}

func TestVoterWithLostVotesLacksLiveVotesAfterTheNormalPath(t *testing.T) {
	for _, hasLostVotes := range []bool{false, true} {
		f := newFixture(t, 7, Config{IsVouched: true, HasLostVotes: hasLostVotes})
		f.sendReplies(1, 5, Progress{HighestNumber: testStartNumber, IsVoting: true})
		f.applyCheckpoint(testStartNumber + BindingEpochCount)
		f.TickRestart(f.now)
		f.ackReservation()
		f.TickRestart(f.now)
		f.requirePhase(PhaseVoting, true)
		require.Equal(t, !hasLostVotes, f.GetPermissions().HasAllLiveVotes)
	}
}

func TestNormalPathWaitsForTheRegisteredEpoch(t *testing.T) {
	const missingVoteEpoch = testStartNumber + 2*BindingEpochCount
	f := newFixture(t, 7, Config{IsStale: true, MissingVoteEpoch: missingVoteEpoch, FirstStampNumber: missingVoteEpoch})
	f.sendReplies(1, 6, Progress{HighestNumber: testStartNumber, IsVoting: true})
	f.TickRestart(f.now)
	f.applyCheckpoint(missingVoteEpoch - 1)
	f.runFor(2 * StalledNetworkTimeout)
	f.requirePhase(PhaseStale, true)
	f.applyCheckpoint(missingVoteEpoch)
	f.TickRestart(f.now)
	f.requirePhase(PhaseClearingMark, true)
}

func TestNormalPathCountsFromADiskThatIsAheadOfTheReplies(t *testing.T) {
	f := newFixture(t, 7, Config{IsStale: true})
	f.sendReplies(1, 6, Progress{HighestNumber: testStartNumber - BindingEpochCount, IsVoting: true})
	f.TickRestart(f.now)
	f.applyCheckpoint(testStartNumber + BindingEpochCount - 1)
	f.TickRestart(f.now)
	f.requirePhase(PhaseStale, true)
	f.applyCheckpoint(testStartNumber + BindingEpochCount)
	f.TickRestart(f.now)
	f.requirePhase(PhaseClearingMark, true)
}
