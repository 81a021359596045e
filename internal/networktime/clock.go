// Package networktime provides the two clocks of a validator's reports (R11). It reads no clock itself: each method takes
// now, whose wall reading can be wrong or step, and whose monotonic reading has the right rate.
//
// The package describes a clock by its *origin*: its reading, in Unix milliseconds, at the start of the validator.
package networktime

import (
	"math"
	"slices"
	"time"

	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/internal/protocol"
)

// timeline converts between origins and readings.
type timeline struct{ startedAt time.Time }

// computeOrigin returns the origin of a clock that reads unixMillis at now.
func (t timeline) computeOrigin(now time.Time, unixMillis int64) int64 {
	return unixMillis - now.Sub(t.startedAt).Milliseconds()
}

// computeReading is the inverse of computeOrigin, and returns 0 for a time before 1970.
func (t timeline) computeReading(now time.Time, origin int64) uint64 {
	return uint64(max(origin+now.Sub(t.startedAt).Milliseconds(), 0))
}

// Clock is the wall clock, corrected by the sample if most of that contradicts it.
type Clock struct {
	timeline
	// toleratedCount members of a sample can be faulty, so their clocks alone correct nothing.
	toleratedCount int
	peerClocks     map[protocol.ValidatorIndex]peerClock
	permitted      originRange
	// permittedSinceStep ignores the peers' clocks that were requested before steppedAt.
	permittedSinceStep originRange
	// supportedOrigin is the latest origin that over half of the sample can have reached, if hasSupport says that so many clocks are known.
	supportedOrigin int64
	hasSupport      bool
	// wallOrigin is the origin of the wall clock at the last CompareWithPeers, and steppedAt is the last such call after a forward step.
	wallOrigin int64
	steppedAt  time.Time
}

type peerClock struct {
	originRange
	requestedAt time.Time
}

// maxDriftMillis is the largest advance of the wall clock's origin that is no step. It is the resolution of expires_at.
const maxDriftMillis = 1000

// originRange contains the origin of a clock, whatever the delays of the messages.
type originRange struct{ earliest, latest int64 }

var unboundedRange = originRange{math.MinInt64, math.MaxInt64}

// NewClock returns a Clock without the clocks of peers.
func NewClock(now time.Time, parameters *params.Parameters) *Clock {
	return &Clock{
		timeline: timeline{now}, wallOrigin: now.UnixMilli(), toleratedCount: parameters.SampleSize - parameters.Alpha,
		peerClocks: map[protocol.ValidatorIndex]peerClock{}, permitted: unboundedRange, permittedSinceStep: unboundedRange,
	}
}

func (c *Clock) computeWallOrigin(now time.Time) int64 {
	return c.computeOrigin(now, now.UnixMilli())
}

// RecordPeerClock records that peer has read unixMillis from its wall clock between requestedAt and now.
func (c *Clock) RecordPeerClock(now time.Time, peer protocol.ValidatorIndex, requestedAt time.Time, unixMillis int64) {
	origins := originRange{earliest: c.computeOrigin(now, unixMillis), latest: c.computeOrigin(requestedAt, unixMillis)}
	c.peerClocks[peer] = peerClock{origins, requestedAt}
}

// ForgetPeerClocks must follow a suspend of the host, during which the monotonic clock has stopped.
func (c *Clock) ForgetPeerClocks() {
	clear(c.peerClocks)
	c.permitted, c.permittedSinceStep, c.hasSupport = unboundedRange, unboundedRange, false
}

// CompareWithPeers limits the clock to the times that no majority is entirely before or after. The majority is among
// this validator and those of peers with a recorded clock, and must exceed toleratedCount.
func (c *Clock) CompareWithPeers(now time.Time, peers []protocol.ValidatorIndex) {
	if c.hasNewStep(now) {
		c.steppedAt = now
	}
	c.wallOrigin = c.computeWallOrigin(now)
	c.permitted, c.permittedSinceStep = c.computeLimits(peers, time.Time{}), c.computeLimits(peers, c.steppedAt)
	c.supportedOrigin, c.hasSupport = c.computeSupport(peers)
}

// computeSupport counts this validator as one of the majority, and an unknown clock as none.
func (c *Clock) computeSupport(peers []protocol.ValidatorIndex) (origin int64, hasSupport bool) {
	origins := []int64{unboundedRange.latest}
	for _, peer := range peers {
		if clock, isKnown := c.peerClocks[peer]; isKnown {
			origins = append(origins, clock.latest)
		}
	}
	majorityCount := (1+len(peers))/2 + 1
	if len(origins) < majorityCount {
		return 0, false
	}
	slices.Sort(origins)
	return origins[len(origins)-majorityCount], true
}

func (c *Clock) hasNewStep(now time.Time) bool {
	return c.computeWallOrigin(now)-c.wallOrigin > maxDriftMillis
}

// computeLimits ignores the clocks that were requested before minRequestTime.
func (c *Clock) computeLimits(peers []protocol.ValidatorIndex, minRequestTime time.Time) originRange {
	var earliest, latest []int64
	for _, peer := range peers {
		if clock, isKnown := c.peerClocks[peer]; isKnown && !clock.requestedAt.Before(minRequestTime) {
			earliest, latest = append(earliest, clock.earliest), append(latest, clock.latest)
		}
	}
	minorityCount := max(c.toleratedCount, (len(latest)+1)/2)
	if minorityCount >= len(latest) {
		return unboundedRange
	}
	slices.Sort(earliest)
	slices.Sort(latest)
	return originRange{earliest: earliest[len(earliest)-1-minorityCount], latest: latest[minorityCount]}
}

// ReadMillis returns the Unix time that is nearest to the wall clock within the limits of the last CompareWithPeers.
func (c *Clock) ReadMillis(now time.Time) uint64 {
	return c.computeReading(now, min(max(c.computeWallOrigin(now), c.permitted.earliest), c.permitted.latest))
}

// ReadSupportedMillis is ReadMillis, limited to what over half of all peers of the last CompareWithPeers support, this validator included.
// So the wrong clocks of a minority support no lead, even if they are most of the known ones. isKnown is false with too few of those.
func (c *Clock) ReadSupportedMillis(now time.Time) (unixMillis uint64, isKnown bool) {
	return c.computeReading(now, min(c.computeOrigin(now, int64(c.ReadMillis(now))), c.supportedOrigin)), c.hasSupport
}

// ReadLatestMillis is ReadMillis, except that a forward step of the wall clock holds until later clocks of peers contradict it.
// Such a step can be the end of a pause of the monotonic clock, which the earlier clocks of peers then lack.
func (c *Clock) ReadLatestMillis(now time.Time) uint64 {
	origin := c.computeWallOrigin(now)
	if !c.hasNewStep(now) {
		origin = min(origin, c.permittedSinceStep.latest)
	}
	return max(c.ReadMillis(now), c.computeReading(now, origin))
}
