package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/agreement"
	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/recovery"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// vouchWithLostVotes restarts validators without their write-ahead logs, as after a catch-up on an empty directory.
func (n *testNetwork) vouchWithLostVotes(validators []int) {
	for _, index := range validators {
		n.disks[index] = &testDisk{bundles: n.disks[index].bundles, certificate: n.disks[index].certificate, hasLostVotes: true}
		n.restartAsVouched(index)
	}
}

// loseAllOtherDisks leaves validator 0 with a confidence in a payment, and vouches for all others.
func (n *testNetwork) loseAllOtherDisks(epoch uint64, confidence int) *lane.Payment {
	spend := n.signTransfer(1, 0, 0, 10)
	n.logConfidence([]int{0}, n.sealBatch(n.replicas[0], epoch, 0, *spend), confidence)
	n.restartValidators([]int{0})
	n.vouchWithLostVotes(listRange(1, len(n.replicas)))
	return spend
}

// dropFromSurvivor drops the selected messages of validator 0 for duration.
func (n *testNetwork) dropFromSurvivor(duration time.Duration, isSelected func(wire.Kind) bool) {
	end := n.now.Add(duration)
	n.isLost = func(message delivery) bool {
		return message.from == 0 && n.now.Before(end) && isSelected(wire.Kind(message.payload[0]))
	}
}

func isAnyKind(wire.Kind) bool { return true }

func isReportKind(kind wire.Kind) bool { return kind == checkpoint.KindReport }

// KB141: the vouched validators are a quorum without the survivor.
func TestVouchingForAllLostDisksKeepsFinalPayment(t *testing.T) {
	for name, injectFault := range map[string]func(n *testNetwork){
		"late report": func(n *testNetwork) { n.dropFromSurvivor(15*time.Second, isReportKind) },
		"late batch": func(n *testNetwork) {
			n.dropFromSurvivor(15*time.Second, func(kind wire.Kind) bool { return kind == checkpoint.KindEligible })
		},
		"late connection": func(n *testNetwork) { n.dropFromSurvivor(8*time.Second, isAnyKind) },
		"pause": func(n *testNetwork) {
			n.runFor(500 * time.Millisecond)
			n.dropFromSurvivor(25*time.Second, isAnyKind)
		},
		"second start": func(n *testNetwork) {
			n.dropFromSurvivor(15*time.Second, isReportKind)
			n.runFor(time.Second)
			n.restartValidators(listRange(0, len(n.replicas)))
		},
		"rival": func(n *testNetwork) {
			n.runFor(500 * time.Millisecond)
			n.restartValidators(listRange(0, len(n.replicas)))
			batch := n.sealBatch(n.replicas[1], 5, 1, *n.signTransfer(1, 0, 0, 20))
			for index := 1; index < len(n.replicas); index++ {
				n.deliverBatch(index, batch)
			}
		},
	} {
		for epoch, epochName := range map[uint64]string{4: "closing epoch", 5: "open epoch"} {
			runWithSizes(t, name+"/"+epochName, []int{5, 10}, func(t *testing.T, n *testNetwork) {
				spend := n.loseAllOtherDisks(epoch, n.genesis.Parameters.Beta)
				injectFault(n)
				n.requireSpender([]int{1}, 5, spend)
				n.requireSpender(listRange(0, len(n.replicas)), 7, spend)
				require.False(t, slices.ContainsFunc(n.disks, func(disk *testDisk) bool { return disk.hasLostVotes }), "a disk keeps the mark")
				later := n.signTransfer(3, 0, 0, 1)
				n.submitPayment(1, later)
				n.expectOutcome(later, payment.StatusFinal, time.Second)
			})
		}
	}
}

func TestVouchingForAllLostDisksKeepsFinalPaymentInSampledNetwork(t *testing.T) {
	runWithSizes(t, "late report", []int{sampledValidatorCount}, func(_ *testing.T, n *testNetwork) {
		spend := n.loseAllOtherDisks(4, n.genesis.Parameters.Beta)
		n.dropFromSurvivor(5*time.Second, isReportKind)
		n.requireSpender([]int{1, 0}, 4, spend)
	})
}

// The payment can have been final on the lost disks.
func TestVouchingForAllLostDisksKeepsLockedPayment(t *testing.T) {
	runWithSizes(t, "late report", []int{5, 10}, func(_ *testing.T, n *testNetwork) {
		spend := n.loseAllOtherDisks(4, n.genesis.Parameters.LockConfidence)
		n.dropFromSurvivor(8*time.Second, isReportKind)
		n.requireSpender(listRange(0, len(n.replicas)), 4, spend)
	})
}

