package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/internal/wire"
)

// measureReturnAmongPacingLiars returns the time until validator 0 votes, which an honest quorum needs.
// Validators 8 and 9 sign checkpoint votes only from 5 s after each certificate on.
func measureReturnAmongPacingLiars(t *testing.T) time.Duration {
	n := startSettledNetwork(t, 10)
	n.replicas[1] = nil
	machine, startTime := n.startValidator(0), n.now
	n.isLost = func(message delivery) bool {
		return message.from >= 8 && wire.Kind(message.payload[0]) == checkpoint.KindVote && n.now.Sub(n.replicas[2].catchUp.certifiedAt) < 5*time.Second
	}
	n.waitUntil("validator 0 to vote", machine.isReady)
	return n.now.Sub(startTime)
}

func TestPacingLiarsDelayReturnByAtMostThreeCheckpoints(t *testing.T) {
	require.Less(t, measureReturnAmongPacingLiars(t), bindingEpochs*stalledNetworkTimeout)
}

// journal/kb213-paced-checkpoints.md shows that validator 0 has the inputs of a run in which it must wait.
func TestPacingLiarsDoNotDelayReturn(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB213", "time until the first vote") {
		return
	}
	require.LessOrEqual(t, measureReturnAmongPacingLiars(t), stalledNetworkTimeout+time.Second, "time until the first vote")
}
