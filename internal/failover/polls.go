package failover

import (
	"sync"
	"time"
)

// A saturated gateway holds no request for an unpaid sale, and answers HTTP 429. A wait then polls.
const (
	// The interval starts near the latency of a payment in an overload.
	minPollInterval, maxPollInterval = 600 * time.Millisecond, 2 * time.Second
	// The first maxUnpacedCount answers of HTTP 503 are not paced, because another gateway is likely to be ready.
	maxUnpacedCount = 3 * WaitFanout
)

// PollSchedule gives the rejected requests of one wait their turns, at intervals of half of the time since the first rejection, or of Retry-After.
// It is safe for concurrent use, and the zero value is ready.
type PollSchedule struct {
	mutex                 sync.Mutex
	firstTime, latestTime time.Time
	unpacedCount          int
}

// ReserveTurn returns when a request that was rejected at now may be repeated. isOverloaded tells HTTP 429, which can have a retryAfter, from 503.
func (s *PollSchedule) ReserveTurn(now time.Time, isOverloaded bool, retryAfter time.Duration) (turnTime time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if now.Sub(s.latestTime) > WaitSlice {
		s.firstTime, s.unpacedCount = now, 0
	}
	s.latestTime = getLater(now, s.latestTime)
	if s.unpacedCount++; isOverloaded || s.unpacedCount > maxUnpacedCount {
		s.latestTime, s.unpacedCount = s.latestTime.Add(min(max(s.latestTime.Sub(s.firstTime)/2, minPollInterval, retryAfter), maxPollInterval)), maxUnpacedCount
	}
	return s.latestTime
}
