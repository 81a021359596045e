package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/fastpath"
	"voltra.dev/voltra/internal/reads"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// Every validator opposes the entry of the paid request, and the other payment gives its batch a lock.
func TestReplayOfASettledRequestFailsNoRead(t *testing.T) {
	n := startTestNetwork(t, 5, 2)
	reader, purchase := n.replicas[4], n.signPurchase(1)
	n.submitPayment(4, purchase)
	n.expectOutcome(purchase, payment.StatusFinal, rangedTimeout)
	n.runFor(2 * fastpath.RefreshInterval)
	n.isLost = isKind(checkpoint.KindReport)
	replayed := *purchase
	replayed.Sequence = 1
	n.deliverToAll(reader.getOpenEpoch().GetNumber(), 0, replayed, *n.signTransfer(2, 0, 3, 1))
	n.runFor(2 * reads.MaxReadAge)
	require.True(t, n.readAccount(reader, getTestAccounts().GetKey(3)), "another account is not current")
	require.True(t, n.readAccount(reader, purchase.Payer), "the payer's account is not current")
	require.True(t, n.readAccount(reader, purchase.Payee), "the payee's account is not current")
}

// In each epoch, the faulty batcher packs one withheld purchase at the payer's next coin, in the closing epoch.
// The previous coin is final only in the open epoch, so the entry never applies (R5), and its request stays unsettled.
func TestWithheldPurchaseInTheClosingEpochHoldsNoCoin(t *testing.T) {
	const epochCount = 5
	n := startTestNetwork(t, 5, 3)
	machine, withheld := n.replicas[4], *n.signPurchase(1000)
	faulty := machine.header.Schedule.Batchers[1][0]
	n.isLost = func(next delivery) bool { return wire.Kind(next.payload[0]) == wire.KindForward && next.to == faulty }
	measurePurchase := func() time.Duration {
		withheld.Sequence++
		purchase, startedAt := n.signPurchase(withheld.Sequence), n.now
		n.submitPayment(4, purchase)
		n.expectOutcome(purchase, payment.StatusFinal, time.Minute)
		return n.now.Sub(startedAt)
	}
	var delays []time.Duration
	for range epochCount {
		n.waitForCheckpoint(4, machine.header.Number+1)
		n.waitUntil("batches in the open epoch", machine.IsBatchingOpenEpoch)
		measurePurchase()
		n.deliverToAll(machine.getClosingEpoch().GetNumber(), 0, withheld)
		appliedNumber := machine.header.Number
		if latency := measurePurchase(); machine.header.Number > appliedNumber {
			delays = append(delays, latency)
		}
	}
	require.Empty(t, delays, "purchases have waited for a checkpoint")
}
