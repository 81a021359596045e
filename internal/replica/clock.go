package replica

import (
	"crypto/sha256"
	"encoding/binary"
	"time"
)

// statusClock is the clock of statuses and lease acks. It never steps. Each start and each suspend gives it a new random
// origin, so a reader's bound for another origin dates a status days away from its arrival, and recordStatusTime ignores it.
type statusClock struct {
	seed         [32]byte
	originMillis uint32
}

func (r *Replica) getClockMillis(now time.Time) uint32 {
	return r.freshness.clock.originMillis + uint32(now.Sub(r.contact.origin).Milliseconds())
}

// resetClock draws new origins for the clock of statuses and for the times of lease requests.
func (r *Replica) resetClock() {
	clock := &r.freshness.clock
	clock.seed = sha256.Sum256(append(clock.seed[:], r.config.Seed[:]...))
	clock.originMillis = binary.BigEndian.Uint32(clock.seed[:])
	r.leases.ResetRequests(binary.BigEndian.Uint64(clock.seed[4:]))
}

// HandleSuspend implements Machine. It ages every confirmation and status as a pause of contactTimeout does (R13).
func (r *Replica) HandleSuspend() {
	r.contact.origin = r.contact.origin.Add(-contactTimeout)
	r.rounds.reportedAt = time.Time{}
	clear(r.freshness.members)
	r.resetClock()
}
