package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/internal/validatortest"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

const testSequencer = 1

// measureChangeDelay returns the time until a ranged payment goes to the successor of a sequencer that has numbered
// runLength payments and seals no further batch. The other lanes are idle.
func measureChangeDelay(t *testing.T, runLength uint64, timeSinceStall time.Duration, isSuspected bool) time.Duration {
	f := newFixture(t)
	f.Tick(f.Now, true)
	f.runFor(timeSinceStall)
	for sequence := range runLength {
		f.AddEntry(testSequencer, f.CreatePayment(1, validatortest.SetRanged, validatortest.SetAmount(1), func(fields *payment.Payment) {
			fields.Sequence, fields.Reference[0] = sequence, byte(sequence+1)
		}), snow.Voted)
	}
	start := f.Now
	f.submitPayment(f.CreatePayment(1, validatortest.SetRanged))
	for !slices.Contains(f.TakeRecipients(wire.KindForward), f.router.lanes[testSequencer+1].batcher) {
		require.Less(t, f.Now.Sub(start), time.Minute)
		f.AvoidBatchers(f.Now.Add(2*validatortest.TickInterval), func(batcher protocol.ValidatorIndex) bool { return isSuspected && batcher == testSequencer })
		f.runFor(validatortest.TickInterval)
	}
	return f.Now.Sub(start)
}

// KB1904.
func TestBacklogPostponesTheChangeOfACensoringSequencer(t *testing.T) {
	require.Equal(t, (1+maxBacklogTimeouts)*measureChangeDelay(t, minBacklogCount-2, 0, false), measureChangeDelay(t, minBacklogCount-1, 0, false))
}

// L1. Idle lanes seal no batches, so the lane of a stopped sequencer does not become silent.
func TestBacklogDoesNotPostponeTheChangeOfASuspectedSequencer(t *testing.T) {
	require.Equal(t, measureChangeDelay(t, minBacklogCount-2, 0, true), measureChangeDelay(t, minBacklogCount-1, 0, true))
}

// L1. A sequencer that delays its forwards causes a backlog itself.
func TestBacklogWithoutARecentStallDoesNotPostponeTheChangeOfASequencer(t *testing.T) {
	require.Equal(t, measureChangeDelay(t, minBacklogCount-2, maxBacklogDuration, false), measureChangeDelay(t, minBacklogCount-1, maxBacklogDuration, false))
}

// KB1904.
func TestPauseOfTheValidatorCountsAsAStall(t *testing.T) {
	f := newFixture(t)
	f.runFor(2 * minPauseDuration)
	require.Zero(t, f.stalledAt)
	f.Now = f.Now.Add(minPauseDuration)
	f.runFor(validatortest.TickInterval)
	require.Equal(t, f.Now, f.stalledAt)
}

// KB1904.
func TestLastForwardOfABacklogReturnsToTheSequencerOnce(t *testing.T) {
	timeSinceStall := maxBacklogDuration - validatortest.TickInterval
	require.Equal(t, 2*measureChangeDelay(t, minBacklogCount-2, timeSinceStall, false), measureChangeDelay(t, minBacklogCount-1, timeSinceStall, false))
}
