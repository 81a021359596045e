package checkpoint

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/protocol"
)

// Validator i leads view i.
func TestOnlyAnAbsentLeaderWithAPresentSuccessorIsSkipped(t *testing.T) {
	for name, test := range map[string]struct {
		reporters    []protocol.ValidatorIndex
		expectedView uint32
	}{
		"first absent":  {[]protocol.ValidatorIndex{1, 2, 3}, 1},
		"both present":  {[]protocol.ValidatorIndex{0, 1, 2}, 0},
		"both absent":   {[]protocol.ValidatorIndex{2, 3, 4}, 0},
		"after a start": {nil, 0},
	} {
		n := newTestNetwork(t, newFixture(t, 5, 1), 1)
		coordinator := n.addNode(4, nil, Report{}).restoreCoordinator(&protocol.Actions{})
		if test.reporters != nil {
			coordinator.config.PreviousBundle = &Bundle{Proposal: &Proposal{Reporters: test.reporters}}
		}
		coordinator.SkipAbsentLeader(n.now)
		require.Equal(t, test.expectedView, coordinator.GetView(), name)
	}
}
