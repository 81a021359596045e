package gateway

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/internal/validatortest"
	"voltra.dev/voltra/internal/wire"
)

func TestPaymentLeavesAMarkedLaneBeforeItsTimeout(t *testing.T) {
	for name, test := range map[string]struct {
		hasEntry, isPaused, areAllImpaired, expectsRetry bool
	}{
		"no entry in a paused lane":    {isPaused: true, expectsRetry: true},
		"an entry in a paused lane":    {isPaused: true, hasEntry: true},
		"no entry in an impaired lane": {expectsRetry: true},
		"an entry in an impaired lane": {hasEntry: true, expectsRetry: true},
		"all lanes are impaired":       {hasEntry: true, areAllImpaired: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newLargeNetworkFixture(t)
			spend := f.CreatePayment(1)
			f.submitPayment(spend)
			f.runRounds(2, minLoadedPaymentCount, 0, 1, 2, 3) // The gateway repeats the forward.
			firstLane := int(f.TakeRecipients(wire.KindForward)[0])
			runningLanes := []int{0, 1, 2, 3}
			if test.hasEntry {
				f.AddEntry(firstLane, spend, snow.Voted)
			}
			if test.isPaused {
				runningLanes = slices.Delete(runningLanes, firstLane, firstLane+1)
				f.runRounds(pauseRounds-1, minLoadedPaymentCount, runningLanes...)
			}
			for laneIndex := range validatortest.LaneCount {
				if !test.isPaused && (laneIndex == firstLane || test.areAllImpaired) {
					f.RecordImpairment(f.Now, laneIndex)
				}
			}
			f.runRounds(earlyForwardCount+1, minLoadedPaymentCount, runningLanes...)
			var expected []protocol.ValidatorIndex
			if test.expectsRetry {
				expected = slices.Repeat([]protocol.ValidatorIndex{protocol.ValidatorIndex(f.router.chooseLane(f.Now, spend, 1<<firstLane))}, earlyForwardCount)
			}
			require.ElementsMatch(t, expected, f.TakeRecipients(wire.KindForward))
		})
	}
}
