// Package egress divides a validator's upload among the answers that peers request, so that none delays the votes.
//
// Votes, shards and all other messages that no peer can order leave at once. Every answer waits in a [Queue] or behind a [Flow]
// of the one [Scheduler]. The capacity of the link is unknown, and its queue is usually in another device. So a [Prober]
// measures the delay in that queue, and each [Class] lowers its rate at a delay that the classes above it still accept.
// The package does no I/O and reads no clock. See journal/egress.md.
package egress

import (
	"slices"
	"sync"
	"time"
)

const (
	// MaxBytesPerSecond limits all answers together, which bounds their cost in processor time and disk reads.
	MaxBytesPerSecond = 12 << 20
	// After an idle period, a Flow can send the bytes of burstDuration at once.
	burstDuration = 250 * time.Millisecond
	// MaxBurstBytes limits that burst.
	MaxBurstBytes = 1 << 20
	// minBaseBytesPerSecond is the base rate while the log grows slowly.
	minBaseBytesPerSecond = 16 << 10
	// logRateWindow is the time over which the growth of the log is averaged. It spans several checkpoints.
	logRateWindow = 8 * time.Second
)

// Scheduler holds the rates of the classes. It is safe for concurrent use.
type Scheduler struct {
	*upload
	// ownFlows are those from NewFlow of this Scheduler.
	ownFlows []*Flow
}

// upload is the state that a Scheduler has in common with the results of its Share.
type upload struct {
	mutex   sync.Mutex
	classes [ClassCount]classState
	link    LinkState
	// requiredRate averages the arguments of RecordRequiredBytes.
	requiredRate           movingRate
	refilledAt, adjustedAt time.Time
}

// Flow is one sender's access to the link. The flows of a class that have demand get equal parts of its rate.
type Flow struct {
	scheduler *Scheduler
	class     *classState
	// creditBytes is negative after an answer that has exceeded it. The mutex of scheduler guards it.
	creditBytes float64
}

// ClassStatus describes one Class for metrics and for admission.
type ClassStatus struct {
	// QueueDelay is the delay in the queue of the link, plus the time until every Flow of the class can send again.
	QueueDelay time.Duration
	// BytesPerSecond is the current limit. It is 0 for ClassVoting, which has none.
	BytesPerSecond int
}

// NewScheduler returns a Scheduler whose classes have their initial rates.
func NewScheduler() *Scheduler {
	s := &Scheduler{upload: &upload{requiredRate: movingRate{window: logRateWindow}}}
	for class, policy := range classPolicies {
		s.classes[class] = newClassState(policy, s.getBaseRate())
	}
	return s
}

// NewFlow adds a Flow to class, which must not be ClassVoting.
func (s *Scheduler) NewFlow(class Class) *Flow {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state := &s.classes[class]
	flow := &Flow{scheduler: s, class: state, creditBytes: state.getBurstBytes()}
	state.flows, s.ownFlows = append(state.flows, flow), append(s.ownFlows, flow)
	return flow
}

// Share returns a Scheduler of the same upload, for a sender that ends before s.
func (s *Scheduler) Share() *Scheduler { return &Scheduler{upload: s.upload} }

// RemoveFlows ends the flows from NewFlow of s, which then get no more credit.
func (s *Scheduler) RemoveFlows() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, removed := range s.ownFlows {
		removed.class.flows = slices.DeleteFunc(removed.class.flows, func(flow *Flow) bool { return flow == removed })
	}
	s.ownFlows = nil
}

// RecordRequiredBytes takes this validator's part of the upload with which its peers outpace a new checkpoint.
// The rate of those bytes is the base rate, from which the least rate of each class follows.
func (s *Scheduler) RecordRequiredBytes(byteCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.requiredRate.addBytes(byteCount)
}

func (s *Scheduler) getBaseRate() float64 {
	return max(minBaseBytesPerSecond, s.requiredRate.bytesPerSecond)
}

// AdjustRates adapts the classes to link, and reports whether any sends so much that it needs frequent measurements.
// It runs once in each tick.
func (s *Scheduler) AdjustRates(now time.Time, link LinkState) (isBusy bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.refillFlows(now)
	elapsed := min(max(now.Sub(s.adjustedAt), 0), maxProbeInterval)
	s.link, s.adjustedAt = link, now
	for class := ClassAgreement; class < ClassCount; class++ {
		state := &s.classes[class]
		isBusy = isBusy || state.isLimited || state.sentRate.bytesPerSecond > s.getBaseRate()
		state.adjustRate(now, elapsed, link, s.getBaseRate())
	}
	return isBusy
}

// refillFlows divides the upload since its last call. Each class gets its least rate, and the rest goes by priority.
func (s *Scheduler) refillFlows(now time.Time) {
	elapsed := now.Sub(s.refilledAt)
	// Concurrent callers read the clock in any order. Only a larger step back is one of the clock.
	if elapsed > 0 || elapsed < -time.Second {
		s.refilledAt = now
	}
	if elapsed <= 0 {
		return
	}
	s.requiredRate.advanceTime(elapsed)
	remainingBytes := MaxBytesPerSecond * elapsed.Seconds()
	var grantedBytes [ClassCount]float64
	for class := ClassCount - 1; class >= ClassAgreement; class-- {
		state := &s.classes[class]
		state.sentRate.advanceTime(elapsed)
		grantedBytes[class] = state.grantBytes(min(remainingBytes, state.getMinRate(s.getBaseRate())*elapsed.Seconds()))
		remainingBytes -= grantedBytes[class]
	}
	for class := ClassAgreement; class < ClassCount; class++ {
		state := &s.classes[class]
		remainingBytes -= state.grantBytes(min(remainingBytes, state.bytesPerSecond*elapsed.Seconds()-grantedBytes[class]))
	}
}

// GetStatus returns the state of each class.
func (s *Scheduler) GetStatus() (statuses [ClassCount]ClassStatus) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for class := range s.classes {
		state := &s.classes[class]
		statuses[class] = ClassStatus{QueueDelay: s.link.QueueDelay, BytesPerSecond: int(state.bytesPerSecond)}
		for _, flow := range state.flows {
			statuses[class].QueueDelay += flow.getDebtDuration()
		}
	}
	return statuses
}

// GetDelay returns 0 if the Flow can send an answer, and otherwise the least time until it can at the current rate.
func (f *Flow) GetDelay(now time.Time) time.Duration {
	f.scheduler.mutex.Lock()
	defer f.scheduler.mutex.Unlock()
	if f.scheduler.refillFlows(now); f.creditBytes >= 0 {
		return 0
	}
	return max(f.getDebtDuration(), time.Millisecond)
}

// ChargeBytes counts an answer that the Flow has sent.
func (f *Flow) ChargeBytes(now time.Time, byteCount int) {
	f.scheduler.mutex.Lock()
	defer f.scheduler.mutex.Unlock()
	f.scheduler.refillFlows(now)
	f.creditBytes -= float64(byteCount)
	f.class.sentRate.addBytes(byteCount)
	f.class.isLimited = f.class.isLimited || f.creditBytes < 0
}

func (f *Flow) getDebtDuration() time.Duration {
	return time.Duration(max(-f.creditBytes, 0) / f.class.bytesPerSecond * float64(time.Second))
}
