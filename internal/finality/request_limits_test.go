package finality

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/payment"
)

// A payment can list any key as replaced.
func TestFinalReplacementCancelsNoRequestOfAnotherPayer(t *testing.T) {
	f := newFixture(t)
	pending, replacing := f.createRanged(0, 1, 5, 9), f.createRanged(2, 1, 5, 9).Payment
	replacing.Replaced = payment.NewReplacedRequests(pending.GetRequestKey())
	f.startWatch(pending)
	f.AddDecided(1, newEntry(replacing))
	f.startWatch(pending)
	require.Len(t, f.final, 1)
	require.Empty(t, f.outcomes)
	f.AddDecided(1, pending)
	require.Equal(t, payment.StatusFinal, f.outcomes[pending.ID].Status)
}

func TestPaidRequestIsNotUnpayable(t *testing.T) {
	f := newFixture(t)
	paid := f.createRanged(0, 1, balance, 9)
	f.AddDecided(1, paid)
	require.True(t, f.IsUnpayable(f.createRanged(0, 1, 1, 9)))
	require.False(t, f.IsUnpayable(paid))
}

func TestReplayGuardResumesAnEntryThatHasOvertakenItsPredecessor(t *testing.T) {
	f := newFixture(t)
	f.AddDecided(1, f.createPayment(0, 0, 1, 5))
	guard, second, third := NewReplayGuard(f.Tracker), assignCoin(f.createRanged(0, 1, 2, 9), 2), assignCoin(f.createRanged(0, 1, 3, 9), 3)
	opposed, suspended := guard.AddBatch(createBatch(2, *second, *third), nil)
	require.Empty(t, opposed)
	require.Equal(t, []int{0, 1}, suspended)
	require.False(t, guard.ResumeEntry(2, second, false))
	require.True(t, isEntryAccepted(guard, 1, assignCoin(f.createRanged(0, 1, 1, 9), 1)))
	require.False(t, guard.ResumeEntry(2, third, false))
	require.True(t, guard.ResumeEntry(2, second, false))
	require.True(t, guard.ResumeEntry(2, third, false))
	require.True(t, guard.ResumeEntry(2, assignCoin(third, 9), true), "the sample has the predecessor")
	require.False(t, guard.ResumeEntry(2, assignCoin(third, 0), true), "the coin is spent")
}

func isEntryAccepted(guard *ReplayGuard, epoch uint64, entry *lane.Payment) bool {
	opposed, suspended := guard.AddBatch(createBatch(epoch, *entry), nil)
	return len(opposed)+len(suspended) == 0
}
