package replica

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/agreement"
	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/keyring/keyringtest"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// listRange returns the validators from first up to end, exclusive.
func listRange(first, end int) (indexes []int) {
	for index := first; index < end; index++ {
		indexes = append(indexes, index)
	}
	return indexes
}

// logConfidence writes batch and a confidence in all its entries to the logs of validators, which takes effect at their next start.
func (n *testNetwork) logConfidence(validators []int, batch *lane.Batch, confidence int) {
	const plainClaimFlag = 0x10
	var output Output
	output.AppendRecord(batch.Epoch, wire.RecordBatch, batch.Encoded)
	output.AppendRecord(batch.Epoch, wire.RecordConfidence, append(wire.AppendUvarint(wire.AppendUvarint(nil, batch.Lane), batch.Height), plainClaimFlag|byte(confidence+1)))
	for _, index := range validators {
		n.disks[index].records = append(n.disks[index].records, output.Records...)
	}
}

// stopValidators stops every validator with its whole log.
func (n *testNetwork) stopValidators() {
	for index, disk := range n.disks {
		n.replicas[index], disk.syncedCount, disk.hasStoppedCleanly = nil, len(disk.records), disk.hasSaved
	}
}

// restartValidators stops every validator, and starts the given ones.
func (n *testNetwork) restartValidators(validators []int) {
	n.stopValidators()
	for _, index := range validators {
		n.startValidator(index)
	}
}

// requireSpender waits until validators have applied checkpoint number, and requires that each has spent the coin of expected on it.
func (n *testNetwork) requireSpender(validators []int, number uint64, expected *lane.Payment) {
	n.t.Helper()
	for _, index := range validators {
		n.waitForCheckpoint(index, number)
		state := n.replicas[index].config.Ledger
		payerIndex, _ := state.FindIndex(&expected.Payer)
		account, unused := state.GetAccount(payerIndex), state.GetAccount(n.findAccountIndex(testWalletCount-1))
		require.Equal(n.t, [2]uint64{1, expected.Amount}, [2]uint64{account.NextSequence, unused.Balance - account.Balance},
			"next sequence number and debit of the payer in the snapshot of validator %d", index)
	}
}

func (n *testNetwork) findAccountIndex(wallet uint64) uint32 {
	machine := n.replicas[slices.IndexFunc(n.replicas, func(machine *Replica) bool { return machine != nil })]
	index, _ := machine.config.Ledger.FindIndex(&n.createPayment(wallet, 1).Payer)
	return index
}

// createRivals returns two payments of one coin. R10 prefers the second.
func (n *testNetwork) createRivals() (spend, rival *lane.Payment) {
	spend, rival = n.createPayment(1, 10), n.createPayment(1, 20)
	if bytes.Compare(spend.ID[:], rival.ID[:]) < 0 {
		return rival, spend
	}
	return spend, rival
}

// startSettledNetwork returns a network at checkpoint 3 whose batchers have sealed their empty batches of epoch 5.
func startSettledNetwork(t *testing.T, validatorCount int) *testNetwork {
	n := startTestNetwork(t, validatorCount, 3)
	n.runFor(500 * time.Millisecond)
	return n
}

func runWithSizes(t *testing.T, name string, validatorCounts []int, run func(t *testing.T, n *testNetwork)) {
	for _, validatorCount := range validatorCounts {
		t.Run(fmt.Sprintf("%s/%d validators", name, validatorCount), func(t *testing.T) {
			t.Parallel()
			run(t, startSettledNetwork(t, validatorCount))
		})
	}
}

