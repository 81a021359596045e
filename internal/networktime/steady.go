package networktime

import "time"

// ConfirmationPeriod is how long a Clock must lead a SteadyClock before that follows. No validator can tell an outage from
// clocks that are all ahead. The latter decline every new payment, so this is the time that operators have for a correction.
const ConfirmationPeriod = 24 * time.Hour

// SteadyClock is a lower bound of the real time: the highest time floor of a checkpoint plus the monotonic time since.
type SteadyClock struct {
	timeline
	origin int64
	// maxObservationGap limits what the time between two observations adds to observedDuration.
	maxObservationGap time.Duration
	// lowestOrigin is the lowest origin of the Clock in the current period, of which observedDuration has passed at observedAt.
	lowestOrigin     int64
	observedDuration time.Duration
	observedAt       time.Time
	// periodOrigin is origin at the start of the period, and confirmedLagMillis is the least lead that the Clock had on it in the previous one.
	periodOrigin, confirmedLagMillis int64
}

// NewSteadyClock returns a SteadyClock that reads floorMillis at now.
func NewSteadyClock(now time.Time, floorMillis uint64, maxObservationGap time.Duration) *SteadyClock {
	return &SteadyClock{timeline: timeline{now}, origin: int64(floorMillis), periodOrigin: int64(floorMillis), maxObservationGap: maxObservationGap, lowestOrigin: now.UnixMilli(), observedAt: now}
}

// RecordFloor raises the clock to the time floor of an applied checkpoint.
func (c *SteadyClock) RecordFloor(now time.Time, floorMillis uint64) {
	c.origin = max(c.origin, c.computeOrigin(now, int64(floorMillis)))
}

// ObserveClock takes a result of Clock.ReadMillis. After each ConfirmationPeriod, the clock closes the least lead that those have had.
// It does so at twice the monotonic rate, so the duration of a clock fault bounds its effect, whatever its size.
func (c *SteadyClock) ObserveClock(now time.Time, clockMillis uint64) {
	observedOrigin := c.computeOrigin(now, int64(clockMillis))
	c.lowestOrigin = min(c.lowestOrigin, observedOrigin)
	c.observedDuration += min(now.Sub(c.observedAt), c.maxObservationGap)
	c.observedAt = now
	gainMillis := min(c.confirmedLagMillis, c.observedDuration.Milliseconds())
	c.origin = max(c.origin, min(c.periodOrigin+gainMillis, c.lowestOrigin))
	if c.observedDuration >= ConfirmationPeriod {
		c.origin = min(c.origin, c.lowestOrigin)
		c.periodOrigin, c.confirmedLagMillis = c.origin, c.lowestOrigin-c.origin
		c.lowestOrigin, c.observedDuration = observedOrigin, 0
	}
}

// ReadMillis returns the clock's Unix time.
func (c *SteadyClock) ReadMillis(now time.Time) uint64 { return c.computeReading(now, c.origin) }
