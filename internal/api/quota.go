package api

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

// computeShare returns the limit of one client: percent of what the other clients leave of total.
// At 50%, any k clients together leave 1/(k+1) of total for the next one.
func computeShare(total, usedByOthers float64, percent int) float64 {
	return max((total-usedByOthers)*float64(percent)/100, 1)
}

// concurrencyLimit limits a count of waiting requests, in total and for each client.
type concurrencyLimit struct {
	maxTotal           int64
	clientSharePercent int
	totalCount         atomic.Int64
	clientCounts       [clientTableSize]atomic.Int64
}

func newConcurrencyLimit(maxTotal, clientSharePercent int) *concurrencyLimit {
	return &concurrencyLimit{maxTotal: int64(maxTotal), clientSharePercent: clientSharePercent}
}

// acquireSlot reports whether there is room for one more. If so, the caller must call releaseSlot.
func (l *concurrencyLimit) acquireSlot(client clientIndex) bool {
	clientCount, totalCount := l.clientCounts[client].Add(1), l.totalCount.Add(1)
	if totalCount > l.maxTotal || float64(clientCount) > computeShare(float64(l.maxTotal), float64(totalCount-clientCount), l.clientSharePercent) {
		l.releaseSlot(client)
		return false
	}
	return true
}

func (l *concurrencyLimit) releaseSlot(client clientIndex) {
	l.clientCounts[client].Add(-1)
	l.totalCount.Add(-1)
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

// quota limits one class of requests: their rate, with a burst of one second, and how many wait.
// Payments and queries have separate quotas, so a flood of queries cannot use up the room for payments.
type quota struct {
	waiting      *concurrencyLimit
	maxPerSecond float64
	startTime    time.Time

	mutex       sync.Mutex
	totalRate   rateMeter
	clientRates [clientTableSize]rateMeter
}

func newQuota(perSecond, maxWaiting, clientSharePercent int) *quota {
	return &quota{waiting: newConcurrencyLimit(maxWaiting, clientSharePercent), maxPerSecond: float64(perSecond), startTime: time.Now()}
}

// admitRequest counts only the requests that it admits.
func (q *quota) admitRequest(client clientIndex) bool {
	// A meter swings by one request, so half of one centers the admitted rate on the limit.
	const rounding = 0.5
	now, total, own := time.Since(q.startTime), &q.totalRate, &q.clientRates[client]
	q.mutex.Lock()
	defer q.mutex.Unlock()
	total.decayRate(now)
	own.decayRate(now)
	if total.perSecond+rounding > q.maxPerSecond ||
		own.perSecond+rounding > computeShare(q.maxPerSecond, total.perSecond-own.perSecond, q.waiting.clientSharePercent) {
		return false
	}
	total.perSecond++
	own.perSecond++
	return true
}
