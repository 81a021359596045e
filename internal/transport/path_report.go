package transport

import (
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
	// ReceiveBufferBytes is what the system granted of SocketBufferBytes.
	ReceiveBufferBytes int
	// IsInboundStreamMissing means that peers have announced bundles, and no stream has ever delivered a byte.
	IsInboundStreamMissing bool
}

// GetReport returns the current state of all paths.
func (t *Transport) GetReport() Report {
	report, now := Report{Paths: make([]PathReport, len(t.peers)), MaxDatagramBytes: t.config.MaxDatagramBytes, ReceiveBufferBytes: t.socket.receiveBufferBytes}, t.getUptime()
	report.IsInboundStreamMissing = t.counters.received[wire.KindBundleNotice].count.Load() > 1 && t.counters.receivedStreamBytes.Load() == 0
	for index := range t.peers {
		remote, path := &t.peers[index], &report.Paths[index]
		if remote.current.Load() != nil {
			path.DatagramBytes, path.IsAnswering = t.getDatagramBytes(remote), !remote.isUnanswered.Load()
		}
		path.IsLosingLargeDatagrams = remote.isLosingLargeDatagrams.Load()
		path.HasStreamFailure = now < time.Duration(remote.streamFailureEnd.Load())
	}
	return report
}

func (t *Transport) recordDial(remote *peer, err error) {
	var failureEnd time.Duration
	if err != nil {
		failureEnd = t.getUptime() + streamFailureDuration
	}
	remote.streamFailureEnd.Store(int64(failureEnd))
}
