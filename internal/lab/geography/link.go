package geography

import (
	"math/rand/v2"
	"sync"
	"time"

	"voltra.dev/voltra/internal/protocol"
)

const (
	maxReorderDelay = 100 * time.Millisecond
	// maxDuplicateDelay is long enough for a copy to arrive outside the receiver's replay window.
	maxDuplicateDelay = 8 * time.Second
)

// Impairment is damage to every link, in addition to that of the geography.
type Impairment struct {
	LossPercent float64 `json:"loss_percent,omitempty"`
	// ReorderPercent of the datagrams are delayed by up to 100 ms more.
	ReorderPercent float64 `json:"reorder_percent,omitempty"`
	// DuplicatePercent of the datagrams arrive again, up to 8 s later.
	DuplicatePercent float64 `json:"duplicate_percent,omitempty"`
}

// Link emulates the outbound links of one validator. It implements transport.DuplicatingLink and is safe for
// concurrent use.
type Link struct {
	self protocol.ValidatorIndex

	mutex         sync.Mutex
	random        *rand.Rand
	geography     *Geography
	isUnreachable []bool
	impairment    Impairment
}

// NewLink returns the links of validator self.
func NewLink(g *Geography, self protocol.ValidatorIndex, seed uint64) *Link {
	return &Link{self: self, random: rand.New(rand.NewPCG(seed, uint64(self))), geography: g}
}

// SetConditions replaces the geography and the partition. Every datagram to a peer is lost while
// isUnreachable[peer] is true. A nil slice means no partition.
func (l *Link) SetConditions(g *Geography, isUnreachable []bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.geography, l.isUnreachable = g, isUnreachable
}

// Plan returns the delay of one datagram to peer, or that it is lost.
func (l *Link) Plan(peer protocol.ValidatorIndex) (delay time.Duration, isLost bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delay = l.geography.DrawDelay(l.random, l.self, peer)
	if l.drawEvent(l.impairment.ReorderPercent) {
		delay += time.Duration(l.random.Int64N(int64(maxReorderDelay)))
	}
	return delay, l.isPeerUnreachable(peer) || l.geography.DrawLoss(l.random) || l.drawEvent(l.impairment.LossPercent)
}

// PlanDuplicate returns the delay of a second copy of a datagram, if there is one.
func (l *Link) PlanDuplicate() (delay time.Duration, isDuplicated bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.drawEvent(l.impairment.DuplicatePercent) {
		return 0, false
	}
	return time.Duration(l.random.Int64N(int64(maxDuplicateDelay))), true
}

// SetImpairment replaces the impairment.
func (l *Link) SetImpairment(impairment Impairment) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.impairment = impairment
}

func (l *Link) drawEvent(percent float64) bool {
	return percent > 0 && l.random.Float64()*100 < percent
}

func (l *Link) isPeerUnreachable(peer protocol.ValidatorIndex) bool {
	return int(peer) < len(l.isUnreachable) && l.isUnreachable[peer]
}
