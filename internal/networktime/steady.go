package networktime

import (
	"fmt"
	"slices"
	"time"

	"voltra.dev/voltra/internal/wire"
)

// ConfirmationPeriod is how long a Clock must lead a SteadyClock before that follows. No validator can tell an outage from
// clocks that are all ahead. The latter decline every new payment, so this is the time that operators have for a correction.
const ConfirmationPeriod = 24 * time.Hour

// SteadyClock is a lower bound of the real time: the highest time floor of a checkpoint plus the monotonic time since.
type SteadyClock struct {
	timeline
	origin int64
	// maxObservationGap limits what the time between two observations adds to observedDuration.
	maxObservationGap time.Duration
	observedAt        time.Time
	// periods ends with the one since the start of the validator. One from before that start can precede it.
	periods []observedPeriod
}

// observedPeriod is the part of a ConfirmationPeriod that has passed.
type observedPeriod struct {
	// lowestOrigin is the lowest origin of the Clock in the period, of which observedDuration has passed.
	lowestOrigin     int64
	observedDuration time.Duration
	// periodOrigin is that of the SteadyClock at the start of the period, and confirmedLagMillis is the least lead that the Clock had on it in the previous one.
	periodOrigin, confirmedLagMillis int64
}

// NewSteadyClock returns a SteadyClock that reads floorMillis at now.
func NewSteadyClock(now time.Time, floorMillis uint64, maxObservationGap time.Duration) *SteadyClock {
	return &SteadyClock{
		timeline: timeline{now}, origin: int64(floorMillis), maxObservationGap: maxObservationGap, observedAt: now,
		periods: []observedPeriod{{periodOrigin: int64(floorMillis), lowestOrigin: now.UnixMilli()}},
	}
}

// RecordFloor raises the clock to the time floor of an applied checkpoint.
func (c *SteadyClock) RecordFloor(now time.Time, floorMillis uint64) {
	c.origin = max(c.origin, c.computeOrigin(now, int64(floorMillis)))
}

// ObserveClock takes a result of Clock.ReadSupportedMillis. After each ConfirmationPeriod, the clock closes the least lead that those have had.
// It does so at twice the monotonic rate, so the duration of a clock fault bounds its effect, whatever its size.
func (c *SteadyClock) ObserveClock(now time.Time, clockMillis uint64) {
	observedOrigin, elapsed := c.computeOrigin(now, int64(clockMillis)), min(now.Sub(c.observedAt), c.maxObservationGap)
	c.observedAt = now
	if len(c.periods) > 1 && c.periods[0].lowestOrigin <= c.origin { // It can confirm no further lead.
		c.periods = slices.Delete(c.periods, 0, 1)
	}
	for index := range c.periods {
		p := &c.periods[index]
		p.lowestOrigin, p.observedDuration = min(p.lowestOrigin, observedOrigin), p.observedDuration+elapsed
		gainMillis := min(p.confirmedLagMillis, p.observedDuration.Milliseconds())
		c.origin = max(c.origin, min(p.periodOrigin+gainMillis, p.lowestOrigin))
		if p.observedDuration >= ConfirmationPeriod {
			c.origin = min(c.origin, p.lowestOrigin)
			*p = observedPeriod{lowestOrigin: observedOrigin, periodOrigin: c.origin, confirmedLagMillis: p.lowestOrigin - c.origin}
		}
	}
}

// ReadMillis returns the clock's Unix time.
func (c *SteadyClock) ReadMillis(now time.Time) uint64 { return c.computeReading(now, c.origin) }

// EncodePeriod returns the oldest period, with readings at now in place of its origins.
func (c *SteadyClock) EncodePeriod(now time.Time) (encoded []byte) {
	p := c.periods[0]
	for _, millis := range []uint64{c.computeReading(now, p.lowestOrigin), uint64(p.observedDuration.Milliseconds()), c.computeReading(now, p.periodOrigin), uint64(p.confirmedLagMillis)} {
		encoded = wire.AppendUvarint(encoded, millis)
	}
	return encoded
}

// RestorePeriod continues a result of EncodePeriod as if no time had passed until the start of this clock, which can only lower what it confirms.
func (c *SteadyClock) RestorePeriod(encoded []byte) error {
	reader := wire.NewReader(encoded)
	restored := observedPeriod{
		lowestOrigin: int64(reader.ReadUvarint()), observedDuration: time.Duration(reader.ReadUvarint()) * time.Millisecond,
		periodOrigin: int64(reader.ReadUvarint()), confirmedLagMillis: int64(reader.ReadUvarint()),
	}
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("decode the period of the steady clock: %w", err)
	}
	c.periods = []observedPeriod{restored, c.periods[len(c.periods)-1]}
	return nil
}
