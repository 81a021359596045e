package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/payerchain"
	"voltra.dev/voltra/internal/validatortest"
	"voltra.dev/voltra/payment"
)

func TestBlockedPaymentEvictsNoFundedOne(t *testing.T) {
	f := newFixture(t)
	f.submitPoorSeries(maxTrackedPayments/payerchain.MaxSequenceGap, func(*lane.Payment) {})
	for _, edit := range []func(*payment.Payment){validatortest.SetSequence(5), validatortest.SetAmount(genesis.TestWalletBalance + 1), f.setLifetime(-1)} {
		spend := f.CreatePayment(10, edit)
		f.submitPayment(spend)
		require.Equal(t, spend.ID, f.takeOnlyReply().Outcome.ID)
	}
	behindGap := f.CreatePayment(10, validatortest.SetSequence(5))
	f.submitCancellation(behindGap)
	require.Equal(t, behindGap.ID, f.takeOnlyReply().Outcome.ID)
}

func TestFundedPaymentEvictsTheBlockedOneOfARicherPayer(t *testing.T) {
	f := newFixture(t)
	f.DecidePayment(0, f.CreatePayment(11, validatortest.SetAmount(genesis.TestWalletBalance-1)))
	blocked := f.CreatePayment(10, validatortest.SetSequence(5))
	f.submitPayment(blocked)
	f.submitPoorSeries(maxTrackedPayments/payerchain.MaxSequenceGap, func(*lane.Payment) {})
	require.Equal(t, maxTrackedPayments, f.controller.countQueued(payerchain.PriorityBlocked+1))
}

func TestRivalsOfAFewEqualPayersLeaveBlockedCapacity(t *testing.T) {
	f := newFixture(t)
	f.DecidePayment(0, f.CreatePayment(1, validatortest.SetAmount(genesis.TestWalletBalance-1)))
	poorNext := f.CreatePayment(1, validatortest.SetSequence(1))
	f.submitCancellation(poorNext)
	for wallet := uint64(3); wallet < validatortest.WalletCount; wallet++ {
		template := f.CreatePayment(wallet, validatortest.SetSequence(1))
		for index := range int64(baseBlockedCapacity) {
			f.submitPayment(f.derivePayment(template, f.setLifetime(1000+index)))
		}
	}
	for sequence := uint64(1); sequence <= 100; sequence++ {
		reordered := f.CreatePayment(2, validatortest.SetSequence(sequence))
		f.submitPayment(reordered)
		require.NotNil(t, f.byID[reordered.ID], "sequence %d", sequence)
	}
	require.NotNil(t, f.byID[poorNext.ID], "the void of a next sequence number")
}

// createAccounts returns count new addresses, each with the given balance.
func (f *fixture) createAccounts(count int, balance uint64) (addresses []payment.Address) {
	var deposits []*lane.Payment
	template := f.CreatePayment(1, validatortest.SetAmount(balance))
	for index := range count {
		addresses = append(addresses, f.derivePayment(template, setUnknownPayer(index)).Payer)
		deposits = append(deposits, f.derivePayment(template, validatortest.SetSequence(uint64(index)), func(fields *payment.Payment) { fields.Payee = addresses[index] }))
	}
	f.ApplyCheckpoint(deposits...)
	return addresses
}

func TestFewRichAccountsCannotFillTheExemptions(t *testing.T) {
	f := newFixture(t)
	template := f.CreatePayment(2)
	fillExemptions := func(payer payment.Address) {
		for index := range int64(4) { // The first rival can be forwarded or take the other capacity.
			rival := func(offset int64) *lane.Payment {
				return f.derivePayment(template, f.setLifetime(1000+3*index+offset), validatortest.SetAmount(genesis.TestWalletBalance), func(fields *payment.Payment) { fields.Payer = payer })
			}
			f.submitPayment(rival(0))
			f.submitCancellation(rival(1))
			f.submitVoid(payment.NewUnpayableVoid(&rival(2).Signed))
		}
	}
	const poorCount, richCount, richBalance = 3000, 200, 2 * validatortest.MinFirstDeposit
	addresses := f.createAccounts(poorCount+richCount+1, validatortest.MinFirstDeposit)
	var credits []*lane.Payment
	for index, address := range addresses[poorCount:] {
		credits = append(credits, f.derivePayment(template, validatortest.SetSequence(uint64(index)), validatortest.SetAmount(richBalance-validatortest.MinFirstDeposit), func(fields *payment.Payment) { fields.Payee = address }))
	}
	f.ApplyCheckpoint(credits...)
	for _, address := range addresses[:poorCount+richCount] {
		fillExemptions(address)
	}
	next := f.derivePayment(template, func(fields *payment.Payment) { fields.Payer = addresses[poorCount+richCount] })
	f.submitCancellation(next)
	require.NotNil(t, f.byID[next.ID])
	require.LessOrEqual(t, len(f.exemptions), computeBlockedCapacity(f.byID[next.ID].rank))
}
