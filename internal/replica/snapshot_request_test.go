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

type prunedStore struct{ Store }

func (prunedStore) ReadCheckpoint(uint64) ([]byte, bool) { return nil, false }

// KB131: validator 2 starts on an old backup in a network without a quorum. Validator 0 has pruned its log, or says so.
func TestOnePrunedAnswerSufficesOnlyWithoutAHolder(t *testing.T) {
	for name, hasHolder := range map[string]bool{"one survivor": false, "second survivor with the log": true} {
		runWithSizes(t, name, []int{5, 10}, func(t *testing.T, n *testNetwork) {
			n.genesis.ImageInterval = 4
			backup := n.disks[2].copyAfterPowerLoss()
			n.waitForCheckpoint(0, 10)
			clear(n.replicas[1:])
			if hasHolder {
				n.startValidator(1)
			}
			n.replicas[0].config.Store, n.disks[2], backup.isStale = prunedStore{n.disks[0]}, backup, true
			machine := n.startValidator(2)
			n.runFor(30 * time.Second)
			require.Equal(t, !hasHolder, machine.catchUp.isAwaitingImage, "request for an image")
		})
	}
}
