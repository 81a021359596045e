package finality

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// newFixtureWithOneFreeAccount applies checkpoint 1, which creates that account.
func newFixtureWithOneFreeAccount(t *testing.T, wireVersion int) *fixture {
	network := createGenesis(t, walletCount)
	network.FreeAccountCount, network.WireVersion = 1, wireVersion
	f := newFixtureWithGenesis(t, network)
	f.applyCheckpoint(0, f.createPayment(2, 0, walletCount, 11))
	return f
}

func TestPaymentWithoutACreationRecordIsUnpayableOnceBothLiveEpochsNeedOne(t *testing.T) {
	for _, version := range []int{wire.Version9, wire.Version10} {
		f := newFixtureWithOneFreeAccount(t, version)
		deposit := f.createPayment(0, 0, walletCount+1, 11)
		require.False(t, f.IsUnpayable(deposit), "the closing epoch needs no record")
		f.applyCheckpoint(0)
		require.Equal(t, version == wire.Version10, f.IsUnpayable(deposit))
		require.False(t, f.IsUnpayable(f.createPayment(0, 0, walletCount, 11)), "an existing payee")
	}
}

func TestGuardWaitsForALivePaymentToTheCreationRecord(t *testing.T) {
	f := newFixtureWithOneFreeAccount(t, wire.Version10)
	f.applyCheckpoint(0)
	guard, deposit, fields := newTestGuard(f), f.createPayment(0, 0, walletCount+1, 11), f.createPayment(1, 0, 0, 11).Signed
	fields.Payee = payment.ComputeCreationRecord(deposit.Payee)
	credit := lane.NewPayment(payment.NetworkID{}, &fields)
	guard.AddBatch(createBatch(3, credit), true)
	require.True(t, isOpposed(guard, 3, deposit))
	require.False(t, isOpposed(guard, 3, f.createPayment(0, 0, walletCount+2, 11)), "another payee")
	f.AddDecided(3, &credit)
	require.False(t, f.IsUnpayable(deposit), "a final record that no snapshot holds yet")
}
