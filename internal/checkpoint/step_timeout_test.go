package checkpoint

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
)

const testStepDuration = 200 * time.Millisecond

// startMeasuredCoordinator returns a Coordinator that has reported, and whose previous checkpoint had steps of testStepDuration.
func startMeasuredCoordinator(t *testing.T) (*testNetwork, *Coordinator) {
	n := newTestNetwork(t, newFixture(t, 5, 1), 1)
	c := n.addNode(4, [][]*lane.Batch{nil}, Report{}).restoreCoordinator(&protocol.Actions{})
	c.config.PreviousDurations.LongestStep = testStepDuration
	c.EnableVoting(n.now)
	c.SubmitReport(n.now, Report{})
	return n, c
}

func (n *testNetwork) measureTimeout(c *Coordinator) time.Duration {
	startTime, view := n.now, c.GetView()
	for c.Tick(n.now); c.GetView() == view; c.Tick(n.now) {
		n.now = n.now.Add(testTick)
	}
	return n.now.Sub(startTime)
}

func TestOnlyScheduledViewsHaveAStepTimeout(t *testing.T) {
	n, c := startMeasuredCoordinator(t)
	for view, expected := range []time.Duration{2 * testStepDuration, 3 * testStepDuration, 4 * testStepDuration, testViewTimeout * 7 / 4} {
		require.Equal(t, expected, n.measureTimeout(c), "view %d", view)
	}
}

func TestProposalRestartsTheStepTimeout(t *testing.T) {
	n, c := startMeasuredCoordinator(t)
	proposal, err := n.verifyDraft(n.buildDraft(make([]Report, n.members.Parameters.Quorum), nil))
	require.NoError(t, err)
	c.Tick(n.now)
	n.now = n.now.Add(testStepDuration)
	c.acceptProposal(n.now, 0, proposal)
	require.Equal(t, 2*testStepDuration, n.measureTimeout(c))
	require.Equal(t, Durations{View: 3 * testStepDuration, LongestStep: 2 * testStepDuration}, c.measureDurations(n.now, 0))
}

func TestStepTimeoutExcludesASlowExecutionAndARecovery(t *testing.T) {
	for name, editConfig := range map[string]func(*Config){
		"no quorum has applied the checkpoint": func(config *Config) { config.Sample = testSample{isQuorumBehind: true} },
		"lost votes":                           func(config *Config) { config.Reviewer = &testReviewer{hasLostVotes: true} },
		"no measurement":                       func(config *Config) { config.PreviousDurations = Durations{} },
	} {
		n, c := startMeasuredCoordinator(t)
		editConfig(&c.config)
		require.Equal(t, testViewTimeout, n.measureTimeout(c), name)
	}
}

func TestLeaderOfAnInvalidPayloadIsSkipped(t *testing.T) {
	n, c := startMeasuredCoordinator(t)
	c.isFaulty[c.leaders.GetLeader(0)] = true
	require.Zero(t, n.measureTimeout(c))
	require.EqualValues(t, 1, c.GetView())
}
