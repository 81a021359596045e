package simulator

import (
	"time"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/transport"
	"voltra.dev/voltra/internal/wire"
)

const (
	// A stream that was idle for streamIdleTimeout needs a TCP and a Noise handshake, of two one-way delays each.
	streamIdleTimeout    = 30 * time.Second
	streamDialDelayCount = 4
	streamBytesPerSecond = 32 << 20
	retransmissionDelay  = 200 * time.Millisecond
	maxTransmissionCount = 4
	// maxUplinkDelay models the bounded send queues.
	maxUplinkDelay = 2 * time.Second
)

// cut blocks the traffic between the validators inside it and the others.
type cut struct {
	isInside                      []bool
	blocksOutbound, blocksInbound bool
	// isExempt, if set, selects validators that reach both sides.
	isExempt func(protocol.ValidatorIndex) bool
}

// impairment degrades what some validators send.
type impairment struct {
	isAffected                      []bool
	lossPercent, duplicationPercent float64
	maxExtraDelay                   time.Duration
}

// networkConditions changes only between steps.
type networkConditions struct {
	cuts        []*cut
	impairments []*impairment
}

func (c *networkConditions) isBlocked(from, to protocol.ValidatorIndex) bool {
	for _, active := range c.cuts {
		if active.isExempt != nil && (active.isExempt(from) || active.isExempt(to)) {
			continue
		}
		if isFromInside := active.isInside[from]; isFromInside != active.isInside[to] &&
			(isFromInside && active.blocksOutbound || !isFromInside && active.blocksInbound) {
			return true
		}
	}
	return false
}

// datagramFate is what happens to one datagram. All messages in it share that.
type datagramFate struct {
	delay step
	// duplicateDelay is 0 unless the datagram arrives twice. The transport would drop the second copy,
	// so duplication tests more than production needs.
	duplicateDelay step
	isLost         bool
}

// openDatagram is the last datagram to one peer, which later messages of the same call can join.
type openDatagram struct {
	datagramFate
	call      uint32
	freeBytes int32
	firstKind wire.Kind
}

// coalescer is scratch space of sendMessages.
type coalescer struct {
	call      uint32
	datagrams []openDatagram // by peer
}

// sendMessages models one call of transport.Send with the messages of both lists.
func (v *validator) sendMessages(first, second []protocol.Message) {
	if len(first)+len(second) == 0 {
		return
	}
	v.shard.coalescer.call++
	for _, isStatusPass := range [...]bool{true, false} {
		for _, messages := range [...][]protocol.Message{first, second} {
			for _, message := range messages {
				if len(message.Payload) > 0 && (wire.Kind(message.Payload[0]) == wire.KindStatus) == isStatusPass {
					v.sendMessage(message)
				}
			}
		}
	}
}

func (v *validator) sendMessage(message protocol.Message) {
	s := v.shard
	isStreamed := transport.IsStreamed(message.Payload, s.plan.MaxDatagramBytes)
	for _, to := range message.To {
		delivery := event{payload: message.Payload, from: v.index, to: to, due: s.now}
		if to == v.index {
			s.insertEvent(delivery)
			continue
		}
		if int(to) >= len(s.validators) {
			continue
		}
		var fate datagramFate
		if isStreamed {
			fate, delivery.size = v.planStreamMessage(to, message.Payload), getStreamSize(len(message.Payload))
		} else {
			fate, delivery.size = v.planDatagramMessage(to, message.Payload)
		}
		delivery.size = s.scalePacket(wire.Kind(message.Payload[0]), delivery.size)
		if fate.isLost || s.conditions.isBlocked(v.index, to) || !wire.IsWithinLimit(message.Payload) {
			continue
		}
		v.sendPacket(fate.delay, delivery)
		if fate.duplicateDelay > 0 {
			v.sendPacket(fate.delay+fate.duplicateDelay, delivery)
		}
	}
}

