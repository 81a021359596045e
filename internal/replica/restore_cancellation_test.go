package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/internal/recovery"
	"voltra.dev/voltra/payment"
)

// requireRefusalAfterRestore loses all logs checkpointCount checkpoints after a cancellation, and then submits its payment.
func requireRefusalAfterRestore(t *testing.T, checkpointCount int) {
	n := startSettledNetwork(t, 5)
	spend := n.signTransfer(1, 0, 0, 10)
	n.cancelPurchase(0, spend)
	n.expectOutcome(spend, payment.StatusRefused, time.Second)
	n.runCheckpointCount(0, checkpointCount)
	n.vouchWithLostVotes(listRange(0, len(n.replicas)))
	n.runCheckpointCount(0, recovery.BindingEpochCount)
	n.submitPayment(0, spend)
	n.runCheckpointCount(0, 3)
	account, _ := n.replicas[0].GetAccount(spend.Payer)
	require.EqualValues(t, testBalance, account.Balance, "balance of the payer of a cancelled payment")
}

func TestRestoreKeepsTheCancellationOfAStoredCheckpoint(t *testing.T) {
	requireRefusalAfterRestore(t, 2)
}

func TestRestoreKeepsACancellationWithoutACheckpoint(t *testing.T) {
	if !knownbug.ExpectFailure(t, "KB1437", "balance of the payer of a cancelled payment") {
		requireRefusalAfterRestore(t, 0)
	}
}

// The restored validators cannot tell this payment from a cancelled one.
func TestLostPaymentIsFinalAgainWhenItIsRepeatedAfterARestore(t *testing.T) {
	n := startSettledNetwork(t, 5)
	spend := n.signTransfer(1, 0, 0, 10)
	n.submitPayment(0, spend)
	n.expectOutcome(spend, payment.StatusFinal, time.Second)
	n.vouchWithLostVotes(listRange(0, len(n.replicas)))
	n.runCheckpointCount(0, recovery.BindingEpochCount)
	n.submitPayment(0, spend)
	n.runCheckpointCount(0, 3)
	require.True(t, hasSpent(n.replicas[0], spend.Payer), "the repeated payment is not applied")
}
