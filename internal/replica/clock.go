package replica

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// maxMeasuredEpochDuration is the longest time between two checkpoints in which all reports count as simultaneous.
const maxMeasuredEpochDuration = 10 * time.Second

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

// HandleSuspend implements Machine. It ages every confirmation and status as a pause of maxCheckpointReadAge does (R13).
func (r *Replica) HandleSuspend() {
	r.contact.origin = r.contact.origin.Add(-maxCheckpointReadAge)
	// A reply from between the suspend and this call can omit locks from its earlier lengths.
	r.output.Messages = slices.DeleteFunc(r.output.Messages, func(message protocol.Message) bool { return wire.Kind(message.Payload[0]) == wire.KindReadPollReply })
	r.rounds.reportedAt = time.Time{}
	clear(r.freshness.members)
	clear(r.reportClock.readings)
	r.resetClock()
}

// measureClockOffset compares this validator's report with the time of the applied checkpoint, the median of all reports.
// A right clock differs too if the validator began to vote during the epoch, if an outage separates the reports,
// or once after a catch-up. So the offset is the smaller of two measurements.
func (r *Replica) measureClockOffset() {
	reportedAt, openedAt := r.rounds.reportedAt, r.epochs[0].openedAt
	if reportedAt.IsZero() || r.rounds.votingSince.After(openedAt) || r.now.Sub(openedAt) > maxMeasuredEpochDuration {
		return
	}
	r.clockOffset, r.rounds.lastReportOffset = r.rounds.lastReportOffset, reportedAt.Sub(time.UnixMilli(int64(r.header.TimeMillis)))
	if r.rounds.lastReportOffset.Abs() < r.clockOffset.Abs() {
		r.clockOffset = r.rounds.lastReportOffset
	}
}
