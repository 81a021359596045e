// Package peerhealth is a validator's failure detector. It does no I/O and reads no clock.
//
// Every running member of the sample sends a status at least once per refresh interval. A member is suspected after one missing
// refresh, and unresponsive after [ResponseTimeout], which single losses do not reach. Members that stop together
// are suspected sooner under load: as soon as most others have sent two more statuses.
//
// The suspected share of the sample gives the [Condition] of the network. One partial sample cannot tell an absent fifth, with which
// the rounds are fast, from an absent quarter, with which they fail. So each status tells whether its sender observes an outage.
// With 2,000 validators, about 8% do so in the first case and 62% in the second.
//
// The timeouts of rounds and polls follow the measured round trip of the sample ([Detector.GetAnswerTimeout]).
//
// A wrong result only ends an epoch or a view early, or sends a payment to another lane or gateway. No safety rule depends on it.
package peerhealth

import (
	"slices"
	"time"

	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/internal/protocol"
)

// ResponseTimeout is the time without a status after which a validator is unresponsive. It covers three refreshes.
const ResponseTimeout = 1200 * time.Millisecond

// Condition classifies the sample by its suspected members. A greater value is worse.
type Condition uint8

// Conditions.
const (
	// Healthy includes the times at which the arrivals say nothing about the peers: just after a start, and after a local pause.
	Healthy Condition = iota
	// Degraded means that the rounds can fail at other validators, whose partial samples have more suspected members than this one.
	Degraded
	// Outage means that more members are suspected than a faulty fifth usually explains.
	Outage
	// RoundsFailing means that too few members remain for a round, or that many of the remaining ones observe an outage.
	RoundsFailing
	// Minority means that most members of a partial sample are suspected, although the statuses of others arrive.
	Minority
)

// These are shares of the sample.
const (
	degradedShare = 1.0 / 6
	outageShare   = 0.24
	majorityShare = 0.5
	// Recent statuses of more than connectedShare show that this validator has not just been paused.
	connectedShare = 0.1
)

// reportedOutageShare is a share of the unsuspected members. It corresponds to about 23% of the validators being absent.
const reportedOutageShare = 0.4

// peerState holds times relative to Detector.origin.
type peerState struct {
	// roundArrival is lastArrival without the interim statuses.
	roundArrival                       time.Duration
	lastArrival, previousArrival       time.Duration
	observesOutage, isMember, isActive bool
	// roundTrip is the latest argument of RecordRoundTrip, or 0 without one.
	roundTrip time.Duration
}

// Timing describes when statuses are due.
type Timing struct {
	// ExpectedSince is the time from which missing statuses count.
	ExpectedSince time.Time
	// RefreshInterval is the longest time between the statuses of a running member, and Margin covers their varying delays.
	RefreshInterval, Margin time.Duration
}

// Detector holds the arrival times of the statuses. It is not safe for concurrent use.
type Detector struct {
	parameters *params.Parameters
	self       protocol.ValidatorIndex
	peers      []peerState // by validator
	// origin is ResponseTimeout before the start, so a peer without a status is unresponsive.
	origin  time.Time
	members []protocol.ValidatorIndex

	// The last UpdateCondition has set these fields. isSuspected is by validator.
	condition                          Condition
	isSuspected                        []bool
	suspectedCount                     int
	hasMajorityContact, observesOutage bool
	// isOutageStarting lasts for a refresh interval from stoppedAt, the last time of haveMembersStopped.
	isOutageStarting bool
	stoppedAt        time.Time

	roundTrip       WindowedMinimum
	hasNewRoundTrip bool
	probe           probeState

	sortBuffer []time.Duration
}

// NewDetector returns a Detector without members.
func NewDetector(now time.Time, parameters *params.Parameters, self protocol.ValidatorIndex) *Detector {
	count := parameters.ValidatorCount
	return &Detector{
		parameters: parameters, self: self, origin: now.Add(-ResponseTimeout),
		peers: make([]peerState, count), isSuspected: make([]bool, count),
	}
}

