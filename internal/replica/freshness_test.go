package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// runAndCheckReads submits a payment to validator 0. It requires that validator 4 never calls the payer's
// account current while that lacks the payment and the payment has been final for MaxReadAge.
func (n *testNetwork) runAndCheckReads(duration time.Duration, beforeTick func()) *lane.Payment {
	n.t.Helper()
	spend := n.createPayment(1, 100)
	n.submitPayment(0, spend)
	n.waitUntil("a final payment", func() bool { beforeTick(); return hasSpent(n.replicas[0], spend.Payer) })
	for finalAt := n.now; n.now.Sub(finalAt) < duration; n.runTick() {
		beforeTick()
		if reader := n.replicas[4]; reader != nil && n.now.Sub(finalAt) >= MaxReadAge && reader.IsAccountCurrent(n.now, spend.Payer) {
			require.True(n.t, hasSpent(reader, spend.Payer), "the account is current %v after finality, without the payment", n.now.Sub(finalAt))
		}
	}
	return spend
}

func hasSpent(machine *Replica, payer payment.Address) bool {
	account, _ := machine.GetAccount(payer)
	return account.NextSequence > 0
}

func TestAccountIsCurrentOnlyWithEveryFinalPayment(t *testing.T) {
	isBatch := func(kind wire.Kind) bool { return kind == wire.KindShard || kind == wire.KindBatch }
	for name, isLost := range map[string]func(delivery) bool{
		"cut off":          func(next delivery) bool { return (next.from == 4) != (next.to == 4) },
		"no batch arrives": func(next delivery) bool { return next.to == 4 && isBatch(wire.Kind(next.payload[0])) },
	} {
		t.Run(name, func(t *testing.T) {
			for delay := range 8 {
				n := startTestNetwork(t, 5, 3)
				n.runFor(time.Duration(delay) * 4 * testTiming.Tick)
				n.isLost = isLost
				spend := n.runAndCheckReads(3*time.Second, func() {})
				n.isLost = nil
				n.waitUntil("a current account", func() bool { return n.replicas[4].IsAccountCurrent(n.now, spend.Payer) })
				require.True(t, hasSpent(n.replicas[4], spend.Payer))
			}
		})
	}
}

func TestDelayedStatusesDoNotMakeAnAccountCurrent(t *testing.T) {
	const delayTicks = 40
	n := startTestNetwork(t, 5, 3)
	queues := make([][]delivery, delayTicks)
	n.isLost = func(next delivery) bool {
		isDelayed := next.to == 4 && next.from != 4
		if isDelayed {
			queues[len(queues)-1] = append(queues[len(queues)-1], next)
		}
		return isDelayed
	}
	deliverDue := func() {
		for _, next := range queues[0] {
			n.replicas[4].HandleMessage(n.now, next.from, next.payload)
			n.drainOutput(4)
		}
		queues = append(queues[1:], nil)
	}
	for range 2 * delayTicks {
		deliverDue()
		n.runTick()
	}
	n.runAndCheckReads(4*time.Second, deliverDue)
}

func TestOpenEntryHoldsOnlyItsOwnAccounts(t *testing.T) {
	n := startTestNetwork(t, 5, 3)
	n.runFor(refreshInterval) // The batcher seals its empty batch, so that the next one is no fork.
	reader, spend := n.replicas[4], n.createPayment(1, 100)
	n.deliverBatch(4, n.sealBatch(reader, reader.epochs[1].number, 0, *spend))
	n.runFor(MaxReadAge + refreshInterval)
	require.False(t, reader.IsAccountCurrent(n.now, spend.Payer))
	require.False(t, reader.IsAccountCurrent(n.now, spend.Payee))
	require.True(t, reader.IsAccountCurrent(n.now, getTestAccounts().GetKey(2)))
}

func TestAccountsStayCurrentWithAFifthDown(t *testing.T) {
	n := startTestNetwork(t, 10, 3)
	n.replicas[8], n.replicas[9] = nil, nil
	n.waitForCheckpoint(0, 8)
	for range 200 {
		n.runTick()
		require.True(t, n.replicas[0].IsAccountCurrent(n.now, getTestAccounts().GetKey(1)))
	}
}
