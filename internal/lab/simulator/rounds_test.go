package simulator

import (
	"testing"

	"voltra.dev/voltra/internal/lab/scenario"
)

// With deferred statuses a round can start only at a tick, so a delay just over the tick costs two.
func TestRoundsFollowADelayJustOverTheTick(t *testing.T) {
	t.Parallel()
	runWithDelay := func(defersStatuses bool) *Result {
		config := GetSmallConfig(1, 40)
		config.WalletCount, config.Rate, config.Seconds, config.DoubleSpendPercent = 2000, 200, 3, 0
		config.Faulty, config.DefersStatuses, config.Faults = scenario.FaultySilent, defersStatuses, parseFaults(t, "reorder,delay=45ms")
		return runSuccessfully(t, config)
	}
	if onArrival, atTicks := runWithDelay(false).Latency.P50, runWithDelay(true).Latency.P50; onArrival > atTicks*0.85 {
		t.Errorf("p50 is %v ms with rounds on arrival and %v ms with rounds at ticks; expected at least 15%% less", onArrival, atTicks)
	}
}
