package replica

import (
	"time"
)

// maxMeasuredEpochDuration is the longest time between two checkpoints in which all reports count as simultaneous.
const maxMeasuredEpochDuration = 10 * time.Second

// HandleSuspend implements Machine.
func (r *Replica) HandleSuspend() {
	r.reads.HandleSuspend()
	r.reportedAt = time.Time{}
	r.networkClock.ForgetPeerClocks()
}

// measureClockOffset compares this validator's report with the time of the applied checkpoint, the median of all reports.
// A right clock differs too if the validator began to vote during the epoch, if an outage separates the reports,
// or once after a catch-up. So the offset is the smaller of two measurements.
func (r *Replica) measureClockOffset() {
	reportedAt, openedAt := r.reportedAt, r.getClosingEpoch().GetOpeningTime()
	if reportedAt.IsZero() || r.votingSince.After(openedAt) || r.now.Sub(openedAt) > maxMeasuredEpochDuration {
		return
	}
	r.clockOffset, r.lastReportOffset = r.lastReportOffset, reportedAt.Sub(time.UnixMilli(int64(r.header.TimeMillis)))
	if r.lastReportOffset.Abs() < r.clockOffset.Abs() {
		r.clockOffset = r.lastReportOffset
	}
}
