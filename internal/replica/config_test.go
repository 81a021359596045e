package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDefaultTickGrowsWithALargeSample(t *testing.T) {
	for sampleSize, expectedMillis := range map[int]time.Duration{1: 50, 123: 50, 124: 51, 196: 80, 208: 85} {
		timing := GetDefaultTiming(sampleSize)
		require.Equal(t, expectedMillis*time.Millisecond, timing.Tick, "sampleSize %d", sampleSize)
		require.Equal(t, timing.Tick, timing.BatchInterval, "sampleSize %d", sampleSize)
	}
}
