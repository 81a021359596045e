package replica

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/agreement"
	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/governance"
	"voltra.dev/voltra/internal/governance/governancetest"
	"voltra.dev/voltra/internal/keyring"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/recovery"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// In a handover network, the peer newKeyID replaces oldKeyID. laggingID keeps its key.
const handoverSeatCount, oldKeyID, laggingID, newKeyID = 12, 2, 5, handoverSeatCount

// startHandoverNetwork returns a small network with partial samples, which has just scheduled a handover. prepareNetwork runs before the request.
func startHandoverNetwork(t *testing.T, wireVersion int, hasLongReservations bool, prepareNetwork func(*supervisedNetwork)) *supervisedNetwork {
	t.Parallel()
	n := &supervisedNetwork{testNetwork: newTestNetwork(t, handoverSeatCount), usesEd25519: true}
	n.genesis.WireVersion, n.hasLongReservations = wireVersion, hasLongReservations
	var err error
	n.genesis.Parameters, err = params.Parameters{
		ValidatorCount: handoverSeatCount, FaultyCount: 1, SampleSize: handoverSeatCount - 1, Alpha: 8, Beta: 3, LockConfidence: 2,
	}.DeriveThresholds(params.SecurityBits)
	require.NoError(t, err)
	for index := range n.genesis.Validators {
		n.genesis.Validators[index].PublicKey = keyring.DerivePublicKey(getTestSeed(membership.PeerID(index)))
	}
	for index := range handoverSeatCount + 1 {
		n.hosts = append(n.hosts, supervisedHost{})
		n.eraseHost(index)
	}
	n.runUntilCheckpoint(1)
	prepareNetwork(n)
	descriptor := governancetest.NewReplacement(n.genesis.NetworkID, getTestSeed(newKeyID), "host:1", oldKeyID)
	n.hosts[0].AddOperation(testOperators.SignOperation(n.hosts[0].config.Ledger.GetGovernance(), oldKeyID, governance.KindReplaceKeys, descriptor.AppendTo(nil)))
	n.runUntil("a pending handover", func() bool {
		n.boundary = n.hosts[0].config.Ledger.GetHeader().BoundaryNumber
		return n.boundary != 0
	})
	return n
}

// runWithHandoverNetworks runs test on a result of startHandoverNetwork for each wire version and kind of reservation.
func runWithHandoverNetworks(t *testing.T, prepareNetwork func(*supervisedNetwork), test func(t *testing.T, n *supervisedNetwork)) {
	t.Parallel()
	t.Run("version=9", func(t *testing.T) { test(t, startHandoverNetwork(t, wire.Version9, true, prepareNetwork)) })
	runWithGaplessHandovers(t, prepareNetwork, test)
}

func runWithGaplessHandovers(t *testing.T, prepareNetwork func(*supervisedNetwork), test func(t *testing.T, n *supervisedNetwork)) {
	for _, isLong := range []bool{false, true} {
		t.Run(fmt.Sprintf("long=%t", isLong), func(t *testing.T) { test(t, startHandoverNetwork(t, wire.Version10, isLong, prepareNetwork)) })
	}
}

func (n *supervisedNetwork) eraseHost(index int) {
	n.hosts[index] = supervisedHost{disk: &testDisk{isStale: n.hosts[index].disk != nil}, history: membership.NewHistory(n.genesis)}
	n.hosts[index].versions = wire.VersionRange{Min: wire.Version9, Max: uint8(n.genesis.WireVersion)}
	if n.hasLongReservations {
		n.hosts[index].history.GetConfiguration(0).UsesLongReservations = true
	}
	n.startHost(index)
}

func (n *supervisedNetwork) isolateHost(index protocol.ValidatorIndex) {
	n.isLost = func(next delivery) bool { return next.from == index || next.to == index }
}

func (n *supervisedNetwork) runUntilVoting(index int) {
	n.t.Helper()
	n.runUntil("a vote after the handover", func() bool {
		status := n.hosts[index].GetStatus()
		return status.IsReady && status.Checkpoint > n.boundary
	})
}

