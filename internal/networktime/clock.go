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
	peerOrigins    map[protocol.ValidatorIndex]originRange
	permitted      originRange
}

// originRange contains the origin of a clock, whatever the delays of the messages.
type originRange struct{ earliest, latest int64 }

var unboundedRange = originRange{math.MinInt64, math.MaxInt64}

// NewClock returns a Clock without the clocks of peers.
func NewClock(now time.Time, parameters *params.Parameters) *Clock {
	return &Clock{timeline{now}, parameters.SampleSize - parameters.Alpha, map[protocol.ValidatorIndex]originRange{}, unboundedRange}
}

// RecordPeerClock records that peer has read unixMillis from its wall clock between requestedAt and now.
func (c *Clock) RecordPeerClock(now time.Time, peer protocol.ValidatorIndex, requestedAt time.Time, unixMillis int64) {
	c.peerOrigins[peer] = originRange{earliest: c.computeOrigin(now, unixMillis), latest: c.computeOrigin(requestedAt, unixMillis)}
}

// ForgetPeerClocks must follow a suspend of the host, during which the monotonic clock has stopped.
func (c *Clock) ForgetPeerClocks() {
	clear(c.peerOrigins)
	c.permitted = unboundedRange
}

// CompareWithPeers limits the clock to the times that no majority is entirely before or after. The majority is among
// this validator and those of peers with a recorded clock, and must exceed toleratedCount.
func (c *Clock) CompareWithPeers(peers []protocol.ValidatorIndex) {
	var earliest, latest []int64
	for _, peer := range peers {
		if origins, isKnown := c.peerOrigins[peer]; isKnown {
			earliest, latest = append(earliest, origins.earliest), append(latest, origins.latest)
		}
	}
	c.permitted = unboundedRange
	if minorityCount := max(c.toleratedCount, (len(latest)+1)/2); minorityCount < len(latest) {
		slices.Sort(earliest)
		slices.Sort(latest)
		c.permitted = originRange{earliest: earliest[len(earliest)-1-minorityCount], latest: latest[minorityCount]}
	}
}

// ReadMillis returns the Unix time that is nearest to the wall clock within the limits of the last CompareWithPeers.
func (c *Clock) ReadMillis(now time.Time) uint64 {
	return c.computeReading(now, min(max(c.computeOrigin(now, now.UnixMilli()), c.permitted.earliest), c.permitted.latest))
}
