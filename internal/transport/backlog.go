package transport

import "time"

// A receiver that has fallen behind would keep its backlog for as long as datagrams arrive as fast as it handles them: tens of seconds in a full socket buffer.
// Its answers would then be too late for every timeout, and the repetitions, handshakes and route searches of its peers would sustain the backlog.
// So a standing backlog is discarded without decryption, as in CoDel (RFC 8289). One that the receiver clears by itself, as after a pause, is kept.
const (
	// maxBacklogDelay keeps the round trip between two such receivers within a check of their path.
	maxBacklogDelay = probeTimeout
	// maxBacklogDuration is how long every datagram may exceed maxBacklogDelay.
	maxBacklogDuration = time.Second
)

// backlogLimiter bounds the time that datagrams wait in the socket. Times are uptimes.
type backlogLimiter struct {
	// deadline is 0 unless the last datagram has exceeded maxBacklogDelay.
	deadline time.Duration
	// The datagrams that have arrived before discardTime are discarded. Later ones are handled, however fast they arrive.
	discardTime time.Duration
}

// shouldDiscard takes the time for which the first datagram of a read has waited.
func (l *backlogLimiter) shouldDiscard(now, delay time.Duration) bool {
	switch {
	case l.discardTime > 0 && now-delay < l.discardTime:
		return true
	case delay <= maxBacklogDelay:
		*l = backlogLimiter{}
	case l.deadline == 0:
		*l = backlogLimiter{deadline: now + maxBacklogDuration}
	case now >= l.deadline:
		*l = backlogLimiter{discardTime: now}
		return true
	}
	return false
}

// handleRead takes the packets of one read. arrivalNanos is the Unix time at which the first has reached the socket, or 0 if that is unknown.
func (r *receiver) handleRead(clockTime time.Time, packets [][]byte, arrivalNanos int64) {
	if arrivalNanos == 0 || !r.backlog.shouldDiscard(r.now, clockTime.Sub(time.Unix(0, arrivalNanos))) {
		r.handlePackets(packets)
		return
	}
	r.prober.discardTime.Store(int64(r.now))
	for _, packet := range packets {
		r.counters.receivedDatagrams.addMessage(len(packet))
	}
	r.counters.receiveDropCount.Add(uint64(len(packets)))
}
