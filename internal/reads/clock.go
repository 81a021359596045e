package reads

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// statusClock is the clock of statuses and lease acks. It never steps. Each start and each suspend gives it a new random
// origin, so a reader's bound for another origin dates a status days away from its arrival, and recordStatusTime ignores it.
type statusClock struct {
	seed         [32]byte
	originMillis uint32
}

// GetClockMillis returns the clock for a status or a lease ack that is sent at now.
func (m *Monitor) GetClockMillis(now time.Time) uint32 {
	return m.freshness.clock.originMillis + uint32(now.Sub(m.contact.origin).Milliseconds())
}

// resetClock draws new origins for the clock of statuses and for the times of lease requests.
func (m *Monitor) resetClock() {
	clock := &m.freshness.clock
	clock.seed = sha256.Sum256(append(clock.seed[:], m.config.Seed[:]...))
	clock.originMillis = binary.BigEndian.Uint32(clock.seed[:])
	m.config.Leases.ResetRequests(binary.BigEndian.Uint64(clock.seed[4:]))
}

// HandleSuspend ages every confirmation and status as a pause of maxCheckpointReadAge does (R13).
func (m *Monitor) HandleSuspend() {
	m.contact.origin = m.contact.origin.Add(-maxCheckpointReadAge)
	// A reply from between the suspend and this call can omit locks from its earlier lengths.
	m.config.Actions.Messages = slices.DeleteFunc(m.config.Actions.Messages, func(message protocol.Message) bool { return wire.Kind(message.Payload[0]) == wire.KindReadPollReply })
	clear(m.freshness.members)
	m.resetClock()
}
