package transport

import (
	"bytes"
	"slices"
	"time"

	"voltra.dev/voltra/internal/wire"
)

const (
	defaultReadInterval = time.Millisecond
	// maxReadsPerBatch bounds the delay and size of one batch of Receive during a flood.
	maxReadsPerBatch = 8
	readBatchSize    = 32
	readBufferBytes  = 64 << 10
	statusSlabBytes  = 32 << 10
)

// inboundState is the receiver's state for one peer.
type inboundState struct {
	buckets          [classCount]tokenBucket
	reassembly       reassembly
	highestTimestamp uint64
	isRecovering     bool // a packet with an unknown session ID requested a handshake
	// Replays are charged to repeatedHandshakes, so they cannot block a peer that restarts.
	freshHandshakes, repeatedHandshakes, recoveries tokenBucket
	probes, hints                                   tokenBucket
}

// receiver turns datagrams into batches of messages.
type receiver struct {
	*Transport
	limits       [classCount]rateLimit
	states       []inboundState
	now          time.Duration
	backlog      backlogLimiter
	occupancy    float64
	arrivalNanos int64 // of the first datagram of batch
	packetIndex  int   // of the current packet in the last read
	batch        []Received
	statusSlab   []byte // statuses are never retained, so many share one allocation
}

func newReceiver(t *Transport) *receiver {
	limits, _ := computeReceiveLimits(t.countPeers())
	return &receiver{Transport: t, limits: limits, states: make([]inboundState, len(t.peers))}
}

func (r *receiver) run() {
	var sweepTime, waitStartTime time.Duration
	for r.lifetime.Err() == nil {
		packetCount, isDrained := 0, false
		for readCount := 0; readCount < maxReadsPerBatch && !isDrained; readCount++ {
			packets, err := r.socket.readBatch(readCount == 0)
			if err != nil && sleepUnlessDone(r.lifetime, r.config.ReadInterval) {
				r.config.Logger.Debug("datagram receive failed", "error", err)
			}
			if readCount == 0 {
				r.arrivalNanos = r.socket.getArrivalNanos()
			}
			r.now = r.getUptime()
			r.occupancy, _ = r.inbox.measureOccupancy()
			r.handleRead(time.Now(), packets, r.socket.getArrivalNanos())
			packetCount += len(packets)
			isDrained = len(packets) < readBatchSize
		}
		r.deliverBatch()
		if r.now-sweepTime > maxPartialAge {
			sweepTime = r.now
			for index := range r.states {
				r.states[index].reassembly.dropExpired(r.now)
			}
		}
		// Sleep only if the next datagram is likely to arrive meanwhile; otherwise block in the read.
		if canBatchReads && isDrained && packetCount > 0 && r.now-waitStartTime < r.config.ReadInterval/2 {
			r.waitForNextSlot()
		}
		waitStartTime = r.getUptime()
	}
}

// waitForNextSlot waits for at most Config.ReadInterval, which also bounds the delay of Close.
func (r *receiver) waitForNextSlot() {
	deadline := r.getUptime().Truncate(r.config.ReadInterval) + r.config.ReadInterval
	r.receiveTimer.setDeadline(deadline)
	for r.getUptime() < deadline {
		<-r.receiveTimer.expired
	}
}

func (r *receiver) deliverBatch() {
	if len(r.batch) == 0 {
		return
	}
	if !r.inbox.pushBatch(slices.Clone(r.batch), false) {
		r.counters.receiveDropCount.Add(uint64(len(r.batch)))
	}
	clear(r.batch)
	r.batch = r.batch[:0]
}

func (r *receiver) handlePackets(packets [][]byte) {
	r.prefetchSenders(packets)
	for index, packet := range packets {
		r.packetIndex = index
		r.handlePacket(packet)
	}
}

// handlePacket can overwrite packet and does not retain it.
func (r *receiver) handlePacket(packet []byte) {
	r.counters.receivedDatagrams.addMessage(len(packet))
	r.config.chargeInbound(len(packet))
	isValid := false
	switch {
	case len(packet) < DatagramOverheadBytes:
	case packet[0] == packetEnvelope:
		isValid = r.handleEnvelope(packet)
	default:
		isValid = r.handleSessionPacket(packet, false)
	}
	if !isValid {
		r.counters.invalidPacketCount.Add(1)
	}
}

// handleSessionPacket takes at least DatagramOverheadBytes.
func (r *receiver) handleSessionPacket(packet []byte, isRelayed bool) (isValid bool) {
	switch packet[0] {
	case packetData:
		return r.handleDataPacket(packet, isRelayed)
	case packetInitiation, packetResponse:
		return r.handleHandshakePacket(packet, isRelayed)
	}
	return false
}

func (r *receiver) handleHandshakePacket(packet []byte, isRelayed bool) (isValid bool) {
	remote := r.authenticateHandshake(packet)
	if remote == nil {
		return false
	}
	state := &r.states[remote.index]
	bucket, isFresh := &state.repeatedHandshakes, getTimestamp(packet) > state.highestTimestamp
	if packet[0] == packetResponse {
		if getSessionID(packet) != remote.initiationID.Load() {
			return true // a duplicate
		}
		bucket = &state.freshHandshakes
	} else if isFresh {
		bucket = &state.freshHandshakes
	}
	if !bucket.takeTokens(r.now, handshakeLimit, 1) {
		r.counters.rateLimitDropCount.Add(1)
		return true
	}
	if packet[0] == packetInitiation {
		state.highestTimestamp = max(state.highestTimestamp, getTimestamp(packet))
		if !isRelayed {
			r.recordSource(remote, r.socket.getSource(r.packetIndex))
		}
	}
	select {
	case r.handshaker.events <- handshakeEvent{remote: remote, packet: bytes.Clone(packet), isFresh: isFresh}:
	default:
		r.counters.receiveDropCount.Add(1)
	}
	return true
}

