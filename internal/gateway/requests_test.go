package gateway

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/attestation"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/internal/validatortest"
	"voltra.dev/voltra/internal/wire"
)

func TestGatewayNamesEntriesUnlessTheyAreContested(t *testing.T) {
	f := newFixture(t)
	first, second, contested := f.CreatePayment(1), f.CreatePayment(2), f.CreatePayment(3)
	f.submitPayment(first, 4, 5, 6)
	f.submitPayment(second, 4, 5)
	f.submitPayment(contested, 7)
	f.AddEntry(1, first, snow.Preferred)
	f.AddEntry(1, second, snow.Preferred)
	f.AddEntry(2, f.CreatePayment(3, validatortest.SetAmount(2)), snow.Preferred)
	f.Actions.Messages = nil
	f.runFor(2 * validatortest.TickInterval)
	// A location is an epoch, a lane, a height and an index.
	firstLocation, secondLocation := []uint64{validatortest.OpenEpoch, 1, 0, 0}, []uint64{validatortest.OpenEpoch, 1, 1, 0}
	require.Equal(t, []protocol.Message{
		{To: []protocol.ValidatorIndex{7}, Payload: attestation.EncodeRequest(contested)},
		{To: []protocol.ValidatorIndex{4, 5}, Payload: wire.NewMessage(wire.KindEntryAttestationRequest, slices.Concat(firstLocation, secondLocation)...)},
		{To: []protocol.ValidatorIndex{6}, Payload: wire.NewMessage(wire.KindEntryAttestationRequest, firstLocation...)},
	}, slices.Concat(f.Actions.Messages, f.Actions.SyncedMessages))
}

// With beta 3, two rounds remain one tick after the entry, or at confidence 1.
func TestRequestWaitsUntilTwoRoundsRemain(t *testing.T) {
	for confidence, expectedTickCount := range map[snow.Confidence]int{snow.Preferred: 2, snow.Voted: 1} {
		f := newFixture(t)
		spend := f.CreatePayment(1)
		f.submitPayment(spend, 4)
		f.AddEntry(1, spend, confidence)
		for range expectedTickCount {
			require.Empty(t, f.TakeRecipients(wire.KindEntryAttestationRequest))
			f.runFor(validatortest.TickInterval)
		}
		require.Equal(t, []protocol.ValidatorIndex{4}, f.TakeRecipients(wire.KindEntryAttestationRequest))
	}
}

// A faulty batcher can show an entry to the gateway alone, so that no attestor knows its name.
func TestGatewaySendsThePaymentOnceAnotherEntryLeads(t *testing.T) {
	f := newFixture(t)
	spend := f.CreatePayment(1)
	f.submitPayment(spend, testAttestors...)
	f.expectRequestsAtFirstEntry(spend)
	f.AddEntry(2, spend, snow.Preferred+1)
	f.runFor(3 * validatortest.TickInterval)
	require.Equal(t, firstAttestors, f.TakeRecipients(wire.KindAttestationRequest))
}

func TestDuplicateEntryWithTheSameConfidenceCausesNoRequest(t *testing.T) {
	f := newFixture(t)
	spend := f.CreatePayment(1)
	f.submitPayment(spend, testAttestors...)
	f.expectRequestsAtFirstEntry(spend)
	f.AddEntry(0, spend, snow.Preferred)
	f.AddEntry(2, spend, snow.Preferred)
	f.runFor(3 * validatortest.TickInterval)
	require.Empty(t, f.TakeRecipients(wire.KindAttestationRequest, wire.KindEntryAttestationRequest))
}

func TestFewPaymentsWithoutAnEntryJoinADueRequest(t *testing.T) {
	for _, test := range []struct{ sampleSize, earlyCount, expectedCount int }{
		{validatortest.ValidatorCount - 1, maxEarlyCount, maxEarlyCount}, {validatortest.ValidatorCount - 1, maxEarlyCount + 1, 0}, {validatortest.ValidatorCount, 1, 0},
	} {
		f := newFixture(t)
		f.config.Members.Parameters.SampleSize = test.sampleSize
		due, early := f.CreatePayment(1), f.CreatePayment(2)
		f.submitPayment(early, 4)
		for wallet := range uint64(test.earlyCount - 1) {
			f.submitPayment(f.CreatePayment(3+wallet), 4)
		}
		f.submitPayment(due, 4)
		f.runFor(validatortest.TickInterval)
		require.Empty(t, f.TakeRecipients(wire.KindAttestationRequest, wire.KindEntryAttestationRequest), "no request is due")

		f.AddEntry(1, due, snow.Voted)
		f.runFor(validatortest.TickInterval)
		require.Len(t, f.TakeRecipients(wire.KindAttestationRequest), test.expectedCount, "%+v", test)

		f.AddEntry(1, early, snow.Voted)
		f.runFor(validatortest.TickInterval)
		require.Equal(t, test.expectedCount > 0, len(f.TakeRecipients(wire.KindEntryAttestationRequest)) == 0, "%+v: a payment is asked for once", test)
	}
}

func TestLargestNetworksRequestByPayment(t *testing.T) {
	f := newFixture(t)
	spend := f.CreatePayment(1)
	f.submitPayment(spend, 4)
	f.config.Members.Validators = make([]membership.Validator, attestation.MaxNamingValidatorCount+1)
	f.AddEntry(1, spend, snow.Voted)
	f.runFor(validatortest.TickInterval)
	require.Equal(t, []protocol.Message{{To: []protocol.ValidatorIndex{4}, Payload: attestation.EncodeRequest(spend)}}, f.Actions.SyncedMessages)
}
