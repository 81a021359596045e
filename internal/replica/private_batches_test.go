package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/agreement"
	"voltra.dev/voltra/internal/knownbug"
)

// A faulty leader has its private batch locked, and withholds the certificate. That batch does not involve the account.
func TestPrivateBatchFailsNoReadOfAnotherAccount(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "KB1445", "the read fails beside a private batch") {
		return
	}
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
