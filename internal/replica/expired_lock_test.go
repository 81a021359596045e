package replica

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/knownbug"
)

// The validators that stay down have decided the payment. The quorum has the fewest locks that this permits, and at most f votes.
// journal/bugs/kb330-false-lock-after-outage.md shows that liars can give it the same state for a payment that had expired.
func TestBareQuorumWithRegistersKeepsDecidedPaymentAfterItsExpiry(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB330", "it has expired without the votes of over a fifth") {
		return
	}
	n := startSettledNetwork(t, sampledValidatorCount)
	n.hasRegisters = true
	p, spend := n.genesis.Parameters, n.createPayment(1, 10)
	n.logConfidence(listRange(0, p.Quorum-p.ExcludeReports+1), n.sealBatch(n.replicas[0], 4, 0, *spend), p.LockConfidence)
	n.stopValidators()
	n.restartWithOffsets(time.Hour, p.Quorum, 0, 0)
	n.runFor(30 * time.Second)
	var blockReason string
	for _, machine := range n.replicas[:p.Quorum] {
		blockReason = cmp.Or(blockReason, machine.GetStatus().BlockReason)
	}
	require.True(t, n.replicas[0].tracker.IsSpent(spend), blockReason)
}
