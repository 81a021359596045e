package replica

import (
	"slices"
	"time"

	"voltra.dev/voltra/internal/protocol"
)

// The checkpoint time never decreases (R11), so a majority of clocks that is ahead for one report would expire every
// new payment until the real time has caught up. A report therefore omits a *jump*, a lead of the wall clock over the
// checkpoint time, while the monotonic clock or the clocks of the sample contradict it. The reported time
// then advances from the checkpoint time at the monotonic rate, so no peer can stop it.
const (
	// maxClockLead is the largest lead that is not a jump. It exceeds the time from a report to its checkpoint.
	maxClockLead = 5 * time.Second
	// maxJumpDelay is the time after which a report has a jump in spite of any contradiction.
	maxJumpDelay = 15 * time.Minute
)

// reportClock describes each clock by its *origin*: its reading, in Unix milliseconds, at startedAt.
type reportClock struct {
	startedAt time.Time
	// checkpointOrigin is the highest origin that a checkpoint's time has shown.
	checkpointOrigin int64
	// ownOrigin is that of the wall clock at its last use, or 0 after a suspend.
	ownOrigin   int64
	peerOrigins map[protocol.ValidatorIndex]int64
	// jumpedAt is the time of the first report since which a jump is contradicted, or zero.
	jumpedAt time.Time
}

func newReportClock(now time.Time, checkpointMillis uint64) reportClock {
	return reportClock{startedAt: now, checkpointOrigin: int64(checkpointMillis), ownOrigin: now.UnixMilli(), peerOrigins: map[protocol.ValidatorIndex]int64{}}
}

// computeOrigin returns the origin of a clock that reads unixMillis at now.
func (c *reportClock) computeOrigin(now time.Time, unixMillis int64) int64 {
	return unixMillis - now.Sub(c.startedAt).Milliseconds()
}

func (c *reportClock) recordPeerClock(now time.Time, peer protocol.ValidatorIndex, unixMillis int64) {
	c.peerOrigins[peer] = c.computeOrigin(now, unixMillis)
}

// resetOrigins follows a time that the monotonic clock has not measured.
func (c *reportClock) resetOrigins() {
	c.ownOrigin = 0
	clear(c.peerOrigins)
}

// findSampleOrigin returns the highest origin that all members have reached, apart from as many as can be faulty.
// Those without a reading count among the latter, so the result is the lowest origin once that many lack one.
// It is 0 if too few have a reading for a checkpoint to form.
func (r *Replica) findSampleOrigin() int64 {
	parameters := &r.config.Genesis.Parameters
	minCount, requiredCount := parameters.SampleSize/2, parameters.Alpha
	if parameters.IsSampleComplete() {
		minCount, requiredCount = parameters.Quorum, parameters.CountHonest()
	}
	var origins []int64
	for _, member := range r.leases.GetSample(r.epochs[0].number).Members {
		if origin, isKnown := r.reportClock.peerOrigins[member]; isKnown {
			origins = append(origins, origin)
		}
	}
	if len(origins) < max(minCount, 1) {
		return 0
	}
	slices.Sort(origins)
	return origins[max(len(origins)-requiredCount, 0)]
}

// chooseReportTime returns the clock for the report of the closing epoch. It is never after now.
func (r *Replica) chooseReportTime(now time.Time) time.Time {
	clock := &r.reportClock
	origin := clock.computeOrigin(now, now.UnixMilli())
	supportedOrigin := max(clock.checkpointOrigin, r.findSampleOrigin())
	if clock.ownOrigin != 0 {
		supportedOrigin = max(clock.checkpointOrigin, min(supportedOrigin, clock.ownOrigin))
	}
	if supportedOrigin >= origin-maxClockLead.Milliseconds() {
		clock.jumpedAt = time.Time{}
	} else if clock.jumpedAt.IsZero() {
		clock.jumpedAt = now
	}
	if !clock.jumpedAt.IsZero() && now.Sub(clock.jumpedAt) < maxJumpDelay {
		return time.UnixMilli(now.UnixMilli() - origin + supportedOrigin)
	}
	clock.ownOrigin = origin
	return now
}

func (c *reportClock) recordCheckpoint(now time.Time, checkpointMillis uint64) {
	c.checkpointOrigin = max(c.checkpointOrigin, c.computeOrigin(now, int64(checkpointMillis)))
}
