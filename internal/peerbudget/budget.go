// Package peerbudget divides a validator's resources among its peers, so that faulty peers cannot take the
// share of an honest one. A Budget admits or refuses work at once.
package peerbudget

import (
	"math"
	"time"

	"voltra.dev/voltra/internal/protocol"
)

// Limits are amounts of one resource, such as bytes or entries.
type Limits struct {
	// Reserved is available to each peer, whatever the others use.
	Reserved int
	// Shared is the use of all peers together up to which a peer can exceed Reserved.
	Shared int
	// PerPeer is the most for one peer. 0 means that only Reserved and Shared apply.
	PerPeer int
	// Period is the interval at which Budget.Renew clears the use. It is 0 for a resource that is held until Budget.Release.
	Period time.Duration
}

// Budget counts each peer's use of one resource. A set of k peers gets at most Shared + k*Reserved.
type Budget struct {
	limits    Limits
	used      map[protocol.ValidatorIndex]int
	totalUsed int
	renewedAt time.Time
}

// New returns an unused Budget.
func New(limits Limits) *Budget {
	if limits.PerPeer == 0 {
		limits.PerPeer = math.MaxInt
	}
	return &Budget{limits: limits, used: map[protocol.ValidatorIndex]int{}}
}

// Renew starts a new period if Limits.Period has passed, or if the clock has stepped back by as much.
// Use beyond the limits of the past periods stays charged, so large items do not raise a peer's rate.
func (b *Budget) Renew(now time.Time) {
	elapsed := now.Sub(b.renewedAt).Abs()
	if elapsed < b.limits.Period {
		return
	}
	allowed := float64(max(b.limits.Reserved, b.limits.Shared)) * float64(elapsed) / float64(b.limits.Period)
	for peer, used := range b.used {
		b.Release(peer, int(min(float64(used), allowed)))
	}
	b.renewedAt = now
}

// GetAvailable returns the amount that peer can still use.
func (b *Budget) GetAvailable(peer protocol.ValidatorIndex) int {
	used := b.used[peer]
	return max(0, min(b.limits.PerPeer-used, max(b.limits.Reserved-used, b.limits.Shared-b.totalUsed)))
}

// GetTotalUsed returns the use of all peers.
func (b *Budget) GetTotalUsed() int { return b.totalUsed }

// Acquire charges amount to peer if it is available, and reports whether it was.
func (b *Budget) Acquire(peer protocol.ValidatorIndex, amount int) bool {
	isAvailable := amount <= b.GetAvailable(peer)
	if isAvailable {
		b.Charge(peer, amount)
	}
	return isAvailable
}

// Charge adds amount to the use of peer, also beyond the limits. It suits an item that can be larger than
// Limits.Reserved: the caller admits it while GetAvailable is positive.
func (b *Budget) Charge(peer protocol.ValidatorIndex, amount int) {
	b.totalUsed += amount
	if used := b.used[peer] + amount; used != 0 {
		b.used[peer] = used
	} else {
		delete(b.used, peer)
	}
}

// Release returns an amount that peer was charged.
func (b *Budget) Release(peer protocol.ValidatorIndex, amount int) { b.Charge(peer, -amount) }
