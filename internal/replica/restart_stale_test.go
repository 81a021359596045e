package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/recovery"
	"voltra.dev/voltra/internal/wire"
)

// runWithBothReservations runs test on networks at checkpoint 3, with each validator count and each kind of reservation.
func runWithBothReservations(t *testing.T, validatorCounts []int, test func(t *testing.T, n *testNetwork)) {
	for _, validatorCount := range validatorCounts {
		for _, isLong := range []bool{false, true} {
			t.Run(fmt.Sprintf("validators=%d,long=%t", validatorCount, isLong), func(t *testing.T) {
				n := newTestNetwork(t, validatorCount)
				n.hasLongReservations = isLong
				n.startRange(0, validatorCount)
				n.waitForCheckpoint(0, 3)
				test(t, n)
			})
		}
	}
}

func (n *testNetwork) startRange(first, end int) {
	for index := first; index < end; index++ {
		n.startValidator(index)
	}
}

func (n *testNetwork) runCheckpointCount(index, count int) {
	for range count {
		n.waitForCheckpoint(index, n.replicas[index].header.Number+1)
	}
}

// requireResumption requires two checkpoints within 30 s, and no stale mark on the validators before intactEnd.
func (n *testNetwork) requireResumption(intactEnd int) {
	n.t.Helper()
	var expected uint64
	for _, disk := range n.disks {
		expected = max(expected, uint64(len(disk.bundles))+2)
	}
	for end := n.now.Add(30 * time.Second); n.replicas[0].header.Number < expected; n.runTick() {
		require.False(n.t, slices.ContainsFunc(n.disks[:intactEnd], func(disk *testDisk) bool { return disk.isStale }), "an intact disk is stale")
		if n.now.After(end) {
			n.t.Fatalf("no checkpoint within 30 s: %+v", n.replicas[0].GetStatus())
		}
	}
}

func (n *testNetwork) eraseAndRecover(index int) {
	n.disks[index] = &testDisk{isStale: true}
	n.waitUntil("the erased validator to vote", n.startValidator(index).isReady)
}

func markVouched(config *Config) { config.IsVouched = true }

func (n *testNetwork) restartAsVouched(index int) {
	n.disks[index].isStale = false
	n.startValidator(index, markVouched)
}

func TestLaggingDiskResumesAfterAVouch(t *testing.T) {
	runWithBothReservations(t, []int{5, 10}, func(_ *testing.T, n *testNetwork) {
		firstErased := n.genesis.Parameters.Quorum - 1
		n.stopValidator(0)
		n.runCheckpointCount(1, 4)
		for index := firstErased; index < len(n.disks); index++ {
			n.disks[index] = &testDisk{isStale: true}
			n.startValidator(index)
		}
		n.startValidator(0)
		n.runFor(25 * time.Second)
		n.restartAsVouched(firstErased)
		n.requireResumption(firstErased)
	})
}

func TestLaggingDiskResumesRightAfterAPeersRecovery(t *testing.T) {
	runWithBothReservations(t, []int{7, 10}, func(_ *testing.T, n *testNetwork) {
		n.stopValidator(0)
		n.eraseAndRecover(1)
		clear(n.replicas)
		n.startRange(1, n.genesis.Parameters.Quorum)
		n.runFor(15 * time.Second)
		n.startValidator(0)
		n.requireResumption(len(n.disks))
	})
}

func TestLaggingDiskResumesAfterAPeersRecoveryInSampledNetwork(t *testing.T) {
	t.Parallel()
	runWithBothReservations(t, []int{sampledValidatorCount}, func(_ *testing.T, n *testNetwork) {
		n.stopValidator(0)
		n.eraseAndRecover(1)
		clear(n.replicas[n.genesis.Parameters.Quorum:])
		n.startValidator(0)
		n.requireResumption(len(n.disks))
	})
}

