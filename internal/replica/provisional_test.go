package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/agreement"
	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/keyring/keyringtest"
	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

func isStatusMessage(message delivery) bool { return wire.Kind(message.payload[0]) == wire.KindStatus }

func isVoteMessage(message delivery, phase agreement.Phase) bool {
	reader := wire.NewReader(message.payload)
	kind, _, _ := wire.Kind(reader.ReadUint8()), reader.ReadUvarint(), reader.ReadUvarint()
	return kind == checkpoint.KindVote && agreement.Phase(reader.ReadUvarint()) == phase
}

// splitFirstLeader returns the leader of view 0 of the next checkpoint, and the other validators.
func (n *testNetwork) splitFirstLeader() (leader, others []int) {
	index := int(n.replicas[0].header.Schedule.Leaders[0])
	return []int{index}, slices.Delete(listRange(0, len(n.replicas)), index, index+1)
}

// sealUnpayableVoid returns the next batch of lane 0 of epoch 4.
func (n *testNetwork) sealUnpayableVoid(target *lane.Payment) *lane.Batch {
	epoch := n.replicas[0].fastPath.FindEpoch(4)
	return lane.SealVoids(n.genesis.NetworkID, keyringtest.PlainKeyring(epoch.GetBatchers()[0]), epoch.GetNextHeader(0), []payment.Void{payment.NewUnpayableVoid(&target.Signed)})
}

// R15. The first leader has a lock that no honest validator could have, and lists its entry as provisional. No round runs.
func TestFalseLockOfLeaderGetsNoQuorum(t *testing.T) {
	for name, sealBatch := range map[string]func(n *testNetwork, others []int) *lane.Batch{
		"unsigned payment": func(n *testNetwork, _ []int) *lane.Batch {
			spend := n.createPayment(1, 10)
			spend.Signature = n.createPayment(1, 11).Signature
			return n.sealBatch(n.replicas[0], 4, 0, *spend)
		},
		"expired payment": func(n *testNetwork, _ []int) *lane.Batch {
			fields := n.createPayment(1, 10).Payment
			fields.ExpiresAt = n.replicas[0].header.PreviousTimeMillis / 1000
			signed, _ := getWalletKey(1).Sign(n.genesis.NetworkID, fields)
			return n.sealBatch(n.replicas[0], 4, 0, lane.NewPayment(n.genesis.NetworkID, &signed))
		},
		"unsigned batch": func(n *testNetwork, _ []int) *lane.Batch {
			epoch := n.replicas[0].fastPath.FindEpoch(4)
			return lane.Seal(n.genesis.NetworkID, keyringtest.PlainKeyring(epoch.GetBatchers()[1]), epoch.GetNextHeader(0), []lane.Payment{*n.createPayment(1, 10)})
		},
		"locked rival in the open epoch": func(n *testNetwork, others []int) *lane.Batch {
			n.logConfidence(others, n.sealBatch(n.replicas[0], 5, 1, *n.createPayment(1, 20)), n.genesis.Parameters.LockConfidence)
			return n.sealBatch(n.replicas[0], 4, 0, *n.createPayment(1, 10))
		},
		"void of a funded payment": func(n *testNetwork, _ []int) *lane.Batch {
			return n.sealUnpayableVoid(n.signTransfer(1, 0, 0, testBalance))
		},
		"void of a payment with a locked credit": func(n *testNetwork, others []int) *lane.Batch {
			// If each member of a quorum has locked one credit of 1, about this many different ones can be decided.
			shortfall := map[int]uint64{5: 2, 10: 4}[len(n.replicas)]
			n.logConfidence(others, n.sealBatch(n.replicas[0], 5, 1, *n.signTransfer(2, 0, 1, 1)), n.genesis.Parameters.LockConfidence)
			return n.sealUnpayableVoid(n.signTransfer(1, 0, 0, testBalance+shortfall))
		},
	} {
		runWithSizes(t, name, []int{5, 10}, func(t *testing.T, n *testNetwork) {
			leader, others := n.splitFirstLeader()
			n.logConfidence(leader, sealBatch(n, others), n.genesis.Parameters.LockConfidence)
			n.isLost = isStatusMessage
			n.restartValidators(listRange(0, len(n.replicas)))
			startTime := n.now
			n.waitForCheckpoint(others[0], 4)
			require.Zero(t, n.replicas[others[0]].config.Ledger.GetAccount(n.findAccountIndex(1)).NextSequence, "next sequence number of the payer")
			require.Less(t, n.now.Sub(startTime), 10*time.Second)
		})
	}
}

