package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/agreement"
	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// lockPrivateBatch gives all validators a checkpoint lock on a provisional payment to payee that only the leader's chain has, and no certificate.
// It returns the validators besides the leader, of which the last lacks that batch.
func (n *testNetwork) lockPrivateBatch(payee uint64) []int {
	leader, others := n.splitFirstLeader()
	n.logConfidence(leader, n.sealBatch(n.replicas[0], 4, 0, *n.signTransfer(2, 0, payee, 10)), n.genesis.Parameters.LockConfidence)
	n.restartValidators(listRange(0, len(n.replicas)))
	n.isLost = func(message delivery) bool {
		kind := wire.Kind(message.payload[0])
		return kind == wire.KindBatch || isVoteMessage(message, agreement.PhaseCommit) || (kind == checkpoint.KindEligible && int(message.to) == others[len(others)-1])
	}
	for _, index := range others {
		coordinator := n.replicas[index].coordinator
		n.waitUntil("a checkpoint lock", func() bool { return coordinator.GetLockRank() > 0 })
		require.False(n.t, coordinator.HoldsLockedBatches())
	}
	n.runFor(time.Second)
	return others
}

// KB172: the private batch has no credit that the void's target could need.
func TestLockOnPrivateBatchDelaysNoUnrelatedRefusal(t *testing.T) {
	runWithSizes(t, "withheld certificate", []int{5, 10}, func(t *testing.T, n *testNetwork) {
		others, unfunded := n.lockPrivateBatch(3), n.signTransfer(1, 0, 3, testBalance+1)
		machine, void := n.replicas[others[0]], payment.NewUnpayableVoid(&unfunded.Signed)
		require.False(t, n.replicas[others[len(others)-1]].voidGuard.AddWitness(&void), "witness without the locked batch")
		require.True(t, machine.voidGuard.AddWitness(&void))
		n.deliverVoids(machine.getOpenEpoch(), 0, void)
		n.runFor(time.Second)
		account, _ := machine.GetAccount(unfunded.Payer)
		require.EqualValues(t, 1, account.NextSequence)
		require.EqualValues(t, 3, machine.header.Number)
	})
}

func TestLockOnPrivateFirstDepositOpposesAWitnessedVoid(t *testing.T) {
	const newWallet = testWalletCount + 1
	n := newTestNetwork(t, 5)
	n.genesis.MinFirstDeposit = 10
	n.genesis.Seal()
	n.restartValidators(listRange(0, 5))
	n.waitForCheckpoint(0, 3)
	n.runFor(500 * time.Millisecond)
	guard := n.replicas[n.lockPrivateBatch(newWallet)[0]].voidGuard
	for payee, expected := range map[uint64]bool{newWallet: false, newWallet + 1: true} {
		void := payment.NewUnpayableVoid(&n.signTransfer(1, 0, payee, 1).Signed)
		require.Equal(t, expected, guard.AddWitness(&void), "payee %d", payee)
	}
}

func TestWitnessIgnoresThePayeesOfAnEarlierLock(t *testing.T) {
	n := startSettledNetwork(t, 5)
	machine := n.replicas[n.lockPrivateBatch(1)[0]]
	machine.reviewer.lockedCredits = lockedCreditState{proposalHash: protocol.Hash{1}, payees: map[payment.Address]bool{}}
	void := payment.NewUnpayableVoid(&n.signTransfer(1, 0, 3, testBalance+1).Signed)
	require.False(t, machine.voidGuard.AddWitness(&void))
}