// KB29: the lockers are too few to make the entry eligible, and too many to let a bare quorum exclude it.
func TestBareQuorumSettlesUndeterminedEntry(t *testing.T) {
	for name, rivalEpoch := range map[string]uint64{"no rival": 0, "votes for a rival in the closing epoch": 4, "votes for a rival in the open epoch": 5} {
		runWithSizes(t, name, []int{10, 20, 130}, func(t *testing.T, n *testNetwork) {
			p, machine := n.genesis.Parameters, n.replicas[0]
			spend, rival := n.createRivals()
			quorum := listRange(0, p.Quorum)
			lockers, others := quorum[:p.EligibleLocks-1], quorum[p.EligibleLocks-1:]
			require.Less(t, len(others), p.ExcludeReports)
			n.logConfidence(lockers, n.sealBatch(machine, 4, 0, *spend), p.LockConfidence)
			if rivalEpoch != 0 {
				n.logConfidence(others[:min(len(others), p.ValidatorCount-p.Quorum)], n.sealBatch(machine, rivalEpoch, 1, *rival), int(snow.Voted))
			}
			n.restartValidators(quorum)
			startTime := n.now
			n.requireSpender(quorum, 6, spend)
			require.Less(t, n.now.Sub(startTime), 30*time.Second)
		})
	}
}

// KB3 and KB1: one validator has decided a payment, and the others have lost their votes for it.
func TestRecoveryKeepsFinalPaymentOfOneValidator(t *testing.T) {
	for name, epochs := range map[string]struct{ spend, rival uint64 }{
		"closing epoch": {4, 0}, "open epoch": {5, 0}, "rival in the same epoch": {4, 4}, "rival in the earlier epoch": {5, 4},
	} {
		runWithSizes(t, name, []int{5, 10, 130}, func(_ *testing.T, n *testNetwork) {
			p, machine := n.genesis.Parameters, n.replicas[0]
			spend, rival := n.createRivals()
			quorum := listRange(0, p.Quorum)
			n.logConfidence(quorum[:1], n.sealBatch(machine, epochs.spend, 0, *spend), p.Beta)
			if epochs.rival != 0 {
				n.logConfidence(quorum[1:], n.sealBatch(machine, epochs.rival, 1, *rival), int(snow.Voted))
			}
			n.restartValidators(quorum)
			n.requireSpender(quorum, 6, spend)
		})
	}
}

func TestRecoveryKeepsFinalPaymentIfQuorumNeedsNoHolder(t *testing.T) {
	for survivor := range 5 {
		runWithSizes(t, fmt.Sprintf("holder %d", survivor), []int{5, 10}, func(_ *testing.T, n *testNetwork) {
			spend, all := n.createPayment(1, 10), listRange(0, len(n.replicas))
			n.logConfidence([]int{survivor}, n.sealBatch(n.replicas[0], 5, 0, *spend), n.genesis.Parameters.Beta)
			n.restartValidators(all)
			n.requireSpender(all, 6, spend)
		})
	}
}

func TestRecoveryKeepsPaymentThatWasAdoptedAfterTheReport(t *testing.T) {
	n := startSettledNetwork(t, 5)
	spend := n.createPayment(1, 10)
	batch := n.sealBatch(n.replicas[0], 4, 0, *spend)
	n.isLost = func(message delivery) bool { return wire.Kind(message.payload[0]).IsCheckpoint() }
	n.waitUntil("the report of validator 0", n.replicas[0].coordinator.HasReport)
	n.logConfidence([]int{0}, batch, n.genesis.Parameters.Beta)
	n.isLost = nil
	n.restartValidators(listRange(0, 4))
	n.requireSpender(listRange(0, 4), 5, spend)
}

// Each of two validators holds one of two rivals as final, so no checkpoint can satisfy both.
func TestContradictoryFinalPaymentsBlockCheckpointWithReason(t *testing.T) {
	n := startSettledNetwork(t, 5)
	spend, rival := n.createRivals()
	for index, final := range []*lane.Payment{spend, rival} {
		n.logConfidence([]int{index}, n.sealBatch(n.replicas[0], 4, index, *final), n.genesis.Parameters.Beta)
	}
	n.restartValidators(listRange(0, 4))
	n.runFor(time.Minute)
	for _, machine := range n.replicas[:4] {
		status := machine.GetStatus()
		require.EqualValues(t, 3, status.HighestCertificate)
		require.Zero(t, machine.coordinator.GetLockRank())
		require.NotEmpty(t, status.BlockReason)
	}
	require.Regexp(t, spend.ID.String()+"|"+rival.ID.String(), n.replicas[0].GetStatus().BlockReason)
}

