package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/internal/validatortest"
	"voltra.dev/voltra/internal/wire"
)

const testSuspicionTimeout = 550 * time.Millisecond

// submitSequencedPayment makes testSequencer the sequencer of a payer without a backlog, and submits that payer's next payment.
func (f *fixture) submitSequencedPayment() *lane.Payment {
	f.DecidePayment(testSequencer, f.CreatePayment(1, validatortest.SetRanged, validatortest.SetAmount(1)))
	f.runFor(validatortest.TickInterval)
	candidate := f.CreatePayment(1, validatortest.SetRanged, validatortest.SetAmount(2), validatortest.SetSequence(1))
	f.submitPayment(candidate)
	return candidate
}

// runWithSuspectedSequencer returns the distinct recipients of the forwards during duration. With isPartitioned, no statuses of a quorum arrive.
func (f *fixture) runWithSuspectedSequencer(duration time.Duration, isPartitioned bool) []protocol.ValidatorIndex {
	f.TakeRecipients(wire.KindForward)
	for start := f.Now; f.Now.Sub(start) < duration; f.runFor(validatortest.TickInterval) {
		var age time.Duration
		nextTick := f.Now.Add(validatortest.TickInterval)
		if isPartitioned {
			age = nextTick.Sub(start)
		}
		f.SetQuorumAge(nextTick, age, testSuspicionTimeout)
		f.AvoidBatchers(nextTick.Add(validatortest.TickInterval), func(batcher protocol.ValidatorIndex) bool { return batcher == testSequencer })
	}
	return slices.Compact(f.TakeRecipients(wire.KindForward))
}

// KB1904. The timeout of the payment falls before or after the time at which the quorum counts as missing.
func TestSequencerChangesOnlyAfterTheQuorumHasReturned(t *testing.T) {
	for partitionStart := time.Duration(0); partitionStart <= initialTimeout; partitionStart += validatortest.TickInterval {
		f := newFixture(t)
		f.submitSequencedPayment()
		f.runFor(partitionStart)
		require.Equal(t, []protocol.ValidatorIndex{testSequencer}, f.runWithSuspectedSequencer(3*time.Second, true), "partitionStart %v", partitionStart)
		require.NotContains(t, f.runWithSuspectedSequencer(testSuspicionTimeout-validatortest.TickInterval, false), protocol.ValidatorIndex(testSequencer+1))
		require.Contains(t, f.runWithSuspectedSequencer(time.Second, false), protocol.ValidatorIndex(testSequencer+1))
	}
}

// KB1904.
func TestUndecidedEntryOfASequencerGetsNoSecondOneWithoutAQuorum(t *testing.T) {
	for _, isPartitioned := range []bool{false, true} {
		f := newFixture(t)
		f.AddEntry(testSequencer, f.submitSequencedPayment(), snow.Voted)
		require.Equal(t, isPartitioned, len(f.runWithSuspectedSequencer(3*time.Second, isPartitioned)) == 0, "isPartitioned %t", isPartitioned)
	}
}

// KB1904. The lanes on the gateway's side of a partition make the others silent before the quorum counts as missing.
func TestSilentSequencerIsSkippedOnlyWithACurrentQuorum(t *testing.T) {
	for age, expectedBatcher := range map[time.Duration]protocol.ValidatorIndex{minTimeout: testSequencer + 1, minTimeout + 1: testSequencer} {
		f := newFixture(t)
		for range silentRounds * validatortest.LaneCount {
			f.RecordBatch(testSequencer + 1)
		}
		f.SetQuorumAge(f.Now, age, testSuspicionTimeout)
		f.submitSequencedPayment()
		require.Equal(t, []protocol.ValidatorIndex{expectedBatcher}, f.TakeRecipients(wire.KindForward), "age %v", age)
	}
}
