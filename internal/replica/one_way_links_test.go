package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/knownbug"
)

// Each validator hears a quorum, and reaches every other one directly or through a third.
func TestCheckpointsContinueWithThreeOneWayLinks(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB1421", "checkpoints in 30 s") {
		return
	}
	n := startTestNetwork(t, 5, 3)
	n.isLost = func(message delivery) bool { return message.from < 3 && message.to == message.from+1 }
	n.runFor(10 * time.Second)
	number := n.replicas[4].header.Number
	n.runFor(30 * time.Second)
	require.Greater(t, n.replicas[4].header.Number, number, "checkpoints in 30 s")
}
