package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/wire"
)

// KB2220: the informed validator can have signed the boundary of a handover, two above its number, whose old key is the lagging replier.
func TestInformedReplyDoesNotCountBesideAPossibleOldKey(t *testing.T) {
	for lag, isPassExpected := range map[uint64]bool{membership.MaxReplierLag - 1: true, membership.MaxReplierLag: false} {
		f := newFixture(t, 131, Config{})
		f.members.ProtocolVersion = wire.Version10
		quorum := f.parameters.Quorum
		require.Equal(t, quorum, f.parameters.CountCoveringReplies())
		f.sendReplies(1, quorum-2, Progress{HighestNumber: testStartNumber, AppliedNumber: testStartNumber})
		f.sendReplies(quorum-1, quorum-1, Progress{HighestNumber: testStartNumber, AppliedNumber: testStartNumber - lag})
		f.sendReplies(quorum, quorum, Progress{HighestNumber: testStartNumber, AppliedNumber: testStartNumber, Disk: DiskStaleWithReplies})
		f.runFor(StalledNetworkTimeout + time.Second)
		require.Equal(t, isPassExpected, f.GetPhase().HasPassed(), "lag %d", lag)
	}
}

// KB2361: the old key can itself be informed.
func TestInformedReplyOfAPossibleOldKeyDoesNotCount(t *testing.T) {
	for lag, isPassExpected := range map[uint64]bool{membership.MaxReplierLag - 1: true, membership.MaxReplierLag: false} {
		f := newFixture(t, 131, Config{})
		f.members.ProtocolVersion = wire.Version10
		quorum := f.parameters.Quorum
		f.sendReplies(1, quorum-1, Progress{HighestNumber: testStartNumber, AppliedNumber: testStartNumber})
		f.sendReplies(quorum, quorum, Progress{HighestNumber: testStartNumber, AppliedNumber: testStartNumber - lag, Disk: DiskStaleWithReplies})
		f.runFor(StalledNetworkTimeout + time.Second)
		require.Equal(t, isPassExpected, f.GetPhase().HasPassed(), "lag %d", lag)
	}
}

// runInformedTestAtVersion9 returns the phase after a stale test that needs an informed reply and one at the lag limit.
func runInformedTestAtVersion9(t *testing.T) Phase {
	f := newFixture(t, 131, Config{})
	f.members.ProtocolVersion = wire.Version9
	quorum := f.parameters.Quorum
	f.sendReplies(1, quorum-2, Progress{HighestNumber: testStartNumber, AppliedNumber: testStartNumber})
	f.sendReplies(quorum-1, quorum-1, Progress{HighestNumber: testStartNumber, AppliedNumber: testStartNumber - membership.MaxReplierLag})
	f.sendReplies(quorum, quorum, Progress{HighestNumber: testStartNumber, AppliedNumber: testStartNumber, Disk: DiskStaleWithReplies})
	f.runFor(StalledNetworkTimeout + time.Second)
	return f.GetPhase()
}

// KB2360: a voter of the previous release stops its catch-up at that lag.
func TestReplyAtTheLagLimitCountsBeforeWireVersion10(t *testing.T) {
	require.True(t, runInformedTestAtVersion9(t).HasPassed())
}

// The requester cannot distinguish the old key of a handover from that voter.
func TestPossibleOldKeyConfirmsNoImageBeforeWireVersion10(t *testing.T) {
	if !knownbug.ExpectFailure(t, "KB2220", "the stale test has counted a possible old key") {
		require.False(t, runInformedTestAtVersion9(t).HasPassed(), "the stale test has counted a possible old key")
	}
}
