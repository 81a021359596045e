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
	c.faultyPeers.AddPeer(c.leaders.GetLeader(0))
	require.Zero(t, n.measureTimeout(c))
	require.EqualValues(t, 1, c.GetView())
}

// The jobs take up to 400 ms, so each step exceeds its timeout.
func TestBackupLeadersRarelySupersedeASlowView(t *testing.T) {
	const seedCount = 11
	envelopeCount := 0
	for seed := range uint64(seedCount) {
		n := newTestNetwork(t, newFixture(t, 10, 1), seed)
		n.maxJobMillis, n.maxDelayMillis, n.previousDurations.LongestStep = 400, 50, testStepDuration
		for self := range 8 {
			n.addNode(self, [][]*lane.Batch{nil}, Report{}).start()
		}
		n.requireBundles(10 * time.Second)
		envelopeCount += len(n.envelopes)
	}
	require.Less(t, envelopeCount, 2*seedCount)
}

func TestSlowViewHoldsBackOnlyScheduledLeadersForOneStep(t *testing.T) {
	n, c := startMeasuredCoordinator(t)
	require.False(t, c.isEarlierViewProgressing(n.now, 1), "without an envelope")
	c.firstEnvelopeAt = n.now.Add(testStepDuration)
	stepEnd := c.firstEnvelopeAt.Add(testStepDuration)
	require.True(t, c.isEarlierViewProgressing(stepEnd.Add(-1), 1))
	require.False(t, c.isEarlierViewProgressing(stepEnd.Add(-1), scheduledLeaderCount))
	require.False(t, c.isEarlierViewProgressing(stepEnd, 1))
	c.firstEnvelopeAt = n.now.Add(time.Hour)
	require.False(t, c.isEarlierViewProgressing(c.firstEnvelopeAt.Add(c.voter.GetTimeout(1)), 1), "after an outage")
}

func TestLeaderKeepsTheCurrentViewAfterItsTimeouts(t *testing.T) {
	n, c := startMeasuredCoordinator(t)
	c.config.Self = c.leaders.GetLeader(0)
	c.voter.AdvanceTimer(n.now, 3)
	require.True(t, c.canLead(0))
	c.voter.EnterView(n.now, 1)
	require.False(t, c.canLead(0))
}
