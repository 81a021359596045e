package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/snow"
)

// forkFromOldDisks finalizes a payment with 7 of 10 validators and stops them. Four of them then return to earlier copies of their
// disks, and start with the three that were down. The four cannot tell whether their first processes still run in a partition.
func forkFromOldDisks(t *testing.T) (n *testNetwork, spend *lane.Payment) {
	n = startSettledNetwork(t, 10)
	n.stopValidators()
	var oldDisks []*testDisk
	for _, disk := range n.disks[:4] {
		oldDisks = append(oldDisks, disk.copyAfterPowerLoss())
	}
	n.restartValidators(listRange(0, 7))
	n.waitForCheckpoint(0, 5)
	spend = n.signTransfer(1, 0, 0, 10)
	n.submitPayment(0, spend)
	n.requireSpender(listRange(0, 7), 9, spend)
	n.stopValidators()
	copy(n.disks, oldDisks)
	for _, index := range []int{0, 1, 2, 3, 7, 8, 9} {
		n.startValidator(index)
	}
	n.runFor(40 * time.Second)
	return n, spend
}

// journal/bugs/kb01-old-images.md shows that these validators have the inputs of a run that must resume.
func TestOldDisksWithoutSurvivorKeepFinalPayment(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB1", "serves a chain without the final payment") {
		return
	}
	n, spend := forkFromOldDisks(t)
	account, _ := n.replicas[9].GetAccount(spend.Payer)
	require.False(t, n.replicas[9].isReady() && account.NextSequence == 0, "validator 9 serves a chain without the final payment")
}

// journal/bugs/kb05-duplicate-key.md. No message crosses the partition, so the test runs its two sides one after the other.
func TestStandbysInPartitionFinalizeNoRival(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB5", "both rivals are final") {
		return
	}
	n, spend := forkFromOldDisks(t)
	rival := n.signTransfer(1, 0, 0, spend.Amount+1)
	n.submitPayment(9, rival)
	n.runFor(10 * time.Second)
	account, _ := n.replicas[9].GetAccount(spend.Payer)
	require.NotEqual(t, testBalance-rival.Amount, account.Balance, "both rivals are final")
}

func TestForkedChainStopsValidatorsWithEvidence(t *testing.T) {
	n, _ := forkFromOldDisks(t)
	for _, index := range listRange(4, 7) {
		machine, checkpointCount := n.startValidator(index), len(n.disks[index].bundles)
		n.waitUntil("a conflict", func() bool { return machine.GetStatus().Conflict != nil })
		n.runFor(5 * time.Second)
		require.ErrorContains(t, machine.GetStatus().Conflict, "the chain has forked")
		require.False(t, machine.GetStatus().IsReady)
		require.Len(t, n.disks[index].bundles, checkpointCount)
	}
}

// An image would replace the disk's snapshot and final payments without a comparison.
func TestValidatorAppliesItsLiveEpochsBeforeAnImage(t *testing.T) {
	for name, hasLostPayment := range map[string]bool{"conflict": true, "no conflict": false} {
		t.Run(name, func(t *testing.T) {
			n := startSettledNetwork(t, 5)
			if hasLostPayment {
				n.logConfidence([]int{0}, n.sealBatch(n.replicas[0], 5, 0, *n.createPayment(1, 10)), n.genesis.Parameters.Beta)
			}
			n.restartValidators(listRange(1, 5))
			for number := range uint64(n.genesis.ImageInterval) + snapshotMarginCheckpoints + 10 {
				n.waitForCheckpoint(1, number)
			}
			machine := n.startValidator(0)
			n.runFor(15 * time.Second)
			require.Equal(t, hasLostPayment, machine.GetStatus().Conflict != nil, "conflict")
			require.Equal(t, !hasLostPayment, machine.downloader.IsAwaitingImage(), "request for an image")
			require.LessOrEqual(t, machine.header.Number, uint64(5))
		})
	}
}

func TestConflictingCheckpointStopsValidator(t *testing.T) {
	for name, epochs := range map[string]struct{ spend, rival uint64 }{"missing": {4, 0}, "missing in the next": {5, 0}, "contradicted": {5, 4}} {
		runWithSizes(t, name, []int{5, 10}, func(t *testing.T, n *testNetwork) {
			spend, rival := n.createRivals()
			others, number := listRange(1, len(n.replicas)), epochs.spend
			expected := ReversedPayment{ID: spend.ID, Epoch: epochs.spend, Payer: spend.Payer, Payee: spend.Payee, Amount: spend.Amount}
			n.logConfidence([]int{0}, n.sealBatch(n.replicas[0], epochs.spend, 0, *spend), n.genesis.Parameters.Beta)
			if epochs.rival != 0 {
				n.logConfidence(others, n.sealBatch(n.replicas[0], epochs.rival, 1, *rival), int(snow.Voted))
				expected.RivalID, number = &rival.ID, epochs.rival
			}
			n.restartValidators(others)
			n.waitForCheckpoint(1, 7)
			machine := n.startValidator(0)
			n.runFor(20 * time.Second)

			status := machine.GetStatus()
			require.NotNil(t, status.Conflict)
			require.Equal(t, []ReversedPayment{expected}, status.Conflict.Payments)
			require.Equal(t, number, status.Conflict.Checkpoint)
			require.Len(t, n.disks[0].bundles, int(number)-1, "stored checkpoints")
			require.False(t, status.IsReady)
		})
	}
}

func TestStoredConflictKeepsValidatorSilent(t *testing.T) {
	n := startSettledNetwork(t, 5)
	config := n.startValidator(0).config
	config.Conflict = &Conflict{Checkpoint: 4}
	machine, err := New(n.now, config)
	require.NoError(t, err)
	n.replicas[0], n.isLost = machine, func(message delivery) bool {
		require.NotZero(t, message.from, "sender of kind %d", message.payload[0])
		return false
	}
	n.waitForCheckpoint(1, 12)
	require.False(t, machine.GetStatus().IsReady)
	require.Same(t, config.Conflict, machine.GetStatus().Conflict)
}