// R15. The leader also lists the payer's earlier payment, which leaves the target of the void payable.
func TestEarlierPaymentDoesNotJustifyVoid(t *testing.T) {
	const newWallet, minFirstDeposit = testWalletCount + 1, 10
	for name, test := range map[string]struct{ earlierPayee, earlierAmount, payee, amount uint64 }{
		"payment to the payer itself": {1, testBalance, 0, testBalance},
		"creation of the payee":       {newWallet, minFirstDeposit, newWallet, 1},
	} {
		n := newTestNetwork(t, 5)
		n.genesis.MinFirstDeposit = minFirstDeposit
		n.genesis.Seal()
		n.restartValidators(listRange(0, 5))
		n.waitForCheckpoint(0, 3)
		n.runFor(500 * time.Millisecond)
		leader, others := n.splitFirstLeader()
		n.logConfidence(leader, n.sealBatch(n.replicas[0], 4, 1, *n.signTransfer(1, 0, test.earlierPayee, test.earlierAmount)), n.genesis.Parameters.LockConfidence)
		n.logConfidence(leader, n.sealUnpayableVoid(n.signTransfer(1, 1, test.payee, test.amount)), n.genesis.Parameters.LockConfidence)
		n.isLost = isStatusMessage
		n.restartValidators(listRange(0, 5))
		n.waitForCheckpoint(others[0], 4)
		assert.Less(t, n.replicas[others[0]].config.Ledger.GetAccount(n.findAccountIndex(1)).NextSequence, uint64(2), name)
	}
}

// After a restart of all, a liar reports locks on a long private chain, sends one batch of it every 150 ms, and proposes nothing.
func TestSlowBatchesOfLiarDoNotDelayRecovery(t *testing.T) {
	runWithSizes(t, "one liar", []int{5, 10}, func(t *testing.T, n *testNetwork) {
		liar, others := n.splitFirstLeader()
		epoch := n.replicas[0].fastPath.FindEpoch(4)
		for header := epoch.GetNextHeader(0); header.Height < n.genesis.MaxEpochBatches; header.Height++ {
			batch := lane.Seal(n.genesis.NetworkID, keyringtest.PlainKeyring(epoch.GetBatchers()[0]), header, []lane.Payment{*n.signTransfer(1, uint64(header.Height), 0, 1)})
			n.logConfidence(liar, batch, n.genesis.Parameters.LockConfidence)
			header.PreviousHash = batch.Hash
		}
		sendTimes := make([]time.Time, len(n.replicas))
		n.isLost = func(message delivery) bool {
			kind := wire.Kind(message.payload[0])
			if int(message.from) != liar[0] {
				return false
			}
			if kind == checkpoint.KindEligible && n.now.Sub(sendTimes[message.to]) >= 150*time.Millisecond {
				sendTimes[message.to] = n.now
				return false
			}
			return kind == checkpoint.KindEligible || kind == checkpoint.KindEnvelope || kind == wire.KindShard
		}
		n.restartValidators(listRange(0, len(n.replicas)))
		startTime := n.now
		n.waitForCheckpoint(others[0], 4)
		require.Less(t, n.now.Sub(startTime), 6*time.Second)
	})
}

// R15. All but one validator vote for a rival in the open epoch, and their rounds resume only after their prepare votes.
func TestRivalOfProvisionalEntryIsNeverLocked(t *testing.T) {
	for name, test := range map[string]struct{ isRivalLate, restarts, applies bool }{
		"earlier rival": {}, "later rival": {isRivalLate: true}, "restart": {restarts: true}, "restart after the checkpoint": {restarts: true, applies: true},
	} {
		runWithSizes(t, name, []int{5, 10}, func(t *testing.T, n *testNetwork) {
			spend, rival := n.createRivals()
			leader, others := n.splitFirstLeader()
			all, rivalBatch := listRange(0, len(n.replicas)), n.sealBatch(n.replicas[0], 5, 1, *rival)
			n.logConfidence(leader, n.sealBatch(n.replicas[0], 4, 0, *spend), n.genesis.Parameters.LockConfidence)
			if !test.isRivalLate {
				n.logConfidence(others, rivalBatch, int(snow.Voted))
			}
			isSigner := make([]bool, len(all))
			n.isLost = func(message delivery) bool {
				isSigner[message.from] = isSigner[message.from] || isVoteMessage(message, agreement.PhasePrepare)
				return isStatusMessage(message) || (!test.applies && isVoteMessage(message, agreement.PhaseCommit))
			}
			n.restartValidators(all)
			for _, machine := range n.replicas {
				n.waitUntil("a lock or checkpoint 4", func() bool {
					return machine.header.Number == 4 || (!test.applies && machine.coordinator.GetLockRank() > 0)
				})
			}
			n.isLost = func(message delivery) bool { return isVoteMessage(message, agreement.PhaseCommit) }
			for _, index := range all {
				if test.restarts {
					n.startValidator(index)
				}
				n.deliverBatch(index, rivalBatch)
			}
			n.runFor(15 * time.Second)
			for _, index := range others {
				require.True(t, n.replicas[index].isVoting())
				maxConfidence := snow.Confidence(n.genesis.Parameters.LockConfidence)
				if isSigner[index] {
					maxConfidence = snow.Voted
				}
				require.LessOrEqual(t, slices.Max(listConfidences(n.replicas[index], rival)), maxConfidence, "confidence of validator %d", index)
			}
		})
	}
}