// SetMembers selects the validators whose refreshes are expected, and retains members.
// Only those that are also among activeMembers send a status in each round under load.
func (d *Detector) SetMembers(members, activeMembers []protocol.ValidatorIndex) {
	for _, member := range d.members {
		d.peers[member].isMember, d.peers[member].isActive = false, false
	}
	d.members = members
	for _, member := range members {
		d.peers[member].isMember = true
	}
	for _, member := range activeMembers {
		d.peers[member].isActive = d.peers[member].isMember
	}
}

// RecordStatus notes that the status of a round of validator has arrived.
func (d *Detector) RecordStatus(now time.Time, validator protocol.ValidatorIndex, observesOutage bool) {
	peer := &d.peers[validator]
	peer.previousArrival, peer.roundArrival, peer.observesOutage = peer.roundArrival, now.Sub(d.origin), observesOutage
	peer.lastArrival = peer.roundArrival
}

// RecordInterimStatus notes a status between two rounds. It can be far ahead of those of other members, so only its arrival counts.
func (d *Detector) RecordInterimStatus(now time.Time, validator protocol.ValidatorIndex) {
	d.peers[validator].lastArrival = now.Sub(d.origin)
}

// GetStatusAge returns the time since the last status of validator. Without one, it is ResponseTimeout at the start.
func (d *Detector) GetStatusAge(now time.Time, validator protocol.ValidatorIndex) time.Duration {
	return now.Sub(d.origin) - d.peers[validator].lastArrival
}

// IsResponsive reports whether validator has sent a status within ResponseTimeout.
func (d *Detector) IsResponsive(now time.Time, validator protocol.ValidatorIndex) bool {
	return d.GetStatusAge(now, validator) < ResponseTimeout
}

// IsResponsiveMember reports whether validator is a member and responsive.
func (d *Detector) IsResponsiveMember(now time.Time, validator protocol.ValidatorIndex) bool {
	return d.peers[validator].isMember && d.IsResponsive(now, validator)
}

// CountResponsive returns the number of responsive members.
func (d *Detector) CountResponsive(now time.Time) int { return d.countRecent(now, ResponseTimeout) }

// countRecent returns the number of members whose last status is younger than maxAge.
func (d *Detector) countRecent(now time.Time, maxAge time.Duration) (count int) {
	limit := now.Sub(d.origin) - maxAge
	for _, member := range d.members {
		if d.peers[member].lastArrival > limit {
			count++
		}
	}
	return count
}

// MeasureQuorumAge returns the least age within which the statuses of a quorum's share of the members have arrived.
// This validator counts as current. Unlike the Condition, the result does not wait for a missing refresh.
func (d *Detector) MeasureQuorumAge(now time.Time) time.Duration {
	ages := d.sortBuffer[:0]
	for _, member := range d.members {
		if member == d.self {
			ages = append(ages, 0)
		} else {
			ages = append(ages, d.GetStatusAge(now, member))
		}
	}
	if d.sortBuffer = ages; len(ages) == 0 {
		return 0
	}
	slices.Sort(ages)
	return ages[(len(ages)*d.parameters.Quorum-1)/d.parameters.ValidatorCount]
}

// UpdateCondition recomputes the round trip, the suspected members and the Condition.
func (d *Detector) UpdateCondition(now time.Time, timing Timing) {
	d.updateRoundTrip(now)
	clear(d.isSuspected)
	timeout := timing.RefreshInterval + timing.Margin
	if now.Sub(timing.ExpectedSince) <= timeout {
		d.condition, d.hasMajorityContact, d.observesOutage, d.isOutageStarting = Healthy, false, false, false
		return
	}
	if d.haveMembersStopped(now, timing.Margin) {
		d.stoppedAt = now
	}
	d.isOutageStarting = now.Sub(d.stoppedAt).Abs() <= timing.RefreshInterval
	suspectedCount, reportCount := d.suspectMembers(now.Sub(d.origin)-timeout, d.findCommonStop(now, timing.Margin))
	if d.hasMajorityContact = d.getShare(suspectedCount) < majorityShare; !d.hasMajorityContact {
		// This validator is the likely cause, so it suspects no single member, and counts only the unresponsive ones.
		clear(d.isSuspected)
		suspectedCount, reportCount = len(d.members)-d.CountResponsive(now), 0
	}
	d.suspectedCount, d.observesOutage = suspectedCount, d.getShare(suspectedCount) >= outageShare
	isSamplePartial := !d.parameters.IsSampleComplete()
	isDegraded, remainingCount := isSamplePartial && d.getShare(suspectedCount) >= degradedShare, len(d.members)-suspectedCount
	switch {
	case !d.hasMajorityContact && isSamplePartial && d.getShare(d.countRecent(now, timeout/2)) > connectedShare:
		d.condition = Minority
	case remainingCount < d.parameters.Alpha, isDegraded && float64(reportCount) >= reportedOutageShare*float64(remainingCount):
		d.condition = RoundsFailing
	case d.observesOutage:
		d.condition = Outage
	case isDegraded:
		d.condition = Degraded
	default:
		d.condition = Healthy
	}
}

