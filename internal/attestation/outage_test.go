package attestation

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/failover"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/internal/protocol"
)

type outageFixture struct {
	*Collector
	actions protocol.Actions
	order   []protocol.ValidatorIndex
}

func newOutageFixture(validatorCount int) *outageFixture {
	thresholds := params.ComputeAttestationThresholds(validatorCount)
	_, namedCount := params.ChooseAttestorCount(validatorCount)
	f := &outageFixture{order: failover.DrawOrder(validatorCount, rand.New(rand.NewPCG(1, 2))).GetPrefix(namedCount)}
	f.Collector = &Collector{
		config:     CollectorConfig{Members: &membership.Configuration{Validators: make([]membership.Validator, validatorCount)}, Actions: &f.actions},
		thresholds: thresholds, selector: newAttestorSelector(0, validatorCount, thresholds),
	}
	return f
}

// recordCheckpoint omits absentPercent of the validators. Half of the others are reporters, and half are signers.
func (f *outageFixture) recordCheckpoint(absentPercent int) {
	var participants [2][]protocol.ValidatorIndex
	for validator := range f.config.Members.Validators {
		if validator%100 >= absentPercent {
			participants[validator%2] = append(participants[validator%2], protocol.ValidatorIndex(validator))
		}
	}
	f.RecordCheckpoint(participants[0], participants[1])
}

// takeAsked returns the recipients of the requests since the last call.
func (f *outageFixture) takeAsked() (asked []protocol.ValidatorIndex) {
	for _, message := range f.actions.SyncedMessages {
		asked = append(asked, message.To...)
	}
	f.actions = protocol.Actions{}
	return asked
}

func (f *outageFixture) startCollection() *Collection {
	attested := NewCollection(f.order)
	f.RequestAhead(f.selector.measuredAt, &attested, Subject{Outcome: &LocalOutcome{}, Payment: &lane.Payment{}})
	return &attested
}

func TestOutageAsksRunningAttestorsWithSpares(t *testing.T) {
	for _, validatorCount := range []int{130, 2000} {
		f := newOutageFixture(validatorCount)
		f.RecordOutage(true)
		f.recordCheckpoint(0) // It was formed before the outage.
		f.startCollection()
		require.Equal(t, f.order, f.takeAsked())

		f.recordCheckpoint(30)
		attested := f.startCollection()
		asked := f.takeAsked()
		require.Less(t, len(asked), len(f.order)*4/5)
		isAttested := make([]bool, len(f.order))
		for _, attestor := range asked[len(asked)/6:] {
			require.GreaterOrEqual(t, int(attestor)%100, 30)
			isAttested[slices.Index(f.order, attestor)] = true
		}
		require.True(t, params.MeetsAttestationThreshold(f.thresholds, isAttested), "without a sixth of the answers")
		f.WidenRequest(attested, &lane.Payment{})
		require.Empty(t, f.takeAsked())

		f.recordCheckpoint(90)
		f.startCollection()
		require.Equal(t, f.order, f.takeAsked(), "too few participants for a threshold")
	}
}

func TestOutageWidensAnEarlierRequestOnce(t *testing.T) {
	f := newOutageFixture(2000)
	attested := f.startCollection()
	f.WidenRequest(attested, &lane.Payment{})
	require.Equal(t, f.order[:96], f.takeAsked())
	f.RecordOutage(true)
	for range 2 {
		f.WidenRequest(attested, &lane.Payment{})
	}
	require.Equal(t, f.order[96:], f.takeAsked())
}
