package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/lane"
)

func TestRivalsInThePayersWindowNeedBlockedRoom(t *testing.T) {
	for name, hasVoids := range map[string]bool{"payments": false, "cancelled payments": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.decidePayment(0, f.createPayment(1))
			template := f.createPayment(1, setSequence(2))
			for index := range int64(2 * baseBlockedRoom) {
				rival := f.derivePayment(template, f.setLifetime(1000+index))
				if f.submitPayment(rival); hasVoids {
					f.submitCancellation(rival)
				}
			}
			require.LessOrEqual(t, f.CountTracked(), baseBlockedRoom+1)
		})
	}
}

func TestRivalsInThePayersWindowAreContested(t *testing.T) {
	f := newFixture(t)
	f.decidePayment(0, f.createPayment(1))
	f.submitPayment(f.createPayment(1, setSequence(2)))
	f.submitPayment(f.createPayment(1, setSequence(2), setAmount(2)))
	f.runFor(testTick)
	require.Len(t, f.interims, 2)
	require.True(t, f.interims[0].IsContested && f.interims[1].IsContested)
}

// submitPoorSeries gives each of walletCount wallets a low priority, and submits an unbroken series of it.
func (f *fixture) submitPoorSeries(walletCount uint64, submit func(*lane.Payment)) {
	for wallet := range walletCount {
		f.decidePayment(0, f.createPayment(1+wallet, setAmount(genesis.TestWalletBalance-MaxSequenceGap)))
	}
	for wallet := range walletCount {
		f.fillBlockedRoom(1+wallet, 1, func(spend *lane.Payment) { f.submitPayment(spend) })
		f.fillBlockedRoom(1+wallet, 1, submit)
	}
}

func TestCancelledSeriesOfPoorPayersLeaveRoomForARicherOne(t *testing.T) {
	f := newFixture(t)
	early := f.createPayment(10, setSequence(5))
	f.submitPayment(early)
	f.submitPoorSeries(5, f.submitCancellation)
	require.LessOrEqual(t, f.controller.queuedCounts[priorityBlocked], maxBlockedPayments)
	for sequence := range uint64(10) { // Later ones have the priority of the poor payers.
		f.submitPayment(f.createPayment(11, setSequence(1+sequence)))
	}
	f.submitPayment(f.createPayment(12))
	f.expectNoReply()
	require.NotNil(t, f.byID[early.ID])
}

func TestFullGatewayEvictsALowerPriority(t *testing.T) {
	f := newFixture(t)
	f.submitPoorSeries(maxTrackedPayments/MaxSequenceGap, func(*lane.Payment) {})
	require.Equal(t, maxTrackedPayments, f.pendingCount)
	paid, cancelled := f.createPayment(10), f.createPayment(11)
	f.submitPayment(paid)
	f.submitCancellation(cancelled)
	require.True(t, f.byID[paid.ID] != nil && f.byID[cancelled.ID] != nil)
	require.Equal(t, maxTrackedPayments, f.pendingCount)
	require.Len(t, f.replies, 2)
	require.Equal(t, DeclineOverloaded, f.replies[0].Decline)
}
