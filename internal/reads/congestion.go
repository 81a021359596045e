package reads

import "time"

// A status is late if it may be older than maxStatusAge on arrival. The bound of its age (memberClock.getEarliestTime) is
// one round trip, with the time in all queues. See journal/admission.md.
const (
	// CongestedLateShare of the sample is more than the faulty validators can make late.
	CongestedLateShare = 1.0 / 3
	maxStatusAge       = 250 * time.Millisecond
	// maxDistantStatusAge replaces it while the sample is distant.
	maxDistantStatusAge = 550 * time.Millisecond
	// A queue stands once all statuses of a member have been late for standingQueueTime. A burst drains sooner.
	standingQueueTime = 250 * time.Millisecond
	// maxLateStatusGap ends the count of a member that has fallen silent.
	maxLateStatusGap = time.Second
	// lateStatuses.minAge grows by 1/minAgeGrowthDivisor of the time, so that it follows clock drift and a longer route.
	minAgeGrowthDivisor = 200
)

type lateStatuses struct {
	// first and last are the arrival times of a member's current run of late statuses. Both are 0 without one.
	first, last time.Duration
	// minAge is the least age of its statuses, and queueDelay what the latest one, at arrivedAt, had beyond that.
	minAge, queueDelay, arrivedAt time.Duration
}

func (l *lateStatuses) updateQueueDelay(age, arrival time.Duration) {
	if l.arrivedAt == 0 {
		l.minAge = age
	}
	l.minAge = min(l.minAge+(arrival-l.arrivedAt)/minAgeGrowthDivisor, age)
	l.queueDelay, l.arrivedAt = age-l.minAge, arrival
}

// recordStatusAge takes the times of a status on the clock of contactState.
func (m *Monitor) recordStatusAge(member *memberClock, sentAt, arrival time.Duration) {
	maxAge := maxDistantStatusAge
	if m.config.Leases.IsSampleNear() {
		maxAge = maxStatusAge
	}
	if member.anchorTime != 0 {
		member.late.updateQueueDelay(arrival-sentAt, arrival)
	}
	switch late := &member.late; {
	case arrival-sentAt <= maxAge || member.anchorTime == 0:
		late.first, late.last = 0, 0
	case late.first == 0 || arrival-late.last > maxLateStatusGap:
		late.first, late.last = arrival, arrival
	default:
		late.last = arrival
	}
}

// MeasureLateShare returns the share of the sample whose statuses pass a standing queue.
func (m *Monitor) MeasureLateShare(now time.Time) float64 { return m.MeasureQueuedShare(now, 0) }

// MeasureQueuedShare counts only the late members with minQueueDelay, which a long path alone does not cause.
func (m *Monitor) MeasureQueuedShare(now time.Time, minQueueDelay time.Duration) float64 {
	members, lateCount := m.config.Leases.GetSample(m.listLiveEpochs()[1]).Members, 0
	for _, member := range members {
		late := &m.freshness.members[member].late
		if late.queueDelay >= minQueueDelay && late.last-late.first >= standingQueueTime && now.Sub(m.contact.origin)-late.last <= maxLateStatusGap {
			lateCount++
		}
	}
	return float64(lateCount) / float64(len(members))
}
