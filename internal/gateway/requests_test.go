package gateway

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/snow"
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
	attestor.Tick(f.now)
	for _, message := range f.actions.SyncedMessages {
		decoded, err := DecodeAttestations(message.Payload)
		require.NoError(f.t, err)
		outcomes = append(outcomes, decoded.Outcomes...)
	}
	f.actions.SyncedMessages = nil
	return outcomes
}

func TestGatewayNamesEntriesUnlessTheyAreContested(t *testing.T) {
	f := newFixture(t)
	first, second, contested := f.createPayment(1), f.createPayment(2), f.createPayment(3)
	f.submitPayment(first, 4, 5, 6)
	f.submitPayment(second, 4, 5)
	f.submitPayment(contested, 7)
	f.addEntry(1, first, snow.Preferred)
	f.addEntry(1, second, snow.Preferred)
	f.addEntry(2, f.createPayment(3, setAmount(2)), snow.Preferred)
	f.actions.Messages = nil
	f.runFor(2 * testTick)
	firstLocation, secondLocation := entryLocation{epoch: openEpoch, lane: 1}, entryLocation{epoch: openEpoch, lane: 1, height: 1}
	require.Equal(t, []protocol.Message{
		{To: []protocol.ValidatorIndex{7}, Payload: encodeAttestationRequest(contested)},
		{To: []protocol.ValidatorIndex{4, 5}, Payload: encodeEntryRequest(firstLocation, secondLocation)},
		{To: []protocol.ValidatorIndex{6}, Payload: encodeEntryRequest(firstLocation)},
	}, slices.Concat(f.actions.Messages, f.actions.SyncedMessages))
}

// With beta 3, two rounds remain one tick after the entry, or at confidence 1.
func TestRequestWaitsUntilTwoRoundsRemain(t *testing.T) {
	for confidence, expectedTickCount := range map[snow.Confidence]int{snow.Preferred: 2, snow.Voted: 1} {
		f := newFixture(t)
		spend := f.createPayment(1)
		f.submitPayment(spend, 4)
		f.addEntry(1, spend, confidence)
		for range expectedTickCount {
			require.Empty(t, f.takeRecipients(wire.KindEntryAttestationRequest))
			f.runFor(testTick)
		}
		require.Equal(t, []protocol.ValidatorIndex{4}, f.takeRecipients(wire.KindEntryAttestationRequest))
	}
}

