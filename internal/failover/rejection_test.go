package failover

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// KB1901.
func TestRejectionKeepsAProvenGatewayAheadOfSilentOnesAndKeepsTheHedgeDelay(t *testing.T) {
	const latency, admissionDelay = 100 * time.Millisecond, 5 * time.Second
	terminal, now := newModel(1, make([]behavior, 4)).terminal, startTime
	terminal.promoteGateway(0, false)
	terminal.promoteGateway(1, false)
	terminal.lastVerifiedTime = now
	attempt := terminal.Begin(now, now.Add(time.Minute))
	answerNextRequest := func(answer Answer) {
		requests, _ := attempt.Poll(now)
		require.NotEmpty(t, requests)
		now = now.Add(latency)
		attempt.HandleAnswer(now, requests[0], answer)
	}
	answerNextRequest(Answer{Kind: AnswerUnavailable, IsOverloaded: true, RetryAfter: time.Second})
	require.Equal(t, []int{1, 0, 2, 3}, terminal.GetBestGateways(4))
	now = now.Add(admissionDelay)
	answerNextRequest(Answer{Kind: AnswerVerified})
	require.Equal(t, []int{1, 2, 3, 0}, terminal.GetBestGateways(4))
	require.Equal(t, initialHedgeDelay, terminal.hedgeDelay)
}
