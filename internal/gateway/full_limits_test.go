package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/payment"
)

func TestBlockedPaymentEvictsNoFundedOne(t *testing.T) {
	f := newFixture(t)
	f.submitPoorSeries(maxTrackedPayments/MaxSequenceGap, func(*lane.Payment) {})
	for _, edit := range []func(*payment.Payment){setSequence(5), setAmount(genesis.TestWalletBalance + 1), f.setLifetime(-1)} {
		spend := f.createPayment(10, edit)
		f.submitPayment(spend)
		require.Equal(t, spend.ID, f.takeOnlyReply().Outcome.ID)
	}
	behindGap := f.createPayment(10, setSequence(5))
	f.submitCancellation(behindGap)
	require.Equal(t, behindGap.ID, f.takeOnlyReply().Outcome.ID)
}

func TestFundedPaymentEvictsTheBlockedOneOfARicherPayer(t *testing.T) {
	f := newFixture(t)
	f.decidePayment(0, f.createPayment(11, setAmount(genesis.TestWalletBalance-1)))
	blocked := f.createPayment(10, setSequence(5))
	f.submitPayment(blocked)
	f.submitPoorSeries(maxTrackedPayments/MaxSequenceGap, func(*lane.Payment) {})
	require.Equal(t, maxTrackedPayments, f.controller.countQueued(priorityBlocked+1))
}

func TestRivalsOfAFewEqualPayersLeaveBlockedRoom(t *testing.T) {
	f := newFixture(t)
	f.decidePayment(0, f.createPayment(1, setAmount(genesis.TestWalletBalance-1)))
	poorNext := f.createPayment(1, setSequence(1))
	f.submitCancellation(poorNext)
	for wallet := uint64(3); wallet < testWalletCount; wallet++ {
		template := f.createPayment(wallet, setSequence(1))
		for index := range int64(baseBlockedRoom) {
			f.submitPayment(f.derivePayment(template, f.setLifetime(1000+index)))
		}
	}
	for sequence := uint64(1); sequence <= 100; sequence++ {
		reordered := f.createPayment(2, setSequence(sequence))
		f.submitPayment(reordered)
		require.NotNil(t, f.byID[reordered.ID], "sequence %d", sequence)
	}
	require.NotNil(t, f.byID[poorNext.ID], "the void of a next sequence number")
}

// createAccounts returns count new addresses, each with the given balance.
func (f *fixture) createAccounts(count int, balance uint64) (addresses []payment.Address) {
	var deposits []*lane.Payment
	template := f.createPayment(1, setAmount(balance))
	for index := range count {
		addresses = append(addresses, f.derivePayment(template, setUnknownPayer(index)).Payer)
		deposits = append(deposits, f.derivePayment(template, setSequence(uint64(index)), func(fields *payment.Payment) { fields.Payee = addresses[index] }))
	}
	f.applyCheckpoint(deposits...)
	return addresses
}

func TestFewRichAccountsCannotFillTheExemptions(t *testing.T) {
	f := newFixture(t)
	template := f.createPayment(2)
	fillExemptions := func(payer payment.Address) {
		for index := range int64(4) { // The first rival can be forwarded or take the other room.
			rival := func(offset int64) *lane.Payment {
				return f.derivePayment(template, f.setLifetime(1000+3*index+offset), setAmount(genesis.TestWalletBalance), func(fields *payment.Payment) { fields.Payer = payer })
			}
			f.submitPayment(rival(0))
			f.submitCancellation(rival(1))
			f.submitVoid(payment.NewUnpayableVoid(&rival(2).Signed))
		}
	}
	const poorCount, richCount, richBalance = 3000, 200, 2 * testFirstDeposit
	addresses := f.createAccounts(poorCount+richCount+1, testFirstDeposit)
	var credits []*lane.Payment
	for index, address := range addresses[poorCount:] {
		credits = append(credits, f.derivePayment(template, setSequence(uint64(index)), setAmount(richBalance-testFirstDeposit), func(fields *payment.Payment) { fields.Payee = address }))
	}
	f.applyCheckpoint(credits...)
	for _, address := range addresses[:poorCount+richCount] {
		fillExemptions(address)
	}
	next := f.derivePayment(template, func(fields *payment.Payment) { fields.Payer = addresses[poorCount+richCount] })
	f.submitCancellation(next)
	require.NotNil(t, f.byID[next.ID])
	require.LessOrEqual(t, len(f.exemptions), computeBlockedRoom(f.byID[next.ID].rank))
}

func TestAttestorWithoutRoomForWatchesAnswersKnownOutcomes(t *testing.T) {
	f := newFixture(t)
	attestor, unspent := NewAttestor(f.config), f.createPayment(1)
	for _, gateway := range []protocol.ValidatorIndex{5, 6} {
		for attestor.watches.GetAvailable(gateway) > 0 {
			unspent.Sequence++
			attestor.HandleRequest(f.now, gateway, encodeAttestationRequest(unspent))
		}
	}
	final := f.createPayment(2)
	f.decidePayment(0, final)
	for range 2 * guaranteedWatches {
		attestor.HandleRequest(f.now, 6, encodeAttestationRequest(final))
	}
	require.Len(t, attestor.due, 2*guaranteedWatches)
}