func (d *Detector) getShare(memberCount int) float64 {
	return float64(memberCount) / float64(len(d.members))
}

// suspectMembers marks the members whose last status precedes limit, or activeLimit if they are active.
// reportCount of the others observe an outage.
func (d *Detector) suspectMembers(limit, activeLimit time.Duration) (suspectedCount, reportCount int) {
	for _, member := range d.members {
		if peer := &d.peers[member]; member != d.self && (peer.lastArrival < limit || peer.isActive && peer.lastArrival < activeLimit) {
			d.isSuspected[member] = true
			suspectedCount++
		} else if peer.observesOutage {
			reportCount++
		}
	}
	return suspectedCount, reportCount
}

// findCommonStop returns the time that precedes the last two statuses of the median active member by margin,
// if outageShare of the active members are responsive and have sent nothing since then. Otherwise it returns 0.
func (d *Detector) findCommonStop(now time.Time, margin time.Duration) time.Duration {
	arrivals := d.sortBuffer[:0]
	for _, member := range d.members {
		if peer := &d.peers[member]; peer.isActive {
			arrivals = append(arrivals, peer.previousArrival)
		}
	}
	if d.sortBuffer = arrivals; d.getShare(len(arrivals)) < majorityShare {
		return 0
	}
	slices.Sort(arrivals)
	limit, stoppedCount := arrivals[len(arrivals)/2]-margin, 0
	for _, member := range d.members {
		if peer := &d.peers[member]; peer.isActive && peer.lastArrival < limit && d.IsResponsive(now, member) {
			stoppedCount++
		}
	}
	if float64(stoppedCount) < outageShare*float64(len(arrivals)) {
		return 0
	}
	return limit
}

// haveMembersStopped reports whether outageShare of the active members are responsive and have sent nothing for timeout, while most have.
func (d *Detector) haveMembersStopped(now time.Time, timeout time.Duration) bool {
	activeCount, sentCount, stoppedCount := 0, 0, 0
	for _, member := range d.members {
		if d.peers[member].isActive {
			if activeCount++; d.GetStatusAge(now, member) < timeout {
				sentCount++
			} else if d.IsResponsive(now, member) {
				stoppedCount++
			}
		}
	}
	return d.getShare(sentCount) > majorityShare && float64(stoppedCount) >= outageShare*float64(activeCount)
}

// IsOutageStarting is true from about two rounds before IsOutage, until the stopped members are unresponsive. Slow rounds can set it too.
func (d *Detector) IsOutageStarting() bool { return d.isOutageStarting }

// GetOutageShare returns the suspected share of the sample if the last UpdateCondition found an outage, and otherwise 0.
func (d *Detector) GetOutageShare() float64 {
	if !d.IsOutage() {
		return 0
	}
	return d.getShare(d.suspectedCount)
}

// ObservesOutage reports whether this validator's own sample shows an Outage. The reports of others do not count, so none sustains itself.
func (d *Detector) ObservesOutage() bool { return d.observesOutage }

// GetCondition returns the result of the last UpdateCondition.
func (d *Detector) GetCondition() Condition { return d.condition }

// IsOutage reports whether the Condition is Outage or worse.
func (d *Detector) IsOutage() bool { return d.condition >= Outage }

// HasMajorityContact reports whether the last UpdateCondition found that the statuses of most members arrive.
func (d *Detector) HasMajorityContact() bool { return d.hasMajorityContact }

// IsSuspected reports whether the last UpdateCondition found the status of validator overdue, and those of most members not.
func (d *Detector) IsSuspected(validator protocol.ValidatorIndex) bool {
	return d.isSuspected[validator]
}