// vouchBesideRejectedVoid lets validator 0 lock a void that validator 1 rejects (R15). The quorum needs both.
func (n *testNetwork) vouchBesideRejectedVoid() {
	p := n.genesis.Parameters
	n.logConfidence([]int{0}, n.sealUnpayableVoid(n.signTransfer(1, 0, 0, testBalance+1)), p.LockConfidence)
	n.logConfidence([]int{1}, n.sealBatch(n.replicas[0], 5, 1, *n.signTransfer(2, 0, 1, 1)), p.LockConfidence)
	n.restartValidators([]int{0, 1})
	n.vouchWithLostVotes(listRange(2, p.Quorum))
}

func TestLockThatNoProposalCanKeepDelaysRecoveryByUnder30Seconds(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB295", "checkpoint 30 s after the vouch") {
		return
	}
	n := startSettledNetwork(t, 10)
	n.vouchBesideRejectedVoid()
	initialNumber := n.replicas[0].header.Number
	n.runFor(30 * time.Second)
	require.Greater(t, n.replicas[0].header.Number, initialNumber, "checkpoint 30 s after the vouch")
}

func TestLockThatNoProposalCanKeepDoesNotBlockRecovery(t *testing.T) {
	runWithSizes(t, "void", []int{5, 10}, func(_ *testing.T, n *testNetwork) {
		n.vouchBesideRejectedVoid()
		n.runFor(30 * time.Second)
		n.waitForCheckpoint(0, 6)
	})
}

func TestRecoveryWaitsForFinalPaymentOfStaleDisk(t *testing.T) {
	runWithSizes(t, "only holder", []int{5, 10}, func(t *testing.T, n *testNetwork) {
		n.disks[0].isStale = true
		spend := n.loseAllOtherDisks(4, n.genesis.Parameters.Beta)
		n.runFor(30 * time.Second)
		require.Contains(t, n.replicas[1].GetStatus().BlockReason, "validators [0], which can hold final payments")
		require.True(t, n.replicas[1].GetStatus().HasLostVotes)
		n.replicas[0], n.disks[0].hasLostVotes = nil, true
		n.runFor(2 * recovery.StalledNetworkTimeout)
		n.restartAsVouched(0)
		n.requireSpender(listRange(0, len(n.replicas)), 6, spend)
	})
}

func TestRestartOfStaleHolderDoesNotWithdrawItsVeto(t *testing.T) {
	runWithSizes(t, "only holder", []int{5, 10}, func(t *testing.T, n *testNetwork) {
		n.disks[0].isStale = true
		spend := n.loseAllOtherDisks(4, n.genesis.Parameters.Beta)
		n.runFor(30 * time.Second)
		n.replicas[0] = nil
		n.startValidator(0)
		n.runFor(300 * time.Millisecond)
		require.Zero(t, n.replicas[0].reviewer.vetoedViewCount)
		n.replicas[0], n.disks[0].hasLostVotes = nil, true
		n.runFor(6 * recovery.StalledNetworkTimeout)
		n.restartAsVouched(0)
		n.requireSpender(listRange(0, len(n.replicas)), 6, spend)
	})
}

// The stale validator casts no vote, so it must follow the views in order to get the proposal.
func TestStaleDiskApprovesProposalWithItsFinalPayment(t *testing.T) {
	runWithSizes(t, "second holder", []int{5, 10}, func(_ *testing.T, n *testNetwork) {
		spend := n.signTransfer(1, 0, 0, 10)
		n.logConfidence([]int{0, 1}, n.sealBatch(n.replicas[0], 4, 0, *spend), n.genesis.Parameters.Beta)
		n.disks[1].isStale = true
		n.restartValidators([]int{0, 1})
		n.vouchWithLostVotes(listRange(2, len(n.replicas)))
		n.dropFromSurvivor(15*time.Second, isReportKind)
		n.requireSpender(listRange(0, len(n.replicas)), 6, spend)
	})
}

