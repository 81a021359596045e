package failover

import (
	"slices"
	"testing"
	"time"
)

const failureTime = 10 * time.Second

// runGatewayFailure returns the latencies of 10 payments/s while the first failedCount of 16 gateways stop answering at failureTime.
func runGatewayFailure(seed uint64, failedCount int, hasBudget bool) []time.Duration {
	m := newModel(seed, slices.Repeat([]behavior{answerHonestly}, 16))
	m.scheduleEvent(startTime.Add(failureTime), func() {
		for _, gateway := range m.terminal.GetBestGateways(failedCount) {
			m.gateways[gateway] = stallAfter(0, 1, never)
		}
		for isDraining := !hasBudget; isDraining; {
			isDraining = m.terminal.budget.TakeRequests(1) || m.terminal.reserve.TakeRequests(1)
		}
	})
	m.runPayments(200, 100*time.Millisecond)
	return m.latencies
}

// Each payment would otherwise need a hedge delay and a latency, which is over 1 s.
func TestAllPaymentsLeaveASilentGateway(t *testing.T) {
	for seed := range uint64(20) {
		slowCount := len(slices.DeleteFunc(runGatewayFailure(seed, 1, true), func(latency time.Duration) bool { return latency < 1100*time.Millisecond }))
		if slowCount > 3 {
			t.Errorf("seed %d: %d payments take 1.1 s or more, expected at most 3", seed, slowCount)
		}
	}
}

func TestEmptyBudgetStrandsNoPaymentOnSilentGateways(t *testing.T) {
	for seed := range uint64(20) {
		if highest := slices.Max(runGatewayFailure(seed, 3, false)); highest >= maxWait+timeoutMargin {
			t.Errorf("seed %d: the highest latency is %v, expected less than the timeout of a request", seed, highest)
		}
	}
}

func TestOneSlowPaymentDoesNotMakeAGatewaySilent(t *testing.T) {
	terminal := newModel(1, make([]behavior, 2)).terminal
	laterTime, dueTime := startTime.Add(time.Millisecond), startTime.Add(terminal.hedgeDelay)
	terminal.recordRequest(startTime, 0)
	terminal.recordRequest(laterTime, 0)
	if terminal.isSilent(dueTime.Add(-1), 0) || !terminal.isSilent(dueTime, 0) {
		t.Error("the gateway does not become silent exactly at the hedge delay")
	}
	if terminal.recordAnswer(laterTime, 0, laterTime); terminal.isSilent(dueTime, 0) {
		t.Error("the gateway is silent although it has answered a later request")
	}
}

func TestAnswerToAnEarlierRequestDelaysTheSilence(t *testing.T) {
	terminal := newModel(1, make([]behavior, 2)).terminal
	terminal.recordRequest(startTime, 0)
	terminal.recordRequest(startTime.Add(time.Millisecond), 0)
	answerTime := startTime.Add(time.Second)
	terminal.recordAnswer(answerTime, 0, startTime)
	if dueTime := answerTime.Add(terminal.hedgeDelay / 2); terminal.isSilent(dueTime.Add(-1), 0) || !terminal.isSilent(dueTime, 0) {
		t.Error("the gateway does not become silent exactly half of the hedge delay after its answer")
	}
}
