package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/replica"
)

func TestConfiguredTimingReplacesTheDefault(t *testing.T) {
	const sampleSize = 196
	expected := replica.GetDefaultTiming(sampleSize)
	require.Equal(t, expected, buildTiming(config.GetDefault().Timing, sampleSize))

	decoded, err := config.Decode([]byte("[timing]\ntick_ms = 70\nbatch_interval_ms = 70\n"))
	require.NoError(t, err)
	expected.Tick, expected.BatchInterval = 70*time.Millisecond, 70*time.Millisecond
	require.Equal(t, expected, buildTiming(decoded.Timing, sampleSize))

	_, err = config.Decode([]byte("[timing]\ntick_ms = 19\n"))
	require.ErrorContains(t, err, "timing.tick_ms is 19, expected 0, or 20 to 100")
}
