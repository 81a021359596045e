package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/protocol"
)

func TestLateObservationIsAttestedWithoutATick(t *testing.T) {
	n := startTestNetwork(t, 5, 2)
	final := n.createPayment(1, 1)
	n.submitPayment(0, final)
	n.waitUntil("the outcome", func() bool { return len(n.replies) > 0 })
	n.runTick()
	n.replies = nil
	n.replicas[1].Submit(n.now, gateway.Submission{Payment: final, Attestors: []protocol.ValidatorIndex{0, 2, 3, 4}, Deadline: n.now.Add(time.Second), IsObservation: true})
	n.drainOutput(1)
	n.deliverMessages()
	require.Len(t, n.replies, 1)
	require.NotEmpty(t, n.replies[0].Attestations)
}
