package failover

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestP95EqualsThatOfTheSortedLatencies(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var latencies []time.Duration
	for range latencyWindowSize {
		latencies = append(latencies, time.Duration(random.IntN(200)))
		require.Equal(t, slices.Sorted(slices.Values(latencies))[len(latencies)*95/100], findP95(latencies))
	}
}
