package transport

import "time"

// streamFailureDuration is how long a failed dial counts, unless a later one succeeds.
const streamFailureDuration = time.Minute

// PathReport is what the transport knows about the path to one peer.
type PathReport struct {
	// DatagramBytes is the largest UDP payload that is sent to the peer, or 0 without a session.
	DatagramBytes int
	// IsAnswering means that there is a session, and that the last check of the path was acknowledged.
	IsAnswering bool
	// HasStreamFailure means that the last attempt to open a TCP stream failed, within the last minute.
	HasStreamFailure bool
}

// Report describes the paths and the socket of a Transport.
type Report struct {
	// Paths is indexed by validator. The entry of Self is zero.
	Paths []PathReport
	// ReceiveBufferBytes is what the system granted of SocketBufferBytes.
	ReceiveBufferBytes int
}

// GetReport returns the current state of all paths.
func (t *Transport) GetReport() Report {
	report, now := Report{Paths: make([]PathReport, len(t.peers)), ReceiveBufferBytes: t.socket.receiveBufferBytes}, t.getUptime()
	for index := range t.peers {
		remote, path := &t.peers[index], &report.Paths[index]
		if remote.current.Load() != nil {
			path.DatagramBytes, path.IsAnswering = t.getDatagramBytes(remote), !remote.isUnanswered.Load()
		}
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
