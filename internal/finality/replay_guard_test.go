package finality

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/payment"
)

// KB350
func TestReplayGuardSuspendsAnEntryThatItsRunLeavesUnfunded(t *testing.T) {
	const quarter = genesis.TestWalletBalance / 4
	for finalCount := range 4 {
		f := newFixture(t)
		guard := NewReplayGuard(f.Tracker)
		run := []*lane.Payment{f.createRanged(0, 1, quarter, 9), f.createPayment(0, 1, 1, quarter), assignCoin(f.createRanged(0, 1, quarter, 10), 2)}
		for position, entry := range run {
			require.True(t, isEntryAccepted(guard, uint64(1+position/2), entry))
		}
		for _, entry := range run[:finalCount] {
			f.AddDecided(2, entry)
		}
		overdraft := assignCoin(f.createRanged(0, 1, quarter+1, 11), 3)
		require.False(t, isEntryAccepted(guard, 2, overdraft), "%d final payments", finalCount)
		require.True(t, isEntryAccepted(guard, 2, assignCoin(f.createRanged(0, 1, quarter, 11), 3)), "%d final payments", finalCount)
		f.AddDecided(2, f.createPayment(2, 0, 0, 1))
		require.True(t, guard.ResumeEntry(2, overdraft, false), "a credit after %d final payments", finalCount)
	}
}

// KB1430
func TestReplayGuardSuspendsASecondCaptureOfAVoucher(t *testing.T) {
	f := newFixture(t)
	guard := NewReplayGuard(f.Tracker)
	isCaptureAccepted := func(sequence uint64, number uint16) bool {
		return isEntryAccepted(guard, 2, newEntry(payment.Payment{
			Kind: payment.KindCapture, Payer: f.getAddress(0), Payee: f.getAddress(1), Sequence: sequence, Amount: 1, Nonce: number, ExpiresAt: 50, LastEpoch: 100 + sequence,
		}))
	}
	require.Equal(t, []bool{true, false, true}, []bool{isCaptureAccepted(0, 7), isCaptureAccepted(1, 7), isCaptureAccepted(1, 8)})
}
