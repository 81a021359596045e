package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/internal/validatortest"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// KB1904.
func TestBacklogPostponesTheChangeOfACensoringSequencer(t *testing.T) {
	const sequencer = 1
	measureChangeDelay := func(runLength uint64) time.Duration {
		f := newFixture(t)
		for sequence := range runLength {
			f.AddEntry(sequencer, f.CreatePayment(1, validatortest.SetRanged, validatortest.SetAmount(1), func(fields *payment.Payment) {
				fields.Sequence, fields.Reference[0] = sequence, byte(sequence+1)
			}), snow.Voted)
		}
		start := f.Now
		f.submitPayment(f.CreatePayment(1, validatortest.SetRanged))
		for !slices.Contains(f.TakeRecipients(wire.KindForward), f.router.lanes[sequencer+1].batcher) {
			require.Less(t, f.Now.Sub(start), time.Minute)
			f.runFor(validatortest.TickInterval)
		}
		return f.Now.Sub(start)
	}
	require.Equal(t, (1+maxBacklogTimeouts)*measureChangeDelay(minBacklogCount-2), measureChangeDelay(minBacklogCount-1))
}
