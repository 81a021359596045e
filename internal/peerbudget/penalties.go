package peerbudget

import (
	"maps"
	"time"

	"voltra.dev/voltra/internal/protocol"
)

const (
	// FirstExclusionDuration suits a penalty that ignores a peer. It is within the 30 s in which payments resume after a fault.
	FirstExclusionDuration = 20 * time.Second
	// maxPenaltyDuration also ends the record of a peer, that long after its penalty.
	maxPenaltyDuration = time.Hour
)

// Penalties holds the peers whose fault is not provable to others, such as an invalid signature in an unsigned message.
// An honest peer can cause that by a defect, so each penalty ends. A peer's next one lasts twice as long.
type Penalties struct {
	firstDuration time.Duration
	records       map[protocol.ValidatorIndex]penalty
	advancedAt    time.Time
}

type penalty struct {
	duration, remaining time.Duration
}

// NewPenalties returns an empty table in which a first penalty lasts firstDuration.
func NewPenalties(firstDuration time.Duration) *Penalties {
	return &Penalties{firstDuration: firstDuration, records: map[protocol.ValidatorIndex]penalty{}}
}

// AdvanceTime counts the penalties down, about once a second. A clock that steps back does not prolong them.
func (p *Penalties) AdvanceTime(now time.Time) {
	elapsed := now.Sub(p.advancedAt)
	if elapsed.Abs() < time.Second {
		return
	}
	if p.advancedAt.IsZero() {
		elapsed = 0
	}
	p.advancedAt = now
	for peer, record := range p.records {
		record.remaining -= min(max(elapsed, 0), maxPenaltyDuration)
		p.records[peer] = record
	}
	maps.DeleteFunc(p.records, func(_ protocol.ValidatorIndex, record penalty) bool { return record.remaining <= -maxPenaltyDuration })
}

// AddPeer starts a penalty of peer at the latest AdvanceTime, unless it has one.
func (p *Penalties) AddPeer(peer protocol.ValidatorIndex) {
	if record := p.records[peer]; record.remaining <= 0 {
		duration := min(max(p.firstDuration, 2*record.duration), maxPenaltyDuration)
		p.records[peer] = penalty{duration: duration, remaining: duration}
	}
}

// RemovePeer ends the penalty and the record of peer.
func (p *Penalties) RemovePeer(peer protocol.ValidatorIndex) { delete(p.records, peer) }

// HasPeer reports whether peer has a penalty.
func (p *Penalties) HasPeer(peer protocol.ValidatorIndex) bool { return p.records[peer].remaining > 0 }
