// Package admission decides how much new work a gateway takes. It does no I/O and reads no clock.
//
// It has one signal: the queue delay, which is the time that queues add to the latency of a payment. A Meter measures
// it for each Resource, and a Controller keeps the greatest near TargetDelay. Slow rounds, as in a partition
// or with slow disks, are a queue delay only once they fill the windows of the lanes. See journal/queue-delay-admission.md.
package admission

import (
	"slices"
	"time"

	"voltra.dev/voltra/internal/protocol"
)

// TargetDelay is the queue delay of the admitted payments in an overload.
const TargetDelay = 400 * time.Millisecond

const (
	// A payment waits about this many times for a thread, for the verification of batches and for a link.
	schedulingWaitCount, verificationWaitCount, linkWaitCount = 6, 2, 4
	// The Meter reports the median of windowTickCount ticks, so a pause of any length is no queue delay.
	windowTickCount = 7
	// statementLifetime exceeds the interval between a member's refreshes.
	statementLifetime = time.Second
	// The faulty fifth alone cannot raise a delay that over 1/trustedShareDivisor of the sample must state.
	trustedShareDivisor = 3
	// Beside that fifth, 1/slackShareDivisor of slow members leaves a round too few answers.
	slackShareDivisor = 10
	// saturationHoldTime spans an epoch, because the work of a checkpoint comes in a burst.
	saturationHoldTime = 2 * time.Second
)

// Resource names a queue.
type Resource uint8

// The values of Resource.
const (
	ResourceLanes Resource = iota
	// ResourceLinks stands for this validator's link and those of the others.
	ResourceLinks
	// ResourceSample stands for the processors of the other validators.
	ResourceSample
	ResourceProcessors
	ResourceCount
)

// String returns the label of the resource in metrics.
func (r Resource) String() string { return [...]string{"lanes", "links", "sample", "processors"}[r] }

// Delays holds the queue delay of each Resource.
type Delays [ResourceCount]time.Duration

// GetNetworkDelay returns the delay that no other lane or gateway would avoid.
func (d *Delays) GetNetworkDelay() time.Duration { return max(d[ResourceLinks], d[ResourceSample]) }

// Waits holds single waits, as measured at one tick.
type Waits struct {
	// Scheduling is the wait of the event loop or of a request for a thread.
	Scheduling time.Duration
	// Verification is the age of the oldest batch that is not verified yet.
	Verification time.Duration
	// Link is the time that a message between two validators spends in queues.
	Link time.Duration
}

// HostLoad is what the host has observed since the previous tick.
type HostLoad struct {
	// SchedulingWait is Waits.Scheduling.
	SchedulingWait time.Duration
	// HasRejected tells that it has rejected submissions before the gateway could decline them.
	HasRejected bool
}

// GetProcessorDelay returns the queue delay of ResourceProcessors if every tick had these waits.
func (w Waits) GetProcessorDelay() time.Duration {
	return max(schedulingWaitCount*w.Scheduling, verificationWaitCount*w.Verification)
}

// Meter measures the Delays, except that of the lanes. The zero value is ready.
type Meter struct {
	tickCount         int
	processors, links [windowTickCount]time.Duration
	statements        map[protocol.ValidatorIndex]statement
	stated            []time.Duration // scratch space
	delays            Delays
	saturatedUntil    time.Time
}

type statement struct {
	delays    Delays
	expiresAt time.Time
}

// GetStatement returns the delays of this validator's own processors and link, for its status.
func (m *Meter) GetStatement() (processorDelay, linkDelay time.Duration) {
	return findMedian(m.processors), findMedian(m.links)
}

// RecordStatement notes a member's result of GetStatement.
func (m *Meter) RecordStatement(now time.Time, member protocol.ValidatorIndex, processorDelay, linkDelay time.Duration) {
	if m.statements == nil {
		m.statements = map[protocol.ValidatorIndex]statement{}
	}
	m.statements[member] = statement{Delays{ResourceSample: processorDelay, ResourceLinks: linkDelay}, now.Add(statementLifetime)}
}

// RecordTick updates the Delays.
func (m *Meter) RecordTick(now time.Time, waits Waits, sample []protocol.ValidatorIndex) {
	index := m.tickCount % windowTickCount
	m.tickCount++
	m.processors[index], m.links[index] = waits.GetProcessorDelay(), linkWaitCount*waits.Link
	processorDelay, linkDelay := m.GetStatement()
	m.sortStatements(now, sample, ResourceLinks)
	linkDelay = max(linkDelay, m.getStatedDelay(trustedShareDivisor))
	m.sortStatements(now, sample, ResourceSample)
	if m.getStatedDelay(slackShareDivisor) > TargetDelay {
		m.saturatedUntil = now.Add(saturationHoldTime)
	}
	m.delays = Delays{ResourceLinks: linkDelay, ResourceSample: m.getStatedDelay(trustedShareDivisor), ResourceProcessors: processorDelay}
}

// sortStatements fills m.stated, which starts with an additional 0.
func (m *Meter) sortStatements(now time.Time, sample []protocol.ValidatorIndex, resource Resource) {
	m.stated = append(m.stated[:0], make([]time.Duration, len(sample)+1)...)
	for index, member := range sample {
		if latest := m.statements[member]; now.Before(latest.expiresAt) {
			m.stated[index] = latest.delays[resource]
		}
	}
	slices.Sort(m.stated)
}

// getStatedDelay returns the greatest delay that over 1/shareDivisor of the members of m.stated have.
func (m *Meter) getStatedDelay(shareDivisor int) time.Duration {
	memberCount := len(m.stated) - 1
	return m.stated[memberCount-memberCount/shareDivisor]
}

// HasBacklog reports whether the processors had over TargetDelay at the latest two ticks. That can be a short burst, but no pause.
func (m *Meter) HasBacklog() bool {
	return m.tickCount >= 2 && min(m.processors[(m.tickCount-1)%windowTickCount], m.processors[(m.tickCount-2)%windowTickCount]) > TargetDelay
}

// HasSaturatedMembers reports whether enough members to delay a round have lately stated over TargetDelay for their processors.
// The faulty fifth can cause that, so it only explains decisions that are really late.
func (m *Meter) HasSaturatedMembers(now time.Time) bool { return now.Before(m.saturatedUntil) }

// GetDelays returns the result of the latest tick.
func (m *Meter) GetDelays() Delays { return m.delays }

func findMedian(window [windowTickCount]time.Duration) time.Duration {
	slices.Sort(window[:])
	return window[windowTickCount/2]
}
