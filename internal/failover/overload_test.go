package failover

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/payment"
)

// overloadCase starts paymentCount payments at a new terminal with 8 gateways. They all answer 429 until the last one has started,
// and the first faultyCount of them always do. The next silentCount never answer.
type overloadCase struct {
	paymentCount, payerCount, faultyCount, silentCount int
	interval, retryAfter                               time.Duration
	isNotReady                                         bool // they answer 503 instead
}

// runOverload returns the declined requests per payment, and the time from the last start until all payments are verified.
func runOverload(t *testing.T, test overloadCase) (requestRatio float64, drainTime time.Duration) {
	const declineLatency, latency = 20 * time.Millisecond, 300 * time.Millisecond
	paymentCount, interval := test.paymentCount, test.interval
	m, endTime, verifiedCount := newModel(1, make([]behavior, 8)), startTime.Add(time.Duration(paymentCount)*interval), 0
	for index := range paymentCount {
		var attempt *Attempt
		var pollTime time.Time
		var poll func()
		poll = func() {
			requests, next := attempt.Poll(m.now)
			for _, request := range requests {
				if request.Gateway >= test.faultyCount && request.Gateway < test.faultyCount+test.silentCount {
					continue
				}
				answer, delay := Answer{Kind: AnswerVerified}, latency
				if m.now.Before(endTime) || request.Gateway < test.faultyCount {
					answer, delay = Answer{Kind: AnswerUnavailable, RetryAfter: test.retryAfter, IsOverloaded: !test.isNotReady}, declineLatency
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
			attempt.SetPayer(payment.Address{byte(index % test.payerCount), byte(index % test.payerCount >> 8)})
			poll()
		})
	}
	m.runPayments(0, 0)
	require.Equal(t, paymentCount, verifiedCount)
	return float64(m.requestCount) / float64(paymentCount), drainTime
}

func TestOverloadHoldsRetriesAndItsBacklogDrainsQuickly(t *testing.T) {
	requestRatio, drainTime := runOverload(t, overloadCase{paymentCount: 500, payerCount: 500, interval: 20 * time.Millisecond, retryAfter: time.Second})
	t.Logf("%.2f requests per payment, and the backlog takes %v", requestRatio, drainTime)
	require.Less(t, requestRatio, 1.1)
	require.Less(t, drainTime, 2*time.Second)
}

// Gateways decline a payer's later payments until the first one is repeated, so holding that one would never end.
func TestDeclinesOfOnePayerHoldNoRetry(t *testing.T) {
	requestRatio, drainTime := runOverload(t, overloadCase{paymentCount: 500, payerCount: 1, interval: 20 * time.Millisecond, retryAfter: time.Second})
	t.Logf("%.2f requests per payment, and the backlog takes %v", requestRatio, drainTime)
	require.Greater(t, requestRatio, 5.0)
	require.Less(t, drainTime, 2*time.Second)
}

func TestLeadingGatewaysThatReportAnOverloadKeepNoPaymentFromTheOthers(t *testing.T) {
	for faultyCount := 1; faultyCount <= 5; faultyCount++ {
		for _, paymentCount := range []int{1, 8, 16, 100} {
			_, drainTime := runOverload(t, overloadCase{paymentCount: paymentCount, payerCount: paymentCount, faultyCount: faultyCount, retryAfter: maxOverloadGap})
			require.Less(t, drainTime, 1200*time.Millisecond, "%d faulty gateways and %d payments", faultyCount, paymentCount)
		}
	}
}

func TestPaymentsWaitForNoTrialWhileEveryGatewayAnswers(t *testing.T) {
	_, drainTime := runOverload(t, overloadCase{paymentCount: 10, payerCount: 10, faultyCount: 3, retryAfter: time.Second})
	require.Less(t, drainTime, 400*time.Millisecond)
}

func TestSilentGatewaysBehindOverloadedOnesKeepTheLatency(t *testing.T) {
	for silentCount := 1; silentCount <= 2; silentCount++ {
		for _, paymentCount := range []int{8, 12, 16, 100} {
			_, drainTime := runOverload(t, overloadCase{paymentCount: paymentCount, payerCount: paymentCount, faultyCount: 3, silentCount: silentCount, retryAfter: maxOverloadGap})
			t.Logf("%d silent gateways and %d payments take %v", silentCount, paymentCount, drainTime)
			require.Less(t, drainTime, 2*time.Second)
		}
	}
}

func TestRetryAfterOfA503DelaysNoRequestToAnotherGateway(t *testing.T) {
	_, drainTime := runOverload(t, overloadCase{paymentCount: 100, payerCount: 100, faultyCount: 1, retryAfter: maxOverloadGap, isNotReady: true})
	require.Less(t, drainTime, 1500*time.Millisecond)
}
