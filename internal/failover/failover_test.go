package failover

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

var startTime = time.Unix(1e9, 0)

// behavior returns a gateway's answer to a request, and its delay. honestDelay is the delay of an honest gateway.
type behavior func(random *rand.Rand, elapsed, honestDelay time.Duration) (AnswerKind, time.Duration)

const never = time.Hour

func answerHonestly(_ *rand.Rand, _, honestDelay time.Duration) (AnswerKind, time.Duration) {
	return AnswerVerified, honestDelay
}

func answerAtOnce(kind AnswerKind) behavior {
	return func(*rand.Rand, time.Duration, time.Duration) (AnswerKind, time.Duration) {
		return kind, 40 * time.Millisecond
	}
}

func stallAfter(onset time.Duration, probability float64, delay time.Duration) behavior {
	return func(random *rand.Rand, elapsed, honestDelay time.Duration) (AnswerKind, time.Duration) {
		if elapsed >= onset && random.Float64() < probability {
			return AnswerVerified, honestDelay + delay
		}
		return AnswerVerified, honestDelay
	}
}

// model runs one terminal in virtual time.
type model struct {
	random       *rand.Rand
	terminal     *Terminal
	gateways     []behavior
	now          time.Time
	events       []event // ascending by time
	latencies    []time.Duration
	requestCount int
}

type event struct {
	time time.Time
	run  func()
}

func newModel(seed uint64, gateways []behavior) *model {
	random := rand.New(rand.NewPCG(seed, 0))
	return &model{random: random, gateways: gateways, now: startTime, terminal: NewTerminal(Config{GatewayCount: len(gateways), ValidatorCount: 20, Random: random})}
}

func (m *model) scheduleEvent(at time.Time, run func()) {
	index, _ := slices.BinarySearchFunc(m.events, at.Add(1), func(other event, at time.Time) int { return other.time.Compare(at) })
	m.events = slices.Insert(m.events, index, event{at, run})
}

// drawLatency is log-normal with a median of 500 ms and a p99 of 660 ms.
func (m *model) drawLatency() time.Duration {
	return time.Duration(500e6 * math.Exp(0.12*m.random.NormFloat64()))
}

// submitPayment models the network: the payment is final one latency after the first honest gateway
// receives it, and each gateway learns that up to 60 ms later, or 120 ms after a later request.
func (m *model) submitPayment() {
	begin, attempt := m.now, m.terminal.Begin(m.now, m.now.Add(10*time.Second))
	var finalTime, pollTime time.Time
	isRecorded := false
	var poll func()
	poll = func() {
		requests, next := attempt.Poll(m.now)
		for _, request := range requests {
			m.requestCount++
			candidateTime := finalTime
			if finalTime.IsZero() {
				candidateTime = m.now.Add(m.drawLatency())
			}
			honestDelay := max(candidateTime.Sub(m.now), 120*time.Millisecond) + time.Duration(m.random.Int64N(60e6))
			kind, delay := m.gateways[request.Gateway](m.random, m.now.Sub(startTime), honestDelay)
			if kind == AnswerVerified && delay == honestDelay {
				finalTime = candidateTime
			}
			if delay < never {
				m.scheduleEvent(m.now.Add(delay), func() {
					attempt.HandleAnswer(m.now, request, Answer{Kind: kind})
					poll()
				})
			}
		}
		if verdict := attempt.GetVerdict(); verdict != VerdictOpen && !isRecorded {
			isRecorded = true
			if m.latencies = append(m.latencies, never); verdict == VerdictVerified {
				m.latencies[len(m.latencies)-1] = m.now.Sub(begin)
			}
		} else if verdict == VerdictOpen && next != pollTime {
			pollTime = next
			m.scheduleEvent(next, poll)
		}
	}
	poll()
}

func (m *model) runPayments(count int, interval time.Duration) {
	for index := range count {
		m.scheduleEvent(startTime.Add(time.Duration(index)*interval), m.submitPayment)
	}
	for len(m.events) > 0 {
		next := m.events[0]
		m.now, m.events = next.time, m.events[1:]
		next.run()
	}
}

