package peerhealth

import (
	"cmp"
	"slices"
	"time"

	"voltra.dev/voltra/internal/protocol"
)

const (
	// The round trip of the sample is the one within which roundTripPercent of the members answer. A faulty fifth cannot raise it far.
	roundTripPercent = 60
	// Its least value of the last one or two roundTripPeriod counts, because a congestion passes sooner than a route changes.
	roundTripPeriod = 5 * time.Minute
	// MinAnswerTimeout covers the queues and the ticks of a sample without any path delay.
	MinAnswerTimeout = 160 * time.Millisecond
	// MaxAnswerTimeout covers worldwide delays. It also applies until enough members have answered.
	MaxAnswerTimeout = 320 * time.Millisecond
)

// RecordRoundTrip notes that validator has answered a request after roundTrip.
func (d *Detector) RecordRoundTrip(validator protocol.ValidatorIndex, roundTrip time.Duration) {
	d.peers[validator].roundTrip, d.hasNewRoundTrip = min(max(roundTrip, 1), MaxAnswerTimeout), true
}

func (d *Detector) updateRoundTrip(now time.Time) {
	if !d.hasNewRoundTrip {
		return
	}
	roundTrips := d.sortBuffer[:0]
	for _, member := range d.members {
		roundTrips = append(roundTrips, cmp.Or(d.peers[member].roundTrip, MaxAnswerTimeout))
	}
	slices.Sort(roundTrips)
	d.sortBuffer, d.hasNewRoundTrip = roundTrips, false
	d.roundTrip.AddValue(now, roundTrips[(len(roundTrips)*roundTripPercent-1)/100], roundTripPeriod)
}

// GetRoundTrip returns the round trip of the sample without queues, as of the last UpdateCondition.
func (d *Detector) GetRoundTrip() time.Duration {
	return cmp.Or(d.roundTrip.GetValue(), MaxAnswerTimeout)
}

// GetAnswerTimeout returns the time within which most members answer unless the network is congested.
func (d *Detector) GetAnswerTimeout() time.Duration {
	return min(max(2*d.GetRoundTrip(), MinAnswerTimeout), MaxAnswerTimeout)
}

// WindowedMinimum is the least value of the current and the previous period. The zero value is empty.
type WindowedMinimum struct {
	periodStart       time.Time
	current, previous time.Duration
}

// AddValue starts a new period first if period has passed.
func (m *WindowedMinimum) AddValue(now time.Time, value, period time.Duration) {
	if m.IsEmpty() {
		m.current = value
	}
	if now.Sub(m.periodStart).Abs() >= period {
		m.periodStart, m.previous, m.current = now, m.current, value
	}
	m.current = min(m.current, value)
}

// GetValue returns 0 if m is empty.
func (m *WindowedMinimum) GetValue() time.Duration { return min(m.current, m.previous) }

// IsEmpty reports whether AddValue has never been called.
func (m *WindowedMinimum) IsEmpty() bool { return m.periodStart.IsZero() }
