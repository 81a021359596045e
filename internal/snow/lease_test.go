package snow

import (
	"slices"
	"testing"
	"time"

	"voltra.dev/voltra/internal/keyring"
	"voltra.dev/voltra/internal/protocol"
)

func createLeases(self protocol.ValidatorIndex, applied uint64) (*Leases, *protocol.Actions) {
	publicKeys := make([][32]byte, testParameters.ValidatorCount)
	for index := range publicKeys {
		publicKeys[index] = keyring.DerivePublicKey([32]byte{byte(index)})
	}
	actions := &protocol.Actions{}
	config := LeaseConfig{Parameters: &testParameters, Self: self, Keyring: keyring.New([32]byte{byte(self)}, publicKeys), Actions: actions}
	return NewLeases(time.Unix(0, 0), config, applied), actions
}

func TestSampleIsTheSameAfterARestartAndChangesEachPeriod(t *testing.T) {
	running, _ := createLeases(3, 0)
	var previous []protocol.ValidatorIndex
	for applied := range uint64(3 * PeriodEpochs) {
		running.Advance(applied)
		restarted, _ := createLeases(3, applied)
		members := running.GetSample(applied + 1).Members
		if !slices.Equal(members, restarted.GetSample(applied+1).Members) {
			t.Fatalf("epoch %d: the sample differs after a restart", applied+1)
		}
		if isNewPeriod := applied == 0 || (applied+1+3)%PeriodEpochs == 0; isNewPeriod == slices.Equal(members, previous) {
			t.Fatalf("epoch %d: expected a new sample: %t", applied+1, isNewPeriod)
		}
		previous = members
	}
}

func TestLeaseIsGrantedOnlyToProvenSamplers(t *testing.T) {
	asker, actions := createLeases(0, 0)
	asker.Tick(time.Unix(1, 0))
	request := actions.Messages[0].Payload
	for validator := range protocol.ValidatorIndex(testParameters.ValidatorCount) {
		server, _ := createLeases(validator, 0)
		server.HandleRequest(time.Time{}, 0, request, 0, 0)
		server.HandleRequest(time.Time{}, 1, request, 0, 0) // the proof is not validator 1's
		var expected []protocol.ValidatorIndex
		if slices.Contains(asker.GetSample(1).Members, validator) {
			expected = append(expected, 0)
		}
		if lessees := server.GetLessees(1, 2); !slices.Equal(lessees, expected) {
			t.Errorf("validator %d has lessees %v, expected %v", validator, lessees, expected)
		}
	}
}

func TestInvalidProofIsForgottenAfterOnePeriod(t *testing.T) {
	server, replies := createLeases(1, 0)
	for applied := range uint64(PeriodEpochs + 1) {
		asker, requests := createLeases(0, applied)
		asker.Tick(time.Unix(1, 0))
		request := slices.Clone(requests.Messages[0].Payload)
		if applied == 0 {
			request[len(request)/2] ^= 1
		}
		server.Advance(applied)
		server.HandleRequest(time.Time{}, 0, request, 0, 0)
		if isAnswered := len(replies.Messages) > 0; isAnswered != (applied == PeriodEpochs) {
			t.Fatalf("checkpoint %d: isAnswered is %t, expected an answer only at %d", applied, isAnswered, PeriodEpochs)
		}
	}
}

// A validator whose sample looks silent ends the closing epoch early, and an eighth of all get a new sample at each checkpoint.
func TestNewSampleDoesNotLookSilent(t *testing.T) {
	leases, _ := createLeases(0, PeriodEpochs-3)
	now := time.Unix(10, 0)
	for _, member := range leases.GetSample(PeriodEpochs - 1).Members {
		leases.GetDetector().RecordStatus(now, member, false)
	}
	leases.Advance(PeriodEpochs - 2)
	if count := leases.GetDetector().CountResponsive(now); count != testParameters.SampleSize {
		t.Errorf("CountResponsive() = %d after the sample of the open epoch has changed, expected %d", count, testParameters.SampleSize)
	}
}
