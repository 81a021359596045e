package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/knownbug"
)

// These are the counts of KB14 with the mechanism of KB17: before the power loss, liars have given honest locks to two rivals.
func TestHundredOf160ValidatorsSettleLocksOnTwoRivals(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "KB14", "this validator has locked a rival") {
		return
	}
	const runningCount = 100
	n := startSettledNetwork(t, 160)
	p := n.genesis.Parameters
	spend, rival := n.createRivals()
	lockCount := runningCount - p.ExcludeReports + 1
	n.logConfidence(listRange(0, lockCount), n.sealBatch(n.replicas[0], 4, 1, *rival), p.LockConfidence)
	n.logConfidence(listRange(lockCount, 2*lockCount), n.sealBatch(n.replicas[0], 4, 0, *spend), p.LockConfidence)
	n.restartValidators(listRange(0, runningCount))
	n.runFor(30 * time.Second)
	require.Greater(t, n.replicas[0].header.Number, uint64(3), n.replicas[0].GetStatus().BlockReason)
}
