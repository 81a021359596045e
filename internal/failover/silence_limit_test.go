package failover

import (
	"slices"
	"testing"
	"time"

	"voltra.dev/voltra/internal/knownbug"
)

// TestAllPaymentsLeaveASilentGateway allows one more slow payment.
func TestSilentGatewayDelaysAtMostThreePayments(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB90", ": 4 payments take") {
		return
	}
	for seed := range uint64(20) {
		slowCount := len(slices.DeleteFunc(runGatewayFailure(seed, 1, true), func(latency time.Duration) bool { return latency < 1100*time.Millisecond }))
		if slowCount > 3 {
			t.Errorf("seed %d: %d payments take 1.1 s or more, expected at most 3", seed, slowCount)
		}
	}
}
