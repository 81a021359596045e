package attestation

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

func encodeEntryRequest(locations ...EntryLocation) []byte {
	message := wire.NewMessage(wire.KindEntryAttestationRequest)
	for _, location := range locations {
		message = location.appendEncoding(message)
	}
	return message
}

func (f *fixture) takeAttestedOutcomes(attestor *Attestor) (outcomes []payment.Outcome) {
	attestor.Tick(f.Now)
	for _, message := range f.Actions.SyncedMessages {
		decoded, err := DecodeMessage(message.Payload)
		require.NoError(f.t, err)
		outcomes = append(outcomes, decoded.Outcomes...)
	}
	f.Actions.SyncedMessages = nil
	return outcomes
}

func TestLongEntryRequestsAreSplit(t *testing.T) {
	requests, actions := entryRequests{indexes: make([]uint16, 2)}, &protocol.Actions{}
	for index := range 1000 {
		requests.addEntry(actions, &EntryLocation{Index: index}, []protocol.ValidatorIndex{1})
	}
	requests.sendRequests(actions)
	count := 0
	for _, message := range actions.SyncedMessages {
		require.LessOrEqual(t, len(message.Payload), maxEntryRequestBytes)
		for reader := wire.NewReader(message.Payload[1:]); reader.CountRemaining() > 0; count++ {
			require.Equal(t, EntryLocation{Index: count}, readEntryLocation(&reader))
		}
	}
	require.Equal(t, 1000, count)
}

func TestAttestorAttestsItsOwnPaymentOfANamedEntry(t *testing.T) {
	f := newFixture(t)
	attestor, held, late := NewAttestor(f.config), f.CreatePayment(1), f.CreatePayment(2)
	f.AddEntry(0, held, snow.Preferred)
	attestor.HandleRequest(f.Now, 5, append(encodeEntryRequest(
		EntryLocation{Epoch: validatortest.OpenEpoch}, EntryLocation{Epoch: validatortest.OpenEpoch, Lane: 1},
		EntryLocation{Epoch: validatortest.OpenEpoch, Index: 1}, EntryLocation{Epoch: validatortest.OpenEpoch, Lane: validatortest.LaneCount}, EntryLocation{Epoch: 1 << 63},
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
	attestor, request := NewAttestor(f.config), encodeEntryRequest(EntryLocation{Epoch: validatortest.OpenEpoch})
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
		attestor.HandleRequest(f.Now, 5, encodeEntryRequest(EntryLocation{Epoch: 1 << 40}))
	}
	attestor.HandleRequest(f.Now, 6, encodeEntryRequest(EntryLocation{Epoch: validatortest.OpenEpoch}))
	f.DecidePayment(0, late)
	require.Equal(t, []payment.Outcome{{ID: late.ID, Status: payment.StatusFinal, Epoch: validatortest.OpenEpoch}}, f.takeAttestedOutcomes(attestor))
}

func TestFloodOfNamedEntriesLeavesEachGatewayItsShare(t *testing.T) {
	f := newFixture(t)
	attestor, share := NewAttestor(f.config), maxEntriesPerPeriod/len(f.config.Members.Validators)
	f.DecidePayment(0, f.CreatePayment(1))
	for range 2 * maxEntriesPerPeriod {
		attestor.HandleRequest(f.Now, 5, encodeEntryRequest(EntryLocation{Epoch: 1 << 40}))
	}
	for range share {
		attestor.HandleRequest(f.Now, 6, encodeEntryRequest(EntryLocation{Epoch: validatortest.OpenEpoch}))
	}
	require.Equal(t, share, len(f.takeAttestedOutcomes(attestor)))
}

func TestFaultyFifthOfALargeNetworkGetsFewAnswers(t *testing.T) {
	const validatorCount, faultyCount = 750, 150
	f := newFixture(t)
	config, members := f.config, *f.config.Members
	members.Validators, config.Members = make([]membership.Validator, validatorCount), &members
	attestor, request := NewAttestor(config), encodeEntryRequest(slices.Repeat([]EntryLocation{{Epoch: validatortest.OpenEpoch}}, 100)...)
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

func TestFaultyFifthOf2000ValidatorsGetsNoAnswerToNames(t *testing.T) {
	const validatorCount, faultyCount = 2000, 400
	f := newFixture(t)
	config, members := f.config, *f.config.Members
	members.Validators, config.Members = make([]membership.Validator, validatorCount), &members
	attestor, request := NewAttestor(config), encodeEntryRequest(slices.Repeat([]EntryLocation{{Epoch: validatortest.OpenEpoch}}, 100)...)
	candidate := f.CreatePayment(1)
	f.DecidePayment(0, candidate)
	for gateway := range protocol.ValidatorIndex(faultyCount) {
		for range 200 {
			attestor.HandleRequest(f.Now, gateway, request)
		}
	}
	require.Empty(t, attestor.due)
	const honestShare = maxEntriesPerPeriod / validatorCount
	for range honestShare {
		attestor.HandleRequest(f.Now, faultyCount, EncodeRequest(candidate))
	}
	require.Len(t, attestor.due, honestShare, "answers to an honest gateway")
}

func TestLargestNetworksAnswerNoNames(t *testing.T) {
	f := newFixture(t)
	attestor := NewAttestor(f.config)
	f.config.Members.Validators = make([]membership.Validator, MaxNamingValidatorCount+1)
	f.DecidePayment(0, f.CreatePayment(2))
	attestor.HandleRequest(f.Now, 5, encodeEntryRequest(EntryLocation{Epoch: validatortest.OpenEpoch}))
	require.Empty(t, f.takeAttestedOutcomes(attestor))
	attestor.HandleRequest(f.Now, 5, EncodeRequest(f.CreatePayment(2)))
	require.Len(t, f.takeAttestedOutcomes(attestor), 1)
}