func TestProvisionalRivalsOfTwoViewsCloseEachOther(t *testing.T) {
	n := startSettledNetwork(t, 5)
	first, second := n.createRivals()
	machine, rivals := n.replicas[0], []*lane.Payment{first, second}
	for _, spend := range rivals {
		machine.voter.CloseRivals(&machine.output.Actions, []*lane.Payment{spend})
	}
	n.deliverToAll(5, 0, *second)
	n.runFor(500 * time.Millisecond)
	require.Equal(t, []snow.Confidence{snow.None}, listConfidences(machine, second))
}

// KB17: the liars bring the locks to one below the threshold, and then sign no vote. The honest validators are a bare quorum.
func TestLiarsCannotHoldEntryBetweenThresholds(t *testing.T) {
	runWithSizes(t, "bare quorum", []int{20, 130}, func(t *testing.T, n *testNetwork) {
		p, spend := n.genesis.Parameters, n.createPayment(1, 10)
		running := listRange(0, p.ExcludeReports-1+p.EligibleLocks-1)
		require.LessOrEqual(t, len(running)-p.Quorum, p.FaultyCount, "number of liars")
		n.logConfidence(running[p.ExcludeReports-1:], n.sealBatch(n.replicas[0], 4, 0, *spend), p.LockConfidence)
		n.isLost = func(message delivery) bool {
			kind := wire.Kind(message.payload[0])
			return kind == wire.KindBatch || (int(message.from) >= p.Quorum && kind.IsCheckpoint() && kind != checkpoint.KindReport)
		}
		n.restartValidators(running)
		n.requireSpender(running[:p.Quorum], 5, spend)
	})
}

// The payer's balance covers the target of the void, but not after its earlier payment, which the other validators lack too.
// All have locked a credit that is far below the shortfall.
func TestBareQuorumSettlesUndeterminedVoid(t *testing.T) {
	runWithSizes(t, "earlier debit", []int{10, 130}, func(t *testing.T, n *testNetwork) {
		p := n.genesis.Parameters
		lockers := listRange(0, p.EligibleLocks-1)
		n.logConfidence(lockers, n.sealBatch(n.replicas[0], 4, 1, *n.signTransfer(1, 0, 0, 20)), p.LockConfidence)
		n.logConfidence(listRange(0, p.Quorum), n.sealBatch(n.replicas[0], 5, 1, *n.signTransfer(2, 0, 1, 1)), p.LockConfidence)
		n.logConfidence(lockers, n.sealUnpayableVoid(n.signTransfer(1, 1, 0, testBalance)), p.LockConfidence)
		n.restartValidators(listRange(0, p.Quorum))
		n.waitForCheckpoint(0, 4)
		require.EqualValues(t, 2, n.replicas[0].config.Ledger.GetAccount(n.findAccountIndex(1)).NextSequence)
	})
}

// journal/bugs/kb29-undetermined-entry.md shows that this quorum can neither include nor exclude the void.
func TestBareQuorumSettlesUndeterminedVoidWithLockedCredit(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB29", "void without a proof whose target can be funded") {
		return
	}
	n := startSettledNetwork(t, 10)
	p := n.genesis.Parameters
	n.logConfidence([]int{0, 1}, n.sealUnpayableVoid(n.signTransfer(1, 0, 0, testBalance+1)), p.LockConfidence)
	n.logConfidence([]int{2, 3}, n.sealBatch(n.replicas[0], 5, 1, *n.signTransfer(2, 0, 1, 1)), p.LockConfidence)
	n.restartValidators(listRange(0, p.Quorum))
	n.runFor(30 * time.Second)
	require.Greater(t, n.replicas[2].header.Number, uint64(3), n.replicas[2].GetStatus().BlockReason)
}