// The operators vouch for empty directories before those have caught up, and the survivor's certificate arrives late.
func TestVouchingBeforeCatchUpForksNothing(t *testing.T) {
	runWithSizes(t, "empty directories", []int{5, 10}, func(t *testing.T, n *testNetwork) {
		n.deliverToAll(5, 0, *n.signTransfer(2, 0, 0, 10))
		n.waitForCheckpoint(0, 5)
		for index := 1; index < len(n.disks); index++ {
			n.disks[index] = &testDisk{}
		}
		n.vouchWithLostVotes(listRange(1, len(n.disks)))
		n.dropFromSurvivor(15*time.Second, func(kind wire.Kind) bool { return kind == wire.KindCertificate })
		n.waitForCheckpoint(1, 8)
		require.EqualValues(t, 1, n.replicas[1].config.Ledger.GetAccount(n.findAccountIndex(2)).NextSequence)
	})
}

// KB143: the batcher has sealed an empty batch in epoch 5, reaches that epoch again after its vouch, and cannot pull that batch.
func TestVouchedBatcherDoesNotForkItsLane(t *testing.T) {
	runWithSizes(t, "empty directory", []int{5, 10}, func(t *testing.T, n *testNetwork) {
		batcher := int(n.replicas[0].fastPath.FindEpoch(5).GetBatchers()[0])
		other := (batcher + 1) % len(n.replicas)
		n.disks[batcher] = &testDisk{}
		n.vouchWithLostVotes([]int{batcher})
		n.isLost = func(message delivery) bool {
			kind := wire.Kind(message.payload[0])
			return kind == checkpoint.KindReport || kind == wire.KindBatch
		}
		n.waitUntil("the batcher to vote", n.replicas[batcher].isReady)
		for wallet := range uint64(testWalletCount) {
			n.submitPayment(other, n.signTransfer(wallet, 0, 0, 1))
		}
		n.runFor(time.Second)
		n.isLost = nil
		n.waitForCheckpoint(other, 7)
		require.Empty(t, n.replicas[other].header.Schedule.Banned, "banned validators")
	})
}

func TestRecoveryDoesNotWaitForOfflineValidators(t *testing.T) {
	runWithSizes(t, "exact quorum", []int{5, 10}, func(_ *testing.T, n *testNetwork) {
		n.restartValidators([]int{0})
		n.vouchWithLostVotes(listRange(1, n.genesis.Parameters.Quorum))
		n.requireResumption(1)
	})
}

// KB142: neither report has the payment that its validator has adopted since.
func TestRecoveryKeepsPaymentsThatTwoSurvivorsAdoptedAfterTheirReports(t *testing.T) {
	for name, outage := range map[string]time.Duration{"short outage": 0, "every leader has the first reports": 40 * time.Second} {
		runWithSizes(t, name, []int{5, 10}, func(_ *testing.T, n *testNetwork) {
			quorum, spends := listRange(0, n.genesis.Parameters.Quorum), []*lane.Payment{n.signTransfer(1, 0, 0, 10), n.signTransfer(2, 0, 0, 10)}
			n.isLost = func(message delivery) bool { return wire.Kind(message.payload[0]) == checkpoint.KindVote }
			n.runFor(2*time.Second + outage)
			clear(n.replicas[len(quorum):])
			for index, spend := range spends {
				n.logConfidence([]int{index}, n.sealBatch(n.replicas[index], 4, index, *spend), n.genesis.Parameters.Beta)
				n.disks[index].syncedCount = len(n.disks[index].records)
				n.startValidator(index)
			}
			n.isLost = nil
			n.runFor(outage)
			for _, spend := range spends {
				n.requireSpender(quorum, 5, spend)
			}
		})
	}
}

func TestApprovalCountsForOneProposal(t *testing.T) {
	n := startSettledNetwork(t, 5)
	n.loseAllOtherDisks(4, n.genesis.Parameters.Beta)
	machine := n.replicas[1]
	approved := checkpoint.Proposal{Epoch: machine.GetStatus().Checkpoint + 1}
	n.waitUntil("an approval", func() bool {
		approved.Hash = machine.recovery.GetApproval(0).ProposalHash
		return approved.Hash != protocol.Hash{}
	})
	require.NoError(t, machine.reviewer.CheckApprovals(&approved))
	require.ErrorContains(t, machine.reviewer.CheckApprovals(&checkpoint.Proposal{Epoch: approved.Epoch, Hash: protocol.Hash{1}}), "validators [0]")
}

