package failover

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestProofDelayFollowsTheLagOfTheCollector(t *testing.T) {
	terminal, collector := &Terminal{config: Config{Random: rand.New(rand.NewPCG(1, 1))}}, &Collector{}
	requireDelay := func(expected time.Duration) {
		t.Helper()
		counts := map[time.Duration]int{}
		for range 100 * proofProbeInterval {
			counts[terminal.ChooseProofDelay(collector)]++
		}
		if expected != minProofDelay {
			require.InDelta(t, 100, counts[minProofDelay], 30)
			counts[expected] += counts[minProofDelay]
		}
		require.Equal(t, 100*proofProbeInterval, counts[expected])
	}
	collector.RecordProof(*collector, 0, time.Second)
	requireDelay(minProofDelay)
	collector.RecordProof(*collector, 0, 200*time.Millisecond)
	requireDelay(300 * time.Millisecond)
	collector.RecordProof(*collector, 0, time.Hour)
	requireDelay(maxProofDelay)
	for range 2 * proofLagDecayDivisor {
		collector.RecordProof(*collector, 0, 0)
	}
	requireDelay(minProofDelay)
	collector.RecordProof(*collector, 0, time.Second)
	collector.RecordProof(*collector, 1, time.Second)
	require.Equal(t, 1, collector.Gateway)
	requireDelay(minProofDelay)
}
