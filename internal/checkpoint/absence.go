package checkpoint

import (
	"math"
	"slices"
	"time"

	"voltra.dev/voltra/internal/protocol"
)

// skipAbsentLeader starts with view 1 in an outage, if the last proposal has a report of its leader and none of the leader of view 0.
// It covers the leaders outside the sample.
func (c *Coordinator) skipAbsentLeader(now time.Time) {
	if previous := c.config.PreviousBundle; previous != nil && c.config.Sample.IsOutage() {
		reporters := previous.Proposal.Reporters
		if !slices.Contains(reporters, c.leaders.GetLeader(0)) && slices.Contains(reporters, c.leaders.GetLeader(1)) {
			c.voter.AdvanceTimer(now, 1)
		}
	}
}

// skipSuspectedLeaders ends each scheduled view whose leader is suspected, is catching up, or has sent an invalid payload.
func (c *Coordinator) skipSuspectedLeaders(now time.Time) {
	for view := c.voter.GetTimerView(); view < scheduledLeaderCount; view++ {
		if leader := c.leaders.GetLeader(view); c.config.Sample.GetSuspectedDuration(leader) == 0 && !c.config.Sample.IsCatchingUp(leader) && !c.faultyPeers.HasPeer(leader) {
			return
		}
		c.voter.AdvanceTimer(now, view+1)
	}
}

// In a long view every validator probes the leader, because few have it in their sample. An echo takes one round trip,
// so it gets 1/probeTimeoutDivisor of the timeout of a view.
const probeTimeoutDivisor = 8

// isLeaderSilent reports whether the leader of view has been suspected for the view's whole timeout, or answers no probe.
// The timeouts grow, so the false suspicions of a slow network cannot fail every view.
func (c *Coordinator) isLeaderSilent(view uint32) bool {
	sample, leader, timeout := c.config.Sample, c.leaders.GetLeader(view), c.voter.GetTimeout(view)
	return sample.GetSuspectedDuration(leader) >= timeout || timeout >= minAbsenceDuration && sample.ProbePeer(leader, timeout/probeTimeoutDivisor)
}

// minAbsenceDuration separates validators that were down from those that are slow, for which the view timeout must grow.
const minAbsenceDuration = 10 * time.Second

// absenceState follows the responsive share of the sample while that is below a quorum's.
type absenceState struct {
	responsiveCount int // scaled to all validators
	// startedAt is zero while a quorum responds. returnedAt is the last rise of responsiveCount since then.
	startedAt, returnedAt time.Time
	// resetCount is the number of times that HandleValidatorReturn has reset the timeout.
	resetCount int
	// shorteningCounts holds, by validator, the number of times that HandleReturnNotice has shortened the timeout.
	shorteningCounts map[protocol.ValidatorIndex]int
}

// minResetFactor is the least multiple of the base timeout that HandleValidatorReturn resets.
const minResetFactor = 4

// HandleValidatorReturn resets a long view timeout when a validator starts or responds again, because a running quorum can have lacked its approval.
// Each reset raises the timeout that the next one requires. Only validators with lost votes reset: they count toward f,
// whereas one honest validator with a short timeout and f liars would pull all others through the views.
func (c *Coordinator) HandleValidatorReturn(now time.Time) {
	if c.config.Reviewer.HasLostVotes() && c.voter.GetTimeout(c.voter.GetTimerView()) >= time.Duration(minResetFactor+c.absence.resetCount)*c.config.ViewTimeout {
		c.absence.resetCount++
		c.voter.ResetTimeout(now)
	}
}

// HandleReturnNotice shortens the timeout if it is at least twice the limit of peer, which can have completed an honest quorum.
// That limit starts at minAbsenceDuration and doubles with each use, so liars delay the growth only finitely, and never below that start.
func (c *Coordinator) HandleReturnNotice(now time.Time, peer protocol.ValidatorIndex) {
	state := &c.absence
	if limit := minAbsenceDuration << state.shorteningCounts[peer]; c.voter.GetTimeout(c.voter.GetTimerView()) >= 2*limit {
		if state.shorteningCounts == nil {
			state.shorteningCounts = map[protocol.ValidatorIndex]int{}
		}
		state.shorteningCounts[peer]++
		c.voter.ShortenTimeout(now, limit)
	}
}

// detectReturn reports whether validators have returned after a time without a quorum, whose views say nothing about the timeout.
// A partial sample can still show no quorum then, so any rise after a long time without one counts.
func (c *Coordinator) detectReturn(now time.Time) (hasReturned bool) {
	state, p := &c.absence, &c.config.Members.Parameters
	count := int(math.Round((1 - c.config.Sample.GetSilentShare() - c.config.Sample.GetUnconfirmedShare()) * float64(p.ValidatorCount)))
	if count > state.responsiveCount && state.startedAt.IsZero() {
		c.HandleValidatorReturn(now)
	}
	switch {
	case count >= p.Quorum:
		hasReturned, state.startedAt = !state.startedAt.IsZero() && now.Sub(state.startedAt) >= minAbsenceDuration, time.Time{}
	case state.startedAt.IsZero():
		state.startedAt, state.returnedAt = now, now
	case count > state.responsiveCount:
		hasReturned, state.returnedAt = now.Sub(state.returnedAt) >= minAbsenceDuration, now
	}
	state.responsiveCount = count
	return hasReturned
}

// tickTimer runs the view timer. In an outage, a view without an envelope ends after half of its timeout.
func (c *Coordinator) tickTimer(now time.Time) {
	if c.report != nil && c.detectReturn(now) {
		c.voter.ResetTimeout(now)
	}
	if c.report != nil {
		if view := c.voter.GetTimerView(); c.isLeaderSilent(view) || c.isStepLate(now) {
			c.voter.AdvanceTimer(now, view+1)
		}
		c.skipSuspectedLeaders(now)
	}
	view := c.voter.GetTimerView()
	var earlyBy time.Duration
	if c.report != nil && !c.isEnvelopeSeen[view] && c.config.Sample.IsOutage() {
		earlyBy = c.voter.GetTimeout(view) / 2
	}
	c.voter.Tick(now, earlyBy)
}