// The statuses of the vouched validators alone would confirm an account that lacks the survivor's payment.
func TestValidatorWithLostVotesServesNoOldAccount(t *testing.T) {
	runWithSizes(t, "pause", []int{5, 10}, func(t *testing.T, n *testNetwork) {
		spend := n.loseAllOtherDisks(5, n.genesis.Parameters.Beta)
		n.dropFromSurvivor(8*time.Second, isAnyKind)
		machine := n.replicas[1]
		n.waitUntil("a current account", func() bool { return machine.isReady() && machine.IsAccountCurrent(n.now, spend.Payer) })
		account, _ := machine.GetAccount(spend.Payer)
		require.EqualValues(t, 1, account.NextSequence)
	})
}

func TestStaleValidatorThatStopsDoesNotBlockRecovery(t *testing.T) {
	runWithSizes(t, "second holder", []int{5, 10}, func(_ *testing.T, n *testNetwork) {
		spend, last := n.signTransfer(1, 0, 0, 10), n.genesis.Parameters.Quorum
		n.logConfidence([]int{0, 1}, n.sealBatch(n.replicas[0], 4, 0, *spend), n.genesis.Parameters.Beta)
		n.disks[1].isStale = true
		n.restartValidators([]int{0, 1})
		n.vouchWithLostVotes(listRange(2, last))
		n.runFor(time.Second)
		n.replicas[1] = nil
		n.vouchWithLostVotes([]int{last})
		n.requireResumption(1)
		n.requireSpender([]int{0, last}, 5, spend)
	})
}

// Validator 1 vetoes the proposals without the report of validator 0, approves the next one, and stops while that has no certificate.
func TestAnswerOfStaleValidatorExpiresAfterItsVetoAndApproval(t *testing.T) {
	runWithSizes(t, "second holder", []int{7, 10}, func(t *testing.T, n *testNetwork) {
		spend := n.signTransfer(1, 0, 0, 10)
		n.logConfidence([]int{0, 1}, n.sealBatch(n.replicas[0], 4, 0, *spend), n.genesis.Parameters.Beta)
		n.disks[1].isStale = true
		n.restartValidators([]int{1})
		n.vouchWithLostVotes(listRange(2, len(n.replicas)))
		n.startValidator(0)
		n.dropFromSurvivor(time.Hour, isReportKind)
		getApproval := n.replicas[2].recovery.GetApproval
		n.waitUntil("a veto of validator 1", func() bool { return getApproval(1).IsRequired && !getApproval(1).CanExpire })
		n.isLost = func(message delivery) bool { return isVoteMessage(message, agreement.PhasePrepare) }
		for _, machine := range n.replicas[2:] {
			n.waitUntil("an approval of validator 1", func() bool { return machine.recovery.GetApproval(1).ProposalHash != protocol.Hash{} })
		}
		require.Positive(t, n.replicas[1].reviewer.vetoedViewCount)
		n.replicas[1], n.isLost = nil, nil
		n.requireResumption(1)
		n.requireSpender([]int{0, 2}, 6, spend)
	})
}

// Validator 0 claims a final payment, and never shows it. journal/bugs/kb146-liar-blocks-recovery.md
func TestVouchedQuorumResumesDespiteLiar(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB146", `validators \[0\], which can hold final payments`) {
		return
	}
	n := startSettledNetwork(t, 5)
	n.logConfidence([]int{0}, n.sealBatch(n.replicas[0], 4, 0, *n.createPayment(1, 10)), n.genesis.Parameters.Beta)
	n.restartValidators(listRange(0, 3))
	n.vouchWithLostVotes([]int{3, 4})
	n.dropFromSurvivor(time.Hour, func(kind wire.Kind) bool { return kind != checkpoint.KindApproval })
	n.runFor(time.Minute)
	require.Greater(t, n.replicas[3].header.Number, uint64(3), n.replicas[3].GetStatus().BlockReason)
}

// With a failed archive the survivor still reports, so the proposals keep its payment and only the archive blocks them.
func TestSurvivorWithLaterArchiveApprovesNothing(t *testing.T) {
	for _, archivedNumber := range []uint64{5, recovery.ArchiveFailed} {
		n := startSettledNetwork(t, 5)
		n.loseAllOtherDisks(4, n.genesis.Parameters.Beta)
		n.replicas[0].config.GetArchivedNumber = func() uint64 { return archivedNumber }
		n.runFor(30 * time.Second)
		require.EqualValues(t, 3, n.replicas[1].header.Number)
	}
}
