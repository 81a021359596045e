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
