package fastpath

import (
	"time"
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
func (e *Engine) isRoundPaced(now time.Time) bool {
	pacing, tick := &e.rounds.pacing, e.env.GetTiming().Tick
	elapsed := min(max(now.Sub(pacing.updatedAt), 0), 2*tick)
	if pacing.updatedAt = now; e.AreRoundsCongested(now) {
		pacing.interval = min(max(pacing.interval, 2*tick)+elapsed/pacingIncreaseDivisor, RefreshInterval)
	} else {
		pacing.interval = max(pacing.interval-elapsed/pacingDecreaseDivisor, 0)
	}
	pacing.isTickSkipped = pacing.interval > tick && now.Sub(e.rounds.ranAt) < pacing.interval-tick/2 && !e.isRefreshDue(now)
	if pacing.isTickSkipped {
		e.gateway.RecordRoundTimeout()
	}
	return pacing.isTickSkipped
}

// AreRoundsCongested reports whether the least interval between rounds grows.
func (e *Engine) AreRoundsCongested(now time.Time) bool {
	return len(e.config.Members.Validators) >= minPacedValidators && e.env.AreLinksCongested(now, minPacedQueueDelay)
}

func (e *Engine) isRefreshDue(now time.Time) bool {
	return !now.Truncate(RefreshInterval).Equal(e.rounds.refreshedAt.Truncate(RefreshInterval))
}
