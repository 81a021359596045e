package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/batcher"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/internal/validatortest"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

func (f *fixture) submitVoid(void payment.Void) {
	target := lane.NewPayment(f.config.Members.NetworkID, &void.Target)
	f.Submit(f.Now, Submission{Payment: &target, Void: &void, Deadline: f.Now.Add(10 * time.Second)})
}

// takeForwardCounts returns the forwards since the last call, and drops all messages.
func (f *fixture) takeForwardCounts() (paymentCount, voidCount int) {
	for _, message := range f.Actions.Messages {
		if batcher.IsVoidForward(message.Payload) {
			voidCount++
		}
	}
	return len(f.TakeRecipients(wire.KindForward)) - voidCount, voidCount
}

func TestCancelledPaymentIsNoLongerForwarded(t *testing.T) {
	f := newFixture(t)
	spend := f.CreatePayment(1)
	f.submitPayment(spend)
	f.takeForwardCounts()
	f.submitVoid(payment.NewUnpayableVoid(&spend.Signed))
	f.runFor(time.Second)
	paymentCount, voidCount := f.takeForwardCounts()
	require.True(t, paymentCount > 0 && voidCount == 0, "a void without a proof stopped a funded payment")

	f.submitVoid(f.SignPayerVoid(1, spend))
	f.submitPayment(spend)
	f.runFor(time.Second)
	paymentCount, voidCount = f.takeForwardCounts()
	require.Equal(t, []int{0, 5}, []int{paymentCount, voidCount})
}

// KB1428
func TestRangedVoidStaysWithTheSequencerUntilItsTimeout(t *testing.T) {
	const sequencer = 1
	f := newFixture(t)
	f.AddEntry(sequencer, f.CreatePayment(1, validatortest.SetRanged), snow.Voted)
	f.submitVoid(f.SignPayerVoid(1, f.CreatePayment(1, validatortest.SetRanged, validatortest.SetAmount(2))))
	f.runFor(sequencerTimeouts * f.router.getTimeout())
	batcherIndex := f.router.lanes[sequencer].batcher
	require.Equal(t, []protocol.ValidatorIndex{batcherIndex}, slices.Compact(f.TakeRecipients(wire.KindForward)))
	f.runFor(3 * voidForwardInterval)
	require.Contains(t, f.TakeRecipients(wire.KindForward), f.router.lanes[sequencer+1].batcher)
}

func TestAdmittedPaymentIsDeclinedOnceItsFundsAreSpent(t *testing.T) {
	f := newFixture(t)
	f.submitPayment(f.CreatePayment(1, validatortest.SetSequence(1), validatortest.SetAmount(genesis.TestWalletBalance)))
	f.DecidePayment(0, f.CreatePayment(1))
	f.runFor(AdmissionTimeout + 2*validatortest.TickInterval)
	require.Equal(t, DeclineInsufficientFunds, f.takeOnlyReply().Decline)
	require.Empty(t, f.payers)
}

func TestVoidOfAnExpiredPaymentWaitsForTheRefusal(t *testing.T) {
	f := newFixture(t)
	spend := f.CreatePayment(validatortest.WalletCount, func(fields *payment.Payment) { fields.ExpiresAt = uint64(f.Now.Unix() + 1) })
	f.runFor(time.Second)
	f.submitVoid(payment.NewUnpayableVoid(&spend.Signed))
	f.ApplyCheckpoint()
	f.ApplyCheckpoint()
	f.runFor(validatortest.TickInterval)
	require.Equal(t, payment.ReasonExpired, f.takeOnlyReply().Outcome.Reason)
}

// KB2421
func TestVoidIsForwardedAsSoonAsItsGapCloses(t *testing.T) {
	f := newFixture(t)
	f.submitCancellation(f.CreatePayment(1, validatortest.SetSequence(1)))
	f.takeForwardCounts()
	f.DecidePayment(0, f.CreatePayment(1))
	f.runFor(validatortest.TickInterval)
	_, voidCount := f.takeForwardCounts()
	require.Equal(t, 1, voidCount)
	f.runFor(voidForwardInterval - validatortest.TickInterval)
	_, voidCount = f.takeForwardCounts()
	require.Zero(t, voidCount)
}