// planDatagramMessage coalesces and fragments as the transport does. A message needs all its fragments.
func (v *validator) planDatagramMessage(to protocol.ValidatorIndex, payload []byte) (datagramFate, packetSize) {
	s := v.shard
	open := &s.coalescer.datagrams[to]
	if kind := wire.Kind(payload[0]); open.call != s.coalescer.call || (kind != open.firstKind && !v.canShareDatagram(int(to), open.firstKind, kind)) {
		open.call, open.freeBytes, open.firstKind = s.coalescer.call, 0, kind
	}
	capacity, framing := s.plan.MaxDatagramBytes-transport.DatagramOverheadBytes, transport.FrameOverheadBytes
	isFragmented := len(payload)+framing > capacity
	if isFragmented {
		framing = transport.FragmentOverheadBytes
	}
	var fate datagramFate
	datagramCount, sentBytes := 0, 0
	for remaining := len(payload); remaining > 0; {
		if fittingBytes := int(open.freeBytes) - framing; fittingBytes <= 0 || (!isFragmented && fittingBytes < remaining) {
			open.datagramFate, open.freeBytes = v.drawFate(to, wire.Kind(payload[0]) != wire.KindStatus), int32(capacity)
			datagramCount++
			sentBytes += transport.DatagramOverheadBytes
		}
		size := min(remaining, int(open.freeBytes)-framing)
		remaining, sentBytes, open.freeBytes = remaining-size, sentBytes+size+framing, open.freeBytes-int32(size+framing)
		fate.delay, fate.isLost = max(fate.delay, open.delay), fate.isLost || open.isLost
		fate.duplicateDelay = open.duplicateDelay
	}
	v.countMessage(to, payload[0], datagramCount, sentBytes)
	if now := s.now.getDuration(); v.uplinkFreeAt < now+maxUplinkDelay {
		v.uplinkFreeAt = max(v.uplinkFreeAt, now) + time.Duration(float64(sentBytes)*s.uplinkNanosPerByte)
	}
	return fate, packetSize{byteCount: uint32(sentBytes), datagramCount: uint16(datagramCount)}
}

// drawFate draws the fate of one datagram. Statuses do not wait for the uplink.
func (v *validator) drawFate(to protocol.ValidatorIndex, waitsForUplink bool) datagramFate {
	s := v.shard
	delay, fate := s.plan.Links.DrawDelay(v.random, v.index, to), datagramFate{isLost: s.plan.Links.DrawLoss(v.random)}
	if queueDelay := v.uplinkFreeAt - s.now.getDuration(); waitsForUplink && queueDelay > 0 {
		delay, fate.isLost = delay+queueDelay, fate.isLost || queueDelay >= maxUplinkDelay
	}
	for _, active := range s.conditions.impairments {
		if active.isAffected[v.index] {
			fate.isLost = v.random.Float64()*100 < active.lossPercent || fate.isLost
			if v.random.Float64()*100 < active.duplicationPercent {
				fate.duplicateDelay = 1 + roundToSteps(scaleDuration(delay+active.maxExtraDelay, v.random.Float64()))
			}
			delay += scaleDuration(active.maxExtraDelay, v.random.Float64())
		}
	}
	fate.delay = roundToSteps(delay)
	return fate
}

// planStreamMessage delivers in order, at the rate limit of a stream, and turns losses into delay.
func (v *validator) planStreamMessage(to protocol.ValidatorIndex, payload []byte) datagramFate {
	v.countMessage(to, payload[0], 0, len(payload))
	now := v.shard.now.getDuration()
	for attempt := range maxTransmissionCount {
		fate := v.drawFate(to, true)
		if fate.isLost {
			continue
		}
		arrival := now + fate.delay.getDuration() + time.Duration(attempt)*retransmissionDelay
		previousEnd, isOpen := v.process.streamEnds[to]
		if !isOpen || now-previousEnd > streamIdleTimeout {
			arrival += streamDialDelayCount * fate.delay.getDuration()
		}
		if previousEnd-now > time.Second {
			break // the peer's queue is full
		}
		arrival = max(arrival, previousEnd) + time.Duration(len(payload))*time.Second/streamBytesPerSecond
		v.process.streamEnds[to] = arrival
		return datagramFate{delay: roundToSteps(arrival - now)}
	}
	return datagramFate{isLost: true}
}
