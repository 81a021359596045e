package egress

import (
	"slices"
	"time"

	"voltra.dev/voltra/internal/peerhealth"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// An echo request holds the sender's time in milliseconds, and the echo repeats it. A queue at this validator's link delays
// the echoes of all peers. The age of a status would show only the inbound direction.
const (
	// The queue delay is the median of all peers, so no minority moves it. It shows a change within responseTickCount probes.
	responseTickCount = 8
	// A busy validator probes one peer in each tick, and less often the longer the queue is. Any other one does so every maxProbeInterval.
	maxProbeInterval = 800 * time.Millisecond
	// A peer without an echo for echoTimeout counts as down. Until then, its missing echo counts as delayed.
	echoTimeout = 4 * maxProbeInterval
	// The round trip without a queue is the least one of the current and the previous pathPeriod.
	pathPeriod = 30 * time.Second
	// A queue of answers drains within ambientPeriod, once the classes have lowered their rates.
	ambientPeriod = 5 * time.Second
)

// LinkState is a measurement of this validator's link.
type LinkState struct {
	// QueueDelay is the part of a round trip that is spent in queues. It is 0 if no peer answers.
	QueueDelay time.Duration
	// AmbientDelay is the least QueueDelay of the current and the previous ambientPeriod. Busy processors or jitter cause it, not the answers.
	AmbientDelay time.Duration
	// ResponseTime is the time after which QueueDelay shows the effect of a new rate. It is positive.
	ResponseTime time.Duration
}

// Prober measures the LinkState for a Scheduler. It is not safe for concurrent use.
type Prober struct {
	scheduler *Scheduler
	actions   *protocol.Actions
	origin    time.Time
	// paths starts with the peer that was probed last.
	paths        []*path
	probedAt     time.Time
	probeCount   int
	ambientDelay peerhealth.WindowedMinimum
}

type path struct {
	peer protocol.ValidatorIndex
	// awaitedSince is the time of the first request after the latest echo, or zero without one.
	awaitedSince time.Time
	roundTrip    time.Duration
	pathDelay    peerhealth.WindowedMinimum
}

// NewProber returns a Prober that probes peers in turn.
func NewProber(now time.Time, scheduler *Scheduler, peers []protocol.ValidatorIndex, actions *protocol.Actions) *Prober {
	p := &Prober{scheduler: scheduler, actions: actions, origin: now}
	for _, peer := range peers {
		p.paths = append(p.paths, &path{peer: peer})
	}
	return p
}

// BuildEcho returns the answer to a wire.KindEchoRequest, which has the same size.
func BuildEcho(from protocol.ValidatorIndex, request []byte) protocol.Message {
	return protocol.Message{To: []protocol.ValidatorIndex{from}, Payload: append([]byte{byte(wire.KindEcho)}, request[1:]...)}
}

// HandleEcho processes a wire.KindEcho. A false time changes only the measurement of its sender.
func (p *Prober) HandleEcho(now time.Time, from protocol.ValidatorIndex, message []byte) {
	reader, uptime := wire.NewReader(message[1:]), now.Sub(p.origin)
	sentMillis := reader.ReadUvarint()
	index := slices.IndexFunc(p.paths, func(candidate *path) bool { return candidate.peer == from })
	if reader.Finish() == nil && index >= 0 && uptime >= 0 && sentMillis <= uint64(uptime.Milliseconds()) {
		probed := p.paths[index]
		probed.roundTrip, probed.awaitedSince = uptime-time.Duration(sentMillis)*time.Millisecond, time.Time{}
		probed.pathDelay.AddValue(now, probed.roundTrip, pathPeriod)
	}
}

// Tick passes the LinkState to the Scheduler, and sends an echo request if one is due. isSuspected tells of another sign of a queue.
func (p *Prober) Tick(now time.Time, tickInterval time.Duration, isSuspected bool) LinkState {
	if now.Before(p.origin) {
		p.origin = now
	}
	link, interval := p.measureLink(now, tickInterval), maxProbeInterval
	if isBusy := p.scheduler.AdjustRates(now, link); isBusy || isSuspected || p.probeCount < len(p.paths) {
		interval = min(link.QueueDelay/2, maxProbeInterval)
	}
	if len(p.paths) == 0 || now.Sub(p.probedAt).Abs() < interval-tickInterval/2 {
		return link
	}
	next := p.paths[len(p.paths)-1]
	copy(p.paths[1:], p.paths)
	p.paths[0], p.probedAt, p.probeCount = next, now, p.probeCount+1
	if next.awaitedSince.IsZero() {
		next.awaitedSince = now
	}
	p.SendEchoRequest(now, next.peer)
	return link
}

// SendEchoRequest sends a wire.KindEchoRequest to any peer.
func (p *Prober) SendEchoRequest(now time.Time, peer protocol.ValidatorIndex) {
	p.actions.Send(wire.NewMessage(wire.KindEchoRequest, uint64(now.Sub(p.origin).Milliseconds())), peer)
}

func (p *Prober) measureLink(now time.Time, tickInterval time.Duration) LinkState {
	queueDelays, pathDelays := make([]time.Duration, 0, len(p.paths)), make([]time.Duration, 0, len(p.paths))
	for _, probed := range p.paths {
		var waitTime time.Duration
		if !probed.awaitedSince.IsZero() {
			waitTime = now.Sub(probed.awaitedSince)
		}
		if !probed.pathDelay.IsEmpty() && waitTime < echoTimeout {
			pathDelay := probed.pathDelay.GetValue()
			queueDelays, pathDelays = append(queueDelays, max(probed.roundTrip, waitTime)-pathDelay), append(pathDelays, pathDelay)
		}
	}
	queueDelay := findLowerMedian(queueDelays)
	p.ambientDelay.AddValue(now, queueDelay, ambientPeriod)
	return LinkState{QueueDelay: queueDelay, AmbientDelay: p.ambientDelay.GetValue(), ResponseTime: findLowerMedian(pathDelays) + tickInterval*responseTickCount}
}

// findLowerMedian sorts values, and returns 0 if there are none.
func findLowerMedian(values []time.Duration) time.Duration {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}
