package gateway

import (
	"time"

	"voltra.dev/voltra/internal/lane"
)

// With the interim steps of a small network, an entry can be decided before the next tick.
// So its attestors are asked as soon as the entry appears.

// SetFollowsEntries tells whether calls of FollowNewEntries follow the new batches.
func (g *Gateway) SetFollowsEntries(followsEntries bool) {
	clear(g.entered)
	g.followsEntries, g.entered = followsEntries, g.entered[:0]
}

func (g *Gateway) recordNewEntry(entry *lane.Payment) {
	if !g.followsEntries {
		return
	}
	if tracked := g.byID[entry.ID]; tracked != nil {
		g.entered = append(g.entered, tracked)
	}
}

// FollowNewEntries asks the attestors of the payments that have received an entry or an observer since the last call or Tick.
func (g *Gateway) FollowNewEntries(now time.Time) {
	if len(g.entered) == 0 {
		return
	}
	g.chains.ResetChains()
	for _, tracked := range g.entered {
		if tracked.state == stateDropped || tracked.void != nil {
			continue
		}
		if !tracked.hasOutcome() {
			g.followObserved(tracked)
		}
		g.requestAttestations(now, tracked)
	}
	g.areRequestsDue = true
	g.sendFirstRequests(now)
	g.SetFollowsEntries(g.followsEntries)
}
