package httplimit

import (
	"math"
	"sync"
	"time"
)

// The gateway decides which payments to admit, after their signature check. On saturated processors those declines would take
// the time of the admitted payments, so each connection passes on only a little more than is admitted of it.
const (
	// Once per throttleInterval, the share becomes passFactor times the share of the connection's requests that were not declined.
	throttleInterval = 100 * time.Millisecond
	passFactor       = 1.15
	// One interval changes the share by at least minShareFactor, and to no less than minPassedShare.
	minShareFactor = 0.25
	minPassedShare = 1.0 / 128
)

// connectionThrottle selects the submissions of one connection that are rejected unread. The zero value rejects none.
type connectionThrottle struct {
	mutex         sync.Mutex
	rejectedShare float64
	// rejectedCredit accumulates rejectedShare, so that the rejections are evenly spaced.
	rejectedCredit float64
	// The counts cover the interval from startedAt.
	startedAt                  time.Time
	passedCount, declinedCount int
}

// rejectSubmission counts one submission, and reports whether it is over the share.
// The share does not rise during a backlog, which delays the declines.
func (t *connectionThrottle) rejectSubmission(now time.Time, hasBacklog bool) (isRejected bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if elapsed := now.Sub(t.startedAt); elapsed >= throttleInterval {
		admittedShare := 1 - float64(t.declinedCount)/float64(max(t.passedCount, 1))
		factor := max(admittedShare, minShareFactor)
		if !hasBacklog {
			factor *= math.Pow(passFactor, float64(min(elapsed, time.Minute))/float64(throttleInterval))
		}
		t.rejectedShare = 1 - min(max((1-t.rejectedShare)*factor, minPassedShare), 1)
		t.startedAt, t.passedCount, t.declinedCount = now, 0, 0
	}
	if t.rejectedCredit += t.rejectedShare; t.rejectedCredit >= 1 {
		t.rejectedCredit--
		return true
	}
	t.passedCount++
	return false
}

// recordDecline counts a passed submission that has failed on saturated processors.
func (t *connectionThrottle) recordDecline() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.declinedCount++
}
