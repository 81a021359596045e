package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/recovery"
	"voltra.dev/voltra/payment"
)

// resumptionTimeout is the promised duration of a recovery.
const resumptionTimeout = 30 * time.Second

// requirePaymentAfterRestore loses all logs checkpointCount checkpoints after a payment is final. Every stored checkpoint survives.
func requirePaymentAfterRestore(t *testing.T, checkpointCount int) {
	n := startSettledNetwork(t, 5)
	spend := n.signTransfer(1, 0, 0, 10)
	n.submitPayment(0, spend)
	n.expectOutcome(spend, payment.StatusFinal, time.Second)
	n.runCheckpointCount(0, checkpointCount)
	n.vouchWithLostVotes(listRange(0, len(n.replicas)))
	n.runCheckpointCount(0, recovery.BindingEpochCount)
	require.True(t, hasSpent(n.replicas[0], spend.Payer), "the restored ledger lacks the final payment")
}

func TestRestoreKeepsThePaymentOfAStoredCheckpoint(t *testing.T) { requirePaymentAfterRestore(t, 2) }

func TestRestoreKeepsAFinalPaymentWithoutACheckpoint(t *testing.T) {
	if !knownbug.ExpectFailure(t, "KB1437", "the restored ledger lacks the final payment") {
		requirePaymentAfterRestore(t, 0)
	}
}

// requireSurvivorCatchUp reconnects a lagging validator when the validators erasedIDs lose their disks.
func requireSurvivorCatchUp(t *testing.T, erasedIDs ...int) {
	const laggingID = 4
	n := newSupervisedNetwork(t, 5)
	n.runUntilCheckpoint(3)
	n.isolateHost(laggingID)
	n.runUntilCheckpoint(7)
	for _, index := range erasedIDs {
		n.eraseHost(index)
	}
	n.isLost = nil
	n.runHostsFor(resumptionTimeout)
	require.GreaterOrEqual(t, n.hosts[laggingID].GetStatus().Checkpoint, uint64(7), "checkpoint of the lagging survivor")
}

func TestLaggingSurvivorCatchesUpWithAQuorum(t *testing.T) { requireSurvivorCatchUp(t) }

func TestLaggingSurvivorCatchesUpBeforeAVouch(t *testing.T) {
	if !knownbug.ExpectFailure(t, "KB1760", "checkpoint of the lagging survivor") {
		requireSurvivorCatchUp(t, 2, 3)
	}
}

// requireRecoveryBeforeLostBoundary leaves only a disk of validator 1 from before a boundary, and vouches for all others.
func requireRecoveryBeforeLostBoundary(t *testing.T, keepsChange bool) {
	erasedIDs := []int{0, 2, 3, 4, 5}
	n := startSupervisedNetwork(t)
	n.runUntilCheckpoint(n.boundary - 3)
	disk := n.hosts[1].disk.copyAfterPowerLoss()
	survivingNumber := uint64(len(disk.bundles))
	n.runUntilCheckpoint(n.boundary + 1)
	n.hosts[1].disk, n.queue = disk, nil
	if !keepsChange {
		n.hosts[1].history = membership.NewHistory(n.genesis)
	}
	n.startHost(1)
	for _, index := range erasedIDs {
		n.eraseHost(index)
	}
	n.runUntil("the surviving checkpoint on all disks", func() bool {
		return !slices.ContainsFunc(n.hosts, func(host supervisedHost) bool { return host.GetStatus().Checkpoint < survivingNumber })
	})
	for _, index := range erasedIDs {
		n.restartHostWithConfig(index, func(config *Config) { config.IsStale, config.IsVouched, config.HasLostVotes = false, true, true })
	}
	n.runHostsFor(resumptionTimeout)
	require.Greater(t, n.hosts[0].GetStatus().Checkpoint, survivingNumber, "checkpoint 30 s after the vouch")
}

func TestVouchResumesANetworkWhoseLostChangeIsDeleted(t *testing.T) {
	requireRecoveryBeforeLostBoundary(t, false)
}

func TestVouchResumesANetworkThatKnowsALostChange(t *testing.T) {
	if !knownbug.ExpectFailure(t, "KB1411", "checkpoint 30 s after the vouch") {
		requireRecoveryBeforeLostBoundary(t, true)
	}
}

// requireCatchUpFromOnlyDisk erases all disks but that of survivorID, in a network of the members 0 to 4 and the candidate 5.
func requireCatchUpFromOnlyDisk(t *testing.T, survivorID int) {
	n := newSupervisedNetwork(t, 5)
	candidateID := n.requestReplacement(2, &testDisk{})
	survivingNumber := n.hosts[0].GetStatus().Checkpoint
	n.runUntil("the candidate to follow", func() bool { return n.hosts[candidateID].GetStatus().Checkpoint >= survivingNumber })
	for index := range n.hosts {
		if index != survivorID {
			n.eraseHost(index)
		}
	}
	n.runHostsFor(resumptionTimeout)
	require.GreaterOrEqual(t, n.hosts[0].GetStatus().Checkpoint, survivingNumber, "checkpoint of an erased member")
}

func TestMembersCatchUpFromTheOnlyDiskOfAMember(t *testing.T) { requireCatchUpFromOnlyDisk(t, 1) }

func TestMembersCatchUpFromTheOnlyDiskOfACandidate(t *testing.T) { requireCatchUpFromOnlyDisk(t, 5) }

// requireVoteAfterRestore restores all validators, and vouches for all but the last, whose register has votes up to missingVoteEpoch.
func requireVoteAfterRestore(t *testing.T, missingVoteEpoch uint64) {
	const staleIndex = 4
	n := startSettledNetwork(t, 5)
	n.hasRegisters = true
	n.vouchWithLostVotes(listRange(0, staleIndex))
	n.disks[staleIndex] = &testDisk{isStale: true}
	stale := n.startValidator(staleIndex, func(config *Config) {
		config.MissingVoteEpoch, config.FirstStampNumber = missingVoteEpoch, missingVoteEpoch
	})
	n.runCheckpointCount(0, 1)
	n.runFor(resumptionTimeout)
	require.True(t, stale.isVoting(), "no vote 30 s after the network has resumed: %s", stale.recovery.DescribeWait())
}

func TestValidatorWithAResetRegisterVotesAfterARestore(t *testing.T) { requireVoteAfterRestore(t, 0) }

func TestValidatorWithTheRegisterOfALostChainVotesAfterARestore(t *testing.T) {
	if !knownbug.ExpectFailure(t, "KB1772", "no vote 30 s after the network has resumed: voting resumes after checkpoint 1000") {
		requireVoteAfterRestore(t, 1000)
	}
}
