package simulator

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// TrafficRate is the mean of the honest validators in the measured period.
// Bytes include the overhead of the transport, but not that of UDP and IP.
type TrafficRate struct {
	MessagesPerSecond  float64 `json:"messages_per_second"`
	DatagramsPerSecond float64 `json:"datagrams_per_second"`
	BytesPerSecond     float64 `json:"bytes_per_second"`
}

type trafficCount struct{ messageCount, datagramCount, byteCount int }

func (c *trafficCount) addCount(other trafficCount) {
	*c = trafficCount{c.messageCount + other.messageCount, c.datagramCount + other.datagramCount, c.byteCount + other.byteCount}
}

func (c *trafficCount) computeRate(validatorSeconds float64) TrafficRate {
	return TrafficRate{float64(c.messageCount) / validatorSeconds, float64(c.datagramCount) / validatorSeconds, float64(c.byteCount) / validatorSeconds}
}

// trafficCounts is indexed by kind. A datagram and its overhead count for its first message.
type trafficCounts [256]trafficCount

func (c *trafficCounts) addCounts(other *trafficCounts) {
	for kind, count := range other {
		c[kind].addCount(count)
	}
}

func (c *trafficCounts) computeRates(validatorSeconds float64) (TrafficRate, map[string]TrafficRate) {
	var total trafficCount
	byKind := map[string]TrafficRate{}
	for kind, count := range c {
		if count.messageCount > 0 {
			total.addCount(count)
			byKind[formatKind(wire.Kind(kind))] = count.computeRate(validatorSeconds)
		}
	}
	return total.computeRate(validatorSeconds), byKind
}

// honestTraffic counts the messages from honest validators, and those to them.
type honestTraffic struct{ sent, received trafficCounts }

func (v *validator) countMessage(to protocol.ValidatorIndex, kind byte, datagramCount, byteCount int) {
	s, count := v.shard, trafficCount{1, datagramCount, byteCount}
	if !s.isFaulty[v.index] {
		s.traffic.sent[kind].addCount(count)
	}
	if !s.isFaulty[to] {
		s.traffic.received[kind].addCount(count)
	}
}

func formatTraffic(label, direction string, total TrafficRate, byKind map[string]TrafficRate) string {
	var text strings.Builder
	fmt.Fprintf(&text, "%-11s %.0f datagrams/s and %.3f MB/s %s per honest validator\n", label, total.DatagramsPerSecond, total.BytesPerSecond/1e6, direction)
	for _, name := range slices.Sorted(maps.Keys(byKind)) {
		rate := byKind[name]
		fmt.Fprintf(&text, "  %-25s %8.1f messages/s %8.1f datagrams/s %7.3f MB/s\n", name, rate.MessagesPerSecond, rate.DatagramsPerSecond, rate.BytesPerSecond/1e6)
	}
	return text.String()
}
