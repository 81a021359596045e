package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// The operator has accepted the loss of what offline validators hold. Validator 4 answers once while it loads, and exits.
func TestDenialOfAnExitedProcessEnds(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB1441", `validators \[4\], which can hold final payments`) {
		return
	}
	const epoch = testStartNumber + 1
	f := newFixture(t, 5, Config{IsVouched: true, HasLostVotes: true})
	for peer := range protocol.ValidatorIndex(3) {
		f.HandleMessage(f.now, peer+1, encodeApproval(epoch, Approval{}))
	}
	f.HandleMessage(f.now, 4, WithholdApproval(wire.NewMessage(checkpoint.KindApprovalRequest, epoch)))
	f.now = f.now.Add(time.Hour)
	require.NoError(t, f.CheckApprovals(&checkpoint.Proposal{Epoch: epoch, Hash: protocol.Hash{1}}))
}
