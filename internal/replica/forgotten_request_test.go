package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/payment"
)

// completeHistoryStore knows that a request without a settlement is unpaid. A testDisk alone does not, as after a state sync.
type completeHistoryStore struct{ *testDisk }

func (s completeHistoryStore) FindSettlement(key payment.RequestKey, lastNumber uint64) (ledger.Settlement, bool) {
	settlement, _ := s.testDisk.FindSettlement(key, lastNumber)
	return settlement, true
}

// requireRefusalOfOldPurchase submits an unpaid purchase once the settled set no longer covers its last epoch.
func requireRefusalOfOldPurchase(t *testing.T, hasPaid bool, edits ...func(*Config)) {
	t.Parallel()
	n := startTestNetwork(t, 5, 3, edits...)
	purchase := n.signPurchase(10, func(fields *payment.Payment) { fields.LastEpoch = 5 })
	if hasPaid {
		n.expectFinal(n.signPurchase(11).Signed)
	}
	for n.replicas[0].header.RetainsRequest(purchase) {
		n.runCheckpointCount(0, 1)
	}
	n.submitPayment(0, purchase)
	reply := n.waitForReply(purchase)
	require.Equal(t, payment.StatusRefused, reply.Outcome.Status, "outcome of the old purchase: %+v", reply)
	require.NotEmpty(t, reply.Attestations)
}

func TestOldUnpaidPurchaseIsRefusedWithACompleteHistory(t *testing.T) {
	requireRefusalOfOldPurchase(t, true, func(config *Config) { config.Store = completeHistoryStore{config.Store.(*testDisk)} })
}

func TestOldUnpaidPurchaseIsRefusedWithAnIncompleteHistory(t *testing.T) {
	if !knownbug.ExpectFailure(t, "KB492", "outcome of the old purchase") {
		requireRefusalOfOldPurchase(t, true)
	}
}

func TestOldPurchaseOfAPayerWithoutPaymentsIsRefusedWithAnIncompleteHistory(t *testing.T) {
	requireRefusalOfOldPurchase(t, false)
}
