package failover

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/payment"
)

// runOverload starts a payment every 20 ms during the 10 s in which all gateways answer 429, and then runs until all are verified.
// It returns the requests per payment of those 10 s, and the time that the backlog takes after them.
func runOverload(t *testing.T, getPayer func(index int) payment.Address) (requestRatio float64, drainTime time.Duration) {
	const paymentCount, interval, latency = 500, 20 * time.Millisecond, 300 * time.Millisecond
	m, endTime, verifiedCount := newModel(1, make([]behavior, 8)), startTime.Add(paymentCount*interval), 0
	for index := range paymentCount {
		var attempt *Attempt
		var pollTime time.Time
		var poll func()
		poll = func() {
			requests, next := attempt.Poll(m.now)
			for _, request := range requests {
				answer, delay := Answer{Kind: AnswerVerified}, latency
				if m.now.Before(endTime) {
					answer, delay = Answer{Kind: AnswerUnavailable, RetryAfter: time.Second, IsOverloaded: true}, interval
					m.requestCount++
				}
				m.scheduleEvent(m.now.Add(delay), func() {
					if answer.Kind == AnswerVerified && attempt.GetVerdict() == VerdictOpen {
						verifiedCount, drainTime = verifiedCount+1, m.now.Sub(endTime)
					}
					attempt.HandleAnswer(m.now, request, answer)
					poll()
				})
			}
			if attempt.GetVerdict() == VerdictOpen && next != pollTime {
				pollTime = next
				m.scheduleEvent(next, func() {
					if m.now.Equal(pollTime) {
						poll()
					}
				})
			}
		}
		m.scheduleEvent(startTime.Add(time.Duration(index)*interval), func() {
			attempt = m.terminal.Begin(m.now, m.now.Add(time.Minute))
			attempt.SetPayer(getPayer(index))
			poll()
		})
	}
	m.runPayments(0, 0)
	require.Equal(t, paymentCount, verifiedCount)
	return float64(m.requestCount) / paymentCount, drainTime
}

func TestOverloadHoldsRetriesAndItsBacklogDrainsQuickly(t *testing.T) {
	requestRatio, drainTime := runOverload(t, func(index int) payment.Address { return payment.Address{byte(index), byte(index >> 8)} })
	t.Logf("%.2f requests per payment, and the backlog takes %v", requestRatio, drainTime)
	require.Less(t, requestRatio, 1.1)
	require.Less(t, drainTime, 6*time.Second)
}

// Gateways decline a payer's later payments until the first one is repeated, so holding that one would never end.
func TestDeclinesOfOnePayerHoldNoRetry(t *testing.T) {
	requestRatio, drainTime := runOverload(t, func(int) payment.Address { return payment.Address{1} })
	t.Logf("%.2f requests per payment, and the backlog takes %v", requestRatio, drainTime)
	require.Greater(t, requestRatio, 5.0)
	require.Less(t, drainTime, 2*time.Second)
}