func TestEndedReservationsPassInAnyOrderOfStarts(t *testing.T) {
	runWithBothReservations(t, []int{10, 15}, func(_ *testing.T, n *testNetwork) {
		const crashedCount = 3
		clear(n.replicas[:crashedCount])
		n.runCheckpointCount(crashedCount, 2*renewalMarginCount)
		n.startRange(crashedCount, len(n.replicas)) // after a power loss
		n.runCheckpointCount(crashedCount, 2)
		clear(n.replicas[n.genesis.Parameters.Quorum:])
		for index := range crashedCount {
			n.runFor(12 * time.Second)
			n.startValidator(index)
		}
		n.requireResumption(len(n.disks))
	})
}

func TestLateFirstStartCompletesAQuorum(t *testing.T) {
	for _, validatorCount := range []int{5, 10} {
		for _, isLong := range []bool{false, true} {
			for _, number := range []uint64{2, 5} {
				n := newTestNetwork(t, validatorCount)
				quorum := n.genesis.Parameters.Quorum
				n.hasLongReservations = isLong
				n.startRange(1, quorum+1)
				n.waitForCheckpoint(1, number)
				n.stopValidator(quorum)
				n.startValidator(0)
				n.requireResumption(validatorCount)
			}
		}
	}
}

func TestTwoOldImagesAndTwoLaggingValidatorsOfSixWaitForASurvivor(t *testing.T) {
	runWithBothReservations(t, []int{6}, func(t *testing.T, n *testNetwork) {
		images := []*testDisk{n.disks[0].copyAfterPowerLoss(), n.disks[1].copyAfterPowerLoss()}
		n.stopValidator(2)
		n.stopValidator(3)
		n.runCheckpointCount(0, 5)
		clear(n.replicas)
		copy(n.disks, images)
		n.startRange(0, 4)
		n.runFor(time.Minute)
		for _, machine := range n.replicas[:4] {
			require.False(t, machine.isVoting() || machine.recovery.GetPhase().IsStale())
			require.Contains(t, machine.GetStatus().Detail, "3 of 4 replies that confirm the data directory; silent or stale validators include [4 5]")
		}
		n.startValidator(4)
		n.isLost = func(next delivery) bool { return next.from == 4 && int(next.to) >= len(images) }
		n.runFor(5 * time.Second) // The images hear the survivor first. Otherwise their earlier replies let the lagging disks pass.
		n.isLost = nil
		n.runFor(10 * time.Second)
		for index, machine := range n.replicas[:4] {
			require.Equal(t, index < len(images), machine.recovery.GetPhase().IsStale(), "validator %d", index)
			require.Equal(t, n.replicas[4].header.Number, machine.header.Number, "validator %d catches up", index)
		}

		// The lagging disks can have voted with the two stale ones and a liar, so three replies do not confirm them.
		n.startValidator(5)
		n.runFor(30 * time.Second)
		for _, index := range []int{2, 3} {
			require.Regexp(t, `3 of 4 replies.*stale validators include \[0 1\].*--disk-is-current`, n.replicas[index].GetStatus().Detail)
			n.restartAsVouched(index)
		}
		n.requireResumption(0)
	})
}

// stopAndRemoveReservations leaves the disks as after the migration from a version without reservations.
func (n *testNetwork) stopAndRemoveReservations() {
	clear(n.replicas)
	for _, disk := range n.disks {
		disk.records = slices.DeleteFunc(disk.records, func(record protocol.Record) bool { return record.Kind == wire.RecordReservation })
		disk.syncedCount, disk.reservations, disk.recoveredNumber = len(disk.records), nil, uint64(len(disk.bundles))
	}
}

func TestTwoLaggingDisksWaitAfterAnUpgrade(t *testing.T) {
	for _, isVouched := range []bool{false, true} {
		runWithBothReservations(t, []int{7, 10}, func(t *testing.T, n *testNetwork) {
			clear(n.replicas[:2])
			n.runCheckpointCount(2, 3)
			n.stopAndRemoveReservations()
			n.startRange(0, n.genesis.Parameters.Quorum)
			n.runFor(30 * time.Second)
			require.True(t, n.replicas[0].recovery.GetPhase().IsTestOpen())
			require.Regexp(t, "after an upgrade.*--disk-is-current", n.replicas[0].GetStatus().Detail)
			if isVouched {
				n.restartAsVouched(0)
				n.restartAsVouched(1)
			} else {
				n.startRange(n.genesis.Parameters.Quorum, n.genesis.Parameters.Quorum+2)
			}
			n.requireResumption(len(n.disks))
			n.waitUntil("validator 0 to vote", n.replicas[0].isReady)
		})
	}
}

