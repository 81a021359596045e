package checkpoint

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
)

func TestViewTimeoutIsResetOnlyAfterAbsence(t *testing.T) {
	for name, test := range map[string]struct {
		// The silent share alternates between earlierShares every 3 s, and then becomes lastShare.
		earlierShares [2]float64
		lastShare     float64
		isReset       bool
	}{
		"slow quorum":                       {[2]float64{0, 0.2}, 0, false},
		"quorum with late statuses":         {[2]float64{0, 0.5}, 0, false},
		"sample that never shows a quorum":  {[2]float64{0.42, 0.42}, 0.42, false},
		"return that shows no quorum":       {[2]float64{0.5, 0.5}, 0.42, true},
		"return of a quorum after restarts": {[2]float64{0.45, 0.5}, 0.3, true},
	} {
		n := newTestNetwork(t, newFixture(t, 130, 1), 1)
		c := n.addNode(9, [][]*lane.Batch{nil}, Report{}).restoreCoordinator(&protocol.Actions{})
		c.EnableVoting(n.now)
		c.SubmitReport(n.now, Report{})
		for seconds := range 120 {
			c.config.Sample = testSample{silentShare: test.earlierShares[seconds/3%2]}
			c.Tick(n.now.Add(time.Duration(seconds) * time.Second))
		}
		c.config.Sample = testSample{silentShare: test.lastShare}
		c.Tick(n.now.Add(120 * time.Second))
		timeout := c.voter.GetTimeout(c.GetView())
		require.Equal(t, test.isReset, timeout < 2*testViewTimeout, "%s: the timeout is %v", name, timeout)

		c.AdvanceToView(n.now.Add(121*time.Second), 1000)
		require.Equal(t, timeout+testViewTimeout/4, c.voter.GetTimeout(1000), "%s: timeout after skipped views", name)
	}
}

func TestViewTimeoutFollowsTheLastViewWithAProposal(t *testing.T) {
	n := newTestNetwork(t, newFixture(t, 5, 1), 1)
	proposal, err := n.verifyDraft(n.buildDraft(make([]Report, n.members.Parameters.Quorum), nil))
	require.NoError(t, err)
	c := n.addNode(4, [][]*lane.Batch{nil}, Report{}).restoreCoordinator(&protocol.Actions{})
	c.EnableVoting(n.now)
	c.SubmitReport(n.now, Report{})
	// View 0 has no proposal, which says nothing about the speed of the network. View 1 can have had a faulty leader.
	for view, expectedTimeout := range []time.Duration{testViewTimeout, testViewTimeout * 5 / 4, testViewTimeout * 3 / 2, 3 * testViewTimeout, 3 * testViewTimeout} {
		require.EqualValues(t, view, c.GetView())
		require.Equal(t, expectedTimeout, c.voter.GetTimeout(c.GetView()), "view %d", view)
		if view > 0 {
			c.acceptProposal(n.now, c.GetView(), proposal)
		}
		n.now = n.now.Add(expectedTimeout)
		c.Tick(n.now)
	}
	require.Equal(t, 4*testViewTimeout, c.voter.MeasureView(n.now.Add(testViewTimeout), 4), "a view whose certificate follows its timeout")
}

// The statuses show a quorum throughout, and no leader is a member.
func TestAbsentLeaderOutsideTheSampleCostsLittleAfterAnUndetectedOutage(t *testing.T) {
	const failure = "the view of an absent leader lasts over 20 s"
	n := newTestNetwork(t, newFixture(t, 130, 1), 1)
	c := n.addNode(9, [][]*lane.Batch{nil}, Report{}).restoreCoordinator(&protocol.Actions{})
	c.config.Sample = testSample{silentShare: 0.38, members: []protocol.ValidatorIndex{9}}
	c.EnableVoting(n.now)
	c.SubmitReport(n.now, Report{})
	runView := func(isLeaderAbsent bool) time.Duration {
		startTime := n.now
		for view := c.GetView(); c.GetView() == view; c.Tick(n.now) {
			if n.now = n.now.Add(time.Second); isLeaderAbsent {
				c.config.Sample = testSample{silentShare: 0.2, members: []protocol.ValidatorIndex{9}, probedDuration: n.now.Sub(startTime)}
			}
		}
		return n.now.Sub(startTime)
	}
	for endTime := n.now.Add(time.Hour); n.now.Before(endTime); {
		runView(false)
	}
	require.LessOrEqual(t, runView(true), 20*time.Second, failure)
}
