package httplimit

import (
	"math"
	"sync"
	"time"

	"voltra.dev/voltra/internal/admission"
)

// windowSlack declines leave a connection's window above its open submissions. One decline can concern a single payer.
const windowSlack = 4

// submissionWindow limits the open submissions of one connection to as many as the gateway admits of it. The gateway
// decides by priority, after the signature check, and on saturated processors such a decline takes the time of the admitted payments.
// Each decline closes the window by one. Without declines it opens with the cube of the time, and has doubled
// after admission.TargetDelay. The zero value has no limit.
type submissionWindow struct {
	mutex sync.Mutex
	// size is that at declinedAt.
	size       float64
	declinedAt time.Time
}

func (w *submissionWindow) getSize(now time.Time) float64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.computeSize(now)
}

func (w *submissionWindow) computeSize(now time.Time) float64 {
	return (w.size+1)*(1+math.Pow(now.Sub(w.declinedAt).Seconds()/admission.TargetDelay.Seconds(), 3)) - 1
}

// recordDecline takes the number of open submissions, which includes the declined one.
func (w *submissionWindow) recordDecline(now time.Time, openCount int64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.size, w.declinedAt = max(min(w.computeSize(now), float64(openCount+windowSlack))-1, 0), now
}