func TestLongEntryRequestsAreSplit(t *testing.T) {
	requests, actions := entryRequests{indexes: make([]uint16, 2)}, &protocol.Actions{}
	for index := range 1000 {
		requests.addEntry(actions, &entryLocation{index: index}, []protocol.ValidatorIndex{1})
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
	attestor, held, late := NewAttestor(f.config), f.createPayment(1), f.createPayment(2)
	f.addEntry(0, held, snow.Preferred)
	attestor.HandleRequest(f.now, 5, append(encodeEntryRequest(
		entryLocation{epoch: openEpoch}, entryLocation{epoch: openEpoch, lane: 1},
		entryLocation{epoch: openEpoch, index: 1}, entryLocation{epoch: openEpoch, lane: testLaneCount}, entryLocation{epoch: 1 << 63},
	), 0xff))
	require.Empty(t, f.takeAttestedOutcomes(attestor))

	f.decidePayment(1, late)
	require.Equal(t, []payment.Outcome{{ID: late.ID, Status: payment.StatusFinal, Epoch: openEpoch}}, f.takeAttestedOutcomes(attestor))
	f.applyCheckpoint(f.createPayment(1, setAmount(2)))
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
	attestor, request := NewAttestor(f.config), encodeEntryRequest(entryLocation{epoch: openEpoch})
	f.decidePayment(0, f.createPayment(1))
	for range 2 {
		for _, gateway := range []protocol.ValidatorIndex{5, 6} {
			for range 2 * maxEntriesPerPeriod {
				attestor.HandleRequest(f.now, gateway, request)
			}
		}
		require.Equal(t, maxEntriesPerPeriod+maxEntriesPerPeriod/len(f.config.Members.Validators), len(f.takeAttestedOutcomes(attestor)))
		f.now = f.now.Add(entryPeriod)
	}
}

func TestEntriesThatNeverArriveDoNotDisplaceThoseOfAnotherGateway(t *testing.T) {
	f := newFixture(t)
	attestor, late := NewAttestor(f.config), f.createPayment(1)
	for range 2 * maxSharedEntries {
		attestor.HandleRequest(f.now, 5, encodeEntryRequest(entryLocation{epoch: 1 << 40}))
	}
	attestor.HandleRequest(f.now, 6, encodeEntryRequest(entryLocation{epoch: openEpoch}))
	f.decidePayment(0, late)
	require.Equal(t, []payment.Outcome{{ID: late.ID, Status: payment.StatusFinal, Epoch: openEpoch}}, f.takeAttestedOutcomes(attestor))
}

func TestFloodOfNamedEntriesLeavesEachGatewayItsShare(t *testing.T) {
	f := newFixture(t)
	attestor, share := NewAttestor(f.config), maxEntriesPerPeriod/len(f.config.Members.Validators)
	f.decidePayment(0, f.createPayment(1))
	for range 2 * maxEntriesPerPeriod {
		attestor.HandleRequest(f.now, 5, encodeEntryRequest(entryLocation{epoch: 1 << 40}))
	}
	for range share {
		attestor.HandleRequest(f.now, 6, encodeEntryRequest(entryLocation{epoch: openEpoch}))
	}
	require.Equal(t, share, len(f.takeAttestedOutcomes(attestor)))
}

func TestFaultyFifthOfALargeNetworkGetsFewAnswers(t *testing.T) {
	const validatorCount, faultyCount = 750, 150
	f := newFixture(t)
	config, members := f.config, *f.config.Members
	members.Validators, config.Members = make([]membership.Validator, validatorCount), &members
	attestor, request := NewAttestor(config), encodeEntryRequest(slices.Repeat([]entryLocation{{epoch: openEpoch}}, 100)...)
	f.decidePayment(0, f.createPayment(1))
	for gateway := range protocol.ValidatorIndex(faultyCount) {
		for range 200 {
			attestor.HandleRequest(f.now, gateway, request)
		}
	}
	faultyAnswerCount := len(attestor.due)
	require.LessOrEqual(t, faultyAnswerCount, 2*maxEntriesPerPeriod*faultyCount/validatorCount)
	attestor.HandleRequest(f.now, faultyCount, request)
	attestor.HandleRequest(f.now, faultyCount, request)
	require.Equal(t, maxEntriesPerPeriod/validatorCount, len(attestor.due)-faultyAnswerCount, "answers to an honest gateway")
}

func TestLargestNetworksRequestByPaymentAndAnswerNoNames(t *testing.T) {
	f := newFixture(t)
	attestor, spend := NewAttestor(f.config), f.createPayment(1)
	f.submitPayment(spend, 4)
	f.config.Members.Validators = make([]membership.Validator, maxNamingValidatorCount+1)
	f.addEntry(1, spend, snow.Voted)
	f.runFor(testTick)
	require.Equal(t, []protocol.Message{{To: []protocol.ValidatorIndex{4}, Payload: encodeAttestationRequest(spend)}}, f.actions.SyncedMessages)

	f.actions.SyncedMessages = nil
	f.decidePayment(0, f.createPayment(2))
	attestor.HandleRequest(f.now, 5, encodeEntryRequest(entryLocation{epoch: openEpoch}))
	require.Empty(t, f.takeAttestedOutcomes(attestor))
	attestor.HandleRequest(f.now, 5, encodeAttestationRequest(f.createPayment(2)))
	require.Len(t, f.takeAttestedOutcomes(attestor), 1)
}

// A faulty batcher can show an entry to the gateway alone, so that no attestor knows its name.
func TestGatewaySendsThePaymentOnceAnotherEntryLeads(t *testing.T) {
	f := newFixture(t)
	spend := f.createPayment(1)
	f.submitPayment(spend, testAttestors...)
	f.expectRequestsAtFirstEntry(spend)
	f.addEntry(2, spend, snow.Preferred+1)
	f.runFor(3 * testTick)
	require.Equal(t, firstAttestors, f.takeRecipients(wire.KindAttestationRequest))
}

func TestDuplicateEntryWithTheSameConfidenceCausesNoRequest(t *testing.T) {
	f := newFixture(t)
	spend := f.createPayment(1)
	f.submitPayment(spend, testAttestors...)
	f.expectRequestsAtFirstEntry(spend)
	f.addEntry(0, spend, snow.Preferred)
	f.addEntry(2, spend, snow.Preferred)
	f.runFor(3 * testTick)
	require.Empty(t, f.takeRecipients(wire.KindAttestationRequest, wire.KindEntryAttestationRequest))
}

func TestFewPaymentsWithoutAnEntryJoinADueRequest(t *testing.T) {
	for _, test := range []struct{ sampleSize, earlyCount, expectedCount int }{
		{testValidatorCount - 1, maxEarlyCount, maxEarlyCount}, {testValidatorCount - 1, maxEarlyCount + 1, 0}, {testValidatorCount, 1, 0},
	} {
		f := newFixture(t)
		f.config.Members.Parameters.SampleSize = test.sampleSize
		due, early := f.createPayment(1), f.createPayment(2)
		f.submitPayment(early, 4)
		for wallet := range uint64(test.earlyCount - 1) {
			f.submitPayment(f.createPayment(3+wallet), 4)
		}
		f.submitPayment(due, 4)
		f.runFor(testTick)
		require.Empty(t, f.takeRecipients(wire.KindAttestationRequest, wire.KindEntryAttestationRequest), "no request is due")

		f.addEntry(1, due, snow.Voted)
		f.runFor(testTick)
		require.Len(t, f.takeRecipients(wire.KindAttestationRequest), test.expectedCount, "%+v", test)

		f.addEntry(1, early, snow.Voted)
		f.runFor(testTick)
		require.Equal(t, test.expectedCount > 0, len(f.takeRecipients(wire.KindEntryAttestationRequest)) == 0, "%+v: a payment is asked for once", test)
	}
}