// returnAfterCrashedPeer starts validator 0 in a bare quorum, peerLead after validator 1. The reservations of both have ended.
func returnAfterCrashedPeer(t *testing.T, peerLead time.Duration) *testNetwork {
	n := startLongTestNetwork(t, 3)
	clear(n.replicas[:2])
	n.runCheckpointCount(2, 2*renewalMarginCount)
	n.startValidator(1)
	n.runFor(peerLead)
	clear(n.replicas[n.genesis.Parameters.Quorum:])
	n.startValidator(0)
	return n
}

func TestReplyOfACrashedPeerCountsOnlyWithTables(t *testing.T) {
	n := returnAfterCrashedPeer(t, 2*time.Second)
	n.runFor(time.Minute)
	require.True(t, n.replicas[0].recovery.GetPhase().IsTestOpen())
	n = returnAfterCrashedPeer(t, 20*time.Second)
	n.requireResumption(len(n.disks))
}

func TestQuorumResumesRightAfterAPeerHasReturnedFromACrash(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB30", `no checkpoint within 30 s.*cannot exclude later votes.*\[1\]`) {
		return
	}
	n := returnAfterCrashedPeer(t, 2*time.Second)
	n.requireResumption(len(n.disks))
}

func TestOwnSignatureInTheHighestCertificateNeedsNoBundle(t *testing.T) {
	n := startTestNetwork(t, 5, 3)
	image := n.disks[0].copyAfterPowerLoss()
	n.replicas[4] = nil
	n.runCheckpointCount(1, 3)
	n.disks[0] = image
	n.stopAndRemoveReservations()
	n.startRange(0, 2)
	n.runFor(time.Second)
	require.True(t, n.disks[0].isStale)
}

func TestOwnSignatureInALaterCheckpointMakesADiskStale(t *testing.T) {
	for _, lostKind := range []wire.Kind{checkpoint.KindReport, checkpoint.KindVote} {
		n := startTestNetwork(t, 7, 3)
		image := n.disks[0].copyAfterPowerLoss()
		n.isLost = func(next delivery) bool { return next.from == 0 && wire.Kind(next.payload[0]) == lostKind }
		n.runCheckpointCount(1, 2)
		n.replicas[0], n.isLost = nil, nil
		n.runCheckpointCount(1, 2)
		n.disks[0] = image
		n.stopAndRemoveReservations()
		n.startRange(0, n.genesis.Parameters.Quorum)
		n.runFor(30 * time.Second)
		require.True(t, n.disks[0].isStale)
		require.Equal(t, 4, n.disks[0].staleMarkNumber, "the mark precedes the checkpoint with the proof")
	}
}

func TestUncertainRepliesCountOnlyAfterTheTimeout(t *testing.T) {
	s := newLaggingScript(t, 2)
	for peer := range protocol.ValidatorIndex(6) {
		s.machine.HandleMessage(s.now, peer+1, wire.NewMessage(wire.KindProgress, s.machine.recovery.GetNonce(), scriptStartNumber+2, 0, 0, 0, 0, 0, 1000))
	}
	s.runFor(recovery.StalledNetworkTimeout - time.Second)
	s.expectOpenStaleTest(true)
	s.runFor(time.Second)
	s.expectOpenStaleTest(false)
}

func TestFirstVoteWaitsUntilTheClosedTestIsDurable(t *testing.T) {
	s := newLaggingScript(t, 2)
	s.sendReplies(1, 6, scriptStartNumber+2, false, recovery.DiskNotStale)
	s.reservedEpoch = 0
	s.sendReplies(1, 6, scriptStartNumber+2, false, recovery.DiskNotStale)
	s.waitUntil("validator 0 to vote", func() bool { return s.machine.isVoting() })
	s.machine = s.startValidator(0)
	s.runTick()
	require.Equal(t, recovery.PhaseTesting, s.machine.recovery.GetPhase(), "an open test on the disk gives PhaseDeferred")
}

