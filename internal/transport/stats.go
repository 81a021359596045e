package transport

import (
	"sync/atomic"

	"voltra.dev/voltra/internal/wire"
)

// Traffic is a number of messages or datagrams and their total size.
type Traffic struct {
	Count uint64 `json:"count"`
	Bytes uint64 `json:"bytes"`
}

// Stats holds the totals since Listen.
type Stats struct {
	// SentDatagrams and ReceivedDatagrams count UDP payloads, including handshakes and emulated losses.
	SentDatagrams     Traffic `json:"sent_datagrams"`
	ReceivedDatagrams Traffic `json:"received_datagrams"`
	// SentStreamBytes and ReceivedStreamBytes count the records of TCP streams.
	SentStreamBytes     uint64 `json:"sent_stream_bytes"`
	ReceivedStreamBytes uint64 `json:"received_stream_bytes"`
	// SentByKind and ReceivedByKind count message payloads, once per peer, over both UDP and TCP.
	SentByKind     map[wire.Kind]Traffic `json:"sent_by_kind"`
	ReceivedByKind map[wire.Kind]Traffic `json:"received_by_kind"`
	// SessionCount is the number of peers with which a datagram session was opened. They need not be reachable.
	SessionCount   int    `json:"session_count"`
	HandshakeCount uint64 `json:"handshake_count"`
	// SendDropCount counts messages that were invalid, met a full queue or had no session or stream in time.
	SendDropCount uint64 `json:"send_drop_count"`
	// SendErrorCount counts datagrams that the socket or the link emulation had no capacity or route for.
	SendErrorCount uint64 `json:"send_error_count"`
	// ReceiveDropCount counts messages that were dropped because the consumer of Receive was slow, and the datagrams of a standing backlog.
	ReceiveDropCount   uint64 `json:"receive_drop_count"`
	RateLimitDropCount uint64 `json:"rate_limit_drop_count"`
	// InvalidPacketCount counts packets that were malformed, forged, replayed or of an unknown session.
	InvalidPacketCount uint64 `json:"invalid_packet_count"`
}

type trafficCounter struct {
	count, bytes atomic.Uint64
}

func (c *trafficCounter) addMessage(size int) {
	c.count.Add(1)
	c.bytes.Add(uint64(size))
}

func (c *trafficCounter) loadTraffic() Traffic { return Traffic{c.count.Load(), c.bytes.Load()} }

type counters struct {
	sentDatagrams                        trafficCounter
	sent, received                       [256]trafficCounter
	receivedDatagrams                    trafficCounter
	sentStreamBytes, receivedStreamBytes atomic.Uint64
	sessionCount, handshakeCount         atomic.Uint64
	sendDropCount, sendErrorCount        atomic.Uint64
	receiveDropCount, rateLimitDropCount atomic.Uint64
	invalidPacketCount                   atomic.Uint64
}

// GetStats returns the current totals.
func (t *Transport) GetStats() Stats {
	c := t.counters
	return Stats{
		SentDatagrams: c.sentDatagrams.loadTraffic(), ReceivedDatagrams: c.receivedDatagrams.loadTraffic(),
		SentStreamBytes: c.sentStreamBytes.Load(), ReceivedStreamBytes: c.receivedStreamBytes.Load(),
		SentByKind: loadTrafficByKind(&c.sent), ReceivedByKind: loadTrafficByKind(&c.received),
		SessionCount: int(c.sessionCount.Load()), HandshakeCount: c.handshakeCount.Load(),
		SendDropCount: c.sendDropCount.Load(), SendErrorCount: c.sendErrorCount.Load(),
		ReceiveDropCount: c.receiveDropCount.Load(), RateLimitDropCount: c.rateLimitDropCount.Load(),
		InvalidPacketCount: c.invalidPacketCount.Load(),
	}
}

func loadTrafficByKind(kindCounters *[256]trafficCounter) map[wire.Kind]Traffic {
	result := map[wire.Kind]Traffic{}
	for kind := range kindCounters {
		if traffic := kindCounters[kind].loadTraffic(); traffic.Count > 0 {
			result[wire.Kind(kind)] = traffic
		}
	}
	return result
}
