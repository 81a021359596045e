package fencing

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The register is unreachable for the first requests of a resumed memory snapshot, so its host reopens the log and acquires again.
func TestCloneAcquiresNoRegisterAfterAnOutage(t *testing.T) {
	register := newMemoryRegister()
	original := register.startProcess(t, &memoryLog{storedNumber: 5}, 0)
	clone := original.cloneWithMemory(t)
	require.NoError(t, original.logVote(7, 'x'))
	register.timeoutCount = maxAttemptCount
	require.ErrorIs(t, clone.ConfirmOwnership(), ErrUnreachable)
	_, err := register.acquireFor(clone)
	require.NoError(t, original.ConfirmOwnership(), "the clone has fenced the original")
	require.ErrorIs(t, err, ErrFenced)
}
