package gateway

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/payerchain"
	"voltra.dev/voltra/internal/validatortest"
	"voltra.dev/voltra/payment"
)

// derivePayment returns template after the edits, with its old signature. The gateway verifies none.
func (f *fixture) derivePayment(template *lane.Payment, edits ...func(*payment.Payment)) *lane.Payment {
	signed := template.Signed
	for _, edit := range edits {
		edit(&signed.Payment)
	}
	return new(lane.NewPayment(f.config.Members.NetworkID, &signed))
}

func setUnknownPayer(index int) func(*payment.Payment) {
	return func(fields *payment.Payment) { binary.BigEndian.PutUint32(fields.Payer[:], uint32(index)) }
}

func (f *fixture) setLifetime(seconds int64) func(*payment.Payment) {
	return func(fields *payment.Payment) { fields.ExpiresAt = uint64(f.Now.Unix() + seconds) }
}

func (f *fixture) submitCancellation(spend *lane.Payment) {
	f.submitVoid(payment.Void{Target: spend.Signed, Authority: payment.AuthorityPayer})
}

// fillBlockedCapacity submits all sequence numbers of a wallet behind a gap at firstSequence-1, and drops the replies and messages.
func (f *fixture) fillBlockedCapacity(wallet, firstSequence uint64, submit func(*lane.Payment)) {
	template := f.CreatePayment(wallet)
	for sequence := firstSequence; sequence <= payerchain.MaxSequenceGap; sequence++ {
		submit(f.derivePayment(template, validatortest.SetSequence(sequence)))
	}
	f.replies, f.Actions.Messages = nil, nil
}

func TestBlockedPaymentsNeverDeclineTheNextSequenceNumber(t *testing.T) {
	for name, test := range map[string]struct {
		firstAmount uint64
		wallets     []uint64
	}{"own": {1, []uint64{1}}, "richer payers": {genesis.TestWalletBalance - 3, []uint64{2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15}}} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.DecidePayment(0, f.CreatePayment(1, validatortest.SetAmount(test.firstAmount)))
			for _, wallet := range test.wallets {
				f.fillBlockedCapacity(wallet, 2, func(spend *lane.Payment) { f.submitPayment(spend) })
			}
			unfunded := f.CreatePayment(1, validatortest.SetSequence(1), validatortest.SetAmount(genesis.TestWalletBalance))
			f.submitPayment(unfunded)
			f.runFor(AdmissionTimeout)
			require.Equal(t, DeclineInsufficientFunds, f.takeOnlyReply().Decline)
			f.takeForwardCounts()
			f.submitVoid(payment.NewUnpayableVoid(&unfunded.Signed))
			f.submitCancellation(f.CreatePayment(1, validatortest.SetSequence(1), validatortest.SetAmount(2)))
			f.submitPayment(f.CreatePayment(1, validatortest.SetSequence(1)))
			f.expectNoReply()
			paymentCount, voidCount := f.takeForwardCounts()
			require.Equal(t, []int{1, 2}, []int{paymentCount, voidCount})

			for index := range int64(2 * baseBlockedCapacity) {
				f.submitCancellation(f.derivePayment(unfunded, f.setLifetime(1000+index)))
			}
			require.LessOrEqual(t, len(f.payers[unfunded.Payer].blocked), baseBlockedCapacity+int(exemptionCancellation))
		})
	}
}

func TestReplacementOfAnExpiredPaymentIsNotBlocked(t *testing.T) {
	f := newFixture(t)
	f.submitPayment(f.CreatePayment(1, f.setLifetime(1)))
	f.submitPayment(f.CreatePayment(1, validatortest.SetSequence(5)))
	f.Now = f.Now.Add(time.Second)
	f.ApplyCheckpoint()
	f.ApplyCheckpoint()
	f.submitPayment(f.CreatePayment(1))
	require.Equal(t, 1, f.controller.countQueued(payerchain.PriorityBlocked+1))
}

func TestGatewayKeepsTheLowestSequenceNumbersOfAPayer(t *testing.T) {
	f := newFixture(t)
	template := f.CreatePayment(1)
	for _, sequence := range rand.New(rand.NewPCG(1, 2)).Perm(payerchain.MaxSequenceGap) {
		f.submitCancellation(f.derivePayment(template, validatortest.SetSequence(uint64(sequence))))
	}
	require.LessOrEqual(t, f.CountTracked(), baseBlockedCapacity+1)
	require.Len(t, f.replies, payerchain.MaxSequenceGap-f.CountTracked())
	for sequence := range uint64(baseBlockedCapacity / 2) {
		require.NotNil(t, f.byID[f.derivePayment(template, validatortest.SetSequence(sequence)).ID], "sequence %d", sequence)
	}
	f.Now = f.Now.Add(maxBlockedTime)
	f.runFor(validatortest.TickInterval)
	require.Len(t, f.replies, payerchain.MaxSequenceGap)
	require.Zero(t, f.CountTracked()+len(f.payers)+len(f.exemptions)+f.pendingCount)
}

func TestOnePayerLeavesBlockedCapacityForThePoorest(t *testing.T) {
	f := newFixture(t)
	for wallet := range uint64(validatortest.WalletCount - 1) {
		f.DecidePayment(0, f.CreatePayment(1+wallet, validatortest.SetAmount(genesis.TestWalletBalance-2)))
	}
	f.submitCopies(f.CreatePayment(0, validatortest.SetSequence(1)), func(*lane.Payment, int) {})
	f.submitPayment(f.CreatePayment(1, validatortest.SetSequence(5)))
	f.expectNoReply()
}

