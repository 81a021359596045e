package httplimit

import (
	"maps"
	"math"
	"sync"
	"time"
)

// computeShare returns the limit of one client: percent of what the other clients leave of total.
// At 50%, any k clients together leave 1/(k+1) of total for the next one.
func computeShare(total, usedByOthers float64, percent int) float64 {
	return max((total-usedByOthers)*float64(percent)/100, 1)
}

// rateMeter is a count that decays with a time constant of one second. Under steady traffic it equals the rate.
type rateMeter struct {
	perSecond  float64
	updateTime time.Duration
}

func (m *rateMeter) decayRate(now time.Duration) {
	if now > m.updateTime {
		m.perSecond *= math.Exp((m.updateTime - now).Seconds())
		m.updateTime = now
	}
}

// Quota limits one class of requests: their rate, with a burst of one second, and how many wait.
// Payments and queries have separate quotas, so a flood of queries cannot use up the capacity for payments.
type Quota struct {
	Waiting      *PreemptiveLimit
	maxPerSecond float64
	startTime    time.Time

	mutex       sync.Mutex
	totalRate   rateMeter
	clientRates map[ClientIndex]rateMeter
	pruneTime   time.Duration
}

// NewQuota returns a limit of perSecond requests, of which up to maxWaiting can wait.
func NewQuota(perSecond, maxWaiting, clientSharePercent int) *Quota {
	return &Quota{
		Waiting: NewPreemptiveLimit(maxWaiting, clientSharePercent), maxPerSecond: float64(perSecond), startTime: time.Now(),
		clientRates: map[ClientIndex]rateMeter{},
	}
}

// AdmitRequest counts only the requests that it admits.
func (q *Quota) AdmitRequest(client ClientIndex) bool {
	// A meter swings by one request, so half of one centers the admitted rate on the limit.
	const rounding = 0.5
	now, total := time.Since(q.startTime), &q.totalRate
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.pruneMeters(now)
	own := q.clientRates[client]
	total.decayRate(now)
	own.decayRate(now)
	if total.perSecond+rounding > q.maxPerSecond ||
		own.perSecond+rounding > computeShare(q.maxPerSecond, total.perSecond-own.perSecond, q.Waiting.clientSharePercent) {
		return false
	}
	total.perSecond++
	own.perSecond++
	q.clientRates[client] = own
	return true
}

// pruneMeters bounds clientRates by the requests that a few seconds admit.
func (q *Quota) pruneMeters(now time.Duration) {
	const minPerSecond = 0.1
	if now-q.pruneTime < time.Second {
		return
	}
	q.pruneTime = now
	maps.DeleteFunc(q.clientRates, func(_ ClientIndex, meter rateMeter) bool {
		meter.decayRate(now)
		return meter.perSecond < minPerSecond
	})
}
