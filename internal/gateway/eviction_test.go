package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/payerchain"
	"voltra.dev/voltra/internal/validatortest"
)

func TestRivalsInThePayersWindowNeedBlockedCapacity(t *testing.T) {
	for name, hasVoids := range map[string]bool{"payments": false, "cancelled payments": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.DecidePayment(0, f.CreatePayment(1))
			template := f.CreatePayment(1, validatortest.SetSequence(2))
			for index := range int64(2 * baseBlockedCapacity) {
				rival := f.derivePayment(template, f.setLifetime(1000+index))
				if f.submitPayment(rival); hasVoids {
					f.submitCancellation(rival)
				}
			}
			require.LessOrEqual(t, f.CountTracked(), baseBlockedCapacity+1)
		})
	}
}

func TestRivalsInThePayersWindowAreContested(t *testing.T) {
	f := newFixture(t)
	f.DecidePayment(0, f.CreatePayment(1))
	f.submitPayment(f.CreatePayment(1, validatortest.SetSequence(2)))
	f.submitPayment(f.CreatePayment(1, validatortest.SetSequence(2), validatortest.SetAmount(2)))
	f.runFor(validatortest.TickInterval)
	require.Len(t, f.interims, 2)
	require.True(t, f.interims[0].IsContested && f.interims[1].IsContested)
}

// submitPoorSeries gives each of walletCount wallets a low priority, and submits an unbroken series of it.
func (f *fixture) submitPoorSeries(walletCount uint64, submit func(*lane.Payment)) {
	for wallet := range walletCount {
		f.DecidePayment(0, f.CreatePayment(1+wallet, validatortest.SetAmount(genesis.TestWalletBalance-payerchain.MaxSequenceGap)))
	}
	for wallet := range walletCount {
		f.fillBlockedCapacity(1+wallet, 1, func(spend *lane.Payment) { f.submitPayment(spend) })
		f.fillBlockedCapacity(1+wallet, 1, submit)
	}
}

func TestCancelledSeriesOfPoorPayersLeaveCapacityForARicherOne(t *testing.T) {
	f := newFixture(t)
	early := f.CreatePayment(10, validatortest.SetSequence(5))
	f.submitPayment(early)
	f.submitPoorSeries(5, f.submitCancellation)
	require.LessOrEqual(t, f.controller.queuedCounts[payerchain.PriorityBlocked], maxBlockedPayments)
	for sequence := range uint64(10) { // Later ones have the priority of the poor payers.
		f.submitPayment(f.CreatePayment(11, validatortest.SetSequence(1+sequence)))
	}
	f.submitPayment(f.CreatePayment(12))
	f.expectNoReply()
	require.NotNil(t, f.byID[early.ID])
}

func TestFullGatewayEvictsALowerPriority(t *testing.T) {
	f := newFixture(t)
	f.submitPoorSeries(maxTrackedPayments/payerchain.MaxSequenceGap, func(*lane.Payment) {})
	require.Equal(t, maxTrackedPayments, f.pendingCount)
	paid, cancelled := f.CreatePayment(10), f.CreatePayment(11)
	f.submitPayment(paid)
	f.submitCancellation(cancelled)
	require.True(t, f.byID[paid.ID] != nil && f.byID[cancelled.ID] != nil)
	require.Equal(t, maxTrackedPayments, f.pendingCount)
	require.Len(t, f.replies, 2)
	require.Equal(t, DeclineOverloaded, f.replies[0].Decline)
}
