package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/replica"
)

func TestConfiguredTimingReplacesTheDefault(t *testing.T) {
	expected := replica.GetDefaultTiming()
	require.Equal(t, expected, buildTiming(config.GetDefault().Timing))

	decoded, err := config.Decode([]byte("[timing]\ntick_ms = 70\nbatch_interval_ms = 70\n"))
	require.NoError(t, err)
	expected.Tick, expected.BatchInterval = 70*time.Millisecond, 70*time.Millisecond
	require.Equal(t, expected, buildTiming(decoded.Timing))

	_, err = config.Decode([]byte("[timing]\ntick_ms = 0\n"))
	require.ErrorContains(t, err, "timing.tick_ms is 0, expected 20 to 100")
}
