package peerhealth

import (
	"time"

	"voltra.dev/voltra/internal/protocol"
)

// probeRequestCount requests precede the timeout of a probe, so that single losses do not reach it.
const probeRequestCount = 4

// probeState tests one validator that need not be a member.
type probeState struct {
	peer                  protocol.ValidatorIndex
	checkedAt, lastSentAt time.Time
	requestCount          int
	hasReply              bool
}

// ProbePeer must be called in each tick for as long as peer matters. It reports whether the caller must send peer a request,
// and whether peer has answered none for timeout. One reply ends the requests. Another peer replaces the probe.
func (d *Detector) ProbePeer(now time.Time, peer protocol.ValidatorIndex, timeout time.Duration) (needsRequest, isSilent bool) {
	probe := &d.probe
	if probe.peer != peer || !d.hasMajorityContact || now.Sub(probe.checkedAt).Abs() >= ResponseTimeout {
		*probe = probeState{peer: peer}
	}
	if probe.checkedAt = now; probe.hasReply || peer == d.self || !d.hasMajorityContact || now.Sub(probe.lastSentAt) < timeout/probeRequestCount {
		return false, false
	}
	if probe.requestCount == probeRequestCount {
		return false, true
	}
	probe.requestCount, probe.lastSentAt = probe.requestCount+1, now
	return true, false
}

// RecordProbeReply notes that peer has answered a request.
func (d *Detector) RecordProbeReply(peer protocol.ValidatorIndex) {
	d.probe.hasReply = d.probe.hasReply || d.probe.peer == peer
}