func TestOpenTestOutlastsACleanStopUntilTheOperatorVouches(t *testing.T) {
	n := startLongTestNetwork(t, 3)
	n.replicas[0] = nil
	n.runCheckpointCount(1, 4)
	n.requireHandover(handoverWaits)
	n.stopValidator(0)
	n.requireHandover(handoverWaits)
	require.Contains(t, n.replicas[0].GetStatus().Detail, "--disk-is-current")
	n.restartAsVouched(0)
	n.requireResumption(len(n.disks))
	n.startValidator(0)
	n.requireResumption(len(n.disks))
}

func TestCrashedDiskCompletesAQuorumBeforeItsLongReservationEnds(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB15", "no checkpoint within 30 s.*cannot exclude later votes") {
		return
	}
	n := startLongTestNetwork(t, 3)
	n.replicas[0] = nil
	n.runCheckpointCount(1, 4)
	clear(n.replicas[n.genesis.Parameters.Quorum:])
	n.startValidator(0)
	n.requireResumption(len(n.disks))
}

func TestBareQuorumOfSixResumesAlone(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB16", "no checkpoint within 30 s.*3 of 4 replies") {
		return
	}
	n := startTestNetwork(t, 6, 3)
	clear(n.replicas)
	n.startRange(0, n.genesis.Parameters.Quorum)
	n.requireResumption(len(n.disks))
}

func TestOldImagesDoNotConfirmEachOther(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB2", "an old image votes") {
		return
	}
	n := startTestNetwork(t, 10, 3)
	var images []*testDisk
	for _, disk := range n.disks[:4] {
		images = append(images, disk.copyAfterPowerLoss())
	}
	clear(n.replicas[len(images):n.genesis.Parameters.Quorum])
	n.runCheckpointCount(0, 5)
	clear(n.replicas)
	copy(n.disks, images)
	n.startRange(0, n.genesis.Parameters.Quorum)
	n.runFor(30 * time.Second)
	require.False(t, n.replicas[0].isVoting(), "an old image votes")
}

// These validators have the inputs of TestCosignerCompletesNoQuorumOfRecentImages, in which they must wait.
func TestQuorumResumesAfterAnUpgradeWithALaggingDisk(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB30", "no checkpoint within 30 s.*cannot exclude later votes") {
		return
	}
	n := startTestNetwork(t, 5, 3)
	n.replicas[0] = nil
	n.runCheckpointCount(2, 3)
	n.stopAndRemoveReservations()
	n.startRange(0, n.genesis.Parameters.Quorum)
	n.requireResumption(len(n.disks))
}

// restoreImageWithoutSignatures stops a network in which nothing proves the rollback of validator 0.
func restoreImageWithoutSignatures(t *testing.T) (n *testNetwork, lastVotedEpoch uint64) {
	n = startTestNetwork(t, 5, 3)
	image := n.disks[0].copyAfterPowerLoss()
	n.isLost = func(next delivery) bool { return next.from == 0 && wire.Kind(next.payload[0]).IsCheckpoint() }
	n.runCheckpointCount(1, 5)
	n.disks[0], n.isLost = image, nil
	lastVotedEpoch = n.replicas[0].getOpenEpoch().GetNumber()
	n.stopAndRemoveReservations()
	return n, lastVotedEpoch
}

func TestOldImageWithoutReservationsOrSignaturesDoesNotVote(t *testing.T) {
	n, _ := restoreImageWithoutSignatures(t)
	n.startRange(0, n.genesis.Parameters.Quorum)
	n.runFor(30 * time.Second)
	require.False(t, n.replicas[0].isVoting(), "an old image votes")
}

func TestOldImageThatCosignsVotesAfterItsLostEpochs(t *testing.T) {
	n, lastVotedEpoch := restoreImageWithoutSignatures(t)
	n.startCosigner()
	n.waitUntil("validator 0 to vote", func() bool { return n.replicas[0].isVoting() })
	require.Greater(t, n.replicas[0].header.Number, lastVotedEpoch, "an old image votes in an epoch of its lost votes")
}
