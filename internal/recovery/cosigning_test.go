package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/agreement"
	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/protocol"
)

// startPassedCosigner returns a cosigner with a disk that has passed, among quorum-1 voting validators.
func startPassedCosigner(t *testing.T, validatorCount int) *fixture {
	f := newFixture(t, validatorCount, Config{})
	f.runFor(StalledNetworkTimeout)
	f.applyCheckpoint(testStartNumber)
	f.sendReplies(1, f.parameters.Quorum-1, Progress{HighestNumber: testStartNumber, IsVoting: true})
	f.runFor(2 * testEpochInterval)
	f.ackReservation()
	f.requirePhase(PhasePassed, true)
	require.True(t, f.GetPermissions().CanCosign)
	return f
}

func TestConditionsOfCosigningWithAPassedDisk(t *testing.T) {
	for name, editFixture := range map[string]func(*fixture){
		"":                  func(*fixture) {},
		"stale disk":        func(f *fixture) { f.becomeStale() },
		"vouched disk":      func(f *fixture) { f.config.IsVouched = true },
		"lost votes":        func(f *fixture) { f.lostVotes.remainingCount = 1 },
		"open test on disk": func(f *fixture) { f.reservations.saved.hasOpenTestOnDisk = true },
		"recent checkpoint": func(f *fixture) { f.applyCheckpoint(testStartNumber) },
	} {
		f := startPassedCosigner(t, 5)
		editFixture(f)
		require.Equal(t, name == "", f.canStartCosigning(f.now), name)
	}
}

func TestPassedCosignerNeedsFewerRepliesOnlyFromItsFirstCommitVote(t *testing.T) {
	f, hash := startPassedCosigner(t, 10), protocol.Hash{1}
	quorum := f.parameters.Quorum
	for peer := 1; peer < quorum; peer++ {
		f.cosigning.signedVotes[protocol.ValidatorIndex(peer)] = checkpoint.SignedVotes{PreparedHash: hash, CommittedHash: hash}
	}
	require.True(t, f.AuthorizeCosignature(agreement.PhasePrepare, 0, hash, func() bool { return false }))
	require.Equal(t, quorum, f.countNormalPathReplies())
	require.True(t, f.AuthorizeCosignature(agreement.PhaseCommit, 0, hash, func() bool { return false }))
	require.Equal(t, quorum-1, f.countNormalPathReplies())
}

func TestNormalPathOfCosignerNeedsCoveringReplies(t *testing.T) {
	f := newFixture(t, 10, Config{})
	f.deferTest(f.parameters.Quorum - 2)
	f.runFor(15 * time.Second)
	require.False(t, f.isCosigning())
	f.cosigning.isStarted = true
	f.runFor(15 * time.Second)
	require.Equal(t, f.parameters.Quorum-2, f.counts.votingCount)
	require.Zero(t, f.resumeNumber)
}

func TestEarlierReplyHidesOnlyTheReservationsOfItsTest(t *testing.T) {
	f := newFixture(t, 5, Config{})
	f.deferTest(f.parameters.Quorum - 1)
	f.runFor(StalledNetworkTimeout + time.Second)
	require.True(t, f.GetPermissions().CanCosign)
	getCountedEpoch := func(lastEpoch uint64) uint64 {
		reply := progressReply{reserved: ReservationRank{LastEpoch: lastEpoch}}
		f.applyEarlierReply(1, &reply)
		return reply.reserved.LastEpoch
	}
	const ownEpoch = deferredNumber + reservedEpochCount
	f.startMachine(Config{})
	require.EqualValues(t, deferredNumber+lostEpochCount, getCountedEpoch(ownEpoch))
	require.EqualValues(t, ownEpoch+1, getCountedEpoch(ownEpoch+1))
	f.store.reservations = encodeReservations(&savedState{openTest: &openTest{number: deferredNumber}}, nil)
	f.startMachine(Config{})
	require.EqualValues(t, ownEpoch, getCountedEpoch(ownEpoch))
}
