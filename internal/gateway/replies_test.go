package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// Someone who has the signed payment holds requests open with an attestor list that no threshold fits.
func TestHeldRequestsHideNoOutcome(t *testing.T) {
	const heldCount = 1000
	for _, isLate := range []bool{false, true} {
		f := newFixture(t)
		spend := f.createPayment(1)
		for range heldCount {
			f.submitPayment(spend, testAttestors[0])
		}
		if f.addEntry(0, spend, snow.Preferred); isLate {
			f.decidePayment(1, spend)
		}
		f.submitPayment(spend, testAttestors...)
		f.runFor(testTick)
		f.expectNoReply()
		require.LessOrEqual(t, len(f.takeRecipients(wire.KindAttestationRequest)), maxRequestsPerPayment+len(testAttestors))
		if !isLate {
			f.decidePayment(1, spend)
		}
		for _, attestor := range firstAttestors {
			f.sendAttestation(attestor, attestor, payment.Outcome{ID: spend.ID, Status: payment.StatusFinal, Epoch: openEpoch})
		}
		f.runFor(testTick)
		require.NotEmpty(t, f.takeOnlyReply().Attestations)
		f.submitPayment(spend, testAttestors...)
		require.NotEmpty(t, f.takeOnlyReply().Attestations)
		f.submitPayment(spend)
		require.Equal(t, payment.StatusFinal, f.takeOnlyReply().Outcome.Status)
		f.runFor(10 * time.Second)
		require.Len(t, f.replies, heldCount)
		require.Zero(t, f.CountTracked())
	}
}

func TestHeldRequestsHideNoDeclineOrGapAndBlockNoVoid(t *testing.T) {
	const heldCount = 100
	f := newFixture(t)
	unfunded, behindGap := f.createPayment(1, setAmount(genesis.TestWalletBalance+1)), f.createPayment(2, setSequence(1))
	for range heldCount {
		f.submitPayment(unfunded)
		f.submitPayment(behindGap)
	}
	f.runFor(AdmissionTimeout)
	require.Len(t, f.replies, heldCount)
	require.Len(t, f.interims, heldCount)
	for index := range heldCount {
		require.True(t, f.replies[index].Decline == DeclineInsufficientFunds && f.interims[index].IsBehindGap)
	}
	f.submitCancellation(behindGap)
	_, voidCount := f.takeForwardCounts()
	require.Equal(t, 1, voidCount)
}

func TestHeldRequestsForSettledPaymentsLeaveRoomForOthers(t *testing.T) {
	f := newFixture(t)
	final := f.createPayment(1)
	f.decidePayment(0, final)
	for index := range uint64(maxTrackedPayments) {
		f.submitPayment(f.derivePayment(final, setAmount(2+index)), testAttestors[0])
	}
	f.submitPayment(f.createPayment(2))
	f.submitPayment(final)
	require.Equal(t, payment.StatusFinal, f.takeOnlyReply().Outcome.Status)
}

func TestDeclinedSubmissionEndsNoObservation(t *testing.T) {
	f := newFixture(t)
	spend := f.createPayment(1)
	f.addEntry(0, spend, snow.Preferred)
	f.observeUnsigned(spend, time.Second)
	f.controller.limit = 0
	f.submitPayment(spend)
	require.Equal(t, DeclineOverloaded, f.takeOnlyReply().Decline)
	f.decidePayment(1, spend)
	f.runFor(testTick)
	f.expectAttestedReply(spend)
}

func TestExpiredRequestIsDeclinedInsteadOfPending(t *testing.T) {
	f := newFixture(t)
	f.submitPayment(f.createPayment(1))
	f.ExpireRequests(f.now)
	f.runFor(testTick)
	require.Equal(t, DeclineNotReady, f.takeOnlyReply().Decline)
	require.Equal(t, 1, f.CountTracked())
}

func TestFollowUpNeitherProlongsNorResubmitsAPayment(t *testing.T) {
	f := newFixture(t)
	spend := f.createPayment(1, setSequence(1))
	followUp := Submission{Payment: spend, IsFollowUp: true, Deadline: f.now.Add(time.Hour)}
	f.Submit(f.now, Submission{Payment: spend, Void: new(f.signPayerVoid(1, spend)), Deadline: f.now})
	f.takeOnlyReply()
	f.Submit(f.now, followUp)
	f.runFor(maxBlockedTime)
	f.expectNoReply()
	f.runFor(testTick)
	require.True(t, f.takeOnlyReply().IsAbandoned)
	require.Zero(t, f.CountTracked())

	f.decidePayment(0, f.createPayment(1))
	f.Submit(f.now, followUp)
	f.runFor(testTick)
	require.True(t, f.takeOnlyReply().IsAbandoned)
	paymentCount, _ := f.takeForwardCounts()
	require.Zero(t, paymentCount)

	f.decidePayment(0, f.createPayment(1, setSequence(1), setAmount(2)))
	f.Submit(f.now, followUp)
	f.runFor(testTick)
	require.Equal(t, payment.StatusRefused, f.takeOnlyReply().Outcome.Status)
}
