package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/lab/history"
	"voltra.dev/voltra/internal/lab/workload"
)

func TestTillVerifiesWithin300MillisOfTheCustomer(t *testing.T) {
	for name, editConfig := range map[string]func(*Config){
		"early start":    func(*Config) {},
		"late start":     func(config *Config) { config.Tills.Start = 3 * time.Second },
		"silent gateway": func(config *Config) { config.HasSilentCollector = true },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := GetSmallConfig(1, 10)
			config.Tills, config.DoubleSpendPercent = workload.Tills{Percent: 50}, 0
			editConfig(&config)
			result := runSuccessfully(t, config)
			require.InDelta(t, result.FinalCount/2, result.TillDelay.Count, 1)
			require.LessOrEqual(t, result.TillDelay.Max, history.Millis(300))
		})
	}
}

func TestCheckoutLatencyCoversTillAndOptionalAccountRead(t *testing.T) {
	t.Parallel()
	config := GetSmallConfig(1, 10)
	config.DoubleSpendPercent = 0
	plain := runSuccessfully(t, config)
	config.Tills.IsCheckout = true
	checkout := runSuccessfully(t, config)
	require.Equal(t, checkout.SubmittedCount, checkout.TillDelay.Count)
	require.Zero(t, checkout.Latency.InfiniteCount)
	require.GreaterOrEqual(t, checkout.Latency.P50, plain.Latency.P50)
	require.True(t, checkout.History.Payments[0].IsRanged)
	config.ReadPercent = 100
	require.Greater(t, runSuccessfully(t, config).Latency.P50, checkout.Latency.P50+20, "an account read takes a round trip of the terminal link")
}
