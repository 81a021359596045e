package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/recovery"
)

func TestVoterOpensOnlyReservedEpochs(t *testing.T) {
	s := newLaggingScript(t, 0)
	s.sendReplies(1, 6, scriptStartNumber, false, recovery.DiskNotStale)
	s.expectState(StateVoting, false)
	s.ackCount = 3
	s.deliverCheckpoints(scriptStartNumber + 2)
	require.EqualValues(t, scriptReservedEpoch, s.machine.getOpenEpoch().GetNumber())
	s.ackCount = 4
	s.runFor(2 * reservationRetryInterval)
	require.EqualValues(t, scriptStartNumber+2, s.machine.header.Number)
}
