package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/payment"
)

// KB2402.
func TestGatewayWithAWrongClockDeclinesOnlyExpiredPayments(t *testing.T) {
	for _, offset := range []time.Duration{5 * time.Minute, -5 * time.Minute} {
		n := startTestNetwork(t, 5, 3)
		n.startWithOffsets(0, offset, 0, 0, 0, 0)
		n.runFor(20 * time.Second)
		requestReply := func(spend *lane.Payment) gateway.Reply {
			n.replies = nil
			n.replicas[0].Submit(n.getClock(0), gateway.Submission{Payment: spend, Deadline: n.getClock(0).Add(2 * time.Second)})
			n.waitUntil("a reply", func() bool { return len(n.replies) > 0 })
			return n.replies[0]
		}
		valid, expiring := n.createPayment(1, 350), n.createPayment(2, 350)
		reply := requestReply(valid)
		require.Equal(t, payment.StatusFinal, reply.Outcome.Status, "offset %v: decline %q", offset, reply.Decline)
		n.runFor(time.Unix(int64(expiring.ExpiresAt), 0).Sub(n.now) + 500*time.Millisecond)
		require.Equal(t, gateway.DeclineExpired, requestReply(expiring).Decline, "offset %v", offset)
	}
}
