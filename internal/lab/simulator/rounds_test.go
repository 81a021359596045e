package simulator

import (
	"testing"
	"time"

	"voltra.dev/voltra/internal/lab/scenario"
	"voltra.dev/voltra/internal/replica"
)

// With deferred statuses a round can start only at a tick, so a delay just over the tick costs two.
func TestRoundsFollowADelayJustOverTheTick(t *testing.T) {
	t.Parallel()
	runWithDelay := func(defersStatuses bool) *Result {
		config := GetSmallConfig(1, 40)
		config.WalletCount, config.Rate, config.Seconds, config.DoubleSpendPercent = 2000, 200, 3, 0
		config.Faulty, config.DefersStatuses, config.Faults = scenario.FaultySilent, defersStatuses, parseFaults(t, "reorder,delay=45ms")
		config.EditTiming = func(timing *replica.Timing) { timing.HasFixedRounds = true } // Interim steps would run in both variants.
		return runSuccessfully(t, config)
	}
	if onArrival, atTicks := runWithDelay(false).Latency.P50, runWithDelay(true).Latency.P50; onArrival > atTicks*0.85 {
		t.Errorf("p50 is %v ms with rounds on arrival and %v ms with rounds at ticks; expected at least 15%% less", onArrival, atTicks)
	}
}

// Both networks take over two ticks for a round. Only the congested one gains by waiting, which halves its statuses.
func TestRoundsWaitInACongestedNetworkButNotInADistantOne(t *testing.T) {
	t.Parallel()
	countStatusesPerTick := func(geography string, faults ...string) float64 {
		config := GetSmallConfig(1, 16)
		config.WalletCount, config.Rate, config.Seconds, config.WarmUp, config.DoubleSpendPercent = 2000, 200, 4, 2*time.Second, 0
		config.Geography, config.Faults = geography, parseFaults(t, faults...)
		return runSuccessfully(t, config).TrafficByKind["status"].MessagesPerSecond * replica.GetDefaultTiming(16).Tick.Seconds() / 15
	}
	if distant, congested := countStatusesPerTick("worldwide"), countStatusesPerTick("continental", "reorder,delay=250ms"); distant < 0.95 || congested > 0.7 {
		t.Errorf("statuses per tick and peer: %.2f when distant and %.2f when congested; expected at least 0.95 and at most 0.7", distant, congested)
	}
}

func TestBatchesShareTheDatagramsOfStatuses(t *testing.T) {
	t.Parallel()
	config := GetSmallConfig(1, 140)
	config.WalletCount, config.Rate, config.Seconds, config.WarmUp, config.DoubleSpendPercent = 20_000, 200, 1, time.Second, 0
	result := runSuccessfully(t, config)
	expectEveryOutcome(t, result)
	if shards := result.TrafficByKind["sample_shard"]; shards.MessagesPerSecond < 100 || shards.MessagesPerSecond < 10*shards.DatagramsPerSecond {
		t.Errorf("shard traffic is %+v, expected at least 100 messages/s, and 10 per datagram of their own", shards)
	}
}
