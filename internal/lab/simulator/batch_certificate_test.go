package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/lab/scenario"
)

func TestCheckoutsGetBatchCertificatesAmongLiars(t *testing.T) {
	t.Parallel()
	config := getLatencyConfig(130, 100, 2)
	config.WarmUp, config.Faulty, config.Tills.IsCheckout, config.RangedPercent = 4*time.Second, scenario.FaultyLosingSide, true, 100
	result := runSuccessfully(t, config)
	require.LessOrEqual(t, result.Latency.WorstWindowP99, promisedP99)
	// Attestations for each wallet and each till would need over 28 answers each.
	attestationRate := 2 * config.Rate * 28 / float64(config.ValidatorCount)
	require.Less(t, result.TrafficByKind["attestations"].MessagesPerSecond, attestationRate/10)
}