func TestHandoverHasNoPauseAndNoEpochWithBothKeys(t *testing.T) {
	n := startHandoverNetwork(t, wire.Version9, true, func(*supervisedNetwork) {})
	running := n.hosts[0].GetReplica()
	lastOldNumber, firstNewNumber, hasNewReport := uint64(0), uint64(math.MaxUint64), false
	n.isLost = func(next delivery) bool {
		header := n.hosts[next.from].config.Ledger.GetHeader()
		switch kind := getInnerKind(next.payload); {
		case next.from == oldKeyID && (isBinding(next.payload) || kind == wire.KindProgress):
			lastOldNumber = header.Number
		case next.from == newKeyID && isBinding(next.payload):
			firstNewNumber, hasNewReport = min(firstNewNumber, header.Number), hasNewReport || kind == checkpoint.KindReport
		}
		if header.Number+membership.RetirementLeadEpochs >= n.boundary && header.Number <= n.boundary {
			require.NotContains(t, slices.Concat(header.Schedule.Batchers[0], header.Schedule.Batchers[1], header.Schedule.Leaders), protocol.ValidatorIndex(oldKeyID))
		}
		return false
	}
	n.runUntilCheckpoint(n.boundary - 1)
	require.True(t, running.getOpenEpoch().AcceptsHeight(0, 0), "the epoch after the boundary takes batches")
	require.Contains(t, n.hosts[oldKeyID].GetStatus().Detail, "has no seat any more")
	n.startHost(oldKeyID)
	require.Nil(t, n.hosts[oldKeyID].GetReplica())
	n.runUntil("the Replica of the new key", func() bool { return n.hosts[newKeyID].GetReplica() != nil })
	require.True(t, n.hosts[newKeyID].disk.isStale)
	n.hosts[newKeyID].disk.isStale = false // a crash before the mark
	n.startHost(newKeyID)
	n.runUntil("a report of the new key in a checkpoint", func() bool {
		require.True(t, running.isReady())
		bundles := n.hosts[0].disk.bundles
		bundle, err := checkpoint.DecodeBundle(running.members, nil, bundles[len(bundles)-1])
		require.NoError(t, err)
		return hasNewReport && slices.Contains(bundle.Proposal.Reporters, oldKeyID)
	})
	require.Same(t, running, n.hosts[0].GetReplica())
	require.Equal(t, n.boundary-membership.RetirementLeadEpochs-1, lastOldNumber)
	require.GreaterOrEqual(t, firstNewNumber, n.boundary+2)
	require.GreaterOrEqual(t, n.hosts[newKeyID].disk.recoveredNumber, n.boundary+2)

	// Only the new key speaks for the seat.
	claim := wire.NewMessage(wire.KindProgressRequest, 77)
	n.hosts[0].HandleMessage(n.now, oldKeyID, claim)
	require.NotEqualValues(t, 77, running.peers[oldKeyID].nonce)
	n.hosts[0].HandleMessage(n.now, newKeyID, claim)
	require.EqualValues(t, 77, running.peers[oldKeyID].nonce)
}

func TestValidatorsThatMissAHandoverCatchUp(t *testing.T) {
	for name, returnHost := range map[string]func(*supervisedNetwork){
		"cut off":   func(*supervisedNetwork) {},
		"restarted": func(n *supervisedNetwork) { n.startHost(laggingID) },
		"erased":    func(n *supervisedNetwork) { n.eraseHost(laggingID) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithHandoverNetworks(t, func(n *supervisedNetwork) { n.isolateHost(laggingID) }, func(t *testing.T, n *supervisedNetwork) {
				n.runUntilCheckpoint(n.boundary)
				n.runUntilVoting(newKeyID)
				n.runUntilCheckpoint(n.boundary + 6)
				returnHost(n)
				n.isLost = nil
				n.runUntilVoting(laggingID)
				for peer := range n.hosts[laggingID].GetReplica().peers {
					require.False(t, n.hosts[laggingID].GetReplica().isFaulty(protocol.ValidatorIndex(peer)))
				}
			})
		})
	}
}

func TestOldKeyThatMissesItsHandoverStopsAtTheChange(t *testing.T) {
	runWithHandoverNetworks(t, func(n *supervisedNetwork) { n.isolateHost(oldKeyID) }, func(t *testing.T, n *supervisedNetwork) {
		n.runUntilCheckpoint(n.boundary)
		n.runUntilVoting(newKeyID)
		n.isLost = nil
		old := &n.hosts[oldKeyID]
		n.runUntil("the change at the old key", func() bool { return old.history.GetLatest().Number == 1 })
		require.Nil(t, old.GetReplica())
		require.Less(t, old.GetStatus().Checkpoint+membership.RetirementLeadEpochs, n.boundary)
		n.startHost(oldKeyID)
		require.Nil(t, old.GetReplica())
	})
}

func TestAllValidatorsRestartAtAHandover(t *testing.T) {
	for _, lead := range []uint64{1, 0} {
		t.Run("", func(t *testing.T) {
			runWithHandoverNetworks(t, func(*supervisedNetwork) {}, func(_ *testing.T, n *supervisedNetwork) {
				n.runUntilCheckpoint(n.boundary - lead)
				for index := range n.hosts {
					n.startHost(index)
				}
				n.runUntilVoting(newKeyID)
			})
		})
	}
}