func (r *receiver) handleDataPacket(packet []byte, isRelayed bool) (isValid bool) {
	remote := r.findPeer(getSender(packet))
	if remote == nil {
		return false
	}
	found, isConfirmed := remote.findSession(getSessionID(packet))
	var frames []byte
	if found != nil {
		frames, isValid = found.openPacket(packet)
	}
	if !isValid && !isConfirmed {
		// The peer uses a session from before this process started, missed the confirmation of the current one, or has the keys of
		// an earlier response to the same initiation. The packet is unauthenticated, so the response is rate-limited and drops no session.
		if state := &r.states[remote.index]; state.recoveries.takeTokens(r.now, recoveryLimit, 1) {
			state.isRecovering = true
			r.handshaker.requestHandshake(remote)
			r.sender.enqueueControl(remote.index, nil)
		}
		return false
	}
	if !isValid {
		return false
	}
	if !isConfirmed {
		r.promoteSession(remote, found)
	} else if state := &r.states[remote.index]; state.isRecovering && found == remote.current.Load() {
		// The current session works, so the packets with an unknown session ID were late or forged.
		state.isRecovering = false
		remote.isHandshakeRequested.Store(false)
	}
	remote.unansweredCount.Store(0)
	if isRelayed {
		remote.relayedReceivedCount.Add(1)
	} else if remote.isUnanswered.Load() && r.states[remote.index].hints.takeTokens(r.now, hintLimit, 1) {
		r.prober.offerEvent(pathEvent{remote: remote})
	}
	if isTunnelFrame(frames) {
		return r.tunnels.handleFrame(r.now, remote, frames)
	}
	if len(frames) > 0 && frames[0] == pathFrameMarker {
		return r.handlePathFrame(remote, found, frames)
	}
	return r.handleFrames(remote, frames)
}

func (r *receiver) handlePathFrame(remote *peer, opener *session, frames []byte) (isValid bool) {
	received, isValid := readPathFrame(frames)
	if !isValid {
		return false
	}
	var replyAddresses []*socketAddress
	if received.frameType == frameProbe {
		replyAddresses = remote.listAddresses() // The one in use can be unreachable.
	}
	if !r.states[remote.index].probes.takeTokens(r.now, probeLimit, max(1, len(replyAddresses))) {
		r.counters.rateLimitDropCount.Add(1)
		return true
	}
	acknowledgment := received
	acknowledgment.frameType = frameAcknowledgment
	for _, address := range replyAddresses {
		r.sender.enqueuePathFrame(remote.index, address, acknowledgment)
	}
	r.prober.offerEvent(pathEvent{remote: remote, frame: received, session: opener})
	return true
}

func (r *receiver) handleFrames(remote *peer, frames []byte) (isValid bool) {
	state := &r.states[remote.index]
	for reader := wire.NewReader(frames); reader.CountRemaining() > 0; {
		next, isValid := readFrame(&reader)
		if !isValid || !next.kind.IsAllowed(next.messageBytes, wire.CarrierDatagram) {
			return false
		}
		if payload := r.acceptFrame(state, next); payload != nil {
			r.counters.received[next.kind].addMessage(len(payload))
			r.batch = append(r.batch, Received{From: remote.index, Payload: payload, ArrivalNanos: r.arrivalNanos})
		}
	}
	return true
}

// acceptFrame returns a copy of the message that next completes, or nil.
func (r *receiver) acceptFrame(state *inboundState, next frame) []byte {
	if next.isFragment {
		index := state.reassembly.findMessage(next)
		if index < 0 {
			if !r.admitMessage(state, next) {
				return nil
			}
			index = state.reassembly.startMessage(r.now, next)
		}
		return state.reassembly.addFragment(index, next)
	}
	if !r.admitMessage(state, next) {
		return nil
	}
	if next.kind != wire.KindStatus || len(next.data) > statusSlabBytes/8 {
		return bytes.Clone(next.data)
	}
	if cap(r.statusSlab)-len(r.statusSlab) < len(next.data) {
		r.statusSlab = make([]byte, 0, statusSlabBytes)
	}
	start := len(r.statusSlab)
	r.statusSlab = append(r.statusSlab, next.data...)
	return slices.Clip(r.statusSlab[start:])
}

// admitMessage charges the whole message of first to its sender's rate limit, and sheds load if the inbox is filling.
func (r *receiver) admitMessage(state *inboundState, first frame) bool {
	class := getTrafficClass(first.kind)
	bucket, limit := &state.buckets[class], r.limits[class]
	if !bucket.takeTokens(r.now, limit, max(first.messageBytes, minMessageCostBytes)) {
		r.counters.rateLimitDropCount.Add(1)
		return false
	}
	if r.occupancy >= 1 || (class == classOther && r.occupancy > maxOtherOccupancy) ||
		(r.occupancy > maxHeavyPeerOccupancy && bucket.usedTokens > limit.burst/8) {
		r.counters.receiveDropCount.Add(1)
		return false
	}
	return true
}
