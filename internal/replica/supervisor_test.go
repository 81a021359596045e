package replica

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/agreement"
	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/fastpath"
	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/reads"
	"voltra.dev/voltra/internal/recovery"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

func TestNoBatchOfTheNextConfigurationGetsAVoteOfThisOne(t *testing.T) {
	n := startSupervisedNetwork(t)
	n.runUntilCheckpoint(n.boundary - 1)
	machine := n.hosts[0].GetReplica()
	for epoch, expectedCount := range map[uint64]int{n.boundary: 1, n.boundary + 1: 0} {
		live := machine.fastPath.FindEpoch(epoch)
		batch, heldCount := n.sealBatch(machine, epoch, 0, *n.createPayment(1+epoch%2, 1)), len(live.GetBatches(0))
		machine.deliverBroadcast(n.now, live.GetBatchers()[0], fastpath.GetBatchTopic(&batch.Header), batch.Encoded)
		n.drainHost(0)
		require.Len(t, live.GetBatches(0), heldCount+expectedCount, "epoch %d", epoch)
	}
}

func TestSubmissionsWaitForTheNextConfiguration(t *testing.T) {
	n := startSupervisedNetwork(t)
	n.runUntil("the drain", func() bool { return n.hosts[5].isDraining() })
	for requestID, index := range []int{2, 5} {
		n.hosts[index].Submit(n.now, gateway.Submission{
			RequestID: uint64(requestID), Payment: n.createPayment(1, 1), Attestors: []protocol.ValidatorIndex{5, 0, 1, 2, 3}, Deadline: n.now.Add(time.Minute),
		})
	}
	n.runUntil("both replies", func() bool {
		require.True(t, n.hosts[5].GetStatus().IsReady)
		return len(n.replies) == 2
	})
	require.Equal(t, gateway.DeclineNotReady, n.replies[0].Decline, "a validator that leaves holds no request")
	require.Equal(t, payment.StatusFinal, n.replies[1].Outcome.Status)
	require.Greater(t, n.replies[1].Outcome.Epoch, n.boundary)
	require.True(t, n.hosts[2].GetStatus().IsObserver)
}

func TestOnlyAValidatorWithAllLiveVotesSkipsTheStaleTest(t *testing.T) {
	n := startSupervisedNetwork(t)
	n.runUntilCheckpoint(n.boundary - 1)
	n.hosts[1].GetReplica().recovery.RecordLag(n.boundary - 1)
	n.isLost = func(next delivery) bool { return getInnerKind(next.payload) == wire.KindProgress }
	n.runUntilCheckpoint(n.boundary + 1)
	require.True(t, n.isVotingInNext(0))
	require.False(t, n.isVotingInNext(1))
	n.isLost = nil
	n.runUntil("validator 1 to vote", func() bool { return n.isVotingInNext(1) })
}

func TestStaleMarkOutlastsABoundary(t *testing.T) {
	n := startSupervisedNetwork(t)
	n.runUntilCheckpoint(n.boundary - 1)
	n.hosts[1].disk = &testDisk{isStale: true}
	n.startHost(1)
	n.runUntil("validator 1 to vote", func() bool { return n.isVotingInNext(1) })
	require.GreaterOrEqual(t, n.hosts[1].GetStatus().Checkpoint, n.boundary+recovery.BindingEpochCount)
}

func TestImageFromBeforeABoundaryCompletesNoQuorum(t *testing.T) {
	n := startSupervisedNetwork(t)
	image := supervisedHost{disk: n.hosts[1].disk.copyAfterPowerLoss(), history: n.hosts[1].history.Clone()}
	n.runUntilCheckpoint(n.boundary + 4)
	n.hosts[1], n.hosts[3].Supervisor = image, nil
	n.startHost(1)
	n.runHostsFor(2 * recovery.StalledNetworkTimeout)
	require.Equal(t, n.boundary+4, n.hosts[1].GetStatus().Checkpoint)
	require.False(t, n.isVotingInNext(1))
}

func TestReservationsCountInOneConfiguration(t *testing.T) {
	n := startSupervisedNetwork(t)
	n.runUntilCheckpoint(n.boundary - 1)
	// Validator 0 hears nothing but the reservations, and those of the next configuration reach only it.
	n.isLost = func(next delivery) bool {
		isReservation := getInnerKind(next.payload) == wire.KindReservation
		return next.to == 0 && !isReservation || next.to != 0 && isReservation && n.hosts[next.from].scope.members.Number == 1
	}
	n.runUntil("the boundary", func() bool { return n.hosts[1].GetStatus().Checkpoint == n.boundary })
	n.runHostsFor(time.Second)
	require.Equal(t, n.boundary+2, queryProgress(n.hosts[0].GetReplica(), 1).Logged.LastEpoch)
	n.startHost(1)
	require.Zero(t, queryProgress(n.hosts[1].GetReplica(), 0).Logged.LastEpoch)
}

