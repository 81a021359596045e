package checkpoint

import (
	"slices"
	"time"
)

// A view has three steps, which end with its proposal, its lock and its certificate. A scheduled view also times out if one step is late.
// An early timeout costs little: the votes of a view stay valid until the next leader has proposed, so both leaders work in parallel.

// Durations describes the view of a certificate, as this validator saw it. Zero means unknown.
type Durations struct {
	View, LongestStep time.Duration
}

// GetDurations returns the zero value before the certificate.
func (c *Coordinator) GetDurations() Durations { return c.durations }

func (c *Coordinator) measureDurations(now time.Time, view uint32) Durations {
	durations := Durations{View: c.voter.MeasureView(now, view)}
	stepStart := now.Add(-durations.View)
	for _, stepEnd := range [...]time.Time{c.proposedAt, c.lockedAt, now} {
		if stepEnd.After(stepStart) {
			durations.LongestStep, stepStart = max(durations.LongestStep, stepEnd.Sub(stepStart)), stepEnd
		}
	}
	return durations
}

// getStepTimeout is twice the longest step of the previous checkpoint in view 0, and grows by half of that with each view.
func (c *Coordinator) getStepTimeout(view uint32) time.Duration {
	return max(2*c.config.PreviousDurations.LongestStep, c.config.ViewTimeout/4) * time.Duration(2+view) / 2
}

// isStepLate is false after the scheduled views, so liveness depends on the view timeout alone.
// It is also false in a recovery, whose leaders wait for the reports and approvals of survivors.
func (c *Coordinator) isStepLate(now time.Time) bool {
	view, reviewer := c.voter.GetTimerView(), c.config.Reviewer
	if view >= scheduledLeaderCount || c.config.PreviousDurations.LongestStep == 0 || reviewer.IsRecovering() || reviewer.HasLostVotes() {
		return false
	}
	// No leader can propose before a quorum has executed the previous checkpoint.
	if c.quorumAppliedAt.IsZero() {
		if c.proposedAt.IsZero() && !c.config.Sample.HasQuorumApplied() {
			return false
		}
		c.quorumAppliedAt = now
	}
	stepStart := slices.MaxFunc([]time.Time{c.quorumAppliedAt, c.proposedAt, c.lockedAt}, time.Time.Compare)
	return min(now.Sub(stepStart), c.voter.MeasureView(now, view)) >= c.getStepTimeout(view)
}

// isEarlierViewProgressing reports whether the leader of view must hold back its proposal, which would end the votes of an earlier view.
// The step timeouts follow the previous checkpoint, and are too short if the network has slowed since. So each step of the earlier view
// gets the time that the first envelope of this checkpoint took. A faulty leader can use that to delay only the scheduled views.
func (c *Coordinator) isEarlierViewProgressing(now time.Time, view uint32) bool {
	if c.reportedAt.IsZero() || c.firstEnvelopeAt.IsZero() || view == c.voter.GetView() || view >= scheduledLeaderCount {
		return false
	}
	stepStart := slices.MaxFunc([]time.Time{c.firstEnvelopeAt, c.proposedAt, c.lockedAt}, time.Time.Compare)
	return now.Sub(stepStart) < min(c.firstEnvelopeAt.Sub(c.reportedAt), c.voter.GetTimeout(view))
}
