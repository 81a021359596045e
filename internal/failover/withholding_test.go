package failover

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Gateway 0 forwards no payment, and reports its outcome as soon as another gateway has submitted it.
func TestWithholdingGatewayLosesTheFirstRank(t *testing.T) {
	const paymentCount, latency = 200, 200 * time.Millisecond
	for _, lead := range []time.Duration{-time.Millisecond, time.Millisecond} {
		terminal := NewTerminal(Config{GatewayCount: 5, ValidatorCount: 5, Random: rand.New(rand.NewPCG(1, 0))})
		now, slowCount := startTime, 0
		for range paymentCount {
			begin, attempt := now, terminal.Begin(now, now.Add(10*time.Second))
			requests, next := attempt.Poll(now)
			for len(requests) == 1 && requests[0].Gateway == 0 {
				now = next
				var hedges []Request
				hedges, next = attempt.Poll(now)
				requests = append(requests, hedges...)
			}
			if now.After(begin) {
				slowCount++
			}
			if now = now.Add(latency); lead < 0 && now.Sub(startTime) > latency {
				requests = append(requests[1:], requests[0])
			}
			for _, request := range requests {
				now = now.Add(lead.Abs())
				attempt.HandleAnswer(now, request, Answer{Kind: AnswerVerified})
			}
			require.Less(t, now.Sub(begin), time.Second)
		}
		require.Equal(t, 1, slowCount, "payments that waited for a hedge")
	}
}

// Gateway 0 delays each payment by 1% more than the previous one, unless another gateway has it too.
func TestGraduallyWithholdingGatewayLosesTheFirstRank(t *testing.T) {
	const latency = 200 * time.Millisecond
	terminal := NewTerminal(Config{GatewayCount: 3, ValidatorCount: 5, Random: rand.New(rand.NewPCG(1, 0))})
	now, delay := startTime, 300*time.Millisecond
	for index := range 300 {
		begin, attempt := now, terminal.Begin(now, now.Add(10*time.Second))
		requests, _ := attempt.Poll(now)
		if delay += delay / 100; len(requests) == 1 && requests[0].Gateway == 0 {
			now = now.Add(delay)
		}
		now = now.Add(latency)
		for _, request := range requests {
			attempt.HandleAnswer(now, request, Answer{Kind: AnswerVerified})
		}
		if index >= probeInterval {
			require.Equal(t, latency, now.Sub(begin), "latency of payment %d", index)
		}
	}
}
