package attestation

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/failover"
	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/validatortest"
	"voltra.dev/voltra/payment"
)

type fixture struct {
	*validatortest.Fixture
	t      *testing.T
	config Config
}

func newFixture(t *testing.T) *fixture {
	f := validatortest.New(t)
	return &fixture{Fixture: f, t: t, config: Config{
		Members: f.Members, Keyring: f.Keyrings[0], Actions: &f.Actions, Watcher: f.Watcher, MaxMessageBytes: 1400,
		GetHeader: f.Ledger.GetHeader, GetPayer: f.Tracker.GetPayer, IsSettled: f.Tracker.IsSettled, FindPayment: f.Voter.FindPayment,
	}}
}

func TestAttestorSignsOnlyOutcomesAndWaitsForTheLog(t *testing.T) {
	f := newFixture(t)
	attestor, forgotten := NewAttestor(f.config), f.CreatePayment(2)
	candidate, rival := f.CreatePayment(1), f.CreatePayment(1, validatortest.SetAmount(2))
	f.ApplyCheckpoint(forgotten)
	for _, request := range [][]byte{EncodeRequest(candidate), EncodeRequest(rival), EncodeRequest(candidate), EncodeRequest(forgotten)} {
		attestor.HandleRequest(f.Now, 5, request)
	}
	f.RunJobs()
	attestor.Tick(f.Now)
	f.DecidePayment(0, candidate)
	attestor.Tick(f.Now)
	if len(f.Actions.Messages) > 0 || len(f.Actions.SyncedMessages) != 1 {
		t.Fatalf("%d immediate and %d synced messages, expected 0 and 1 (R4)", len(f.Actions.Messages), len(f.Actions.SyncedMessages))
	}
	decoded, err := DecodeMessage(f.Actions.SyncedMessages[0].Payload)
	expected := []payment.Outcome{{ID: rival.ID, Status: payment.StatusRefused, Epoch: 3}, {ID: candidate.ID, Status: payment.StatusFinal, Epoch: 3}}
	if err != nil || !slices.Equal(decoded.Outcomes, expected) {
		t.Fatalf("the outcomes are %+v with error %v, expected %+v", decoded.Outcomes, err, expected)
	}
}

func TestAttestorWatchesAreBoundedAndExpire(t *testing.T) {
	f := newFixture(t)
	attestor, candidate := NewAttestor(f.config), f.CreatePayment(1)
	for range maxSharedWatches + 10 {
		candidate.Sequence++
		attestor.HandleRequest(f.Now, 5, EncodeRequest(candidate))
	}
	attestor.HandleRequest(f.Now, 6, EncodeRequest(candidate))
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
		for _, message := range SignMessages(network, f.Keyrings[0], groups) {
			encoded := message.Encode()
			decoded, err := DecodeMessage(encoded)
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

func TestLargeNetworkHasShorterSharedPaths(t *testing.T) {
	for faultyCount, expectedLength := range map[int]int{2: maxSharedPathLength, 25: 2, 400: 1} {
		f := newFixture(t)
		f.config.Members.Parameters.FaultyCount = faultyCount
		attestor, candidate := NewAttestor(f.config), f.CreatePayment(1)
		f.DecidePayment(0, candidate)
		for gateway := range protocol.ValidatorIndex(maxMessagesPerRoot) {
			attestor.HandleRequest(f.Now, gateway, EncodeRequest(candidate))
		}
		attestor.SendOutcomes()
		decoded, err := DecodeMessage(f.Actions.SyncedMessages[0].Payload)
		if err != nil || len(decoded.SharedPath) != expectedLength {
			t.Errorf("faultyCount %d: the shared path has %d nodes with error %v, expected %d", faultyCount, len(decoded.SharedPath), err, expectedLength)
		}
	}
}

func TestAttestorWithoutCapacityForWatchesAnswersKnownOutcomes(t *testing.T) {
	f := newFixture(t)
	attestor, unspent := NewAttestor(f.config), f.CreatePayment(1)
	for _, gateway := range []protocol.ValidatorIndex{5, 6} {
		for attestor.watches.GetAvailable(gateway) > 0 {
			unspent.Sequence++
			attestor.HandleRequest(f.Now, gateway, EncodeRequest(unspent))
		}
	}
	final := f.CreatePayment(2)
	f.DecidePayment(0, final)
	for range 2 * guaranteedWatches {
		attestor.HandleRequest(f.Now, 6, EncodeRequest(final))
	}
	require.Len(t, attestor.due, 2*guaranteedWatches)
}
