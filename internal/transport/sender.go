package transport

import (
	"errors"
	"math/rand/v2"
	"sync"
	"syscall"
	"time"

	"voltra.dev/voltra/internal/egress"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

const (
	// maxBatchDatagrams bounds one system call, and so the time that a status waits behind other traffic.
	maxBatchDatagrams = 64
	maxBatchBytes     = 256 << 10
	// maxSubmittedBytes bounds, per class, the messages that the sender goroutine has not yet taken.
	maxSubmittedBytes = 64 << 20
	maxControlPackets = 1 << 14
)

// datagram is an outbound packet.
type datagram struct {
	address *socketAddress
	data    []byte
}

// controlPacket is the packet of an envelope along hops, a handshake packet, a pathFrame, other frames, or else a request for a possibly empty data packet.
type controlPacket struct {
	to      protocol.ValidatorIndex
	data    []byte
	frame   pathFrame
	address *socketAddress // of frame
	hops    hopList
	frames  []byte
}

// submissions is the work that other goroutines pass to the sender goroutine.
type submissions struct {
	messages  []protocol.Message
	costBytes [classCount]int
	control   []controlPacket
}

// sender turns messages into datagrams. It serves the peers of a class in round-robin order, one
// datagram at a time, and serves classOther only while no status is queued.
type sender struct {
	*Transport
	wake chan struct{}

	mutex     sync.Mutex
	submitted submissions

	relayQueue relayQueue

	// Owned by the sender goroutine.
	taken         submissions
	outboxes      [][classCount]outbox
	scheduled     [classCount]queue[protocol.ValidatorIndex]
	lastMessageID uint16
	storage       []byte // backs batch
	relayedPacket []byte // a copy, because its envelope overwrites storage
	batch         []datagram
	wheel         *delayWheel // nil without link emulation
}

func newSender(t *Transport) *sender {
	s := &sender{Transport: t, wake: make(chan struct{}, 1), outboxes: make([][classCount]outbox, len(t.peers)),
		lastMessageID: uint16(rand.Uint32()), storage: make([]byte, 0, maxBatchBytes)}
	t.relayFlow.CompareAndSwap(nil, egress.NewScheduler().NewFlow(egress.ClassRelay))
	if t.config.Link != nil {
		s.wheel = &delayWheel{slotDuration: t.config.ReadInterval}
	}
	return s
}

func (s *sender) enqueueMessages(messages []protocol.Message) {
	if len(messages) == 0 {
		return
	}
	s.mutex.Lock()
	for _, message := range messages {
		if !wire.IsWithinLimit(message.Payload) || IsStreamed(message.Payload, s.config.MaxDatagramBytes) {
			continue
		}
		if cost := &s.submitted.costBytes[getTrafficClass(wire.Kind(message.Payload[0]))]; *cost < maxSubmittedBytes {
			*cost += max(len(message.Payload), minMessageCostBytes)
			s.submitted.messages = append(s.submitted.messages, message)
		} else {
			s.counters.sendDropCount.Add(uint64(len(message.To)))
		}
	}
	s.mutex.Unlock()
	signalChannel(s.wake)
}

func (s *sender) enqueueControl(to protocol.ValidatorIndex, data []byte) {
	s.submitControl(controlPacket{to: to, data: data})
}

func (s *sender) enqueuePathFrame(to protocol.ValidatorIndex, address *socketAddress, frame pathFrame) {
	s.submitControl(controlPacket{to: to, frame: frame, address: address})
}

func (s *sender) enqueueFrames(to protocol.ValidatorIndex, frames []byte) {
	s.submitControl(controlPacket{to: to, frames: frames})
}

func (s *sender) submitControl(control controlPacket) {
	s.mutex.Lock()
	if len(s.submitted.control) < maxControlPackets {
		s.submitted.control = append(s.submitted.control, control)
	}
	s.mutex.Unlock()
	signalChannel(s.wake)
}

func (s *sender) run() {
	var releaseTime time.Duration
	done, relayTimer := s.lifetime.Done(), time.NewTimer(0)
	defer relayTimer.Stop()
	for s.lifetime.Err() == nil {
		now := s.getUptime()
		s.takeSubmissions(now)
		hadStatuses := s.scheduled[classStatus].countItems() > 0
		hasMore := s.sendScheduled(now)
		s.flushBatch()
		if hadStatuses && s.scheduled[classStatus].countItems() == 0 && s.config.OnStatusesSent != nil {
			s.config.OnStatusesSent()
		}
		if delay, hasRelayed := s.sendRelayed(now); hasRelayed {
			relayTimer.Reset(delay)
		}
		s.flushBatch()
		if s.wheel != nil {
			s.wheel.releaseDue(now, s.writeDatagrams)
		}
		if hasMore {
			continue
		}
		if s.wheel != nil && s.wheel.queuedBytes > 0 {
			if next := s.wheel.findNextRelease(); next != releaseTime {
				releaseTime = next
				s.wheelTimer.setDeadline(next)
			}
		}
		select {
		case <-s.wake:
		case <-relayTimer.C:
		case <-s.wheelTimer.expired:
		case <-done:
		}
	}
}

func (s *sender) takeSubmissions(now time.Duration) {
	s.mutex.Lock()
	s.submitted, s.taken = s.taken, s.submitted
	s.mutex.Unlock()
	for _, message := range s.taken.messages {
		class := getTrafficClass(wire.Kind(message.Payload[0]))
		for _, index := range message.To {
			remote := s.findPeer(index)
			if remote == nil {
				continue
			}
			destination, limitBytes := &s.outboxes[index][class], maxOutboxBytes
			destination.pushMessage(queuedMessage{message.Payload, now})
			if remote.current.Load() == nil {
				limitBytes = maxHandshakeOutboxBytes
				s.handshaker.requestHandshake(remote)
			} else {
				s.scheduleOutbox(index, class)
			}
			if droppedCount := destination.dropExcess(now, limitBytes); droppedCount > 0 {
				s.counters.sendDropCount.Add(droppedCount)
			}
		}
	}
	for _, control := range s.taken.control {
		s.sendControl(now, control)
	}
	clear(s.taken.messages)
	s.taken = submissions{messages: s.taken.messages[:0], control: s.taken.control[:0]}
}

func (s *sender) sendControl(now time.Duration, control controlPacket) {
	remote := &s.peers[control.to]
	switch {
	case control.hops != nil:
		s.emitEnvelope(now, control.hops, control.data)
	case control.data != nil:
		s.relayHandshake(now, remote, control.data)
		// Only probes, which need a session, show which address is reachable.
		for _, address := range remote.listAddresses() {
			s.emitPacket(now, control.to, address, append(s.reservePacket(), control.data...))
		}
	case control.frame.frameType != 0:
		if current := s.findSendingSession(remote); current != nil {
			s.emitPacket(now, control.to, control.address, current.sealPacket(appendPathFrame(s.reservePacket()[:dataHeaderBytes], control.frame), s.config.Self))
		}
	case control.frames != nil:
		if current := s.findSendingSession(remote); current != nil {
			s.emitDataPacket(now, remote, remote.findRoute(), current.sealPacket(append(s.reservePacket()[:dataHeaderBytes], control.frames...), s.config.Self))
		}
	default:
		for class := range classCount {
			s.counters.sendDropCount.Add(s.outboxes[control.to][class].dropExcess(now, maxOutboxBytes))
		}
		s.sendDataPacket(now, control.to)
	}
}

// findSendingSession returns nil if remote has no usable session. It requests a handshake when one is needed.
func (s *sender) findSendingSession(remote *peer) *session {
	current := remote.current.Load()
	if current == nil || current.nextNonce >= rekeyNonce {
		s.handshaker.requestHandshake(remote)
		if current == nil || current.nextNonce >= maxNonce {
			return nil
		}
	}
	return current
}

func (s *sender) scheduleOutbox(index protocol.ValidatorIndex, class trafficClass) {
	if source := &s.outboxes[index][class]; !source.isScheduled && source.messages.countItems() > 0 {
		source.isScheduled = true
		s.scheduled[class].pushItem(index)
	}
}

// sendScheduled builds up to one batch of datagrams and reports whether any outbox can still be scheduled.
func (s *sender) sendScheduled(now time.Duration) (hasMore bool) {
	statusPeers := s.scheduled[classStatus].peekItems(maxBatchDatagrams)
	s.prefetchPeers(statusPeers)
	s.prefetchPeers(s.scheduled[classOther].peekItems(maxBatchDatagrams - len(statusPeers)))
	for range maxBatchDatagrams {
		class := classStatus
		if s.scheduled[class].countItems() == 0 {
			if class = classOther; s.scheduled[class].countItems() == 0 {
				return false
			}
		}
		index := s.scheduled[class].popItem()
		source := &s.outboxes[index][class]
		source.isScheduled = false
		if source.messages.countItems() > 0 {
			s.sendDataPacket(now, index)
		}
	}
	return true
}

// sendDataPacket sends one datagram with the queued statuses of a peer and then its other messages.
func (s *sender) sendDataPacket(now time.Duration, index protocol.ValidatorIndex) {
	remote := &s.peers[index]
	current := s.findSendingSession(remote)
	if current == nil {
		return
	}
	packet, datagramBytes, route := s.reservePacket()[:dataHeaderBytes], s.getDatagramBytes(remote), remote.findRoute()
	if route != nil {
		datagramBytes = s.getEnvelopeBytes() - envelopeOverheadBytes
	}
	for class := range classCount {
		packet = s.appendFrames(packet, &s.outboxes[index][class], datagramBytes)
		s.scheduleOutbox(index, class)
	}
	s.emitDataPacket(now, remote, route, current.sealPacket(packet, s.config.Self))
}

// emitDataPacket takes a packet from reservePacket, and sends it directly if route is nil.
func (s *sender) emitDataPacket(now time.Duration, remote *peer, route hopList, packet []byte) {
	if remote.unansweredCount.Add(1); route == nil {
		s.emitPacket(now, remote.index, remote.address.Load(), packet)
		return
	}
	remote.relayedSentCount.Add(1)
	s.relayedPacket = append(s.relayedPacket[:0], packet...)
	s.emitEnvelope(now, route, s.relayedPacket)
}

// reservePacket returns an empty slice with capacity for one datagram, for the next emitPacket.
func (s *sender) reservePacket() []byte {
	if len(s.batch) == maxBatchDatagrams || cap(s.storage)-len(s.storage) < s.config.MaxDatagramBytes {
		s.flushBatch()
	}
	return s.storage[len(s.storage):]
}

func (s *sender) emitPacket(now time.Duration, index protocol.ValidatorIndex, address *socketAddress, packet []byte) {
	if address == nil {
		return
	}
	s.counters.sentDatagrams.addMessage(len(packet))
	if s.wheel != nil {
		delay, isLost := s.planPacket(index)
		if isLost {
			return
		}
		if link, canDuplicate := s.config.Link.(DuplicatingLink); canDuplicate {
			if copyDelay, isDuplicated := link.PlanDuplicate(); isDuplicated {
				s.wheel.addDatagram(now, copyDelay, datagram{address, packet})
			}
		}
		if delay > 0 {
			if !s.wheel.addDatagram(now, delay, datagram{address, packet}) {
				s.counters.sendErrorCount.Add(1)
			}
			return
		}
	}
	s.storage = s.storage[:len(s.storage)+len(packet)]
	s.batch = append(s.batch, datagram{address, packet})
}

func (s *sender) flushBatch() {
	s.writeDatagrams(s.batch)
	s.batch, s.storage = s.batch[:0], s.storage[:0]
}

func (s *sender) writeDatagrams(datagrams []datagram) {
	for len(datagrams) > 0 && s.lifetime.Err() == nil {
		sentCount, err := s.socket.writeBatch(datagrams[:min(len(datagrams), maxBatchDatagrams)])
		if err != nil {
			// The error belongs to one datagram, such as one for an unreachable network.
			// One that exceeds the MTU of the interface is lost like any other that a path cannot carry.
			if !errors.Is(err, syscall.EMSGSIZE) && s.counters.sendErrorCount.Add(1) == 1 {
				s.config.Logger.Warn("datagram send failed; further failures are only counted", "error", err)
			}
			sentCount++
		}
		datagrams = datagrams[sentCount:]
	}
}
