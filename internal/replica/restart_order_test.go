package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/recovery"
	"voltra.dev/voltra/internal/wire"
)

// restartAllButTwo stops all validators, and lets all but 0 and 1 resume.
func restartAllButTwo(t *testing.T) *testNetwork {
	n := startTestNetwork(t, 10, 3)
	clear(n.replicas)
	for index := 2; index < len(n.replicas); index++ {
		n.startValidator(index)
	}
	n.runFor(time.Second)
	require.True(t, n.replicas[2].isVoting())
	return n
}

// Validators 2 and 3 are faulty, so the others form no checkpoint without the late ones.
func TestLateValidatorsOfAnOutageVoteAtOnce(t *testing.T) {
	n := restartAllButTwo(t)
	n.isLost = func(next delivery) bool {
		return (next.from/2 == 1 || next.to/2 == 1) && wire.Kind(next.payload[0]) == checkpoint.KindReport
	}
	n.startValidator(0)
	n.startValidator(1)
	n.runFor(time.Second)
	require.True(t, n.replicas[0].isVoting() && n.replicas[1].isVoting())
}

func TestRestartAfterTheFirstCertificateOfAResumptionTakesTheNormalPath(t *testing.T) {
	n := restartAllButTwo(t)
	number := n.replicas[2].header.Number + 1
	n.waitForCheckpoint(2, number)
	late := n.startValidator(0)
	n.waitUntil("validator 0 votes", late.isVoting)
	require.GreaterOrEqual(t, late.header.Number, number+recovery.BindingEpochCount)
}
