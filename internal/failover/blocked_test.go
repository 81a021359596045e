package failover

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/payment"
)

// repeatBlockedPayment submits one payment until endTime. Each gateway holds each request for its wait, and answers pending.
func (m *model) repeatBlockedPayment(id payment.ID, timeout time.Duration, endTime time.Time) {
	attempt := m.terminal.Begin(m.now, m.now.Add(timeout))
	attempt.SetPaymentID(id)
	var pollTime time.Time
	var poll func()
	poll = func() {
		if attempt.GetVerdict() != VerdictOpen {
			return
		}
		requests, next := attempt.Poll(m.now)
		for _, request := range requests {
			m.scheduleEvent(m.now.Add(request.Wait+time.Millisecond), func() {
				attempt.HandleAnswer(m.now, request, Answer{Kind: AnswerPending})
				poll()
			})
		}
		if isOpen := attempt.GetVerdict() == VerdictOpen; isOpen && next != pollTime {
			pollTime = next
			m.scheduleEvent(next, poll)
		} else if !isOpen && m.now.Before(endTime) {
			m.repeatBlockedPayment(id, timeout, endTime)
		}
	}
	poll()
}

func TestBlockedPaymentLeavesOthersTheirFailover(t *testing.T) {
	const blockedDuration = 5 * time.Minute
	for _, timeout := range []time.Duration{2 * time.Second, 10 * time.Second, blockedDuration} {
		m := newModel(1, []behavior{answerHonestly, answerHonestly, answerHonestly})
		m.runPayments(20, time.Second)
		m.repeatBlockedPayment(payment.ID{1}, timeout, m.now.Add(blockedDuration))
		m.runPayments(0, 0)
		m.gateways[m.terminal.GetBestGateways(1)[0]] = stallAfter(0, 1, never)
		m.submitPayment()
		m.runPayments(0, 0)
		require.Less(t, m.latencies[20], 1500*time.Millisecond, "timeout %v", timeout)
	}
}

func TestBalanceThatAPaymentCannotUseLiftsNoHold(t *testing.T) {
	terminal := newModel(1, make([]behavior, 4)).terminal
	terminal.budget.TakeRequests(baseRequestBalance - protectedBalance)
	terminal.overload.failureTime = startTime
	for gateway := range minOverloadedGateways {
		terminal.overload.gatewayTimes[gateway], terminal.overload.payerTimes[payment.Address{byte(gateway)}] = startTime, startTime
	}
	terminal.recordRequest(startTime, 3)
	attempt := terminal.Begin(startTime, startTime.Add(time.Minute))
	require.False(t, attempt.isRetryHeld(startTime, 3))
	attempt.chargeCount = maxUnrestrictedCharges
	require.True(t, attempt.isRetryHeld(startTime, 3))
}

func TestManyBlockedPaymentsLeaveOthersTheirFailover(t *testing.T) {
	m := newModel(1, []behavior{answerHonestly, answerHonestly, answerHonestly})
	m.runPayments(20, time.Second)
	for index := range byte(32) {
		m.repeatBlockedPayment(payment.ID{1, index}, 10*time.Second, m.now.Add(10*time.Second))
	}
	m.runPayments(0, 0)
	m.gateways[m.terminal.GetBestGateways(1)[0]] = stallAfter(0, 1, never)
	m.submitPayment()
	m.runPayments(0, 0)
	require.Less(t, m.latencies[20], 2*time.Second, "latency beside a silent gateway")
}

func TestEmptyBalancesAllowOneFailoverPerSecond(t *testing.T) {
	terminal := newModel(1, make([]behavior, 3)).terminal
	terminal.promoteGateway(0, false)
	terminal.lastVerifiedTime = startTime
	var attempts []*Attempt
	for index := range byte(4) {
		attempt := terminal.Begin(startTime, startTime.Add(time.Minute))
		attempt.SetPaymentID(payment.ID{1, index})
		attempt.Poll(startTime)
		attempts = append(attempts, attempt)
	}
	terminal.budget.TakeRequests(baseRequestBalance)
	terminal.reserve.TakeRequests(baseRequestBalance)
	for _, elapsed := range []time.Duration{time.Second, 2 * time.Second} {
		requestCount := 0
		for _, attempt := range attempts {
			requests, _ := attempt.Poll(startTime.Add(elapsed))
			requestCount += len(requests)
		}
		require.Equal(t, 1, requestCount, "requests after %v", elapsed)
	}
}