func TestAccountIsNotCurrentOnceTheBoundaryCanBeCertified(t *testing.T) {
	n := startSupervisedNetwork(t)
	for _, epoch := range []uint64{n.boundary - 1, n.boundary} {
		n.isLost = nil
		n.runUntilCheckpoint(epoch - 1)
		n.isLost = func(next delivery) bool {
			return getInnerKind(next.payload) == checkpoint.KindVote && n.hosts[next.from].GetReplica().coordinator.GetLockRank() > 0
		}
		n.runUntil("a checkpoint lock", func() bool { return n.hosts[0].GetReplica().coordinator.GetLockRank() > 0 })
		n.runHostsFor(reads.MaxReadAge + testTiming.Tick)
		require.Equal(t, epoch < n.boundary, n.hosts[0].IsAccountCurrent(n.now, getTestAccounts().GetKey(0)), "epoch %d", epoch)
	}
}

func TestBoundaryIsCompletedFromTheLogsAfterACrashOfAll(t *testing.T) {
	n := startSupervisedNetwork(t)
	n.runUntilCheckpoint(n.boundary - 1)
	disks := make([]*testDisk, len(n.hosts))
	n.isLost = func(next delivery) bool {
		if disk := n.hosts[next.from].disk; uint64(len(disk.bundles)) < n.boundary && getInnerKind(next.payload) == checkpoint.KindVote {
			disks[next.from] = disk.copyAfterPowerLoss()
		}
		return false
	}
	n.runUntilCheckpoint(n.boundary)
	n.isLost = nil
	for index, disk := range disks { // Each has stored the change, and none the checkpoint.
		n.hosts[index].disk = disk
		n.startHost(index)
	}
	n.runUntilCheckpoint(n.boundary + 2)
}

func TestChangeNeedsTheBoundaryCertificateOfAQuorum(t *testing.T) {
	n := startSupervisedNetwork(t)
	n.isLost = func(next delivery) bool { return next.to == 1 }
	n.runUntilCheckpoint(n.boundary)
	genuine := n.hosts[0].history.GetChange(1)
	offerChange := func(change membership.Change) uint64 {
		n.hosts[1].requestChange(3)
		n.hosts[1].HandleMessage(n.now, 3, append(wire.NewMessage(wire.KindChange, 1), change.Encode()...))
		n.drainHost(1)
		return n.hosts[1].history.GetLatest().Number
	}
	other := *genuine.Configuration
	other.TermEpochs++
	require.Zero(t, offerChange(membership.Change{Configuration: &other, Header: genuine.Header, Certificate: genuine.Certificate}))
	certificate, err := agreement.DecodeCertificate(genuine.Certificate)
	require.NoError(t, err)
	certificate.Signers, certificate.Signatures = certificate.Signers[:3], certificate.Signatures[:3]
	require.Zero(t, offerChange(membership.Change{Configuration: genuine.Configuration, Header: genuine.Header, Certificate: certificate.Encode()}))
	// The previous header has the same pending configuration, but the boundary can still be open.
	earlier, err := checkpoint.DecodeBundle(n.getMembers(), nil, n.hosts[0].disk.bundles[n.boundary-2])
	require.NoError(t, err)
	earlierHeader := n.hosts[0].disk.transitions[n.boundary-3].Header
	require.Zero(t, offerChange(membership.Change{Configuration: genuine.Configuration, Header: earlierHeader.Encode(), Certificate: earlier.Certificate.Encode()}))
	require.EqualValues(t, 1, offerChange(*genuine))
	require.False(t, n.hosts[1].GetReplica().isVoting())
}

func TestSupervisorIgnoresMalformedMessages(t *testing.T) {
	n := startSupervisedNetwork(t)
	n.runUntilCheckpoint(n.boundary)
	random := rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		message := []byte{byte(wire.KindScoped), 1, byte(random.IntN(128)), byte(random.IntN(3)), byte(random.Uint32()), 0, 0}[2*random.IntN(2):]
		to := 2 * random.IntN(2) // a member or an observer
		n.hosts[to].HandleMessage(n.now, []membership.PeerID{2, 4, 9, membership.PeerIDCount - 1}[random.IntN(4)], message[:random.IntN(len(message)+1)])
		n.drainHost(to)
		n.queue = nil
	}
	n.isLost = func(next delivery) bool { return int(next.to) >= len(n.hosts) }
	n.runUntilCheckpoint(n.boundary + 2)
}

func TestPossibleSignersOfTheBoundaryConfirmNoCheckpoint(t *testing.T) {
	n := startSupervisedNetwork(t)
	for _, number := range []uint64{n.boundary - 2, n.boundary - 1} {
		n.runUntilCheckpoint(number)
		monitor := n.hosts[0].GetReplica().reads
		monitor.AdvanceReadPoll(n.now, false)
		n.runHostsFor(3 * testTiming.Tick)
		require.Equal(t, number+1 < n.boundary, monitor.GetEvidence().PollConfirmedAt.Equal(monitor.GetEvidence().PollStartedAt), "checkpoint %d", number)
	}
}
