package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/batcher"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/internal/validatortest"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

func (f *fixture) observeUnsigned(signed *lane.Payment, timeout time.Duration) {
	unsigned := *signed
	unsigned.Signature = payment.Signature{}
	f.Submit(f.Now, Submission{RequestID: 1, Payment: &unsigned, Attestors: testAttestors, Deadline: f.Now.Add(timeout), IsObservation: true})
}

func (f *fixture) expectAttestedReply(final *lane.Payment) {
	f.t.Helper()
	for _, attestor := range firstAttestors {
		f.sendAttestation(attestor, attestor, payment.Outcome{ID: final.ID, Status: payment.StatusFinal, Epoch: validatortest.OpenEpoch})
	}
	reply := f.takeOnlyReply()
	require.Equal(f.t, payment.StatusFinal, reply.Outcome.Status)
	require.Len(f.t, reply.Attestations, f.config.Members.Parameters.FaultyCount+2)
}

func TestObservationAsksAheadOfTheOutcome(t *testing.T) {
	f := newFixture(t)
	observed := f.CreatePayment(1)
	f.observeUnsigned(observed, 10*time.Second)
	f.runFor(validatortest.TickInterval)
	f.expectRequestsAtFirstEntry(observed)
	f.DecidePayment(0, observed)
	f.expectAttestedReply(observed)
}

func TestLateObservationAsksWithoutATick(t *testing.T) {
	f := newFixture(t)
	observed := f.CreatePayment(1)
	f.DecidePayment(0, observed)
	f.observeUnsigned(observed, time.Second)
	require.Equal(t, firstAttestors, f.TakeRecipients(wire.KindAttestationRequest))
	f.expectAttestedReply(observed)
}

func TestLateObservationWaitsForATickInAnOverload(t *testing.T) {
	f := newFixture(t)
	observed := f.CreatePayment(1)
	f.DecidePayment(0, observed)
	f.controller.IsOverloaded = true
	f.observeUnsigned(observed, time.Second)
	require.Empty(t, f.TakeRecipients(wire.KindAttestationRequest))
	f.runFor(validatortest.TickInterval)
	require.Equal(t, firstAttestors, f.TakeRecipients(wire.KindEntryAttestationRequest))
	f.expectAttestedReply(observed)
}

func TestObservedPaymentIsNeverForwarded(t *testing.T) {
	f := newFixture(t)
	observed := f.CreatePayment(1)
	f.AddEntry(1, observed, snow.Preferred)
	f.observeUnsigned(observed, 5*time.Second)
	f.runFor(2 * time.Second)
	f.ApplyCheckpoint()
	f.ApplyCheckpoint()
	f.runFor(4 * time.Second)
	require.Empty(t, f.TakeRecipients(wire.KindForward))
	require.Equal(t, payment.StatusPending, f.takeOnlyReply().Outcome.Status)
	require.Zero(t, f.CountTracked())
}

func TestSubmissionOfAnObservedPaymentIsForwardedWithItsSignature(t *testing.T) {
	f := newFixture(t)
	signed := f.CreatePayment(1)
	for range maxObservationsPerPayment + 1 {
		f.observeUnsigned(signed, 10*time.Second)
	}
	f.submitPayment(signed)
	f.expectNoReply()
	require.Len(t, f.Actions.Messages, 1)
	require.Equal(t, batcher.EncodeForward(&signed.Signed), f.Actions.Messages[0].Payload)
}

// Someone who knows the sale holds observations open with an attestor list that no threshold fits.
func TestOpenObservationsDoNotDelayAnother(t *testing.T) {
	const heldCount = 1000
	for _, isLate := range []bool{false, true} {
		f := newFixture(t)
		observed := f.CreatePayment(1)
		if f.AddEntry(0, observed, snow.Preferred); isLate {
			f.DecidePayment(1, observed)
		}
		for index := range uint64(heldCount) {
			f.Submit(f.Now, Submission{RequestID: 2 + index, Payment: observed, Attestors: []protocol.ValidatorIndex{testAttestors[0]}, Deadline: f.Now.Add(time.Second), IsObservation: true})
		}
		f.observeUnsigned(observed, time.Second)
		f.runFor(validatortest.TickInterval)
		f.expectNoReply()
		recipients := f.TakeRecipients(wire.KindAttestationRequest)
		require.Subset(t, recipients, testAttestors)
		require.LessOrEqual(t, len(recipients), maxObservationsPerPayment+len(testAttestors))
		if !isLate {
			f.DecidePayment(1, observed)
		}
		for _, attestor := range firstAttestors {
			f.sendAttestation(attestor, attestor, payment.Outcome{ID: observed.ID, Status: payment.StatusFinal, Epoch: validatortest.OpenEpoch})
		}
		f.runFor(validatortest.TickInterval)
		reply := f.takeOnlyReply()
		require.EqualValues(t, 1, reply.RequestID)
		require.Len(t, reply.Attestations, f.config.Members.Parameters.FaultyCount+2)
		f.runFor(time.Second)
		require.Len(t, f.replies, heldCount)
		require.Zero(t, f.CountTracked())
	}
}

func TestSharedObservationsOfADeclinedPaymentEnd(t *testing.T) {
	f := newFixture(t)
	unfunded := f.CreatePayment(1, func(fields *payment.Payment) { fields.Amount = 1 << 50 })
	for range maxObservationsPerPayment + 1 {
		f.observeUnsigned(unfunded, 5*time.Second)
	}
	f.submitPayment(unfunded)
	f.runFor(6 * time.Second)
	require.Len(t, f.replies, maxObservationsPerPayment+2)
	require.Zero(t, f.CountTracked())
}
