package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/fastpath"
	"voltra.dev/voltra/internal/keyring/keyringtest"
	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/reads"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// KB191. The void makes every validator oppose the entry, and the other payment gives its batch a lock.
func TestOpposedUnfundedEntryFailsNoReadOfItsPayee(t *testing.T) {
	t.Parallel()
	for _, validatorCount := range []int{5, 130} {
		n := startTestNetwork(t, validatorCount, 2)
		n.runFor(2 * fastpath.RefreshInterval)
		n.isLost = isKind(checkpoint.KindReport)
		reader, unfunded := n.replicas[4], n.signTransfer(1, 0, 0, 2*testBalance)
		open := reader.getOpenEpoch()
		voids := lane.SealVoids(n.genesis.NetworkID, keyringtest.PlainKeyring(open.GetBatchers()[0]), open.GetNextHeader(0), []payment.Void{payment.NewUnpayableVoid(&unfunded.Signed)})
		for index := range n.replicas {
			n.deliverBatch(index, voids)
		}
		n.deliverToAll(open.GetNumber(), 0, *unfunded, *n.signTransfer(2, 0, 3, 1))
		n.runFor(2 * reads.MaxReadAge)
		require.True(t, n.readAccount(reader, unfunded.Payee), "the payee's account is not current with %d validators", validatorCount)
		require.False(t, n.readAccount(reader, unfunded.Payer), "the opposed void holds no account")
	}
}

// Two validators vote for a rival at the freeze, so the payment has no lock until the delayed checkpoint. The other payment gives its batch one.
func TestDividedDoubleSpendFailsNoReadOfItsPayee(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB191", "the payee's account is not current") {
		return
	}
	n := startQuietNetwork(t)
	n.isLost = func(next delivery) bool {
		kind := wire.Kind(next.payload[0])
		return kind == checkpoint.KindReport || kind == wire.KindBatch
	}
	reader, spend := n.replicas[4], n.signTransfer(1, 0, 0, 1)
	rivalBatch := n.sealBatch(reader, reader.getClosingEpoch().GetNumber(), 1, *n.signTransfer(1, 0, 1, 1))
	n.deliverBatch(0, rivalBatch)
	n.deliverBatch(1, rivalBatch)
	n.waitUntil("the reports", func() bool { return n.replicas[0].coordinator.HasReport() && n.replicas[1].coordinator.HasReport() })
	n.deliverToAll(reader.getOpenEpoch().GetNumber(), 0, *spend, *n.signTransfer(2, 0, 3, 1))
	n.runFor(2 * reads.MaxReadAge)
	require.False(t, hasSpent(reader, spend.Payer), "a rival is final")
	require.True(t, n.readAccount(reader, getTestAccounts().GetKey(3)), "another account is not current")
	require.True(t, n.readAccount(reader, spend.Payee), "the payee's account is not current")
}

// Every validator opposes the entry, and the other payment gives its batch a lock.
func TestExpiredEntryFailsNoReadOfItsPayee(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB2404", "the payee's account is not current") {
		return
	}
	n := startQuietNetwork(t)
	n.isLost = isKind(checkpoint.KindReport)
	n.runFor(time.Second) // The expiry must follow the checkpoint time.
	reader, expired := n.replicas[4], n.signPurchase(1, func(fields *payment.Payment) { fields.ExpiresAt = uint64(n.now.Unix()) })
	n.deliverToAll(reader.getOpenEpoch().GetNumber(), 0, *expired, *n.signTransfer(2, 0, 3, 1))
	n.runFor(2 * reads.MaxReadAge)
	require.True(t, n.readAccount(reader, getTestAccounts().GetKey(3)), "another account is not current")
	require.True(t, n.readAccount(reader, expired.Payee), "the payee's account is not current")
}
