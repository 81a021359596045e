package finality

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/payment"
)

func newEntry(fields payment.Payment) *lane.Payment {
	return new(lane.NewPayment(payment.NetworkID{}, &payment.Signed{Payment: fields}))
}

func (f *fixture) createRanged(payer, payee int, amount, lastEpoch uint64) *lane.Payment {
	return newEntry(payment.Payment{Kind: payment.KindTransfer, Payer: f.getAddress(payer), Payee: f.getAddress(payee), Amount: amount, ExpiresAt: 50, LastEpoch: lastEpoch})
}

func assignCoin(ranged *lane.Payment, sequence uint64) *lane.Payment {
	entry := *ranged
	entry.Sequence = sequence
	return &entry
}

func TestRangedPaymentExpiresByItsLastEpochAlone(t *testing.T) {
	f := newFixture(t)
	ranged := f.createRanged(0, 1, 5, 3)
	f.startWatch(ranged)
	f.applyCheckpoint(90_000, f.createPayment(0, 0, 2, 5))
	f.applyCheckpoint(91_000)
	require.Empty(t, f.outcomes, "neither a rival nor the time refuses it")
	f.applyCheckpoint(92_000)
	require.Equal(t, newExpiredOutcome(ranged, 3), f.outcomes[ranged.ID])
}

func TestDroppedRecordIsNeverRefusedWithoutTheHistory(t *testing.T) {
	f := newFixture(t)
	f.hasHistoryGap = true
	paid := f.createRanged(0, 1, 5, 1)
	f.applyCheckpoint(1000, paid)
	for sequence := range uint64(ledger.SettledRetentionEpochs + 2) {
		closing := f.state.GetHeader().Number + 1
		replacing := f.createRanged(0, 1, 5, closing).Payment
		replacing.Sequence, replacing.Replaced = 1+sequence, payment.NewReplacedRequests(paid.GetRequestKey())
		f.AddDecided(closing, newEntry(replacing))
		f.startWatch(paid)
		require.Equal(t, payment.Outcome{ID: paid.ID}, f.outcomes[paid.ID], "epoch %d", closing)
		require.Len(t, f.applyCheckpoint(1000, newEntry(replacing)).Applied, 1)
	}
}

func TestReplayGuardOpposesEntriesThatCannotApply(t *testing.T) {
	source := newFixture(t)
	applied, final, first, second := source.createRanged(0, 1, 1, 9), source.createRanged(0, 1, 2, 9), source.createRanged(0, 1, 3, 9), source.createRanged(0, 1, 4, 9)
	for name, test := range map[string]struct {
		entries  []*lane.Payment
		expected []int
	}{
		"a run from the next coin":        {[]*lane.Payment{assignCoin(first, 2), assignCoin(first, 2), source.createPayment(0, 3, 1, 5), assignCoin(second, 4)}, nil},
		"retries":                         {[]*lane.Payment{assignCoin(first, 2), assignCoin(final, 1), assignCoin(second, 3), assignCoin(second, 3)}, nil},
		"replays of settled requests":     {[]*lane.Payment{assignCoin(applied, 2), assignCoin(final, 2), assignCoin(first, 3)}, []int{0, 1, 2}},
		"replays of a pending request":    {[]*lane.Payment{assignCoin(first, 2), assignCoin(first, 3), assignCoin(newEntry(first.GetVoidEntry()), 3)}, []int{1, 2}},
		"a replay after another request":  {[]*lane.Payment{assignCoin(first, 2), assignCoin(first, 2), assignCoin(second, 3), assignCoin(first, 4)}, []int{3}},
		"a coin that another has spent":   {[]*lane.Payment{assignCoin(first, 1)}, []int{0}},
		"an unfunded payment":             {[]*lane.Payment{assignCoin(source.createRanged(0, 1, balance, 9), 2)}, []int{0}},
		"an unfunded successor":           {[]*lane.Payment{assignCoin(first, 2), assignCoin(source.createRanged(0, 1, balance, 9), 3)}, []int{1}},
		"a gap, and then the next coin":   {[]*lane.Payment{assignCoin(first, 3), assignCoin(first, 2)}, []int{0}},
		"the successor of a gap":          {[]*lane.Payment{assignCoin(first, 3), assignCoin(second, 4)}, []int{0, 1}},
		"the next coin after a later one": {[]*lane.Payment{assignCoin(first, 2), assignCoin(second, 3), assignCoin(second, 2)}, []int{2}},
	} {
		f := newFixture(t)
		f.applyCheckpoint(1000, applied)
		f.AddDecided(2, assignCoin(final, 1))
		guard := NewReplayGuard(f.Tracker)
		var opposed []int
		for index, entry := range test.entries {
			if !isEntryAccepted(guard, 2+uint64(index%2), entry) {
				opposed = append(opposed, index)
			}
		}
		require.Equal(t, test.expected, opposed, name)
	}
}

func TestEligibilityAndWitnessesNameTheCoinOfARangedPayment(t *testing.T) {
	f := newFixture(t)
	ranged := f.createRanged(0, 1, 5, 9)
	audit := f.NewAudit([]*lane.Payment{ranged})
	require.True(t, audit.IsEligible(ranged.ID, 0))
	require.False(t, audit.IsEligible(ranged.ID, 1))
	require.NotEqual(t, identifyCredit(ranged), identifyCredit(assignCoin(ranged, 1)))
}

func TestReplayGuardNeedsAPredecessorThatCanApplyFirst(t *testing.T) {
	f := newFixture(t)
	first, second, guard := f.createRanged(0, 1, 1, 9), f.createRanged(0, 1, 2, 9), NewReplayGuard(f.Tracker)
	require.True(t, isEntryAccepted(guard, 2, assignCoin(first, 0)))
	require.False(t, isEntryAccepted(guard, 1, assignCoin(second, 1)), "the predecessor is in a later epoch")
	require.False(t, isEntryAccepted(guard, 2, assignCoin(first, 1)), "the predecessor has the same request")
	require.True(t, isEntryAccepted(guard, 2, assignCoin(second, 1)))
}
