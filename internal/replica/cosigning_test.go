package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/agreement"
	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/recovery"
	"voltra.dev/voltra/internal/wire"
)

// upgradeNumber is the checkpoint at which upgradeWithLaggingDisks stops the network.
const upgradeNumber = 6

// upgradeWithLaggingDisks stops the first laggingCount validators at checkpoint 3, and then the rest.
// It returns a replica from before the stop, and leaves disks that no reply can confirm.
func (n *testNetwork) upgradeWithLaggingDisks(laggingCount int) *Replica {
	clear(n.replicas[:laggingCount])
	machine := n.replicas[laggingCount]
	n.waitForCheckpoint(laggingCount, upgradeNumber)
	n.runFor(500 * time.Millisecond)
	n.stopAndRemoveReservations()
	return machine
}

// startCosigner starts validator 0 in a bare quorum. The others vote as after the normal path, but have formed no further checkpoint.
func (n *testNetwork) startCosigner() {
	quorum := n.genesis.Parameters.Quorum
	n.isLost = func(message delivery) bool {
		return isStatusMessage(message) || wire.Kind(message.payload[0]).IsCheckpoint()
	}
	n.restartValidators(listRange(1, quorum+1))
	for _, machine := range n.replicas[1:quorum] {
		n.waitUntil("the others to vote", func() bool { return machine.isVoting() })
		assumeAllLiveVotes(machine)
	}
	n.replicas[quorum], n.isLost = nil, nil
	n.startValidator(0)
}

// KB173: all voters but the absent holder of a final payment return to images from before it.
func TestCosignerCompletesNoQuorumOfRecentImages(t *testing.T) {
	for name, areImagesVoting := range map[string]bool{"images follow": false, "images vote": true} {
		runWithSizes(t, name, []int{5, 10}, func(t *testing.T, n *testNetwork) {
			holder, spend := n.genesis.Parameters.Quorum, n.signTransfer(1, 0, 0, 10)
			n.logConfidence([]int{holder}, n.sealBatch(n.upgradeWithLaggingDisks(1), upgradeNumber+2, 0, *spend), n.genesis.Parameters.Beta)
			n.restartValidators(listRange(1, holder))
			if areImagesVoting {
				n.isLost = func(message delivery) bool {
					return isStatusMessage(message) || wire.Kind(message.payload[0]).IsCheckpoint()
				}
				n.startValidator(holder)
				n.runFor(15 * time.Second)
				n.replicas[holder], n.isLost = nil, nil
				require.True(t, n.replicas[1].isVoting())
			}
			n.startValidator(0)
			n.runFor(30 * time.Second)
			n.startValidator(holder)
			n.requireSpender(listRange(0, holder+1), upgradeNumber+2, spend)
		})
	}
}

// KB30: validator 1 has recovered from an erased disk, and lacks the tables with which it could confirm validator 0.
func TestCosignerCompletesQuorumRightAfterAPeersRecovery(t *testing.T) {
	runWithSizes(t, "no tables", []int{7, 10}, func(t *testing.T, n *testNetwork) {
		n.stopValidator(0)
		n.isLost = func(message delivery) bool { return wire.Kind(message.payload[0]) == wire.KindReservationTable }
		n.eraseAndRecover(1)
		clear(n.replicas[n.genesis.Parameters.Quorum:])
		machine := n.startValidator(0)
		n.requireResumption(len(n.disks))
		require.True(t, machine.recovery.GetPermissions().CanCosign)
		n.waitUntil("validator 0 to vote", machine.isReady)
	})
}

// KB30. Validator 0 can be an image that has decided the payment with validator 1, the absent validators and f liars.
func TestCosignerCompletesQuorumAndKeepsSingleLock(t *testing.T) {
	runWithSizes(t, "upgrade", []int{5, 7, 10, 20}, func(t *testing.T, n *testNetwork) {
		p, spend := n.genesis.Parameters, n.signTransfer(1, 0, 0, 10)
		n.logConfidence([]int{1}, n.sealBatch(n.upgradeWithLaggingDisks(1), upgradeNumber+2, 0, *spend), p.LockConfidence)
		n.startCosigner()
		startTime := n.now
		n.waitUntil("validator 0 to vote", n.replicas[0].isReady)
		require.Less(t, n.now.Sub(startTime), 30*time.Second)
		require.GreaterOrEqual(t, n.replicas[0].header.Number, uint64(upgradeNumber+recovery.BindingEpochCount))
		require.Zero(t, n.disks[0].staleMarkNumber)
		n.requireSpender(listRange(0, p.Quorum), upgradeNumber+recovery.BindingEpochCount+1, spend)
	})
}

