package replica

import (
	"time"

	"voltra.dev/voltra/internal/reads"
)

// Rounds without their answers only add statuses to the queues that delay those answers, and stalled rounds run in every tick.
// So a congestion would outlast its cause. While the statuses stay late, the least interval between rounds therefore grows,
// until only the refreshes remain. No safety rule depends on it. See journal/bugs/kb25-latency-with-faults.md.
const (
	// The interval grows by 1/pacingIncreaseDivisor of the time with late statuses, and falls by 1/pacingDecreaseDivisor of the other time.
	pacingIncreaseDivisor, pacingDecreaseDivisor = 2, 10
	// Below minPacedValidators, statuses are too few to cause a congestion.
	minPacedValidators = 33
	minPacedQueueDelay = 150 * time.Millisecond
)

type roundPacing struct {
	interval  time.Duration
	updatedAt time.Time
	// isTickSkipped is the last result of isRoundPaced.
	isTickSkipped bool
}

// isRoundPaced is called in each tick, and reports whether that tick permits no round.
func (r *Replica) isRoundPaced(now time.Time) bool {
	pacing, tick := &r.rounds.pacing, r.config.Timing.Tick
	elapsed := min(max(now.Sub(pacing.updatedAt), 0), 2*tick)
	if pacing.updatedAt = now; r.areRoundsCongested(now) {
		pacing.interval = min(max(pacing.interval, 2*tick)+elapsed/pacingIncreaseDivisor, refreshInterval)
	} else {
		pacing.interval = max(pacing.interval-elapsed/pacingDecreaseDivisor, 0)
	}
	pacing.isTickSkipped = pacing.interval > tick && now.Sub(r.rounds.ranAt) < pacing.interval-tick/2 && !r.isRefreshDue(now)
	if pacing.isTickSkipped {
		r.gateway.RecordPacedTick(now)
	}
	return pacing.isTickSkipped
}

func (r *Replica) areRoundsCongested(now time.Time) bool {
	return len(r.peers) >= minPacedValidators && r.reads.MeasureQueuedShare(now, minPacedQueueDelay) > reads.CongestedLateShare
}

func (r *Replica) isRefreshDue(now time.Time) bool {
	return !now.Truncate(refreshInterval).Equal(r.rounds.refreshedAt.Truncate(refreshInterval))
}
