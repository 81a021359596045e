package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/agreement"
)

// A faulty leader has its private batch locked, and withholds the certificate. That batch does not involve the account.
func TestPrivateBatchFailsNoReadOfAnotherAccount(t *testing.T) {
	t.Parallel()
	address, control := getTestAccounts().GetKey(1), startSettledNetwork(t, 10)
	control.restartValidators(listRange(0, len(control.replicas)))
	control.isLost = func(message delivery) bool { return isVoteMessage(message, agreement.PhaseCommit) }
	control.runFor(5 * time.Second)
	require.True(t, control.readAccount(control.replicas[0], address), "control with a withheld certificate only")

	n := startSettledNetwork(t, 10)
	reader := n.replicas[n.lockPrivateBatch(3)[0]]
	n.runFor(time.Second)
	require.True(t, n.readAccount(reader, address), "the read fails beside a private batch")
}

// The leader can have the certificate, so the private payment can be final there.
func TestPrivateBatchFailsTheReadsOfItsAccounts(t *testing.T) {
	t.Parallel()
	n := startSettledNetwork(t, 10)
	others := n.lockPrivateBatch(3)
	n.runFor(time.Second)
	for _, wallet := range []uint32{2, 3} {
		require.False(t, n.readAccount(n.replicas[others[0]], getTestAccounts().GetKey(wallet)), "the read of wallet %d is current", wallet)
	}
	require.False(t, n.readAccount(n.replicas[others[len(others)-1]], getTestAccounts().GetKey(1)), "a read without the private batch is current")
}