func TestCosignerNeedsEachVoteFromAllOthers(t *testing.T) {
	const nonceOffset, hashSize = 2, len(protocol.Hash{})
	for name, test := range map[string]struct {
		phase     agreement.Phase
		getOffset func(size int) int
	}{
		"another nonce":        {agreement.PhasePrepare, func(int) int { return nonceOffset }},
		"another view":         {agreement.PhasePrepare, func(size int) int { return size - 2*hashSize - 1 }},
		"another prepare vote": {agreement.PhasePrepare, func(size int) int { return size - 2*hashSize }},
		"another commit vote":  {agreement.PhaseCommit, func(size int) int { return size - hashSize }},
	} {
		runWithSizes(t, name, []int{5, 10}, func(t *testing.T, n *testNetwork) {
			n.upgradeWithLaggingDisks(1)
			n.startCosigner()
			changedCount := 0
			n.isLost = func(message delivery) bool {
				require.False(t, message.from == 0 && isVoteMessage(message, test.phase), "validator 0 cosigns")
				if message.from == 1 && wire.Kind(message.payload[0]) == checkpoint.KindSignedVotes {
					message.payload[test.getOffset(len(message.payload))] ^= 0x40
					changedCount++
				}
				return false
			}
			n.runFor(30 * time.Second)
			require.Positive(t, changedCount)
		})
	}
}

func TestCosignerNeedsItsReservation(t *testing.T) {
	n := startSettledNetwork(t, 5)
	n.upgradeWithLaggingDisks(1)
	n.startCosigner()
	n.isLost = func(message delivery) bool {
		require.False(t, message.from == 0 && isVoteMessage(message, agreement.PhasePrepare), "validator 0 cosigns")
		return message.from == 0 && message.to == 1 && wire.Kind(message.payload[0]) == wire.KindReservation
	}
	n.runFor(30 * time.Second)
	machine := n.replicas[0]
	require.True(t, machine.recovery.GetPermissions().CanCosign)
	fenced := recovery.EpochReservation{LastEpoch: n.getFenceEpoch(upgradeNumber + 1)}
	machine.HandleMessage(n.now, 4, fenced.EncodeRequest())
	require.Zero(t, queryProgress(machine, 4).Logged)
}

// startCosigningWithoutCommits returns once validator 1 has a checkpoint lock, which needs the signature of validator 0.
func (n *testNetwork) startCosigningWithoutCommits() {
	n.upgradeWithLaggingDisks(1)
	n.startCosigner()
	n.isLost = func(message delivery) bool { return isVoteMessage(message, agreement.PhaseCommit) }
	n.waitUntil("a checkpoint lock", func() bool { return n.replicas[1].coordinator.GetLockRank() > 0 })
}

func TestFollowerStatesNoSignedVotes(t *testing.T) {
	n := startSettledNetwork(t, 5)
	n.startCosigningWithoutCommits()
	machine := n.startValidator(1)
	require.NotZero(t, machine.coordinator.GetSignedVotes().PreparedHash)
	machine.HandleMessage(n.now, 0, wire.NewMessage(checkpoint.KindSignedVotesRequest, upgradeNumber+1, 0))
	require.Empty(t, machine.TakeOutput().SyncedMessages)
}

func TestRestartOfCosignerNeitherConfirmsNorMarksItsDisk(t *testing.T) {
	runWithSizes(t, "crashes", []int{5, 10}, func(t *testing.T, n *testNetwork) {
		n.startCosigningWithoutCommits()
		machine := n.startValidator(0)
		n.runFor(30 * time.Second)
		require.True(t, machine.recovery.GetPhase().IsTestOpen())
		n.isLost = nil
		n.waitForCheckpoint(1, upgradeNumber+1)
		n.disks[0].bundles = n.disks[0].bundles[:upgradeNumber] // The crash precedes that write.
		n.disks[0].certificate = nil
		n.waitUntil("validator 0 to vote", n.startValidator(0).isReady)
		require.GreaterOrEqual(t, n.replicas[0].header.Number, uint64(upgradeNumber+recovery.BindingEpochCount))
		require.Zero(t, n.disks[0].staleMarkNumber)
	})
}

