package checkpoint

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/knownbug"
)

// Payers of one home lane add 1,000 free payments to an honest batcher's lane.
func TestFreePaymentsReplaceNoBatcher(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB21", `Should be empty, but was \[3\]`) {
		return
	}
	f := newFixture(t, 200, 8)
	require.Empty(t, listUnbalancedLanes(f.members, f.buildLoadedProposal(1800, 1800, 1800, 2800, 1800, 1800, 1800, 1800)))
}

func TestFreePaymentsReplaceNoBatcherAtALowLoad(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB21", `Should be empty, but was \[3\]`) {
		return
	}
	f := newFixture(t, 200, 8)
	proposal := f.buildLoadedProposal(5, 5, 5, 1501, 5, 5, 5, 5)
	proposal.UpgradesHeader = true
	require.Empty(t, listUnbalancedLanes(f.members, proposal))
}