// The leaders never get the holder's report, as if they omitted it, and the others form a lock without the holder.
func TestHolderOfFinalPaymentSignsNoVoteThatReversesIt(t *testing.T) {
	n := startSettledNetwork(t, 5)
	holder := int(n.replicas[0].header.Schedule.Leaders[2])
	n.logConfidence([]int{holder}, n.sealBatch(n.replicas[0], 4, 0, *n.createPayment(1, 10)), n.genesis.Parameters.Beta)
	n.restartValidators(listRange(0, 5))
	n.isLost = func(message delivery) bool {
		isCommit := isVoteMessage(message, agreement.PhaseCommit)
		if int(message.from) != holder {
			return isCommit
		}
		require.False(t, isCommit || isVoteMessage(message, agreement.PhasePrepare), "the holder sends a vote")
		return wire.Kind(message.payload[0]) == checkpoint.KindReport
	}
	n.waitUntil("a lock", func() bool { return n.replicas[holder].coordinator.GetLockRank() > 0 })
	n.runFor(10 * time.Second)
}

// Within the fault bound, a payment can be final in the open epoch although a rival that does not apply is eligible in the closing one.
func TestUnfundedRivalOfFinalPaymentGetsNoVeto(t *testing.T) {
	n := startSettledNetwork(t, 5)
	spend, quorum := n.createPayment(1, 10), listRange(0, 4)
	n.logConfidence(quorum[:1], n.sealBatch(n.replicas[0], 5, 0, *spend), n.genesis.Parameters.Beta)
	n.logConfidence(quorum[1:], n.sealBatch(n.replicas[0], 4, 1, *n.createPayment(1, testBalance+1)), n.genesis.Parameters.LockConfidence)
	n.restartValidators(quorum)
	n.requireSpender(quorum, 6, spend)
}

// KB14: 100 of 160 validators run, where the quorum is 97, and some of them have locked an entry with those that are now down.
func TestHundredOf160ValidatorsFormCheckpoint(t *testing.T) {
	t.Parallel()
	n := startSettledNetwork(t, 160)
	spend, running := n.createPayment(1, 10), listRange(0, 100)
	n.logConfidence(running[:20], n.sealBatch(n.replicas[0], 4, 0, *spend), n.genesis.Parameters.LockConfidence)
	n.restartValidators(running)
	startTime := n.now
	n.requireSpender(running, 5, spend)
	require.Less(t, n.now.Sub(startTime), 10*time.Second)
}

// The payer gets a credit during the outage. A validator that locked it before the void's checkpoint could never accept the void (R15).
func TestVouchingKeepsFinalVoidDespiteLaterCredit(t *testing.T) {
	for name, laggingCount := range map[string]int{"all others vouched": 0, "one lagging": 1} {
		runWithSizes(t, name, []int{5, 10}, func(t *testing.T, n *testNetwork) {
			p, epoch := n.genesis.Parameters, n.replicas[0].fastPath.FindEpoch(5)
			void := payment.NewUnpayableVoid(&n.signTransfer(1, 0, 0, testBalance+1).Signed)
			n.logConfidence([]int{0}, lane.SealVoids(n.genesis.NetworkID, keyringtest.PlainKeyring(epoch.GetBatchers()[0]), epoch.GetNextHeader(0), []payment.Void{void}), p.Beta)
			credit := n.signTransfer(2, 0, 1, 100)
			n.logConfidence(listRange(0, p.Quorum), n.sealBatch(n.replicas[0], 5, 1, *credit), int(snow.Preferred))
			n.restartValidators(listRange(0, p.Quorum))
			for _, index := range listRange(1+laggingCount, p.Quorum) {
				n.restartAsVouched(index)
			}
			n.requireSpender(listRange(0, p.Quorum), 6, credit)
			require.EqualValues(t, 1, n.replicas[1].config.Ledger.GetAccount(n.findAccountIndex(1)).NextSequence)

			spend := n.signTransfer(3, 0, 0, 1)
			n.submitPayment(1, spend)
			n.expectOutcome(spend, payment.StatusFinal, 2*time.Second)
		})
	}
}
