package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/internal/validatortest"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// Someone who has the signed payment holds requests open with an attestor list that no threshold fits.
func TestHeldRequestsHideNoOutcome(t *testing.T) {
	const heldCount = 1000
	for _, isLate := range []bool{false, true} {
		f := newFixture(t)
		spend := f.CreatePayment(1)
		for range heldCount {
			f.submitPayment(spend, testAttestors[0])
		}
		if f.AddEntry(0, spend, snow.Preferred); isLate {
			f.DecidePayment(1, spend)
		}
		f.submitPayment(spend, testAttestors...)
		f.runFor(validatortest.TickInterval)
		f.expectNoReply()
		require.LessOrEqual(t, len(f.TakeRecipients(wire.KindAttestationRequest)), maxRequestsPerPayment+len(testAttestors))
		if !isLate {
			f.DecidePayment(1, spend)
		}
		for _, attestor := range firstAttestors {
			f.sendAttestation(attestor, attestor, payment.Outcome{ID: spend.ID, Status: payment.StatusFinal, Epoch: validatortest.OpenEpoch})
		}
		f.runFor(validatortest.TickInterval)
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
	unfunded, behindGap := f.CreatePayment(1, validatortest.SetAmount(genesis.TestWalletBalance+1)), f.CreatePayment(2, validatortest.SetSequence(1))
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

func TestHeldRequestsForSettledPaymentsLeaveCapacityForOthers(t *testing.T) {
	f := newFixture(t)
	final := f.CreatePayment(1)
	f.DecidePayment(0, final)
	for index := range uint64(maxTrackedPayments) {
		f.submitPayment(f.derivePayment(final, validatortest.SetAmount(2+index)), testAttestors[0])
	}
	f.submitPayment(f.CreatePayment(2))
	f.submitPayment(final)
	require.Equal(t, payment.StatusFinal, f.takeOnlyReply().Outcome.Status)
}

func TestDeclinedSubmissionEndsNoObservation(t *testing.T) {
	f := newFixture(t)
	spend := f.CreatePayment(1)
	f.AddEntry(0, spend, snow.Preferred)
	f.observeUnsigned(spend, time.Second)
	f.controller.Limit = 0
	f.submitPayment(spend)
	require.Equal(t, DeclineOverloaded, f.takeOnlyReply().Decline)
	f.DecidePayment(1, spend)
	f.runFor(validatortest.TickInterval)
	f.expectAttestedReply(spend)
}

func TestExpiredRequestIsDeclinedInsteadOfPending(t *testing.T) {
	f := newFixture(t)
	f.submitPayment(f.CreatePayment(1))
	f.ExpireRequests(f.Now)
	f.runFor(validatortest.TickInterval)
	require.Equal(t, DeclineNotReady, f.takeOnlyReply().Decline)
	require.Equal(t, 1, f.CountTracked())
}

func TestFollowUpNeitherProlongsNorResubmitsAPayment(t *testing.T) {
	f := newFixture(t)
	spend := f.CreatePayment(1, validatortest.SetSequence(1))
	followUp := Submission{Payment: spend, IsFollowUp: true, Deadline: f.Now.Add(time.Hour)}
	f.Submit(f.Now, Submission{Payment: spend, Void: new(f.SignPayerVoid(1, spend)), Deadline: f.Now})
	f.takeOnlyReply()
	f.Submit(f.Now, followUp)
	f.runFor(maxBlockedTime)
	f.expectNoReply()
	f.runFor(validatortest.TickInterval)
	require.True(t, f.takeOnlyReply().IsAbandoned)
	require.Zero(t, f.CountTracked())

	f.DecidePayment(0, f.CreatePayment(1))
	f.Submit(f.Now, followUp)
	f.runFor(validatortest.TickInterval)
	require.True(t, f.takeOnlyReply().IsAbandoned)
	paymentCount, _ := f.takeForwardCounts()
	require.Zero(t, paymentCount)

	f.DecidePayment(0, f.CreatePayment(1, validatortest.SetSequence(1), validatortest.SetAmount(2)))
	f.Submit(f.Now, followUp)
	f.runFor(validatortest.TickInterval)
	require.Equal(t, payment.StatusRefused, f.takeOnlyReply().Outcome.Status)
}

func TestLateRivalIsRefusedWithoutAnArchive(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB12", "IsForgotten:true") {
		return
	}
	f := newFixture(t)
	f.ApplyCheckpoint(f.CreatePayment(1))
	f.submitPayment(f.CreatePayment(1, validatortest.SetAmount(2)))
	f.runFor(10 * time.Second)
	reply := f.takeOnlyReply()
	require.Equal(t, payment.StatusRefused, reply.Outcome.Status, "%+v", reply)
}

// The fixture's history has forgotten every payment, as after the installation of an image.
func TestRepeatOfAPayableRequestIsADuplicateBeyondTheRetention(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB12", "IsForgotten:true") {
		return
	}
	f := newFixture(t)
	paid := f.CreatePayment(1, validatortest.SetRanged)
	repeated := f.CreatePayment(1, validatortest.SetRanged, func(fields *payment.Payment) { fields.Nonce++ })
	require.Equal(t, paid.RequestID, repeated.RequestID)
	f.ApplyCheckpoint(paid)
	f.submitPayment(repeated)
	f.runFor(10 * time.Second)
	reply := f.takeOnlyReply()
	require.Equal(t, payment.StatusDuplicate, reply.Outcome.Status, "%+v", reply)
}
