package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/keyring/keyringtest"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/payment"
)

// KB191. The void makes every validator oppose the entry, and the other payment gives its batch a lock.
func TestOpposedUnfundedEntryFailsNoReadOfItsPayee(t *testing.T) {
	t.Parallel()
	for _, validatorCount := range []int{5, 130} {
		n := startTestNetwork(t, validatorCount, 2)
		n.runFor(2 * refreshInterval)
		n.isLost = isKind(checkpoint.KindReport)
		reader, unfunded := n.replicas[4], n.signTransfer(1, 0, 0, 2*testBalance)
		open := reader.epochs[1]
		voids := lane.SealVoids(n.genesis.NetworkID, keyringtest.PlainKeyring(open.batchers[0]), getNextHeader(open, 0), []payment.Void{payment.NewUnpayableVoid(&unfunded.Signed)})
		for index := range n.replicas {
			n.deliverBatch(index, voids)
		}
		n.deliverToAll(open.number, 0, *unfunded, *n.signTransfer(2, 0, 3, 1))
		n.runFor(2 * MaxReadAge)
		require.True(t, n.readAccount(reader, unfunded.Payee), "the payee's account is not current with %d validators", validatorCount)
		require.False(t, n.readAccount(reader, unfunded.Payer), "the opposed void holds no account")
	}
}
