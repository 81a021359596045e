package checkpoint

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/protocol"
)

// Validator i leads view i.
func TestOnlyAnAbsentLeaderWithAPresentSuccessorIsSkipped(t *testing.T) {
	for name, test := range map[string]struct {
		silentShare  float64
		reporters    []protocol.ValidatorIndex
		expectedView uint32
	}{
		"first absent":  {0.3, []protocol.ValidatorIndex{1, 2, 3}, 1},
		"both present":  {0.3, []protocol.ValidatorIndex{0, 1, 2}, 0},
		"both absent":   {0.3, []protocol.ValidatorIndex{2, 3, 4}, 0},
		"after a start": {0.3, nil, 0},
		"no outage":     {0.2, []protocol.ValidatorIndex{1, 2, 3}, 0},
	} {
		n := newTestNetwork(t, newFixture(t, 5, 1), 1)
		coordinator := n.addNode(4, nil, Report{}).restoreCoordinator(&protocol.Actions{})
		if test.reporters != nil {
			coordinator.config.PreviousBundle = &Bundle{Proposal: &Proposal{Reporters: test.reporters}}
		}
		coordinator.config.Sample = testSample{silentShare: test.silentShare}
		coordinator.SubmitReport(n.now, Report{})
		require.Equal(t, test.expectedView, coordinator.GetView(), name)
	}
}

func TestLateViewIsSkippedOnlyAfterASilenceOfItsTimeout(t *testing.T) {
	for name, test := range map[string]struct {
		sample       testSample
		expectedView uint32
	}{
		"running":       {testSample{}, 0},
		"catching up":   {testSample{isCatchingUp: true}, scheduledLeaderCount},
		"short silence": {testSample{suspectedDuration: testViewTimeout}, scheduledLeaderCount},
		"long silence":  {testSample{suspectedDuration: 3 * testViewTimeout}, 9},
	} {
		n := newTestNetwork(t, newFixture(t, 5, 1), 1)
		coordinator := n.addNode(4, nil, Report{}).restoreCoordinator(&protocol.Actions{})
		coordinator.config.Sample = test.sample
		coordinator.SubmitReport(n.now, Report{})
		for range 20 {
			coordinator.Tick(n.now)
		}
		require.Equal(t, test.expectedView, coordinator.GetView(), name)
	}
}

func TestTimeoutIsHalvedInAnOutageUntilAnEnvelopeArrives(t *testing.T) {
	for name, test := range map[string]struct {
		silentShare     float64
		hasEnvelope     bool
		expectedTimeout time.Duration
	}{
		"outage":              {0.3, false, testViewTimeout / 2},
		"outage and envelope": {0.3, true, testViewTimeout},
		"a fifth silent":      {0.2, false, testViewTimeout},
	} {
		n := newTestNetwork(t, newFixture(t, 5, 1), 1)
		coordinator := n.addNode(4, nil, Report{}).restoreCoordinator(&protocol.Actions{})
		coordinator.config.Sample = testSample{silentShare: test.silentShare}
		coordinator.EnableVoting(n.now)
		coordinator.SubmitReport(n.now, Report{})
		coordinator.isEnvelopeSeen[0] = test.hasEnvelope
		coordinator.Tick(n.now.Add(test.expectedTimeout - time.Millisecond))
		require.Equal(t, uint32(0), coordinator.GetView(), name)
		coordinator.Tick(n.now.Add(test.expectedTimeout))
		require.Equal(t, uint32(1), coordinator.GetView(), name)
	}
}

// A faulty validator can claim a new start at any time.
func TestTimeoutGrowsDespiteRepeatedReturns(t *testing.T) {
	for hasLostVotes, expectedViews := range map[bool][]uint32{false: nil, true: {12, 28, 48, 72}} {
		n := newTestNetwork(t, newFixture(t, 5, 1), 1)
		coordinator := n.addNode(4, nil, Report{}).restoreCoordinator(&protocol.Actions{})
		coordinator.config.Reviewer = &testReviewer{hasLostVotes: hasLostVotes}
		var resetViews []uint32
		for view := range uint32(80) {
			coordinator.AdvanceToView(n.now, view)
			timeout := coordinator.voter.GetTimeout(view)
			if coordinator.HandleValidatorReturn(n.now); coordinator.voter.GetTimeout(view) < timeout {
				resetViews = append(resetViews, view)
			}
		}
		require.Equal(t, expectedViews, resetViews, "hasLostVotes is %t", hasLostVotes)
	}
}

// KB210: a liar sends a notice in every view, and an honest validator one at the end.
func TestRepeatedReturnNoticesDoNotStopTheGrowth(t *testing.T) {
	n := newTestNetwork(t, newFixture(t, 5, 1), 1)
	coordinator := n.addNode(4, nil, Report{}).restoreCoordinator(&protocol.Actions{})
	var shortened []time.Duration
	const lastView = 400
	for view := range uint32(lastView + 1) {
		coordinator.AdvanceToView(n.now, view)
		timeout := coordinator.voter.GetTimeout(view)
		if coordinator.HandleReturnNotice(n.now, 0); coordinator.voter.GetTimeout(view) < timeout {
			shortened = append(shortened, coordinator.voter.GetTimeout(view).Truncate(time.Second))
		}
	}
	require.Equal(t, []time.Duration{minAbsenceDuration}, shortened)
	require.Equal(t, 33*testViewTimeout, coordinator.voter.GetTimeout(lastView), "the longest timeout")
	coordinator.HandleReturnNotice(n.now, 1)
	require.Equal(t, minAbsenceDuration, coordinator.voter.GetTimeout(lastView).Truncate(time.Second))
}
