package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/peerbudget"
)

func TestMarkOfAFaultyPeerEnds(t *testing.T) {
	n := startTestNetwork(t, 5, 2)
	n.replicas[0].markFaulty(4)
	n.runFor(time.Second)
	require.True(t, n.replicas[0].isFaulty(4))
	n.runFor(peerbudget.FirstExclusionDuration + time.Second)
	require.False(t, n.replicas[0].isFaulty(4))
}