// The latencies are virtual, so this asserts the policy and not the speed of the machine.
func TestTailLatencyWithAFifthFaulty(t *testing.T) {
	for _, test := range []struct {
		name   string
		faulty behavior
	}{
		{"honest", answerHonestly},
		{"stall", stallAfter(0, 1, never)},
		{"stall-after-10s", stallAfter(10*time.Second, 1, never)},
		{"stall-1-in-10", stallAfter(0, 0.1, never)},
		{"delay-450ms-after-10s", stallAfter(10*time.Second, 1, 450*time.Millisecond)},
		{"delay-1ms-more-each-second", func(_ *rand.Rand, elapsed, honestDelay time.Duration) (AnswerKind, time.Duration) {
			return AnswerVerified, honestDelay + elapsed/1000
		}},
		{"forge", answerAtOnce(AnswerUnproven)},
		{"pending", answerAtOnce(AnswerPending)},
		{"decline", answerAtOnce(AnswerDeclined)},
	} {
		for _, load := range []struct {
			paymentCount int
			interval     time.Duration
		}{{300, 100 * time.Millisecond}, {300, 2 * time.Second}, {50, time.Minute}, {1, 0}} {
			var latencies []time.Duration
			requestCount := 0
			for seed := uint64(0); len(latencies) < 30000; seed++ {
				random, gateways := rand.New(rand.NewPCG(seed, 1)), make([]behavior, 16)
				for index := range gateways {
					if gateways[index] = answerHonestly; random.IntN(5) == 0 {
						gateways[index] = test.faulty
					}
				}
				m := newModel(seed, gateways)
				m.runPayments(load.paymentCount, load.interval)
				latencies, requestCount = append(latencies, m.latencies...), requestCount+m.requestCount
			}
			slices.Sort(latencies)
			p99, requestRatio := latencies[len(latencies)*99/100], float64(requestCount)/float64(len(latencies))
			t.Logf("%-22s every %-6v p99 %4d ms, %.2f requests per payment", test.name, load.interval, p99.Milliseconds(), requestRatio)
			if p99 > time.Second || load.paymentCount > 1 && requestRatio > 1.35 {
				t.Errorf("%s every %v: p99 is %v with %.2f requests per payment", test.name, load.interval, p99, requestRatio)
			}
		}
	}
}

func TestRequestsAreBoundedWhenEveryGatewayFails(t *testing.T) {
	for _, kind := range []AnswerKind{AnswerFailed, AnswerUnproven, AnswerPending, AnswerUnavailable, AnswerDeclined} {
		m := newModel(1, slices.Repeat([]behavior{answerAtOnce(kind)}, 100))
		m.runPayments(1, 0)
		if m.requestCount > 20 || m.latencies[0] != never || m.now.Sub(startTime) < 10*time.Second {
			t.Errorf("kind %d: %d requests until %v", kind, m.requestCount, m.now.Sub(startTime))
		}
	}
}

func TestDeclinesDoNotEndAnAttempt(t *testing.T) {
	for liarCount := range 6 {
		m := newModel(1, append(slices.Repeat([]behavior{answerAtOnce(AnswerDeclined)}, liarCount), answerHonestly))
		if m.runPayments(1, 0); m.latencies[0] > 2*time.Second {
			t.Errorf("the latency is %v after %d forged declines", m.latencies[0], liarCount)
		}
	}
}

// When the whole network is slow, hedges cannot help and must not multiply the load.
func TestRequestBudgetLimitsLoadOnSlowNetwork(t *testing.T) {
	const paymentCount = 1200
	for _, delay := range []time.Duration{time.Second, 2 * time.Second, 3500 * time.Millisecond} {
		m := newModel(1, slices.Repeat([]behavior{stallAfter(10*time.Second, 1, delay)}, 16))
		m.runPayments(paymentCount, 100*time.Millisecond)
		requestRatio := float64(m.requestCount) / paymentCount
		t.Logf("%v slower: %.2f requests per payment", delay, requestRatio)
		if requestRatio > 1.3 || slices.Contains(m.latencies, never) {
			t.Errorf("%v slower: %.2f requests per payment, and the highest latency is %v", delay, requestRatio, slices.Max(m.latencies))
		}
	}
}

// The first maxFanout gateways are silent, so only a later payment can find one that answers. The first
// hedge demotes three of them. Payments that lack the budget to race the fourth then need one more.
func TestStrandedPaymentMovesToProvenGateway(t *testing.T) {
	const paymentCount = 100
	for _, interval := range []time.Duration{20 * time.Millisecond, 100 * time.Millisecond, time.Second} {
		silent, honest := slices.Repeat([]behavior{stallAfter(0, 1, never)}, maxFanout), slices.Repeat([]behavior{answerHonestly}, 12)
		m := newModel(1, slices.Concat(silent, honest))
		m.runPayments(paymentCount, interval)
		slowCount := 0
		for _, latency := range m.latencies {
			if latency > time.Second {
				slowCount++
			}
		}
		highest, expectedSlowCount := slices.Max(m.latencies), int(2*initialHedgeDelay/interval)+1
		t.Logf("every %v: the highest latency is %v, %d are over 1 s, %d requests", interval, highest, slowCount, m.requestCount)
		if highest >= maxWait || slowCount > expectedSlowCount {
			t.Errorf("every %v: the highest latency is %v and %d are over 1 s, expected under %v and only the %d of the first two hedge delays",
				interval, highest, slowCount, maxWait, expectedSlowCount)
		}
	}
}

