package checkpoint

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
)

// The leader of view 0 sends a valid proposal without a delay, and no lock.
func TestFaultyLeaderCannotLengthenTheNextView(t *testing.T) {
	n := newTestNetwork(t, newFixture(t, 5, 1), 1)
	proposal, err := n.verifyDraft(n.buildDraft(make([]Report, n.members.Parameters.Quorum), nil))
	require.NoError(t, err)
	c := n.addNode(4, [][]*lane.Batch{nil}, Report{}).restoreCoordinator(&protocol.Actions{})
	c.EnableVoting(n.now)
	c.SubmitReport(n.now, Report{})
	c.acceptProposal(n.now, 0, proposal)
	c.Tick(n.now.Add(testViewTimeout))
	require.EqualValues(t, 1, c.GetView())
	require.LessOrEqual(t, c.voter.GetTimeout(1), testViewTimeout*5/4, "timeout of view 1")
}
