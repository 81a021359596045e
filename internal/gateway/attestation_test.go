package gateway

import (
	"math"
	"slices"
	"testing"
	"time"

	"voltra.dev/voltra/internal/failover"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/internal/validatortest"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

var (
	testAttestors = []protocol.ValidatorIndex{9, 8, 7, 6, 5, 4, 3, 2}
	// firstAttestors is the prefix that params.ChooseAttestorCount gives for validatortest.ValidatorCount.
	firstAttestors = testAttestors[:6]
)

func (f *fixture) sendAttestation(from, signer protocol.ValidatorIndex, outcome payment.Outcome) {
	unrelated := payment.Outcome{ID: payment.ID{1}, Status: payment.StatusFinal}
	f.HandleAttestations(f.Now, from, EncodeAttestations(f.config.Members.NetworkID, f.Keyrings[signer], []payment.Outcome{unrelated, outcome}))
}

// expectRequestsAtFirstEntry adds the payment's first entry, and requires that firstAttestors are asked only after that.
func (f *fixture) expectRequestsAtFirstEntry(spend *lane.Payment) {
	f.t.Helper()
	if asked := f.TakeRecipients(wire.KindAttestationRequest, wire.KindEntryAttestationRequest); len(asked) > 0 {
		f.t.Fatalf("validators %v are asked before the payment has an entry, expected none", asked)
	}
	f.AddEntry(1, spend, snow.Preferred)
	f.runFor(2 * validatortest.TickInterval)
	if asked := f.TakeRecipients(wire.KindAttestationRequest, wire.KindEntryAttestationRequest); !slices.Equal(asked, firstAttestors) {
		f.t.Fatalf("validators %v are asked ahead of the outcome, expected %v", asked, firstAttestors)
	}
}

func TestCollectionIgnoresForgers(t *testing.T) {
	f := newFixture(t)
	spend := f.CreatePayment(1)
	f.submitPayment(spend, testAttestors...)
	f.runFor(validatortest.TickInterval)
	f.expectRequestsAtFirstEntry(spend)
	f.DecidePayment(0, spend)
	final := payment.Outcome{ID: spend.ID, Status: payment.StatusFinal, Epoch: validatortest.OpenEpoch}
	f.sendAttestation(9, 1, final) // another validator's signature
	f.sendAttestation(8, 8, payment.Outcome{ID: spend.ID, Status: payment.StatusRefused, Epoch: validatortest.OpenEpoch})
	f.sendAttestation(7, 7, payment.Outcome{ID: spend.ID, Status: payment.StatusFinal, Epoch: 1000})
	f.sendAttestation(1, 1, final) // not an attestor
	for _, attestor := range []protocol.ValidatorIndex{6, 6, 5} {
		f.sendAttestation(attestor, attestor, final)
	}
	f.runFor(time.Second)
	f.expectNoReply()
	if asked := f.TakeRecipients(wire.KindAttestationRequest); !slices.Contains(asked, 4) || slices.Contains(asked, 6) {
		t.Fatalf("validators %v are asked again, expected only the silent ones", asked)
	}
	f.sendAttestation(4, 4, final)
	reply, network := f.takeOnlyReply(), f.config.Members
	verifier := failover.Verifier{NetworkID: network.NetworkID, Keyring: f.Keyrings[0], Thresholds: network.AttestationThresholds}
	err := failover.VerifyAttestations(&verifier, failover.NewOrder(append(slices.Clone(testAttestors), 1, 0)), reply.Outcome, reply.Attestations)
	if err != nil || reply.Outcome != final || len(reply.Attestations) != network.Parameters.FaultyCount+1 {
		t.Fatalf("the reply %+v verifies with error %v, expected f+1 valid attestations of %+v", reply, err, final)
	}
}

func TestRetryAsksTheRestOfTheOrderAndWaitsOnASlowNetwork(t *testing.T) {
	for answerCount, expectedDelay := range map[int]time.Duration{0: slowRetryInterval, 3: missingRetryInterval} {
		f := newFixture(t)
		spend := f.CreatePayment(1)
		f.submitPayment(spend, testAttestors...)
		f.DecidePayment(0, spend)
		f.runFor(validatortest.TickInterval)
		f.TakeRecipients(wire.KindAttestationRequest)
		for _, attestor := range testAttestors[:answerCount] { // These answers meet no threshold.
			f.sendAttestation(attestor, attestor, payment.Outcome{ID: spend.ID, Status: payment.StatusRefused})
		}
		f.runFor(expectedDelay - validatortest.TickInterval)
		early := f.TakeRecipients(wire.KindAttestationRequest)
		f.runFor(validatortest.TickInterval)
		if asked := f.TakeRecipients(wire.KindAttestationRequest); len(early) > 0 || !slices.Equal(asked, testAttestors[answerCount:]) {
			t.Errorf("%d answers: %v are asked before %v and %v after it, expected none and %v", answerCount, early, expectedDelay, asked, testAttestors[answerCount:])
		}
	}
}

func TestAttestorsAreNotAskedBeforeTheFirstEntry(t *testing.T) {
	f := newFixture(t)
	spend := f.CreatePayment(1, validatortest.SetSequence(1)) // Sequence 0 has no entry, so the gateway suspends the retries.
	f.submitPayment(spend, testAttestors...)
	f.runFor(2 * initialTimeout)
	f.expectRequestsAtFirstEntry(spend)
}

func TestCollectionClaimsTheLatestHonestEpoch(t *testing.T) {
	f := newFixture(t)
	spend := f.CreatePayment(1)
	f.submitPayment(spend, testAttestors...)
	f.runFor(validatortest.TickInterval)
	f.DecidePayment(0, spend)
	f.runFor(validatortest.TickInterval)
	for _, attestor := range testAttestors[:3] {
		f.sendAttestation(attestor, attestor, payment.Outcome{ID: spend.ID, Status: payment.StatusFinal, Epoch: validatortest.OpenEpoch + 1})
	}
	f.expectNoReply()
	f.runFor(time.Second)
	if reply := f.takeOnlyReply(); reply.Outcome.Epoch != validatortest.OpenEpoch+1 || len(reply.Attestations) != 3 {
		t.Fatalf("the reply is %+v, expected 3 attestations and epoch %d", reply, validatortest.OpenEpoch+1)
	}
}

func TestAttestorSignsOnlyOutcomesAndWaitsForTheLog(t *testing.T) {
	f := newFixture(t)
	attestor, forgotten := NewAttestor(f.config), f.CreatePayment(2)
	spend, rival := f.CreatePayment(1), f.CreatePayment(1, validatortest.SetAmount(2))
	f.ApplyCheckpoint(forgotten)
	for _, request := range [][]byte{encodeAttestationRequest(spend), encodeAttestationRequest(rival), encodeAttestationRequest(spend), encodeAttestationRequest(forgotten)} {
		attestor.HandleRequest(f.Now, 5, request)
	}
	f.RunJobs()
	attestor.Tick(f.Now)
	f.DecidePayment(0, spend)
	attestor.Tick(f.Now)
	if len(f.Actions.Messages) > 0 || len(f.Actions.SyncedMessages) != 1 {
		t.Fatalf("%d immediate and %d synced messages, expected 0 and 1 (R4)", len(f.Actions.Messages), len(f.Actions.SyncedMessages))
	}
	decoded, err := DecodeAttestations(f.Actions.SyncedMessages[0].Payload)
	expected := []payment.Outcome{{ID: rival.ID, Status: payment.StatusRefused, Epoch: 3}, {ID: spend.ID, Status: payment.StatusFinal, Epoch: 3}}
	if err != nil || !slices.Equal(decoded.Outcomes, expected) {
		t.Fatalf("the outcomes are %+v with error %v, expected %+v", decoded.Outcomes, err, expected)
	}
}

func TestAttestorWatchesAreBoundedAndExpire(t *testing.T) {
	f := newFixture(t)
	attestor, spend := NewAttestor(f.config), f.CreatePayment(1)
	for range maxSharedWatches + 10 {
		spend.Sequence++
		attestor.HandleRequest(f.Now, 5, encodeAttestationRequest(spend))
	}
	attestor.HandleRequest(f.Now, 6, encodeAttestationRequest(spend))
	if attestor.watches.GetTotalUsed() != maxSharedWatches+1 {
		t.Fatalf("%d watches, expected %d of the first gateway and one of the second", attestor.watches.GetTotalUsed(), maxSharedWatches)
	}
	if attestor.Tick(f.Now.Add(watchLifetime + validatortest.TickInterval)); attestor.watches.GetTotalUsed()+len(attestor.queue) > 0 {
		t.Fatalf("%d watches outlive watchLifetime", attestor.watches.GetTotalUsed())
	}
}

func TestEveryOutcomeUnderASharedSignatureVerifies(t *testing.T) {
	f := newFixture(t)
	network := f.config.Members.NetworkID
	verifier := failover.Verifier{NetworkID: network, Keyring: f.Keyrings[0], Thresholds: []params.AttestationThreshold{{PrefixLength: 1, RequiredCount: 1}}}
	order := failover.NewOrder([]protocol.ValidatorIndex{0})
	var groups [][]payment.Outcome
	for groupIndex, length := range [maxMessagesPerRoot]int{1, 32, 3, 2, 21, 7, 1, 12} {
		group := make([]payment.Outcome, length)
		for index := range group {
			group[index] = payment.Outcome{ID: payment.ID{byte(groupIndex), byte(index)}, Status: payment.StatusFinal, Epoch: math.MaxUint64}
		}
		groups = append(groups, group)
		for _, message := range signAttestations(network, f.Keyrings[0], groups) {
			encoded := message.Encode()
			decoded, err := DecodeAttestations(encoded)
			if err != nil || len(encoded) > maxAttestationsOverhead+len(message.Outcomes)*maxOutcomeSize {
				t.Fatalf("a message of %d outcomes has %d bytes and decodes with error %v", len(message.Outcomes), len(encoded), err)
			}
			for index, outcome := range message.Outcomes {
				attestation := decoded.buildAttestation(nil, 0, buildOutcomeTree(decoded.Outcomes), index)
				if err := failover.VerifyAttestations(&verifier, order, outcome, []payment.Attestation{attestation}); err != nil {
					t.Fatalf("outcome %d of %d, in one of %d messages: %v", index, len(message.Outcomes), len(groups), err)
				}
			}
		}
	}
}

func TestVerifiedRootDoesNotAdmitAnotherSignature(t *testing.T) {
	f := newFixture(t)
	spends := []*lane.Payment{f.CreatePayment(1), f.CreatePayment(2)}
	var groups [][]payment.Outcome
	for _, spend := range spends {
		f.submitPayment(spend, testAttestors...)
		f.runFor(validatortest.TickInterval)
		f.DecidePayment(0, spend)
		groups = append(groups, []payment.Outcome{{ID: spend.ID, Status: payment.StatusFinal, Epoch: validatortest.OpenEpoch}})
	}
	f.runFor(validatortest.TickInterval)
	sendGroup := func(groupIndex int, signatureMask byte) {
		for _, attestor := range testAttestors[:3] {
			message := signAttestations(f.config.Members.NetworkID, f.Keyrings[attestor], groups)[groupIndex]
			message.Signature[0] ^= signatureMask
			f.HandleAttestations(f.Now, attestor, message.Encode())
		}
	}
	sendGroup(0, 0)
	if reply := f.takeOnlyReply(); len(reply.Attestations) != 3 {
		t.Fatalf("the reply is %+v, expected 3 attestations", reply)
	}
	sendGroup(1, 1)
	if f.expectNoReply(); !f.hasForged[testAttestors[0]] {
		t.Fatal("the second message was not verified")
	}
}

func TestArrivingAnswersDeferTheFirstRetry(t *testing.T) {
	start := time.Unix(1000, 0)
	order := make([]protocol.ValidatorIndex, 30)
	for position := range order {
		order[position] = protocol.ValidatorIndex(position)
	}
	for lastAnswerTime, expectedDelay := range map[time.Duration]time.Duration{
		300 * time.Millisecond: 300*time.Millisecond + missingRetryInterval, 580 * time.Millisecond: slowRetryInterval,
	} {
		attested := collection{order: order, requestedAt: start}
		attested.setChoice(chooseAll(order))
		for index := range lastAnswerTime / (20 * time.Millisecond) {
			attested.addAnswer(start.Add((index+1)*20*time.Millisecond), receivedOutcome{source: &signedOutcomes{}, attestor: order[index]})
		}
		if due := start.Add(expectedDelay); attested.isRetryDue(due.Add(-1)) || !attested.isRetryDue(due) {
			t.Errorf("with answers until %v, the retry is not first due after %v", lastAnswerTime, expectedDelay)
		}
	}
}

func TestLargeNetworkHasShorterSharedPaths(t *testing.T) {
	for faultyCount, expectedLength := range map[int]int{2: maxSharedPathLength, 25: 2, 400: 1} {
		f := newFixture(t)
		f.config.Members.Parameters.FaultyCount = faultyCount
		attestor, spend := NewAttestor(f.config), f.CreatePayment(1)
		f.DecidePayment(0, spend)
		for gateway := range protocol.ValidatorIndex(maxMessagesPerRoot) {
			attestor.HandleRequest(f.Now, gateway, encodeAttestationRequest(spend))
		}
		attestor.SendOutcomes()
		decoded, err := DecodeAttestations(f.Actions.SyncedMessages[0].Payload)
		if err != nil || len(decoded.SharedPath) != expectedLength {
			t.Errorf("faultyCount %d: the shared path has %d nodes with error %v, expected %d", faultyCount, len(decoded.SharedPath), err, expectedLength)
		}
	}
}