func TestHedgeKeepsTheRankOfAProvenGateway(t *testing.T) {
	m := newModel(1, slices.Repeat([]behavior{answerHonestly}, 5))
	m.runPayments(5, time.Second)
	expected := m.terminal.GetBestGateways(5)
	attempt := m.terminal.Begin(m.now, m.now.Add(10*time.Second))
	attempt.Poll(m.now)
	hedges, _ := attempt.Poll(m.now.Add(m.terminal.hedgeDelay))
	if ranking := m.terminal.GetBestGateways(5); len(hedges) != 1 || !slices.Equal(ranking, expected) {
		t.Errorf("the ranking is %v after %d hedges, expected %v after 1", ranking, len(hedges), expected)
	}
}

func TestHedgeDelayFallsSoonAfterAnOutage(t *testing.T) {
	terminal := newModel(1, []behavior{answerHonestly}).terminal
	for _, test := range []struct{ latency, expected time.Duration }{
		{400 * time.Millisecond, 450 * time.Millisecond}, {5 * time.Second, maxHedgeDelay}, {500 * time.Millisecond, time.Second},
	} {
		for range newestLatencyCount {
			terminal.recordLatency(startTime, test.latency)
		}
		if delay := terminal.hedgeDelay; delay != test.expected {
			t.Errorf("the hedge delay is %v after latencies of %v, expected %v", delay, test.latency, test.expected)
		}
	}
}

func TestFirstLatencyCanOnlyRaiseTheHedgeDelay(t *testing.T) {
	for latency, expected := range map[time.Duration]time.Duration{200 * time.Millisecond: initialHedgeDelay, 1200 * time.Millisecond: 1800 * time.Millisecond} {
		terminal := newModel(1, []behavior{answerHonestly}).terminal
		if terminal.recordLatency(startTime, latency); terminal.hedgeDelay != expected {
			t.Errorf("the hedge delay is %v after one latency of %v, expected %v", terminal.hedgeDelay, latency, expected)
		}
	}
}

func TestHealthyNetworkGetsFewExtraRequests(t *testing.T) {
	const paymentCount = 3000
	m := newModel(1, slices.Repeat([]behavior{answerHonestly}, 16))
	m.runPayments(paymentCount, 100*time.Millisecond)
	if requestRatio := float64(m.requestCount) / paymentCount; requestRatio > 1.06 {
		t.Errorf("%.2f requests per payment, expected at most 1.06", requestRatio)
	}
}

// The three gateways of the first payments become slow together, so only a probe can find a faster one.
func TestOneProbeReplacesSeveralSlowGateways(t *testing.T) {
	const delay = 450 * time.Millisecond
	m := newModel(1, slices.Concat(slices.Repeat([]behavior{stallAfter(5*time.Second, 1, delay)}, 3), slices.Repeat([]behavior{answerHonestly}, 100)))
	m.runPayments(probeInterval+2, 2*time.Second)
	if best := m.terminal.GetBestGateways(1)[0]; best < 3 {
		t.Errorf("the best gateway is %d after one probe, expected one without the delay", best)
	}
}

func TestRetryAfterPacesAPaymentWithoutBudget(t *testing.T) {
	for retryAfter, expectedGap := range map[time.Duration]time.Duration{0: maxRequestGap, 3 * time.Second: 3 * time.Second, time.Hour: maxOverloadGap} {
		terminal := newModel(1, make([]behavior, 8)).terminal
		terminal.budget.TakeRequests(baseRequestBalance)
		attempt := terminal.Begin(startTime, startTime.Add(time.Minute))
		requests, _ := attempt.Poll(startTime)
		attempt.HandleAnswer(startTime, requests[0], Answer{Kind: AnswerUnavailable, RetryAfter: retryAfter})
		early, _ := attempt.Poll(startTime.Add(expectedGap - 1))
		if due, _ := attempt.Poll(startTime.Add(expectedGap)); len(early) != 0 || len(due) != 1 {
			t.Errorf("Retry-After %v: %d requests before %v and %d then, expected 0 and 1", retryAfter, len(early), expectedGap, len(due))
		}
	}
}

// The gateways at the first two ranks deliver outcomes until the terminal relies on them.
func TestProvenGatewaysCannotEndAPaymentWithDeclines(t *testing.T) {
	forgeLater := func(_ *rand.Rand, elapsed, honestDelay time.Duration) (AnswerKind, time.Duration) {
		if elapsed >= 2*time.Second {
			return AnswerDeclined, 40 * time.Millisecond
		}
		return AnswerVerified, honestDelay
	}
	for seed := range uint64(10) {
		m := newModel(seed, slices.Concat([]behavior{forgeLater, forgeLater, stallAfter(0, 1, never)}, slices.Repeat([]behavior{answerHonestly}, 13)))
		m.runPayments(100, time.Second)
		if declinedCount := len(slices.DeleteFunc(m.latencies, func(latency time.Duration) bool { return latency != never })); declinedCount > 0 {
			t.Errorf("seed %d: %d payments have no outcome, expected 0", seed, declinedCount)
		}
	}
}
