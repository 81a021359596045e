package replica

import "time"

// A status is late if it may be older than maxStatusAge on arrival. The bound of its age (memberClock.getEarliestTime) is
// one round trip, with the time in all queues. See journal/admission.md.
const (
	maxStatusAge = 250 * time.Millisecond
	// maxDistantStatusAge replaces it while the sample is distant.
	maxDistantStatusAge = 550 * time.Millisecond
	// A queue stands once all statuses of a member have been late for standingQueueTime. A burst drains sooner.
	standingQueueTime = 250 * time.Millisecond
	// maxLateStatusGap ends the count of a member that has fallen silent.
	maxLateStatusGap = time.Second
)

// lateStatuses holds the arrival times of a member's current run of late statuses. Both are 0 without one.
type lateStatuses struct{ first, last time.Duration }

// recordStatusAge takes the times of a status on the clock of contactState.
func (r *Replica) recordStatusAge(member *memberClock, sentAt, arrival time.Duration) {
	maxAge := maxDistantStatusAge
	if r.leases.IsSampleNear() {
		maxAge = maxStatusAge
	}
	switch late := &member.late; {
	case arrival-sentAt <= maxAge || member.anchorTime == 0:
		*late = lateStatuses{}
	case late.first == 0 || arrival-late.last > maxLateStatusGap:
		*late = lateStatuses{arrival, arrival}
	default:
		late.last = arrival
	}
}

// measureLateShare returns the share of the sample whose statuses pass a standing queue.
func (r *Replica) measureLateShare(now time.Time) float64 {
	members, lateCount := r.leases.GetSample(r.epochs[1].number).Members, 0
	for _, member := range members {
		if late := r.freshness.members[member].late; late.last-late.first >= standingQueueTime && now.Sub(r.contact.origin)-late.last <= maxLateStatusGap {
			lateCount++
		}
	}
	return float64(lateCount) / float64(len(members))
}
