package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/agreement"
	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/recovery"
	"voltra.dev/voltra/internal/wire"
)

// measureReturnAmongPacingLiars returns the time until validator 0 votes, which an honest quorum needs.
// The last f validators sign checkpoint votes only from 5 s after each certificate on.
func measureReturnAmongPacingLiars(t *testing.T, validatorCount int) time.Duration {
	n := startSettledNetwork(t, validatorCount)
	clear(n.replicas[n.genesis.Parameters.Quorum:n.genesis.Parameters.CountHonest()])
	return n.measurePacedReturn()
}

func (n *testNetwork) measurePacedReturn() time.Duration {
	honestCount := n.genesis.Parameters.CountHonest()
	machine, startTime := n.startValidator(0), n.now
	n.isLost = func(message delivery) bool {
		return int(message.from) >= honestCount && wire.Kind(message.payload[0]) == checkpoint.KindVote && n.now.Sub(n.replicas[2].downloader.GetHighestCertificate().ReceivedAt) < 5*time.Second
	}
	n.waitUntil("validator 0 to vote", machine.isReady)
	return n.now.Sub(startTime)
}

func TestPacingLiarsDelayReturnByAtMostThreeCheckpoints(t *testing.T) {
	require.Less(t, measureReturnAmongPacingLiars(t, 11), recovery.BindingEpochCount*recovery.StalledNetworkTimeout)
}

func TestPacingLiarsDoNotDelayReturn(t *testing.T) {
	require.LessOrEqual(t, measureReturnAmongPacingLiars(t, 10), recovery.StalledNetworkTimeout+time.Second, "time until the first vote")
}

// KB213: the honest quorum needs one of two restarted validators, and the other voters are a quorum only with a liar.
func TestPacingLiarsDoNotDelayReturnBesideAnotherFollower(t *testing.T) {
	n := startSettledNetwork(t, 10)
	n.startValidator(1)
	require.LessOrEqual(t, n.measurePacedReturn(), recovery.StalledNetworkTimeout+time.Second, "time until the first vote")
}

// journal/bugs/kb213-paced-checkpoints.md shows that validator 0 has the inputs of a run in which it must wait.
func TestPacingLiarsDoNotDelayReturnWithoutCosigning(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB213", "time until the first vote") {
		return
	}
	require.LessOrEqual(t, measureReturnAmongPacingLiars(t, 11), recovery.StalledNetworkTimeout+time.Second, "time until the first vote")
}

// restartInBareQuorum restarts validator 0 after the others have waited 4 s for it.
// One further validator answers its stale test, and takes no part in checkpoints.
func (n *testNetwork) restartInBareQuorum() *Replica {
	liar := n.genesis.Parameters.Quorum
	clear(n.replicas[liar+1:])
	n.replicas[0] = nil
	n.isLost = func(message delivery) bool {
		return int(message.from) == liar && wire.Kind(message.payload[0]).IsCheckpoint()
	}
	n.runFor(4 * time.Second)
	return n.startValidator(0)
}

func TestPassedDiskCosignsUntilItsNormalPathEnds(t *testing.T) {
	runWithSizes(t, "bare quorum", []int{5, 7, 10, 20}, func(t *testing.T, n *testNetwork) {
		machine := n.restartInBareQuorum()
		startTime := n.now
		n.waitUntil("validator 0 to vote", machine.isReady)
		require.Less(t, n.now.Sub(startTime), recovery.StalledNetworkTimeout)
		require.True(t, machine.recovery.GetPermissions().HasAllLiveVotes, "validator 0 has taken the stalled path")
		require.Zero(t, n.disks[0].staleMarkNumber)
	})
}

func TestPassedCosignerKeepsTheProofOfARollback(t *testing.T) {
	n := startSettledNetwork(t, 5)
	machine := n.restartInBareQuorum()
	n.waitForCheckpoint(0, machine.header.Number+1)
	n.isLost = func(message delivery) bool {
		return isVoteMessage(message, agreement.PhasePrepare) && (message.from == 0 || message.from == 4)
	}
	n.waitUntil("a prepare vote of validator 0", func() bool { return machine.coordinator.GetSignedVotes().PreparedHash != protocol.Hash{} })
	require.True(t, machine.recovery.GetPermissions().CanCosign)
	certificate := &agreement.Certificate{Signers: []protocol.ValidatorIndex{0}}
	certificate.Epoch = machine.header.Number + 1
	require.True(t, machine.recovery.DetectLostSignature(&checkpoint.Bundle{Certificate: certificate, Proposal: &checkpoint.Proposal{}}))
}

// The honest quorum needs validators 0 and 1. If either cosigned, validator 5 could complete a checkpoint every 8 s, and so postpone their stalled path.
func TestCosigningDelaysNoReturnOfTwoValidators(t *testing.T) {
	for _, isFirstCosigning := range []bool{false, true} {
		n := startSettledNetwork(t, 7)
		n.replicas[6] = nil
		n.isLost = func(message delivery) bool {
			return message.from == 5 && wire.Kind(message.payload[0]).IsCheckpoint() && n.now.Sub(n.replicas[2].downloader.GetHighestCertificate().ReceivedAt) < 8*time.Second
		}
		first, startTime := n.startValidator(0), n.now
		if isFirstCosigning {
			n.waitUntil("validator 0 to cosign", func() bool { return first.recovery.GetPermissions().CanCosign })
		}
		n.startValidator(1)
		n.runFor(maxQueryInterval + testTiming.Tick)
		require.False(t, first.recovery.GetPermissions().CanCosign, "isFirstCosigning is %t", isFirstCosigning)
		n.waitUntil("validator 0 to vote", first.isReady)
		require.LessOrEqual(t, n.now.Sub(startTime), recovery.StalledNetworkTimeout+time.Second, "isFirstCosigning is %t", isFirstCosigning)
	}
}
