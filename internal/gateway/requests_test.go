package gateway

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/internal/validatortest"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

func encodeEntryRequest(locations ...entryLocation) []byte {
	message := wire.NewMessage(wire.KindEntryAttestationRequest)
	for _, location := range locations {
		message = location.appendEncoding(message)
	}
	return message
}

func (f *fixture) takeAttestedOutcomes(attestor *Attestor) (outcomes []payment.Outcome) {
	attestor.Tick(f.Now)
	for _, message := range f.Actions.SyncedMessages {
		decoded, err := DecodeAttestations(message.Payload)
		require.NoError(f.t, err)
		outcomes = append(outcomes, decoded.Outcomes...)
	}
	f.Actions.SyncedMessages = nil
	return outcomes
}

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
	firstLocation, secondLocation := entryLocation{epoch: validatortest.OpenEpoch, lane: 1}, entryLocation{epoch: validatortest.OpenEpoch, lane: 1, height: 1}
	require.Equal(t, []protocol.Message{
		{To: []protocol.ValidatorIndex{7}, Payload: encodeAttestationRequest(contested)},
		{To: []protocol.ValidatorIndex{4, 5}, Payload: encodeEntryRequest(firstLocation, secondLocation)},
		{To: []protocol.ValidatorIndex{6}, Payload: encodeEntryRequest(firstLocation)},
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

func TestLongEntryRequestsAreSplit(t *testing.T) {
	requests, actions := entryRequests{indexes: make([]uint16, 2)}, &protocol.Actions{}
	for index := range 1000 {
		requests.AddEntry(actions, &entryLocation{index: index}, []protocol.ValidatorIndex{1})
	}
	requests.sendRequests(actions)
	count := 0
	for _, message := range actions.SyncedMessages {
		require.LessOrEqual(t, len(message.Payload), maxEntryRequestBytes)
		for reader := wire.NewReader(message.Payload[1:]); reader.CountRemaining() > 0; count++ {
			require.Equal(t, entryLocation{index: count}, readEntryLocation(&reader))
		}
	}
	require.Equal(t, 1000, count)
}

func TestAttestorAttestsItsOwnPaymentOfANamedEntry(t *testing.T) {
	f := newFixture(t)
	attestor, held, late := NewAttestor(f.config), f.CreatePayment(1), f.CreatePayment(2)
	f.AddEntry(0, held, snow.Preferred)
	attestor.HandleRequest(f.Now, 5, append(encodeEntryRequest(
		entryLocation{epoch: validatortest.OpenEpoch}, entryLocation{epoch: validatortest.OpenEpoch, lane: 1},
		entryLocation{epoch: validatortest.OpenEpoch, index: 1}, entryLocation{epoch: validatortest.OpenEpoch, lane: validatortest.LaneCount}, entryLocation{epoch: 1 << 63},
	), 0xff))
	require.Empty(t, f.takeAttestedOutcomes(attestor))

	f.DecidePayment(1, late)
	require.Equal(t, []payment.Outcome{{ID: late.ID, Status: payment.StatusFinal, Epoch: validatortest.OpenEpoch}}, f.takeAttestedOutcomes(attestor))
	f.ApplyCheckpoint(f.CreatePayment(1, validatortest.SetAmount(2)))
	require.Equal(t, []payment.Outcome{{ID: held.ID, Status: payment.StatusRefused, Epoch: 1}}, f.takeAttestedOutcomes(attestor))
	for range missingEntryTicks {
		require.Empty(t, f.takeAttestedOutcomes(attestor))
	}
	require.Empty(t, attestor.missing)
	require.Zero(t, attestor.missingEntries.GetTotalUsed())
	require.Zero(t, attestor.watches.GetTotalUsed())
}

func TestNamedEntriesAreLimitedInEachPeriod(t *testing.T) {
	f := newFixture(t)
	attestor, request := NewAttestor(f.config), encodeEntryRequest(entryLocation{epoch: validatortest.OpenEpoch})
	f.DecidePayment(0, f.CreatePayment(1))
	for range 2 {
		for _, gateway := range []protocol.ValidatorIndex{5, 6} {
			for range 2 * maxEntriesPerPeriod {
				attestor.HandleRequest(f.Now, gateway, request)
			}
		}
		require.Equal(t, maxEntriesPerPeriod+maxEntriesPerPeriod/len(f.config.Members.Validators), len(f.takeAttestedOutcomes(attestor)))
		f.Now = f.Now.Add(entryPeriod)
	}
}

func TestEntriesThatNeverArriveDoNotDisplaceThoseOfAnotherGateway(t *testing.T) {
	f := newFixture(t)
	attestor, late := NewAttestor(f.config), f.CreatePayment(1)
	for range 2 * maxSharedEntries {
		attestor.HandleRequest(f.Now, 5, encodeEntryRequest(entryLocation{epoch: 1 << 40}))
	}
	attestor.HandleRequest(f.Now, 6, encodeEntryRequest(entryLocation{epoch: validatortest.OpenEpoch}))
	f.DecidePayment(0, late)
	require.Equal(t, []payment.Outcome{{ID: late.ID, Status: payment.StatusFinal, Epoch: validatortest.OpenEpoch}}, f.takeAttestedOutcomes(attestor))
}

func TestFloodOfNamedEntriesLeavesEachGatewayItsShare(t *testing.T) {
	f := newFixture(t)
	attestor, share := NewAttestor(f.config), maxEntriesPerPeriod/len(f.config.Members.Validators)
	f.DecidePayment(0, f.CreatePayment(1))
	for range 2 * maxEntriesPerPeriod {
		attestor.HandleRequest(f.Now, 5, encodeEntryRequest(entryLocation{epoch: 1 << 40}))
	}
	for range share {
		attestor.HandleRequest(f.Now, 6, encodeEntryRequest(entryLocation{epoch: validatortest.OpenEpoch}))
	}
	require.Equal(t, share, len(f.takeAttestedOutcomes(attestor)))
}

func TestFaultyFifthOfALargeNetworkGetsFewAnswers(t *testing.T) {
	const validatorCount, faultyCount = 750, 150
	f := newFixture(t)
	config, members := f.config, *f.config.Members
	members.Validators, config.Members = make([]membership.Validator, validatorCount), &members
	attestor, request := NewAttestor(config), encodeEntryRequest(slices.Repeat([]entryLocation{{epoch: validatortest.OpenEpoch}}, 100)...)
	f.DecidePayment(0, f.CreatePayment(1))
	for gateway := range protocol.ValidatorIndex(faultyCount) {
		for range 200 {
			attestor.HandleRequest(f.Now, gateway, request)
		}
	}
	faultyAnswerCount := len(attestor.due)
	require.LessOrEqual(t, faultyAnswerCount, 2*maxEntriesPerPeriod*faultyCount/validatorCount)
	attestor.HandleRequest(f.Now, faultyCount, request)
	attestor.HandleRequest(f.Now, faultyCount, request)
	require.Equal(t, maxEntriesPerPeriod/validatorCount, len(attestor.due)-faultyAnswerCount, "answers to an honest gateway")
}

func TestLargestNetworksRequestByPaymentAndAnswerNoNames(t *testing.T) {
	f := newFixture(t)
	attestor, spend := NewAttestor(f.config), f.CreatePayment(1)
	f.submitPayment(spend, 4)
	f.config.Members.Validators = make([]membership.Validator, maxNamingValidatorCount+1)
	f.AddEntry(1, spend, snow.Voted)
	f.runFor(validatortest.TickInterval)
	require.Equal(t, []protocol.Message{{To: []protocol.ValidatorIndex{4}, Payload: encodeAttestationRequest(spend)}}, f.Actions.SyncedMessages)

	f.Actions.SyncedMessages = nil
	f.DecidePayment(0, f.CreatePayment(2))
	attestor.HandleRequest(f.Now, 5, encodeEntryRequest(entryLocation{epoch: validatortest.OpenEpoch}))
	require.Empty(t, f.takeAttestedOutcomes(attestor))
	attestor.HandleRequest(f.Now, 5, encodeAttestationRequest(f.CreatePayment(2)))
	require.Len(t, f.takeAttestedOutcomes(attestor), 1)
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