func TestReservationOfAFaultyOldKeyDoesNotBlockItsSuccessor(t *testing.T) {
	runWithHandoverNetworks(t, func(*supervisedNetwork) {}, func(t *testing.T, n *supervisedNetwork) {
		n.runUntilCheckpoint(n.boundary - 1)
		reservation := recovery.EpochReservation{LastEpoch: n.boundary + reservedEpochCount}
		if n.hasLongReservations {
			reservation = recovery.EpochReservation{LastEpoch: n.boundary + longEpochCount, StartMillis: math.MaxInt64}
		}
		n.runHostsFor(100 * time.Millisecond)
		for index := range handoverSeatCount {
			n.hosts[index].HandleMessage(n.now, oldKeyID, reservation.EncodeRequest())
		}
		require.Equal(t, reservation, n.hosts[0].GetReplica().recovery.BuildProgress(oldKeyID, 0).Logged)
		n.runUntilVoting(newKeyID)
		n.startHost(newKeyID)
		n.runHostsFor(time.Second)
		require.True(t, n.hosts[newKeyID].GetReplica().recovery.GetPhase().HasPassed())
		n.runUntilVoting(newKeyID)
	})
}

func TestCheckpointThatOnlyTheOldKeysVerifyIsNotApplied(t *testing.T) {
	runWithHandoverNetworks(t, func(*supervisedNetwork) {}, func(t *testing.T, n *supervisedNetwork) {
		n.runUntilCheckpoint(n.boundary - 2)
		n.isolateHost(laggingID)
		n.runUntilCheckpoint(n.boundary + 1)
		laggingReplica := n.hosts[laggingID].GetReplica()
		bundle, err := checkpoint.DecodeBundle(laggingReplica.members, nil, n.hosts[0].disk.bundles[n.boundary])
		require.NoError(t, err)
		forged := *bundle.Certificate
		forged.Signers, forged.Signatures = nil, nil
		for signer := range protocol.ValidatorIndex(n.genesis.Parameters.Quorum) {
			signature := keyring.New(getTestSeed(signer), nil).Sign(forged.ComputeDigest(n.genesis.NetworkID, agreement.PhaseCommit))
			forged.Signers, forged.Signatures = append(forged.Signers, signer), append(forged.Signatures, signature)
		}
		laggingReplica.downloader.AddBundle(n.now, &checkpoint.Bundle{Certificate: &forged, Proposal: bundle.Proposal, Batches: bundle.Batches})
		n.isLost = func(next delivery) bool {
			if next.from == laggingID && n.hosts[laggingID].history.GetLatest().Number == 1 {
				require.NotEqual(t, forged.Encode(), laggingReplica.downloader.GetCertificateMessage()[min(1, len(laggingReplica.downloader.GetCertificateMessage())):])
			}
			return false
		}
		n.runUntilVoting(laggingID)
		stored, err := checkpoint.DecodeBundle(laggingReplica.members, nil, n.hosts[laggingID].disk.bundles[n.boundary])
		require.NoError(t, err)
		next := n.hosts[0].history.GetLatest()
		require.NoError(t, stored.Certificate.Verify(next.NetworkID, next.Parameters.Quorum, keyring.New([32]byte{}, next.GetPublicKeys())))
	})
}

func TestReadPollCountsNoLaggingValidator(t *testing.T) {
	runWithHandoverNetworks(t, func(*supervisedNetwork) {}, func(t *testing.T, n *supervisedNetwork) {
		n.runUntilCheckpoint(n.boundary - 1)
		for _, lag := range []uint64{membership.MaxReplierLag + 1, membership.MaxReplierLag} {
			n.runHostsFor(2 * time.Second)
			reader, requestedAt := n.hosts[0].GetReplica(), n.now
			n.isLost = func(next delivery) bool {
				if getInnerKind(next.payload) != wire.KindReadPoll {
					return false
				}
				_, request, _ := unwrapMessage(next.payload)
				reply := wire.AppendUvarint(wire.AppendUvarint(append([]byte{byte(wire.KindReadPollReply)}, request[1:]...), reader.header.Number-lag), reader.header.Number-lag)
				reader.HandleMessage(n.now, next.to%handoverSeatCount, append(reply, make([]byte, 1+2*(2*reader.members.LaneCount+len(protocol.Hash{})))...))
				return true
			}
			reader.IsAccountCurrent(requestedAt, payment.Address{})
			n.runHostsFor(200 * time.Millisecond)
			require.Equal(t, lag == membership.MaxReplierLag, reader.IsAccountCurrent(requestedAt, payment.Address{}), "lag %d", lag)
		}
	})
}
