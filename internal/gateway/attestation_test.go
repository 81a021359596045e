package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/attestation"
	"voltra.dev/voltra/internal/failover"
	"voltra.dev/voltra/internal/lane"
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
	f.HandleAttestations(f.Now, from, attestation.EncodeSigned(f.config.Members.NetworkID, f.Keyrings[signer], []payment.Outcome{unrelated, outcome}))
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
	f.sendAttestation(3, 3, final)
	reply, network := f.takeOnlyReply(), f.config.Members
	verifier := failover.Verifier{NetworkID: network.NetworkID, Keyring: f.Keyrings[0], Thresholds: network.SelectThresholds()}
	err := failover.VerifyAttestations(&verifier, failover.NewOrder(append(slices.Clone(testAttestors), 1, 0)), reply.Outcome, reply.Attestations)
	if err != nil || reply.Outcome != final || len(reply.Attestations) != network.Parameters.FaultyCount+2 {
		t.Fatalf("the reply %+v verifies with error %v, expected f+2 valid attestations of %+v", reply, err, final)
	}
}

func TestAttestorCountsAgainAfterAnInvalidSignature(t *testing.T) {
	f := newFixture(t)
	for wallet, signer := range []protocol.ValidatorIndex{1, 9} { // The first attestation of validator 9 has another validator's signature.
		spend := f.CreatePayment(uint64(wallet + 1))
		f.submitPayment(spend, testAttestors...)
		f.DecidePayment(0, spend)
		f.runFor(2 * validatortest.TickInterval)
		final := payment.Outcome{ID: spend.ID, Status: payment.StatusFinal, Epoch: validatortest.OpenEpoch}
		f.sendAttestation(9, signer, final)
		for _, attestor := range []protocol.ValidatorIndex{8, 7, 6} {
			f.sendAttestation(attestor, attestor, final)
		}
		f.runFor(30 * time.Second)
		require.Equal(t, signer == 9, f.takeOnlyReply().Attestations != nil)
	}
}

func TestRetryAsksTheRestOfTheOrderAndWaitsOnASlowNetwork(t *testing.T) {
	for answerCount, expectedDelay := range map[int]time.Duration{0: attestation.SlowRetryInterval, 4: attestation.MissingRetryInterval} {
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
	for _, attestor := range testAttestors[:4] {
		f.sendAttestation(attestor, attestor, payment.Outcome{ID: spend.ID, Status: payment.StatusFinal, Epoch: validatortest.OpenEpoch + 1})
	}
	f.expectNoReply()
	f.runFor(time.Second)
	if reply := f.takeOnlyReply(); reply.Outcome.Epoch != validatortest.OpenEpoch+1 || len(reply.Attestations) != 4 {
		t.Fatalf("the reply is %+v, expected 4 attestations and epoch %d", reply, validatortest.OpenEpoch+1)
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
		for _, attestor := range testAttestors[:4] {
			message := attestation.SignMessages(f.config.Members.NetworkID, f.Keyrings[attestor], groups)[groupIndex]
			message.Signature[0] ^= signatureMask
			f.HandleAttestations(f.Now, attestor, message.Encode())
		}
	}
	sendGroup(0, 0)
	if reply := f.takeOnlyReply(); len(reply.Attestations) != 4 {
		t.Fatalf("the reply is %+v, expected 4 attestations", reply)
	}
	sendGroup(1, 1)
	valid := attestation.EncodeSigned(f.Members.NetworkID, f.Keyrings[testAttestors[0]], groups[1])
	if f.expectNoReply(); f.collector.ReceiveMessage(f.Now, testAttestors[0], valid) != nil {
		t.Fatal("the second message was not verified, because its attestor is not marked as a forger")
	}
}