func TestPaymentsThatBecomeBlockedCannotFillTheGateway(t *testing.T) {
	f := newFixture(t)
	for wallet := range uint64(maxTrackedPayments / payerchain.MaxSequenceGap) {
		f.fillBlockedCapacity(wallet, 0, func(spend *lane.Payment) { f.submitPayment(spend) })
		f.submitCancellation(f.CreatePayment(wallet))
	}
	f.Now = f.Now.Add(initialTimeout)
	f.runFor(validatortest.TickInterval)
	require.False(t, f.isNewPaymentDeclined())
}

func TestExpiredVoidsTakeOnlyTheCapacityOfTheirPriority(t *testing.T) {
	f := newFixture(t)
	f.runFor(time.Second)
	template := f.CreatePayment(1, f.setLifetime(0))
	for index := range 5 * baseBlockedCapacity {
		f.submitVoid(payment.NewUnpayableVoid(&f.derivePayment(template, setUnknownPayer(index)).Signed))
	}
	require.LessOrEqual(t, f.CountTracked(), baseBlockedCapacity+blockedCapacityPerPriority)
	f.replies = nil
	f.submitCancellation(f.CreatePayment(2, validatortest.SetSequence(1)))
	f.submitCancellation(f.CreatePayment(2))
	f.expectNoReply()
	_, voidCount := f.takeForwardCounts()
	require.Equal(t, 2, voidCount)
}

func TestPaymentsFarAheadOfAGrowingChainAreNoQueueDelay(t *testing.T) {
	const burstCount, aheadCount = 200, 100
	for name, test := range map[string]struct {
		firstAhead   uint64
		areLanesFull bool
	}{"behind a gap": {2*burstCount - aheadCount, false}, "with full lanes": {2*burstCount - aheadCount, true}, "behind own payments": {burstCount, false}} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.DecidePayment(0, f.CreatePayment(2, validatortest.SetAmount(genesis.TestWalletBalance-2)))
			for sequence := range uint64(burstCount) {
				f.DecidePayment(0, f.CreatePayment(1, validatortest.SetSequence(sequence)))
			}
			template := f.CreatePayment(1)
			for index := range uint64(aheadCount) {
				f.submitPayment(f.derivePayment(template, validatortest.SetSequence(test.firstAhead+index)))
			}
			applied := []*lane.Payment{f.CreatePayment(2, validatortest.SetAmount(genesis.TestWalletBalance-2))}
			for sequence := range uint64(burstCount) {
				applied = append(applied, f.CreatePayment(1, validatortest.SetSequence(sequence)))
			}
			f.ApplyCheckpoint()
			f.ApplyCheckpoint(applied...)
			for index := range uint64(aheadCount / 4) {
				f.DecidePayment(0, f.derivePayment(template, validatortest.SetSequence(burstCount+index)))
				if test.areLanesFull {
					f.runWithFullLanes(2 * validatortest.TickInterval)
				} else {
					f.runFor(2 * validatortest.TickInterval)
				}
			}
			f.replies = nil
			f.submitPayment(f.CreatePayment(2, validatortest.SetSequence(1)))
			f.expectNoReply()
		})
	}
}

func TestGapOfABusyPayerIsReported(t *testing.T) {
	f := newFixture(t)
	f.DecidePayment(0, f.CreatePayment(1))
	spend := f.CreatePayment(1, validatortest.SetSequence(2))
	f.submitPayment(spend)
	f.DecidePayment(0, spend)
	f.runFor(gapReportDelay)
	require.Len(t, f.interims, 1)
	require.True(t, f.interims[0].IsBehindGap)
}

func TestVoidBehindAGapIsForwardedOnceForEachGapLength(t *testing.T) {
	f := newFixture(t)
	f.submitCancellation(f.CreatePayment(1, validatortest.SetSequence(3)))
	for sequence := range uint64(3) {
		f.runFor(3 * time.Second)
		_, voidCount := f.takeForwardCounts()
		require.Equal(t, 1, voidCount)
		f.DecidePayment(0, f.CreatePayment(1, validatortest.SetSequence(sequence)))
	}
	f.runFor(time.Second)
	_, voidCount := f.takeForwardCounts()
	require.EqualValues(t, time.Second/voidForwardInterval, voidCount)
}

func TestRivalsBehindAGapAreContested(t *testing.T) {
	f := newFixture(t)
	f.submitPayment(f.CreatePayment(1, validatortest.SetSequence(2)))
	f.submitPayment(f.CreatePayment(1, validatortest.SetSequence(1)))
	f.submitPayment(f.CreatePayment(1, validatortest.SetSequence(1), validatortest.SetAmount(2)))
	f.runFor(validatortest.TickInterval)
	require.Len(t, f.interims, 2)
	require.True(t, f.interims[0].IsContested && f.interims[1].IsContested)
}

// The diagnosis follows Reply.Overload.
func TestFullGatewayReportsAnOverload(t *testing.T) {
	f := newFixture(t)
	f.DecidePayment(0, f.CreatePayment(10, validatortest.SetAmount(genesis.TestWalletBalance-1)))
	for wallet := range uint64(maxTrackedPayments / payerchain.MaxSequenceGap) {
		f.fillBlockedCapacity(wallet, 0, func(spend *lane.Payment) { f.submitPayment(spend) })
	}
	require.Equal(t, maxTrackedPayments, f.CountTracked())
	f.submitPayment(f.CreatePayment(10, validatortest.SetSequence(1)))
	require.Equal(t, OverloadLanes, f.takeOnlyReply().Overload)
	f.submitCancellation(f.CreatePayment(10, validatortest.SetSequence(1)))
	require.Equal(t, OverloadLanes, f.takeOnlyReply().Overload)
}