// KB29: the payer gets a credit while the void's holders have no quorum. The validators that return lack the void.
func TestBareQuorumSettlesUndeterminedVoidWithLaterCredit(t *testing.T) {
	for name, restartsHolders := range map[string]bool{"holders run": false, "holders restart": true} {
		runWithSizes(t, name, []int{10, 15}, func(t *testing.T, n *testNetwork) {
			p, credit := n.genesis.Parameters, n.signTransfer(2, 0, 1, 1)
			holderCount := p.EligibleLocks - 1
			n.logConfidence(listRange(0, holderCount), n.sealUnpayableVoid(n.signTransfer(1, 0, 0, testBalance+1)), p.LockConfidence)
			creditBatch := n.sealBatch(n.replicas[0], 5, 1, *credit)
			if restartsHolders {
				n.logConfidence(listRange(0, p.Quorum), creditBatch, int(snow.Preferred))
			}
			n.restartValidators(listRange(0, p.Quorum))
			if !restartsHolders {
				n.isLost = func(message delivery) bool {
					return isStatusMessage(message) || wire.Kind(message.payload[0]).IsCheckpoint()
				}
				n.runFor(12 * time.Second)
				for index, machine := range n.replicas[:p.Quorum] {
					require.True(t, machine.isVoting())
					machine.outageVoids = outageVoidState{}
					n.deliverBatch(index, creditBatch)
				}
				n.isLost = nil
			}
			n.requireSpender(listRange(0, p.Quorum), 5, credit)
			require.EqualValues(t, 1, n.replicas[0].config.Ledger.GetAccount(n.findAccountIndex(1)).NextSequence)
			n.waitForCheckpoint(0, 6)
			later := n.signTransfer(3, 0, 1, 1)
			n.submitPayment(0, later)
			n.expectOutcome(later, payment.StatusFinal, time.Second)
		})
	}
}

// R15. The leader lists a rival that R10 prefers to a payment which the others have locked.
func TestProvisionalEntryDoesNotDisplaceEligibleLock(t *testing.T) {
	runWithSizes(t, "closing epoch", []int{5, 10}, func(_ *testing.T, n *testNetwork) {
		spend, rival := n.createRivals()
		leader, others := n.splitFirstLeader()
		n.logConfidence(others, n.sealBatch(n.replicas[0], 4, 0, *spend), n.genesis.Parameters.LockConfidence)
		n.logConfidence(leader, n.sealBatch(n.replicas[0], 4, 1, *rival), n.genesis.Parameters.LockConfidence)
		n.isLost = isStatusMessage
		n.restartValidators(listRange(0, len(n.replicas)))
		n.requireSpender(others, 4, spend)
	})
}

// KB17: with partial samples, liars can give honest locks to two rivals. Here the reports exclude one of them.
func TestBareQuorumSettlesEntryDespiteLockOnExcludedRival(t *testing.T) {
	runWithSizes(t, "closing epoch", []int{10, 130}, func(t *testing.T, n *testNetwork) {
		p := n.genesis.Parameters
		spend, rival := n.createRivals()
		n.logConfidence([]int{0}, n.sealBatch(n.replicas[0], 4, 1, *rival), p.LockConfidence)
		n.logConfidence(listRange(1, 2+p.Quorum-p.ExcludeReports), n.sealBatch(n.replicas[0], 4, 0, *spend), p.LockConfidence)
		n.restartValidators(listRange(0, p.Quorum))
		startTime := n.now
		n.requireSpender([]int{0}, 4, spend)
		require.Less(t, n.now.Sub(startTime), 30*time.Second)
	})
}

// journal/bugs/kb17-liars-between-thresholds.md shows that either rival can be decided.
func TestBareQuorumSettlesLocksOnTwoRivals(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB17", "this validator has locked a rival") {
		return
	}
	n := startSettledNetwork(t, 130)
	p := n.genesis.Parameters
	spend, rival := n.createRivals()
	lockCount := p.Quorum - p.ExcludeReports + 1
	n.logConfidence(listRange(0, lockCount), n.sealBatch(n.replicas[0], 4, 1, *rival), p.LockConfidence)
	n.logConfidence(listRange(lockCount, 2*lockCount), n.sealBatch(n.replicas[0], 4, 0, *spend), p.LockConfidence)
	n.restartValidators(listRange(0, p.Quorum))
	n.runFor(30 * time.Second)
	require.Greater(t, n.replicas[0].header.Number, uint64(3), n.replicas[0].GetStatus().BlockReason)
}
