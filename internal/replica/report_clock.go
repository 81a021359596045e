package replica

import (
	"slices"
	"time"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
)

// The checkpoint time never decreases (R11), so a majority of clocks that is ahead for one report would expire every
// new payment until the real time has caught up. A report therefore omits a *jump*, a lead of the wall clock over the
// checkpoint time, while more members of the sample contradict it than can be faulty. A silent member contradicts nothing.
const (
	// maxClockLead is the largest lead that is not a jump. It exceeds the time from a report to its checkpoint.
	maxClockLead = 5 * time.Second
	// maxJumpDelay is the time after which a report has a jump, counted from the last report at which most known clocks lacked it.
	maxJumpDelay = 15 * time.Minute
	// clockRenewalTimeout is how long a reading counts after the request for a newer one.
	clockRenewalTimeout = 3 * time.Second
)

// reportClock describes each clock by its *origin*: its reading, in Unix milliseconds, at startedAt.
type reportClock struct {
	startedAt time.Time
	// checkpointOrigin is the highest origin that a checkpoint's time has shown.
	checkpointOrigin int64
	readings         map[protocol.ValidatorIndex]clockReading
	// jumpedAt is the start of maxJumpDelay, or zero without a jump.
	jumpedAt time.Time
}

// clockReading is the wall clock in a peer's last lease ack.
type clockReading struct {
	origin int64
	// expiresAt is zero until a newer reading is requested.
	expiresAt time.Time
}

func (c clockReading) hasExpired(now time.Time) bool {
	return !c.expiresAt.IsZero() && now.After(c.expiresAt)
}

func newReportClock(now time.Time, checkpointMillis uint64) reportClock {
	return reportClock{startedAt: now, checkpointOrigin: int64(checkpointMillis), readings: map[protocol.ValidatorIndex]clockReading{}}
}

// computeOrigin returns the origin of a clock that reads unixMillis at now.
func (c *reportClock) computeOrigin(now time.Time, unixMillis int64) int64 {
	return unixMillis - now.Sub(c.startedAt).Milliseconds()
}

// hasJump reports whether a clock with origin leads the checkpoint time by over maxClockLead.
func (c *reportClock) hasJump(origin int64) bool {
	return origin-maxClockLead.Milliseconds() > c.checkpointOrigin
}

func (c *reportClock) recordPeerClock(now time.Time, peer protocol.ValidatorIndex, unixMillis int64) {
	c.readings[peer] = clockReading{origin: c.computeOrigin(now, unixMillis)}
}

func (c *reportClock) recordCheckpoint(now time.Time, checkpointMillis uint64) {
	c.checkpointOrigin = max(c.checkpointOrigin, c.computeOrigin(now, int64(checkpointMillis)))
}

// collectContradictions returns the sample's origins below minOrigin in ascending order, and the numbers of its readings below minOrigin and in all.
// A clock behind the checkpoint time is wrong whether or not the jump is real, unless most are, so origins omits it.
// It requests new readings from those members, whose clocks can have stepped too. The others stay, so that silence creates no majority against a jump.
func (r *Replica) collectContradictions(now time.Time, minOrigin int64) (origins []int64, behindCount, readingCount int) {
	clock := &r.reportClock
	for _, member := range r.leases.GetSample(r.getClosingEpoch().GetNumber()).Members {
		reading, isKnown := clock.readings[member]
		if !isKnown || reading.hasExpired(now) {
			continue
		}
		if readingCount++; reading.origin >= minOrigin {
			continue
		}
		if behindCount++; reading.origin >= clock.checkpointOrigin-maxClockLead.Milliseconds() {
			origins = append(origins, reading.origin)
		}
		if reading.expiresAt.IsZero() {
			clock.readings[member] = clockReading{origin: reading.origin, expiresAt: now.Add(clockRenewalTimeout)}
			r.leases.ExpireGrants(member)
		}
	}
	slices.Sort(origins)
	return origins, behindCount, readingCount
}

// chooseReportTime returns the clock for the report of the closing epoch. It is never after now.
func (r *Replica) chooseReportTime(now time.Time) time.Time {
	clock, parameters := &r.reportClock, &r.members.Parameters
	origin := clock.computeOrigin(now, now.UnixMilli())
	minOrigin, isFirstReport := origin-maxClockLead.Milliseconds(), clock.jumpedAt.IsZero()
	if !clock.hasJump(origin) {
		clock.jumpedAt = time.Time{}
		return now
	}
	minReadingCount, faultyCount := parameters.SampleSize/2, parameters.SampleSize-parameters.Alpha
	if parameters.IsSampleComplete() {
		minReadingCount, faultyCount = parameters.Quorum, max(parameters.FaultyCount, 1) // The median tolerates one wrong clock even if f is 0.
	}
	origins, behindCount, readingCount := r.collectContradictions(now, minOrigin)
	// A minority of the clocks can be most of one proposal's reports.
	medianIndex := max(faultyCount, readingCount/2)
	reportedOrigin, isMinority := origin, behindCount > medianIndex
	// Most clocks can lack only the end of a jump. Their median then replaces this validator's clock.
	if index := medianIndex - (behindCount - len(origins)); isMinority && index >= 0 && clock.hasJump(origins[index]) {
		reportedOrigin, isMinority = origins[index], false
		contradictionCount, _ := slices.BinarySearch(origins, reportedOrigin-maxClockLead.Milliseconds())
		origins = origins[:contradictionCount]
	}
	switch {
	case isFirstReport || isMinority:
		clock.jumpedAt = now
	case now.Sub(clock.jumpedAt) >= maxJumpDelay:
		origins = nil
	}
	if len(origins) > faultyCount {
		reportedOrigin = max(origins[faultyCount], clock.checkpointOrigin)
	} else if isMinority || isFirstReport && readingCount < minReadingCount { // The right clocks can be those that start later.
		reportedOrigin = clock.checkpointOrigin
	}
	return time.UnixMilli(now.UnixMilli() - origin + reportedOrigin)
}

// listExpiredEntries returns the indexes of the payments of batch that have expired by this validator's clock, if that has a jump (R11).
// If half of the known clocks trail it by over maxClockLead, their lower median replaces it, and must have a jump too.
// A void is not among them, because it is the only way to free the coin meanwhile.
func (r *Replica) listExpiredEntries(batch *lane.Batch) (indexes []int) {
	clock, nowMillis := &r.reportClock, r.now.UnixMilli()
	origin := clock.computeOrigin(r.now, nowMillis)
	if !clock.hasJump(origin) {
		return nil
	}
	origins := []int64{origin}
	for _, member := range r.leases.GetSample(batch.Epoch).Members {
		if reading, isKnown := clock.readings[member]; isKnown && member != r.config.Self && !reading.hasExpired(r.now) {
			origins = append(origins, reading.origin)
		}
	}
	slices.Sort(origins)
	if median := origins[(len(origins)-1)/2]; median < origin-maxClockLead.Milliseconds() {
		if !clock.hasJump(median) {
			return nil
		}
		nowMillis -= origin - median
	}
	for index := range batch.Payments {
		if entry := &batch.Payments[index]; !entry.IsVoid() && lane.IsExpired(entry.ExpiresAt, uint64(nowMillis)) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}
