package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/knownbug"
)

// cutOffBeyondAnImage returns a network whose validator 0 has just been reconnected, far behind.
func cutOffBeyondAnImage(t *testing.T, validatorCount int) *testNetwork {
	n := startTestNetwork(t, validatorCount, 3)
	n.genesis.ImageInterval = 4
	n.isLost = func(next delivery) bool { return (next.from == 0) != (next.to == 0) }
	n.runFor(150 * time.Second)
	n.isLost = nil
	return n
}

func TestValidatorThatFallsFarBehindWithoutARestartAsksForAnImage(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB118", "it has replayed the log") {
		return
	}
	n := cutOffBeyondAnImage(t, 5)
	r := n.replicas[0]
	n.waitUntil("the end of the catch-up", func() bool { return r.catchUp.isAwaitingImage || r.isReady() })
	require.True(t, r.catchUp.isAwaitingImage, "it has replayed the log")
}

func TestValidatorThatWasCutOffForLongCompletesABareQuorum(t *testing.T) {
	for _, validatorCount := range []int{6, 8} {
		n := cutOffBeyondAnImage(t, validatorCount)
		clear(n.replicas[n.genesis.Parameters.Quorum:])
		n.requireResumption(validatorCount)
	}
}
