package transport

import (
	"slices"
	"time"

	"voltra.dev/voltra/internal/wire"
)

// streamFailureDuration is how long a failed dial counts, unless a later one succeeds.
const streamFailureDuration = time.Minute

// PathReport is what the transport knows about the path to one peer.
type PathReport struct {
	// DatagramBytes is the largest UDP payload that is sent to the peer, or 0 without a session.
	DatagramBytes int
	// IsAnswering means that there is a session, and that the last check of the path was acknowledged.
	IsAnswering bool
	// IsRelayed means that the peer does not answer directly, and that there is a session and a route through other validators.
	IsRelayed bool
	// AlternateAddress is the address at which the peer answers, or empty if that is a configured one.
	AlternateAddress string
	// IsLosingLargeDatagrams means that probes of DatagramBytes fail while smaller ones pass. The size is about to fall.
	IsLosingLargeDatagrams bool
	// HasStreamFailure means that the last attempt to open a TCP stream failed, within the last minute.
	HasStreamFailure bool
}

// Report describes the paths and the socket of a Transport.
type Report struct {
	// Paths is indexed by validator. The entry of Self is zero.
	Paths []PathReport
	// MaxDatagramBytes is the configured size.
	MaxDatagramBytes int
	// ReceiveBufferBytes and SendBufferBytes are what the system granted of SocketBufferBytes.
	ReceiveBufferBytes, SendBufferBytes int
	// IsInboundStreamMissing means that peers have announced bundles, and no stream has ever delivered a byte.
	IsInboundStreamMissing bool
	// Blocked is the traffic that the stream checks have found not to pass.
	Blocked BlockedTraffic
}

// BlockedTraffic is a protocol and a direction, or empty.
type BlockedTraffic string

// The values of BlockedTraffic. InboundUDP leaves open whether outbound UDP passes.
const (
	InboundUDP  BlockedTraffic = "inbound_udp"
	OutboundUDP BlockedTraffic = "outbound_udp"
	InboundTCP  BlockedTraffic = "inbound_tcp"
	OutboundTCP BlockedTraffic = "outbound_tcp"
)

func (p *peer) isAnswering() bool { return p.current.Load() != nil && !p.isUnanswered.Load() }

// findBlockedTraffic takes whether any peer answers over UDP. If none does, a stream proves that a peer runs this network.
func (t *Transport) findBlockedTraffic(now time.Duration, hasAnsweringPeer bool) BlockedTraffic {
	// A peer with a session sends probes, and one without sends initiations.
	maxSilence := maxEagerRetryInterval + minCheckInterval
	if t.counters.sessionCount.Load() > 0 {
		maxSilence = 2 * minCheckInterval
	}
	result, arrivalTime := t.checker.result.Load(), time.Duration(t.prober.arrivalTime.Load())
	switch {
	case hasAnsweringPeer && result.outboundFailureCount >= minFailedCheckCount:
		return OutboundTCP
	case hasAnsweringPeer && result.inboundFailureCount >= minFailedCheckCount:
		return InboundTCP
	case hasAnsweringPeer || !result.isIsolated || !result.hasConnected:
		return ""
	case now-arrivalTime > maxSilence:
		return InboundUDP
	case arrivalTime > 0:
		return OutboundUDP
	}
	return ""
}

// GetReport returns the current state of all paths.
func (t *Transport) GetReport() Report {
	report, now := Report{Paths: make([]PathReport, len(t.peers)), MaxDatagramBytes: t.config.MaxDatagramBytes}, t.getUptime()
	report.ReceiveBufferBytes, report.SendBufferBytes = t.socket.receiveBufferBytes, t.socket.sendBufferBytes
	report.IsInboundStreamMissing = t.counters.received[wire.KindBundleNotice].count.Load() > 1 && t.counters.receivedStreamBytes.Load() == 0
	for index := range t.peers {
		remote, path := &t.peers[index], &report.Paths[index]
		if remote.current.Load() != nil {
			path.DatagramBytes, path.IsAnswering = t.getDatagramBytes(remote), remote.isAnswering()
			path.IsRelayed = remote.findRoute() != nil && !remote.isSessionUnshared.Load()
		}
		if alternate := remote.findUsedAlternate(); alternate != nil && path.IsAnswering {
			path.AlternateAddress = alternate.String()
		}
		path.IsLosingLargeDatagrams = remote.isLosingLargeDatagrams.Load()
		path.HasStreamFailure = now < time.Duration(remote.streamFailureEnd.Load())
	}
	report.Blocked = t.findBlockedTraffic(now, slices.ContainsFunc(report.Paths, func(path PathReport) bool { return path.IsAnswering }))
	return report
}

func (t *Transport) recordDial(remote *peer, err error) {
	var failureEnd time.Duration
	if err != nil {
		failureEnd = t.getUptime() + streamFailureDuration
	}
	remote.streamFailureEnd.Store(int64(failureEnd))
}
