package checkpoint

import (
	"slices"
	"time"
)

// outageSilentShare is the share of silent validators from which the rounds stall. Every payment
// then waits for a checkpoint, and a leader is often down, so an early view change costs less than a timeout.
const outageSilentShare = 0.24

// IsOutage reports whether more of the sample is silent than a faulty fifth usually is.
func (c *Coordinator) IsOutage() bool { return c.config.Sample.GetSilentShare() >= outageSilentShare }

// skipAbsentLeader starts with view 1 in an outage, if the last proposal has a report of its leader and none of the leader of view 0.
func (c *Coordinator) skipAbsentLeader(now time.Time) {
	if previous := c.config.PreviousBundle; previous != nil && c.IsOutage() {
		reporters := previous.Proposal.Reporters
		if !slices.Contains(reporters, c.leaders.GetLeader(0)) && slices.Contains(reporters, c.leaders.GetLeader(1)) {
			c.voter.AdvanceTimer(now, 1)
		}
	}
}

// tickTimer runs the view timer. In an outage, a view without an envelope ends after half of its timeout.
func (c *Coordinator) tickTimer(now time.Time) {
	view := c.voter.GetTimerView()
	var earlyBy time.Duration
	if c.report != nil && !c.isEnvelopeSeen[view] && c.IsOutage() {
		earlyBy = c.voter.GetTimeout(view) / 2
	}
	c.voter.Tick(now, earlyBy)
}