// Two liars keep the tests of validators 0 and 1 open until those have reserved, and then fall silent. Validator 8 completes an honest quorum.
func TestCosignersStillPassWithFurtherReplies(t *testing.T) {
	for _, restartedCount := range []int{0, 2} {
		n := startSettledNetwork(t, 10)
		clear(n.replicas[:2])
		n.waitForCheckpoint(2, 8)
		clear(n.replicas[8:])
		n.isLost = func(message delivery) bool {
			if isLiar := message.from == 2 || message.from == 3; isLiar && wire.Kind(message.payload[0]) == wire.KindProgress {
				progress, err := recovery.DecodeProgress(message.payload)
				require.NoError(t, err)
				progress.Bound = recovery.ReservationRank{LastEpoch: 1000}
				n.replicas[message.to].HandleMessage(n.now, message.from, progress.Encode())
				return true
			}
			return isVoteMessage(message, agreement.PhasePrepare)
		}
		n.startRange(0, 2)
		n.runFor(20 * time.Second)
		require.True(t, n.replicas[0].recovery.GetPermissions().CanCosign && n.replicas[1].recovery.GetPermissions().CanCosign)
		clear(n.replicas[2:4])
		n.isLost = nil
		n.startRange(0, restartedCount)
		n.startValidator(8)
		n.requireResumption(len(n.disks))
	}
}

func TestCosignerRejectsProvisionalVoidWithoutProof(t *testing.T) {
	n := startSettledNetwork(t, 5)
	batch := n.sealUnpayableVoid(n.signTransfer(1, 0, 0, testBalance+1))
	n.startCosigningWithoutCommits()
	machine := n.replicas[0]
	for index, provisionalIndexes := range [][]int{nil, {0}} {
		proposal := &checkpoint.Proposal{Hash: protocol.Hash{byte(index + 1)}}
		proposal.Eligible = []checkpoint.EligibleBatch{{ChainHeader: checkpoint.ChainHeader{Header: batch.Header, Hash: batch.Hash}, ProvisionalIndexes: provisionalIndexes}}
		for peer := range protocol.ValidatorIndex(3) {
			header := wire.NewMessage(checkpoint.KindSignedVotes, upgradeNumber+1, machine.recovery.GetNonce(), 0)
			machine.HandleMessage(n.now, peer+1, slices.Concat(header, proposal.Hash[:], make([]byte, len(proposal.Hash))))
		}
		require.Equal(t, provisionalIndexes == nil, machine.reviewer.CanCosign(agreement.PhasePrepare, 0, proposal, []*lane.Sealed{batch.Sealed}))
	}
}

// journal/bugs/kb30-unsigned-claims.md shows that these validators have the inputs of a run that must wait.
func TestQuorumResumesAfterAnUpgradeWithTwoLaggingDisks(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB30", "no checkpoint within 30 s.*cannot exclude later votes") {
		return
	}
	n := startSettledNetwork(t, 10)
	n.upgradeWithLaggingDisks(2)
	n.startRange(0, n.genesis.Parameters.Quorum)
	n.requireResumption(len(n.disks))
}

func TestCosignerSendsNoReservationBeforeAReply(t *testing.T) {
	n := startSettledNetwork(t, 5)
	n.upgradeWithLaggingDisks(1)
	n.startCosigner()
	machine := n.replicas[0]
	n.isLost = func(message delivery) bool {
		isReservation := message.from == 0 && message.to == 4 && wire.Kind(message.payload[0]) == wire.KindReservation
		require.False(t, isReservation && machine.recovery.GetPhase().IsTestOpen(), "validator 0 hides a reservation that validator 4 can hold")
		return false
	}
	n.waitUntil("validator 0 to vote", machine.isReady)
}

func TestValidatorThatCanLackVotesStatesNone(t *testing.T) {
	n := startSettledNetwork(t, 5)
	machine := n.replicas[0]
	require.True(t, machine.recovery.GetPermissions().HasAllLiveVotes)
	n.replicas[0] = nil // The process is paused.
	n.waitForCheckpoint(1, 5)
	n.replicas[0] = machine
	n.waitForCheckpoint(0, 5+recovery.BindingEpochCount-1)
	require.False(t, machine.recovery.GetPermissions().HasAllLiveVotes, "after a pause")
	n.waitForCheckpoint(0, 5+recovery.BindingEpochCount)
	require.True(t, machine.recovery.GetPermissions().HasAllLiveVotes)
}

func TestStalledPathNeedsThreeCheckpointsForAllLiveVotes(t *testing.T) {
	n := startSettledNetwork(t, 5)
	n.restartValidators(listRange(0, 5))
	for count := uint64(1); count <= recovery.BindingEpochCount; count++ {
		n.waitForCheckpoint(0, 3+count)
		require.Equal(t, count == recovery.BindingEpochCount, n.replicas[0].recovery.GetPermissions().HasAllLiveVotes, "after %d checkpoints", count)
		require.Equal(t, count < recovery.BindingEpochCount, n.replicas[0].canBeImage(), "after %d checkpoints", count)
	}
}
