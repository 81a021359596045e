package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/replica"
	"voltra.dev/voltra/internal/storage"
)

func TestVouchLastsUntilTheValidatorIsReadyOrItsDiskIsStale(t *testing.T) {
	var vouch pendingVouch
	require.False(t, vouch.recordOpen(&storage.Recovery{}))

	require.True(t, vouch.recordOpen(&storage.Recovery{IsVouched: true}))
	vouch.recordStatus(&replica.Status{State: replica.StateVoting})
	require.True(t, vouch.recordOpen(&storage.Recovery{}), "after a state sync")
	vouch.recordStatus(&replica.Status{State: replica.StateVoting, IsReady: true})
	vouch.recordStatus(&replica.Status{State: replica.StateSyncing})
	require.False(t, vouch.recordOpen(&storage.Recovery{}), "after the validator was ready")

	require.True(t, vouch.recordOpen(&storage.Recovery{IsVouched: true}))
	require.False(t, vouch.recordOpen(&storage.Recovery{IsStale: true}), "with a stale disk")
	require.False(t, vouch.recordOpen(&storage.Recovery{}), "after the stale mark has ended")
}
