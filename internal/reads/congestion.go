package reads

import (
	"slices"
	"time"

	"voltra.dev/voltra/internal/snow"
)

// A status is late if it may be older than maxStatusAgePercent of the answer timeout on arrival. The bound of its age
// (memberClock.getEarliestTime) is one round trip, with the time in all queues. See journal/admission.md.
const (
	maxStatusAgePercent = 160
	// A queue stands once all statuses of a member have been late for standingQueueTime. A burst drains sooner.
	standingQueueTime = 250 * time.Millisecond
	// maxLateStatusGap ends the count of a member that has fallen silent.
	maxLateStatusGap = time.Second
	// lateStatuses.minAge grows by 1/minAgeGrowthDivisor of the time, so that it follows clock drift and a longer route.
	minAgeGrowthDivisor = 200
	// A queue grows, drains, or is full and drops datagrams. So an age that stays within maxSteadySpread for steadyTime
	// without loss is a longer route. See journal/bugs/kb231-route-change-paces-rounds.md.
	maxSteadySpread, steadyTime = 75 * time.Millisecond, 1500 * time.Millisecond
	// A member refreshes once in each 400 ms, so a gap of over maxRefreshGapMillis shows a loss. That counts for lossMemory.
	maxRefreshGapMillis, lossMemory = 700, 2 * steadyTime
)

type lateStatuses struct {
	// first and last are the arrival times of a member's current run of late statuses. Both are 0 without one.
	first, last time.Duration
	// minAge is the least age of its statuses, and queueDelay what the latest one, at arrivedAt, had beyond that.
	minAge, queueDelay, arrivedAt time.Duration
	// All ages since steadySince were from minSteadyAge to maxSteadyAge.
	steadySince, minSteadyAge, maxSteadyAge time.Duration
	// refreshMillis is the member's clock in its latest refresh, and lossyUntil is lossMemory after the latest gap.
	refreshMillis uint32
	lossyUntil    time.Duration
}

func (l *lateStatuses) updateQueueDelay(age, arrival time.Duration) {
	if l.arrivedAt == 0 {
		l.minAge = age
	}
	l.minAge = min(l.minAge+(arrival-l.arrivedAt)/minAgeGrowthDivisor, age)
	l.queueDelay, l.arrivedAt = age-l.minAge, arrival
	if l.minSteadyAge, l.maxSteadyAge = min(l.minSteadyAge, age), max(l.maxSteadyAge, age); l.maxSteadyAge-l.minSteadyAge > maxSteadySpread {
		l.steadySince, l.minSteadyAge, l.maxSteadyAge = arrival, age, age
	}
}

// recordRefresh takes a gap of over maxStatusDelay for a restart, or for a time outside the sample.
func (l *lateStatuses) recordRefresh(clockMillis uint32, arrival time.Duration) {
	if gapMillis := int64(clockMillis - l.refreshMillis); gapMillis > maxRefreshGapMillis && gapMillis < maxStatusDelay.Milliseconds() {
		l.lossyUntil = arrival + lossMemory
	}
	l.refreshMillis = clockMillis
}

func (l *lateStatuses) isStanding(now time.Duration) bool {
	return l.last-l.first >= standingQueueTime && now-l.last <= maxLateStatusGap
}

// recordStatusAge takes the times of a status on the clock of contactState.
func (m *Monitor) recordStatusAge(member *memberClock, header *snow.StatusHeader, sentAt, arrival time.Duration) {
	if header.IsRefresh {
		member.late.recordRefresh(header.ClockMillis, arrival)
	}
	maxAge := m.config.Leases.GetDetector().GetAnswerTimeout() * maxStatusAgePercent / 100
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
func (m *Monitor) MeasureLateShare(now time.Time) float64 {
	members, lateCount := m.config.Leases.GetSample(m.listLiveEpochs()[1]).Members, 0
	for _, member := range members {
		if m.freshness.members[member].late.isStanding(now.Sub(m.contact.origin)) {
			lateCount++
		}
	}
	return float64(lateCount) / float64(len(members))
}

// MeasureQueueDelay returns the median time that the latest statuses of the responsive members have waited in queues.
// A steady delay without loss is a longer route, and counts as none.
func (m *Monitor) MeasureQueueDelay(now time.Time) time.Duration {
	members, uptime := m.config.Leases.GetSample(m.listLiveEpochs()[1]).Members, now.Sub(m.contact.origin)
	delays := make([]time.Duration, 1, len(members)+1)
	for _, member := range members {
		switch late := &m.freshness.members[member].late; {
		case uptime-late.arrivedAt > maxLateStatusGap:
		case late.arrivedAt-late.steadySince >= steadyTime && late.lossyUntil <= uptime && late.queueDelay > 2*maxSteadySpread:
			delays = append(delays, 0)
		default:
			delays = append(delays, late.queueDelay)
		}
	}
	slices.Sort(delays)
	return delays[len(delays)/2]
}

// AreLinksCongested reports whether the statuses of over a third of the sample wait in queues for minQueueDelay, which is more than
// the faulty validators can cause. Unless over a quarter of the sample loses statuses, a steady delay is no queue.
func (m *Monitor) AreLinksCongested(now time.Time, minQueueDelay time.Duration) bool {
	members, uptime := m.config.Leases.GetSample(m.listLiveEpochs()[1]).Members, now.Sub(m.contact.origin)
	var delayedCount, unsteadyCount, lossyCount int
	for _, member := range members {
		late := &m.freshness.members[member].late
		if late.lossyUntil > uptime {
			lossyCount++
		}
		if late.queueDelay >= minQueueDelay && late.isStanding(uptime) {
			if delayedCount++; late.arrivedAt-late.steadySince < steadyTime {
				unsteadyCount++
			}
		}
	}
	if lossyCount > len(members)/4 {
		return delayedCount > len(members)/3
	}
	return unsteadyCount > len(members)/3
}
